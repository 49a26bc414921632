package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxResponseSize = 1 << 20
	readBufferSize  = 8 << 10
	// requestHeaderSize suffices for usual paths and tokens.
	requestHeaderSize = 256
	// maxConnectionCount exceeds the requests that an overloaded gateway holds. Without
	// a limit, each late response starts a TLS handshake, which starves the generator.
	maxConnectionCount = 1536
	// maxDialCount limits the concurrent dials to one server. Otherwise a burst of requests starts so many handshakes
	// that the generator finishes none before its timeout.
	maxDialCount = 16
	// A connection that was idle for maxUncheckedIdleTime is used only if the server has not closed it.
	maxUncheckedIdleTime = 20 * time.Millisecond
	// For redialDelay after a failed dial, a request without an idle connection fails likewise. The key shares of a
	// dial cost the generator as much as 10 requests, also if an overloaded gateway closes it.
	redialDelay = 10 * time.Millisecond
)

var errNoConnection = errors.New("no connection was available in time")

// connectionPool sends HTTP/1.1 requests on the calling goroutine. [http.Transport] hands each request
// to two other goroutines, whose wake-ups take CPU time from a cluster on the same machine.
type connectionPool struct {
	address string
	// headers holds the lines that all requests share.
	headers        string
	connectionWait time.Duration
	// tlsConfig is nil for plaintext.
	tlsConfig *tls.Config
	// slots holds a value for each request in flight.
	slots chan struct{}
	// dialSlots holds a value for each dial in progress.
	dialSlots chan struct{}

	mutex sync.Mutex
	// idle ends with the most recently used connection.
	idle []*connection
	// dialFailure is nil before the first failed dial.
	dialFailure atomic.Pointer[dialFailure]
}

type dialFailure struct {
	err      error
	failedAt time.Time
}

type connection struct {
	net.Conn
	socket    *net.TCPConn
	reader    *bufio.Reader
	idleSince time.Time
}

func newConnectionPool(address *url.URL, tlsConfig *tls.Config, options HTTPOptions) *connectionPool {
	pool := &connectionPool{
		address:        net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), address.Scheme)),
		headers:        "Host: " + address.Host + "\r\nX-Vault-Token: " + options.Token + "\r\n",
		connectionWait: options.ConnectionWait,
		dialSlots:      make(chan struct{}, maxDialCount),
		slots:          make(chan struct{}, maxConnectionCount),
	}
	if address.Scheme == "https" {
		pool.tlsConfig = tlsConfig.Clone()
		pool.tlsConfig.ServerName = address.Hostname()
	}
	return pool
}

func (p *connectionPool) encodeRequest(method, target string, body []byte) []byte {
	request := fmt.Appendf(make([]byte, 0, len(body)+requestHeaderSize), "%s %s HTTP/1.1\r\n%s",
		method, target, p.headers)
	if body != nil {
		request = fmt.Appendf(request, "Content-Length: %d\r\n", len(body))
	}
	return append(append(request, "\r\n"...), body...)
}

// sendRequest never resends.
func (p *connectionPool) sendRequest(ctx context.Context, method, target string, body []byte) (httpResult, error) {
	connectionDeadline := time.Now().Add(p.connectionWait)
	if err := acquireSlot(ctx, p.slots, connectionDeadline); err != nil {
		return httpResult{}, fmt.Errorf("%w: %w", errUnsent, err)
	}
	defer func() { <-p.slots }()
	conn, err := p.getConnection(ctx, connectionDeadline)
	if err != nil {
		return httpResult{}, fmt.Errorf("%w: %w", errUnsent, err)
	}
	stopCancellation := context.AfterFunc(ctx, conn.abortConnection)
	result, err := conn.exchangeMessages(p.encodeRequest(method, target, body))
	if stopCancellation() && err == nil && !result.response.Close {
		conn.idleSince = time.Now()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = append(p.idle, conn)
		return result, nil
	}
	conn.abortConnection()
	if err != nil {
		return httpResult{}, cmp.Or(ctx.Err(), err)
	}
	return result, nil
}

// acquireSlot adds a value to slots before deadline.
func acquireSlot(ctx context.Context, slots chan<- struct{}, deadline time.Time) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case slots <- struct{}{}:
		return nil
	default:
	}
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(deadline)):
		return errNoConnection
	}
}

func (p *connectionPool) takeOpenConnection() *connection {
	for conn := p.takeIdleConnection(); conn != nil; conn = p.takeIdleConnection() {
		if time.Since(conn.idleSince) < maxUncheckedIdleTime || !conn.isReadable() {
			return conn
		}
		conn.abortConnection()
	}
	return nil
}

// getConnection starts no dial after deadline.
func (p *connectionPool) getConnection(ctx context.Context, deadline time.Time) (*connection, error) {
	if conn := p.takeOpenConnection(); conn != nil {
		return conn, nil
	}
	if err := acquireSlot(ctx, p.dialSlots, deadline); err != nil {
		return nil, err
	}
	defer func() { <-p.dialSlots }()
	if conn := p.takeOpenConnection(); conn != nil {
		return conn, nil
	}
	if failure := p.dialFailure.Load(); failure != nil && time.Since(failure.failedAt) < redialDelay {
		return nil, failure.err
	}
	conn, err := p.dialServer(ctx)
	if err != nil && ctx.Err() == nil {
		p.dialFailure.Store(&dialFailure{err, time.Now()})
	}
	return conn, err
}

func (p *connectionPool) dialServer(ctx context.Context) (*connection, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	conn := &connection{Conn: socket}
	conn.socket, _ = socket.(*net.TCPConn)
	if p.tlsConfig != nil {
		secured := tls.Client(socket, p.tlsConfig)
		if err := secured.HandshakeContext(ctx); err != nil {
			conn.abortConnection()
			return nil, err
		}
		conn.Conn = secured
	}
	conn.reader = bufio.NewReaderSize(conn.Conn, readBufferSize)
	return conn, nil
}

func (p *connectionPool) takeIdleConnection() (conn *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		conn, p.idle = p.idle[last], p.idle[:last]
	}
	return conn
}

func (p *connectionPool) closeIdleConnections() {
	for conn := p.takeIdleConnection(); conn != nil; conn = p.takeIdleConnection() {
		conn.abortConnection()
	}
}

// abortConnection sends no TLS alert, which could block.
func (c *connection) abortConnection() { _ = c.socket.Close() }

// isReadable reports whether the server has sent anything, which on an idle connection is its end.
func (c *connection) isReadable() bool {
	var peekErr error
	if rawConn, err := c.socket.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { // Fails only on a closed connection.
			_, _, peekErr = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		})
	}
	return !errors.Is(peekErr, syscall.EAGAIN)
}

func (c *connection) exchangeMessages(request []byte) (httpResult, error) {
	sentAt := time.Now()
	if _, err := c.Write(request); err != nil {
		return httpResult{}, err
	}
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // That would read all of an oversized body.
	if err != nil {
		return httpResult{}, err
	}
	return readResult(response, sentAt)
}

func readResult(response *http.Response, sentAt time.Time) (httpResult, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponseSize)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(response.Body, maxResponseSize+1)); err != nil {
		return httpResult{}, err
	}
	if body.Len() > maxResponseSize {
		return httpResult{}, fmt.Errorf("response body exceeds %d bytes", maxResponseSize)
	}
	return httpResult{response, body.Bytes(), time.Since(sentAt)}, nil
}
