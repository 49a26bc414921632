package gateway

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

const (
	// The accept queue is standing once it has not been short for standingTime, and has standingQueueLength
	// connections. A burst of dials that arrives sooner is accepted whole. It stands until it has been short for
	// recoveryTime, within which the senders of ignored dials repeat them.
	shortQueueLength    = 8
	standingQueueLength = 32
	standingTime        = 150 * time.Millisecond
	recoveryTime        = 1200 * time.Millisecond
	// A gateway is busy from this many operations that run or wait.
	busyOperationsPerProcessor = 16
)

// LoadSource is the part of [admission.Limiter] that [PaceListener] uses.
type LoadSource interface {
	RecordCallerBacklog(openCount int)
	AreCallersTimingOut() bool
	CountOperations() int
}

// pacedListener keeps a storm of dials from displacing the requests on established connections.
//
// An HTTP/1.1 caller such as [net/http.Transport] dials for each request that finds no idle connection, and sends
// the request on whichever connection is free first. A dial that waits thus fails no request, and one that is closed does.
// A handshake costs the caller as much as 10 requests, and a part of that as soon as TCP connects. The excess
// therefore waits in the kernel, which ignores further dials while that queue is standing.
// See journal/connection-storms.md.
type pacedListener struct {
	*tcp.Listener
	load               LoadSource
	handshakes         *handshakeWindow
	queue              acceptQueue
	openCount          atomic.Int64
	busyOperationCount int
}

// PaceListener returns listener with a bound on its concurrent handshakes. Only one goroutine may call its Accept.
func PaceListener(listener *tcp.Listener, load LoadSource) net.Listener {
	processorCount := runtime.GOMAXPROCS(0)
	return &pacedListener{
		Listener: listener, load: load, handshakes: newHandshakeWindow(processorCount),
		busyOperationCount: busyOperationsPerProcessor * processorCount,
	}
}

// Accept returns a [trackedConnection].
func (l *pacedListener) Accept() (net.Conn, error) {
	// If a caller's queue for connections is as long as its timeout, each request gets one just in time to
	// close it. Only failed dials empty that queue.
	refusesDials := l.queue.isStanding && l.load.AreCallersTimingOut()
	if !refusesDials {
		l.handshakes.waitUntilOpen()
	} else if !l.handshakes.isOpen() {
		if err := l.RefuseDialsDuring(l.handshakes.waitUntilOpen, standingQueueLength); err != nil {
			return nil, err
		}
		l.updateQueue(standingQueueLength)
	}
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.updateQueue(l.GetQueueLength())
	return l.trackConnection(conn), nil
}

func (l *pacedListener) trackConnection(conn *net.TCPConn) *trackedConnection {
	info, err := getTCPInfo(conn)
	if err != nil {
		info = new(unix.TCPInfo)
	}
	// The kernel reports the largest value if it has no measurement.
	roundTripTime := time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
	maxTime := maxIdleHandshakeTime
	if l.load.CountOperations() >= l.busyOperationCount || l.load.AreCallersTimingOut() {
		maxTime = maxBusyHandshakeTime
	}
	started := l.handshakes.trackHandshake(roundTripTime, maxTime)
	// Callers that time out may be too starved to send anything.
	if !l.load.AreCallersTimingOut() {
		started.discountSilence()
	}
	l.openCount.Add(1)
	return &trackedConnection{TCPConn: conn, handshake: started, recordClose: sync.OnceFunc(func() { l.openCount.Add(-1) })}
}

func (l *pacedListener) updateQueue(connectionCount int) {
	wasStanding := l.queue.isStanding
	if l.queue.recordLength(connectionCount); l.queue.isStanding && connectionCount >= shortQueueLength {
		l.load.RecordCallerBacklog(int(l.openCount.Load()))
	}
	switch {
	case l.queue.isStanding && !wasStanding:
		l.SetBacklog(standingQueueLength)
	case wasStanding && !l.queue.isStanding:
		l.SetBacklog(tcp.MaxBacklog)
	}
}

// acceptQueue describes the connections that wait in the kernel.
type acceptQueue struct {
	// longSince is zero while the queue is short. longAt is the last time at which it was not.
	longSince, longAt time.Time
	isStanding        bool
}

func (q *acceptQueue) recordLength(connectionCount int) {
	now := time.Now()
	if connectionCount < shortQueueLength {
		q.longSince, q.isStanding = time.Time{}, q.isStanding && now.Sub(q.longAt) < recoveryTime
		return
	}
	if q.longAt = now; q.longSince.IsZero() {
		q.longSince = now
	}
	q.isStanding = q.isStanding || connectionCount >= standingQueueLength && now.Sub(q.longSince) >= standingTime
}
