package transport

import (
	"fmt"
	"time"
)

const (
	// A session with an outstanding call sends a ping after max(minPingDelay,
	// 1.5 RTT) of silence and suspects the node after another
	// max(minPingTimeout, 2.5 RTT), or later if all nodes are slow.
	minPingDelay   = 75 * time.Millisecond
	minPingTimeout = 150 * time.Millisecond
	// notificationPingDelay replaces minPingDelay if only notifications were
	// sent. Without this ping, a partition would leave the connection in the
	// kernel's retransmission backoff.
	notificationPingDelay = time.Second
	// maxAssumedRoundTripTime applies before the first sample, and limits an inflated sample.
	maxAssumedRoundTripTime = 400 * time.Millisecond
	// A new foreground connection measures its round trip with probeCount pings.
	// They are probeInterval apart, so that one CPU burst does not inflate all.
	probeCount    = 4
	probeInterval = 2 * time.Second
	// The round trip estimate rises by up to 1 ms per second, so that a longer route
	// does not pass for congestion for as long as the connection lasts.
	roundTripDriftDivisor = 1000
	// expiryCheckCount is the number of scans for expired calls in one call timeout.
	expiryCheckCount = 16
)

// liveness is the failure detector's state for one session. Times are from readClock.
type liveness struct {
	// silentSince is the last receipt, or the first send that awaits one.
	silentSince       time.Duration
	lastUsedAt        time.Duration
	expiryCheckedAt   time.Duration
	receivedByteCount uint64
	// hasUnconfirmedSend is true if a notification follows the last receipt.
	hasUnconfirmedSend bool
	isPingOutstanding  bool
	pingSentAt, pongAt time.Duration
	pongCount          int
	// waitTime is the silence during a dial or a ping. It counts the monitor's
	// checks, so a pause of this process does not make a node appear silent.
	waitTime time.Duration
}

func (s *outboundSession) recordSendLocked(now time.Duration, isCall bool) {
	state := &s.liveness
	if !s.awaitsReplyLocked() && (isCall || !state.hasUnconfirmedSend) {
		state.silentSince = now
	}
	state.lastUsedAt = now
	if isCall {
		s.link.pool.monitor.requestChecks()
	} else {
		state.hasUnconfirmedSend = true
	}
}

func (s *outboundSession) sendPingLocked(now time.Duration) {
	s.liveness.isPingOutstanding, s.liveness.pingSentAt, s.liveness.waitTime = true, now, 0
	_ = s.enqueueLocked(frame{kind: kindPing}, 0) // Fails only on a closed stream, whose reader ends the session.
}

func (s *outboundSession) recordPongLocked(now time.Duration) {
	state := &s.liveness
	if !state.isPingOutstanding {
		return
	}
	state.isPingOutstanding = false
	sample := max(now-state.pingSentAt, minRoundTripTime)
	if state.pongCount++; state.pongCount == 1 {
		// The route may differ from the previous connection's. This sample
		// includes the end of the server's handshake, so another follows at once.
		s.link.roundTripTime.Store(int64(sample))
		state.pongAt = now
		s.sendPingLocked(now)
		return
	}
	s.link.recordRoundTrip(sample)
	delay := sample - time.Duration(s.link.roundTripTime.Load())
	s.link.pool.overload.addSample(now, delay)
	s.link.raiseRoundTrip(min(delay, (now-state.pongAt)/roundTripDriftDivisor))
	state.pongAt = now
	if !s.link.isBackground {
		s.link.pool.congestion.addSample(now, delay)
	}
}

func (s *outboundSession) isIdleLocked(now time.Duration) bool {
	return s.link.isBackground && s.isEstablished && s.calls.callCount == 0 && !s.isFlushing && !s.liveness.hasUnconfirmedSend &&
		now-s.liveness.lastUsedAt >= s.link.pool.timeouts.backgroundIdle
}

// checkSession runs the failure detector and expires calls. It returns true if
// the session needs another check after checkInterval.
func (s *outboundSession) checkSession(now time.Duration) (isWaiting bool) {
	s.mutex.Lock()
	if s.hasEnded {
		s.mutex.Unlock()
		return false
	}
	cause := s.detectFailureLocked(now)
	expiredCalls := s.removeExpiredCallsLocked(now)
	isWaiting = s.conn == nil || s.awaitsReplyLocked() || s.liveness.isPingOutstanding
	s.mutex.Unlock()
	for _, call := range expiredCalls {
		call.onReply(nil, fmt.Errorf("%w: node %s", ErrCallExpired, s.link.peer.node))
	}
	if cause != nil {
		s.endSession(cause)
	}
	return isWaiting
}

// detectFailureLocked returns the reason to end the session, or nil.
func (s *outboundSession) detectFailureLocked(now time.Duration) error {
	state := &s.liveness
	if s.conn == nil {
		return s.advanceWaitTimeLocked(dialTimeout)
	}
	if err := s.link.peer.checkIncarnation(s.conn.peer.Incarnation); err != nil {
		return err
	}
	if count := s.conn.socket.receivedByteCount.Load(); count != state.receivedByteCount {
		state.receivedByteCount, state.silentSince, state.waitTime, state.hasUnconfirmedSend = count, now, 0, false
		s.link.isSuspected.Store(false)
		return nil
	}
	roundTripTime := maxAssumedRoundTripTime
	if state.pongCount > 0 {
		roundTripTime = min(roundTripTime, time.Duration(s.link.roundTripTime.Load()))
	}
	switch silence := now - state.silentSince; {
	case state.isPingOutstanding:
		return s.advanceWaitTimeLocked(max(minPingTimeout, roundTripTime*5/2) + s.link.pool.overload.getExtraTimeout(now))
	case s.awaitsReplyLocked() && silence >= max(minPingDelay, roundTripTime*3/2),
		state.hasUnconfirmedSend && silence >= notificationPingDelay,
		!s.link.isBackground && state.pongCount < probeCount && now-state.pingSentAt >= probeInterval:
		s.sendPingLocked(now)
	case s.isIdleLocked(now):
		return errIdle
	}
	return nil
}

func (s *outboundSession) advanceWaitTimeLocked(suspicionTimeout time.Duration) error {
	s.liveness.waitTime += checkInterval
	if s.liveness.waitTime >= suspicionTimeout {
		s.link.isSuspected.Store(true)
	}
	if timeout := s.link.pool.timeouts.silence; s.liveness.waitTime >= timeout {
		return fmt.Errorf("no response for %s", timeout)
	}
	return nil
}

func (s *outboundSession) removeExpiredCallsLocked(now time.Duration) (expiredCalls []outstandingCall) {
	timeout := s.link.pool.timeouts.call
	if s.calls.callCount == 0 || now-s.liveness.expiryCheckedAt < timeout/expiryCheckCount {
		return nil
	}
	s.liveness.expiryCheckedAt = now
	for call := range s.calls.iterateCalls() {
		if now-call.sentAt >= timeout {
			expiredCalls = append(expiredCalls, call)
			s.calls.removeCall(call.id)
		}
	}
	return expiredCalls
}
