package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/timing"
)

const (
	// maxChangeAge is the time from its arrival for which a request is presumed to have a caller, because
	// a proxy or a partition can hide a disconnect. It is below the 30 s after which hvac gives up.
	maxChangeAge = patchTimeout + client.DefaultTimeout
	// inputPollInterval separates the checks of a connection whose received frames are being processed.
	inputPollInterval = 100 * time.Microsecond
)

var (
	errDisconnected = errors.New("the caller has closed its connection")
	errChangeTooOld = fmt.Errorf("the request arrived more than %v ago", maxChangeAge)
)

// checkChange returns an error unless the change of the request may be proposed now.
func (e *exchange) checkChange(ctx context.Context) error {
	if err := e.confirmToken(ctx); err != nil {
		return err
	}
	return e.checkCaller(ctx)
}

// checkCaller returns an error if the caller has left. net/http cancels ctx, the request's context,
// only some time after a disconnect, and a paused gateway may resume a write first.
func (e *exchange) checkCaller(ctx context.Context) error {
	if time.Since(e.arrivedAt) > maxChangeAge {
		return errChangeTooOld
	}
	if conn := e.getConnection(); conn != nil {
		return conn.checkPeer(ctx, e.request.ProtoMajor > 1)
	}
	return nil
}

// getConnection returns nil unless the request came through a [trackingListener].
func (e *exchange) getConnection() *trackedConnection {
	conn, _ := e.request.Context().Value(connectionKey{}).(*trackedConnection)
	return conn
}

// trackingListener returns each TCP connection as a [trackedConnection].
type trackingListener struct{ net.Listener }

func (l trackingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP && err == nil {
		return &trackedConnection{TCPConn: tcpConn}, nil
	}
	return conn, err
}

type connectionKey struct{}

func attachConnection(ctx context.Context, conn net.Conn) context.Context {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// trackedConnection counts the bytes that its reader has processed.
type trackedConnection struct {
	*net.TCPConn
	readSize atomic.Uint64
	// processedSize is readSize at the start of the latest Read. crypto/tls reads only if it has no
	// whole record, and the HTTP/2 server only after it has processed the previous frame.
	processedSize atomic.Uint64
	// backlogStart is the end of the first of the latest reads that all filled their buffers, or nil.
	backlogStart atomic.Pointer[time.Time]
	// handshake and recordClose are nil unless the connection is from [PaceListener].
	handshake   *handshake
	recordClose func()
}

func (c *trackedConnection) Read(buffer []byte) (int, error) {
	c.processedSize.Store(c.readSize.Load())
	startedAt := time.Now()
	size, err := c.TCPConn.Read(buffer)
	c.readSize.Add(uint64(size))
	c.recordRead(size == len(buffer), startedAt)
	if c.handshake != nil {
		c.handshake.recordRead()
	}
	return size, err
}

func (c *trackedConnection) Write(buffer []byte) (int, error) {
	if c.handshake != nil {
		c.handshake.recordWrite()
	}
	return c.TCPConn.Write(buffer)
}

func (c *trackedConnection) Close() error {
	if c.handshake != nil {
		c.handshake.stopCounting()
		c.recordClose()
	}
	return c.TCPConn.Close()
}

// recordRead ends the backlog after a read that has emptied the socket, or has waited for input.
func (c *trackedConnection) recordRead(isBufferFull bool, startedAt time.Time) {
	if !isBufferFull {
		c.backlogStart.Store(nil)
	} else if c.backlogStart.Load() == nil || time.Since(startedAt) > maxInputBacklogTime {
		c.backlogStart.Store(new(time.Now()))
	}
}

// getBacklogTime returns the time for which the socket has had unread input at now.
func (c *trackedConnection) getBacklogTime(now time.Time) time.Duration {
	if start := c.backlogStart.Load(); start != nil {
		return now.Sub(*start)
	}
	return 0
}

// checkPeer returns an error if the kernel has received the end of the connection. HTTP/2 ends one request
// by a frame, so with isMultiplexed it also waits until each received frame has had its effect on ctx.
func (c *trackedConnection) checkPeer(ctx context.Context, isMultiplexed bool) error {
	info, err := getTCPInfo(c.TCPConn)
	if err != nil {
		return err
	}
	if info.State != unix.BPF_TCP_ESTABLISHED {
		return errDisconnected
	}
	for isMultiplexed && c.processedSize.Load() < info.Bytes_received {
		if err := timing.SleepFor(ctx, inputPollInterval); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func getTCPInfo(conn *net.TCPConn) (info *unix.TCPInfo, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, errors.Join(controlErr, err)
}
