package gateway

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sharevault/internal/tcp"
)

const (
	// Under overload, handshakesPerProcessor new connections may wait for each processor.
	handshakesPerProcessor = 4
	// maxRefusalBatchSize connections are closed without a pause.
	maxRefusalBatchSize = 4096
	// refusalInterval is the pause before the next batch.
	refusalInterval = time.Millisecond
	// After maxUsefulDelay, the request of a connection would reach its timeout and close it.
	maxUsefulDelay = 400 * time.Millisecond
)

var errLateHandshake = errors.New("the gateway is overloaded, and the handshake has waited too long")

// pacedListener limits the handshakes of an overloaded gateway. Callers open a connection for each
// late response, and those handshakes would otherwise displace all requests. The excess is closed at
// once: a caller that waits for a connection uses it only when its timeout is near, and then closes
// it. See journal/overload.md.
type pacedListener struct {
	*tcp.Listener
	isRefusing func() bool
	handshakes handshakeLoad
	// waitingCount counts the accepted connections whose goroutines have yet to read.
	waitingCount atomic.Int64
}

// PaceListener returns listener, which closes excess connections while handshakes are overloaded
// or isRefusing returns true.
func PaceListener(listener *tcp.Listener, isRefusing func() bool) net.Listener {
	return &pacedListener{Listener: listener, isRefusing: isRefusing}
}

func (l *pacedListener) isOverloaded() bool { return l.handshakes.isOverloaded() || l.isRefusing() }

func (l *pacedListener) Accept() (net.Conn, error) {
	for l.waitingCount.Load() >= int64(handshakesPerProcessor*runtime.GOMAXPROCS(0)) && l.isOverloaded() {
		l.refuseQueued()
		time.Sleep(refusalInterval)
	}
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	age := getReceiveAge(conn)
	l.handshakes.addArrivals(time.Now().Add(-age), 1)
	if l.recordDelay(age) {
		l.refuseQueued()
	}
	l.waitingCount.Add(1)
	return &newConn{TCPConn: conn, listener: l}, nil
}

func (l *pacedListener) refuseQueued() {
	if count := l.RefuseQueued(maxRefusalBatchSize); count > 0 {
		l.handshakes.addRefusals(time.Now(), count)
	}
}

// recordDelay records the wait of a connection, and reports whether it is late under overload.
func (l *pacedListener) recordDelay(delay time.Duration) bool {
	if delay <= maxHandshakeDelay {
		return false
	}
	l.handshakes.addDelay(delay)
	return l.isOverloaded()
}

// newConn fails its first read if the goroutine of its handshake has waited too long.
type newConn struct {
	*net.TCPConn
	listener   *pacedListener
	hasStarted atomic.Bool
}

// endWait reports whether this is its first call.
func (c *newConn) endWait() bool {
	if c.hasStarted.Swap(true) {
		return false
	}
	c.listener.waitingCount.Add(-1)
	return true
}

func (c *newConn) Read(buffer []byte) (int, error) {
	isFirst := c.endWait()
	size, err := c.TCPConn.Read(buffer)
	if isFirst {
		delay := getReceiveAge(c.TCPConn)
		if c.listener.recordDelay(delay) && delay > maxUsefulDelay {
			return 0, errLateHandshake
		}
	}
	return size, err
}

func (c *newConn) Close() error {
	c.endWait()
	return c.TCPConn.Close()
}

// getReceiveAge returns the time since conn was established or last received data, or 0 if unknown.
func getReceiveAge(conn *net.TCPConn) (age time.Duration) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return age
}
