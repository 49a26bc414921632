package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 300 * time.Millisecond
)

// A peer is a Pool's state for one node.
type peer struct {
	node                   placement.NodeID
	foreground, background link
	highestIncarnation     atomic.Uint32
	// certificate is that of the latest connection, or nil.
	certificate atomic.Pointer[x509.Certificate]
	// traffic is nil unless [PoolOptions.CountsTraffic] is set.
	traffic *trafficCounters
	observe func(MessageEvent)
}

// checkIncarnation records actual, unless a higher incarnation has been seen.
func (p *peer) checkIncarnation(actual placement.Incarnation) error {
	for {
		highest := p.highestIncarnation.Load()
		if uint32(actual) < highest {
			return fmt.Errorf("server has incarnation %d, expected at least %d", actual, highest)
		}
		if uint32(actual) == highest || p.highestIncarnation.CompareAndSwap(highest, uint32(actual)) {
			return nil
		}
	}
}

// A link is a sequence of sessions to one node. It is inactive while session is
// nil. Otherwise one goroutine dials, reads replies or waits to redial.
type link struct {
	pool         *Pool
	peer         *peer
	isBackground bool
	session      atomic.Pointer[outboundSession]
	// failure is the result of sends from the end of a session until the next is established.
	failure atomic.Pointer[error]
	// isSuspected is true while a ping or the first dial is overdue.
	isSuspected atomic.Bool
	// wasQueried is set when a caller observes failure. It keeps the redialing active.
	wasQueried    atomic.Bool
	roundTripTime atomic.Int64
	// refused holds the credentials of the latest connection if that has ended with kindRevoked.
	refused atomic.Pointer[identity.Snapshot]
}

func (l *link) getFailure() error {
	failure := l.failure.Load()
	if failure == nil {
		return nil
	}
	if !l.wasQueried.Load() {
		l.wasQueried.Store(true)
	}
	return *failure
}

func (l *link) isReachable() bool { return l.getFailure() == nil && !l.isSuspected.Load() }

// minRoundTripTime replaces a sample of 0 from a coarse clock, because an estimate of 0 means that there is none.
const minRoundTripTime = time.Nanosecond

// recordRoundTrip lowers the estimate. Only the session's reader calls it.
func (l *link) recordRoundTrip(sample time.Duration) {
	if sample = max(sample, minRoundTripTime); int64(sample) < l.roundTripTime.Load() {
		l.roundTripTime.Store(int64(sample))
	}
}

// raiseRoundTrip has the same caller as recordRoundTrip.
func (l *link) raiseRoundTrip(increase time.Duration) { l.roundTripTime.Add(int64(increase)) }

// getSession returns the current session, and starts a dial if l is inactive.
func (l *link) getSession() (*outboundSession, error) {
	if err := l.getFailure(); err != nil {
		return nil, err
	}
	if session := l.session.Load(); session != nil {
		return session, nil
	}
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.pool.ctx.Err() != nil {
		return nil, ErrClosed
	}
	session := l.session.Load()
	if session == nil {
		session = newOutboundSession(l)
		l.session.Store(session)
		l.pool.monitor.requestChecks()
		l.pool.goroutines.Go(func() { l.maintainConnection(session) })
	}
	return session, nil
}

func (l *link) sendMessage(f frame, maxDelay time.Duration, onReply replyCallback) error {
	for {
		session, err := l.getSession()
		if err == nil {
			err = session.sendMessage(f, maxDelay, onReply)
		}
		if !errors.Is(err, errIdle) {
			return err
		}
	}
}

// maintainConnection dials, reads and redials until the Pool closes or the link
// becomes inactive. Only it and an idle close replace l.session.
func (l *link) maintainConnection(session *outboundSession) {
	redialDelay, queriedAt := minRedialDelay, readClock()
	for {
		startedAt, presented := readClock(), l.pool.credentials.GetSnapshot()
		conn, err := l.dialNode()
		if err == nil {
			for !session.attachConnection(conn) {
				session = newOutboundSession(l)
				l.session.Store(session)
			}
			stopClosing := context.AfterFunc(l.pool.ctx, func() { _ = conn.socket.Close() })
			err = session.readReplies()
			stopClosing()
		}
		if l.pool.ctx.Err() != nil {
			session.endSession(ErrClosed)
			return
		}
		session.endSession(err)
		if l.session.Load() != session {
			return // The session was idle.
		}
		if !errors.Is(err, errCertificateRevoked) {
			presented = nil
		}
		l.recordRevocation(presented)
		if conn == nil {
			l.failure.Store(new(l.newUnreachableError(err)))
		} else if session.isEstablished {
			redialDelay, queriedAt = minRedialDelay, readClock()
		}
		if l.wasQueried.Swap(false) {
			queriedAt = readClock()
		}
		if readClock()-queriedAt >= l.pool.timeouts.redialIdle {
			l.recordRevocation(nil)
			l.resetLink()
			return
		}
		// The delay counts from the start of the attempt, so a dial that timed out repeats at once.
		select {
		case <-l.pool.ctx.Done():
			return
		case <-time.After(redialDelay/2 + rand.N(redialDelay/2) - (readClock() - startedAt)): //nolint:gosec // Jitter needs no secrecy.
			redialDelay = min(2*redialDelay, maxRedialDelay)
		}
	}
}

// resetLink forgets the failure, which becomes stale once the redialing stops.
func (l *link) resetLink() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.session.Store(nil)
	l.failure.Store(nil)
}

func (l *link) newUnreachableError(cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, l.peer.node, cause)
}

// dialNode uses another goroutine, because a handshake grows the stack to
// several times the size that the reader needs.
func (l *link) dialNode() (conn *secureConn, err error) {
	var dial sync.WaitGroup
	dial.Go(func() { conn, err = l.openConnection() })
	dial.Wait()
	return conn, err
}

func (l *link) openConnection() (*secureConn, error) {
	address := l.pool.getAddress(l.peer.node)
	gate, err := l.pool.openPartitionGate(address)
	if err != nil {
		return nil, err
	}
	dialer := tcp.Dialer{ConnectTimeout: dialTimeout, SourceAddress: l.pool.options.SourceAddress}
	var conn *secureConn
	_, err = dialer.DialVerified(l.pool.ctx, address, func(tcpConn tcp.Conn) (err error) {
		if conn, err = performHandshake(l.pool.ctx, tcpConn, false, l.pool.credentials.GetSnapshot()); err != nil {
			return err
		}
		// The handshake is complete, so the server has proved that it holds the certificate's key.
		if conn.peer.Role != identity.RoleNode || conn.peer.Node != l.peer.node {
			return fmt.Errorf("server at %s is %s, expected node %s", tcpConn.RemoteAddr(), conn.peer, l.peer.node)
		}
		if check := l.pool.options.CheckReplacement; check != nil && conn.peer.Incarnation > 1 {
			if err := check(l.pool.ctx, conn.peer, conn.certificate); err != nil {
				return err
			}
		}
		return l.peer.checkIncarnation(conn.peer.Incarnation)
	})
	if err != nil {
		return nil, err
	}
	conn.socket.gate = gate
	l.peer.certificate.Store(conn.certificate)
	if onReplacement := l.pool.options.OnReplacement; onReplacement != nil && conn.peer.Incarnation > 1 {
		onReplacement(conn.certificate)
	}
	return conn, nil
}
