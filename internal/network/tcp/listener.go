// Package tcp opens the TCP connections and listeners of all processes.
package tcp

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// keepAliveIdleTime is well below the idle timeouts of NAT gateways and load
	// balancers, which are commonly 4 minutes and sometimes 1.
	keepAliveIdleTime = 45 * time.Second
	acceptRetryDelay  = 50 * time.Millisecond
)

var keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime}

// Listener is a [net.Listener] whose connections cannot exhaust the descriptors of the process.
type Listener struct{ listener *net.TCPListener }

// Listen listens on address, a host:port.
func Listen(address string) (*Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAliveConfig}
	// Accepted sockets inherit the algorithm.
	config.Control = func(_, _ string, conn syscall.RawConn) error { return conn.Control(replaceBBR) }
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	tcpListener, _ := listener.(*net.TCPListener)
	return &Listener{tcpListener}, nil
}

// AcceptTCP returns the next connection. It closes those that would occupy a reserved
// descriptor, and fails only after Close.
func (l *Listener) AcceptTCP() (*net.TCPConn, error) {
	for {
		conn, err := l.listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil: // For example, the process has no free descriptor.
			time.Sleep(acceptRetryDelay)
		case hasReservedDescriptor(conn):
			_ = conn.Close() // Nothing was read or written.
		default:
			return conn, nil
		}
	}
}

// MaxBacklog is the argument of [Listener.SetBacklog] that selects the system's limit.
const MaxBacklog = 1<<16 - 1

// SetBacklog limits the connections that wait for an accept. The kernel ignores further dials, which their
// senders repeat after a second. It has an effect only on Linux.
func (l *Listener) SetBacklog(connectionCount int) {
	l.controlSocket(func(descriptor uintptr) { setBacklog(descriptor, connectionCount) })
}

// GetQueueLength returns the number of connections that wait for an accept, or 0 if it is unknown.
func (l *Listener) GetQueueLength() (connectionCount int) {
	l.controlSocket(func(descriptor uintptr) { connectionCount = getAcceptQueueLength(descriptor) })
	return connectionCount
}

// RefuseDialsDuring runs wait. On Linux, the kernel meanwhile refuses each dial, and resets the connections that
// wait for an accept. The listener then has the backlog connectionCount. No accept may run at the same time.
// After an error, the listener accepts nothing more.
func (l *Listener) RefuseDialsDuring(wait func(), connectionCount int) (err error) {
	resume := func(uintptr, int) error { return nil }
	l.controlSocket(func(descriptor uintptr) { resume = pauseListening(descriptor) })
	wait()
	l.controlSocket(func(descriptor uintptr) { err = resume(descriptor, connectionCount) })
	return err
}

// controlSocket does not call control after Close.
func (l *Listener) controlSocket(control func(descriptor uintptr)) {
	if rawConn, err := l.listener.SyscallConn(); err == nil {
		_ = rawConn.Control(control)
	}
}

// Accept implements [net.Listener] with [Listener.AcceptTCP].
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// Addr implements [net.Listener].
func (l *Listener) Addr() net.Addr { return l.listener.Addr() }

// Close implements [net.Listener].
func (l *Listener) Close() error { return l.listener.Close() }
