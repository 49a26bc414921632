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

	"github.com/wayward-custody/sharevault/client"
)

const (
	maxResponseSize = 1 << 20
	readBufferSize  = 8 << 10
	// maxConnectionCount exceeds the requests that an overloaded gateway holds. Without
	// a limit, each late response starts a TLS handshake, which starves the generator.
	maxConnectionCount = 1536
	// maxConnectionWait keeps a request from starting just before its deadline, at
	// which its connection would be closed.
	maxConnectionWait = time.Second
	// A connection that was idle for maxUncheckedIdleTime is used only if the server has not closed it.
	maxUncheckedIdleTime = 20 * time.Millisecond
	// For redialDelay after a failed dial, a request without an idle connection fails likewise. The key shares of a
	// dial cost the generator as much as 10 requests, also if an overloaded gateway closes it.
	redialDelay = 10 * time.Millisecond
)

// connectionPool sends HTTP/1.1 requests on the calling goroutine. [http.Transport] hands each request
// to two other goroutines, whose wake-ups take CPU time from a cluster on the same machine.
type connectionPool struct {
	address string
	// tlsConfig is nil for plaintext.
	tlsConfig *tls.Config
	// slots holds a value for each request in flight.
	slots chan struct{}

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

func newConnectionPool(address *url.URL, tlsConfig *tls.Config) *connectionPool {
	pool := &connectionPool{
		address: net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), address.Scheme)),
		slots:   make(chan struct{}, maxConnectionCount),
	}
	if address.Scheme == "https" {
		pool.tlsConfig = tlsConfig.Clone()
		pool.tlsConfig.ServerName = address.Hostname()
	}
	return pool
}

// sendRequest returns the response to the encoded request, and its body. It never resends. The
// error is [client.ErrUnavailable] if no byte of request was sent.
func (p *connectionPool) sendRequest(ctx context.Context, request []byte) (*http.Response, []byte, error) {
	if err := p.acquireSlot(ctx); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	defer func() { <-p.slots }()
	conn, err := p.getConnection(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: request was not sent: %w", client.ErrUnavailable, err)
	}
	stopCancellation := context.AfterFunc(ctx, conn.abortConnection)
	response, body, err := conn.exchangeMessages(request)
	if stopCancellation() && err == nil && !response.Close {
		conn.idleSince = time.Now()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = append(p.idle, conn)
		return response, body, nil
	}
	conn.abortConnection()
	if err != nil {
		return nil, nil, cmp.Or(ctx.Err(), err)
	}
	return response, body, nil
}

func (p *connectionPool) acquireSlot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case p.slots <- struct{}{}:
		return nil
	default:
	}
	select {
	case p.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(maxConnectionWait):
		return fmt.Errorf("all %d connections were busy for %s", maxConnectionCount, maxConnectionWait)
	}
}

func (p *connectionPool) getConnection(ctx context.Context) (*connection, error) {
	for conn := p.takeIdleConnection(); conn != nil; conn = p.takeIdleConnection() {
		if time.Since(conn.idleSince) < maxUncheckedIdleTime || !conn.isReadable() {
			return conn, nil
		}
		conn.abortConnection()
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

func (c *connection) exchangeMessages(request []byte) (*http.Response, []byte, error) {
	if _, err := c.Write(request); err != nil {
		return nil, nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, nil, err
	}
	// The body is not closed, because that would read the remainder of an oversized one.
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponseSize)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(response.Body, maxResponseSize+1)); err != nil {
		return nil, nil, err
	}
	if body.Len() > maxResponseSize {
		return nil, nil, fmt.Errorf("response body exceeds %d bytes", maxResponseSize)
	}
	return response, body.Bytes(), nil
}
