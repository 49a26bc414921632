package transport

import (
	"errors"
	"fmt"
	"time"
)

// An outboundSession is the dialer's side of one connection, from the start of
// the dial. The stream's mutex guards all fields.
type outboundSession struct {
	stream
	link *link
	// The goroutine that removes a call runs its callback, without the mutex.
	calls    callTable
	hasEnded bool
	// isEstablished is true once a frame shows that the server accepted the certificate.
	isEstablished bool
	liveness      liveness
}

func newOutboundSession(link *link) *outboundSession {
	now := readClock()
	s := &outboundSession{link: link}
	s.liveness.silentSince, s.liveness.lastUsedAt = now, now
	s.initializeStream(link.pool.flusher, link.peer.traffic, link.peer.observe)
	if first := link.pool.options.FirstMessage; first != nil {
		// The control queue is empty, and is flushed before the other one.
		_ = s.enqueueLocked(frame{kind: kindNotification, messageType: first.Type, priority: PriorityControl, body: first.Body}, 0)
	}
	return s
}

// sendMessage queues f. onReply is nil for a notification. If the result is an
// error, the session never calls onReply.
func (s *outboundSession) sendMessage(f frame, maxDelay time.Duration, onReply replyCallback) error {
	now := readClock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if onReply != nil {
		if s.calls.callCount >= maxOutstandingCallCount {
			return ErrQueueFull
		}
		f.callID = s.calls.allocateID()
	}
	if err := s.enqueueLocked(f, maxDelay); err != nil {
		return err
	}
	s.recordSendLocked(now, onReply != nil && !f.isPoll)
	if onReply != nil {
		s.calls.addCall(outstandingCall{onReply, now, f.callID, f.isPoll})
		s.probeCongestionLocked(now)
	}
	return nil
}

// awaitsReplyLocked reports whether a call is outstanding that the node should answer at once.
func (s *outboundSession) awaitsReplyLocked() bool { return s.calls.callCount > s.calls.pollCount }

// attachConnection starts sending on conn. It returns false if the session has ended.
func (s *outboundSession) attachConnection(conn *secureConn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return false
	}
	s.conn = conn
	s.link.isSuspected.Store(false)
	s.sendPingLocked(readClock())
	s.link.pool.monitor.requestChecks()
	return true
}

// readReplies returns the error that ends the connection.
func (s *outboundSession) readReplies() error {
	var header [headerSize]byte
	for {
		f, err := readFrame(s.conn.tlsConn, &header, MaxBodySize)
		if err != nil {
			return err
		}
		if f.kind == kindCertificate {
			if err := s.acceptCertificate(s.link.pool.credentials.GetSnapshot(), f.body); err != nil {
				return err
			}
			continue
		}
		if f.kind == kindRevoked {
			return errCertificateRevoked
		}
		if f.kind < kindReply {
			return fmt.Errorf("server sent a frame of kind %d, expected a reply", f.kind)
		}
		s.recordFrame(f, false)
		switch onReply := s.acceptFrame(f); {
		case onReply == nil:
		case f.kind == kindFailure:
			onReply(nil, &RemoteError{Message: string(f.body)})
		default:
			onReply(f.body, nil)
		}
	}
}

// acceptFrame returns the callback of the call that f answers, or nil.
func (s *outboundSession) acceptFrame(f frame) replyCallback {
	now := readClock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return nil
	}
	if !s.isEstablished {
		s.isEstablished = true
		s.link.failure.Store(nil)
		s.link.pool.establishedCount.Add(1)
		s.link.recordRevocation(nil)
	}
	if s.link.isSuspected.Load() {
		s.link.isSuspected.Store(false)
	}
	if f.kind == kindPong {
		s.recordPongLocked(now)
	}
	if !f.kind.hasMessage() {
		return nil
	}
	call, isOutstanding := s.calls.removeCall(f.callID)
	if !isOutstanding {
		return nil
	}
	s.link.recordRoundTrip(now - call.sentAt)
	return call.onReply
}

// errIdle ends an unused background session. It is not a failure of the node.
var errIdle = errors.New("connection is idle")

// endSession closes the connection and fails the outstanding calls. Only the
// first call has an effect. Unless cause is errIdle, the link fails too.
func (s *outboundSession) endSession(cause error) {
	s.mutex.Lock()
	calls, conn, wasEstablished := s.calls, s.conn, s.isEstablished
	isIdleClose := errors.Is(cause, errIdle)
	if s.hasEnded || isIdleClose && !s.isIdleLocked(readClock()) {
		s.mutex.Unlock()
		return
	}
	node, isPoolClosed := s.link.peer.node, errors.Is(cause, ErrClosed)
	sendErr := s.link.newUnreachableError(cause)
	callErr := sendErr
	switch {
	case isIdleClose || isPoolClosed:
		sendErr, callErr = cause, cause
	case conn != nil:
		callErr = fmt.Errorf("%w: node %s: %w", ErrConnectionLost, node, cause)
	}
	s.calls, s.hasEnded = callTable{}, true
	if wasEstablished {
		s.link.pool.establishedCount.Add(-1)
	}
	s.closeQueuesLocked(sendErr)
	if isIdleClose {
		s.link.session.CompareAndSwap(s, nil)
	} else {
		s.link.failure.Store(&sendErr)
	}
	s.link.isSuspected.Store(false)
	s.mutex.Unlock()

	if conn != nil {
		if !isPoolClosed && !isIdleClose {
			// A reset discards unsent requests, so the kernel does not deliver them after a partition.
			_ = conn.socket.SetLinger(0)
		}
		_ = conn.socket.Close()
	}
	for call := range calls.iterateCalls() {
		call.onReply(nil, callErr)
	}
	if onDisconnect := s.link.pool.options.OnDisconnect; onDisconnect != nil && wasEstablished && !isPoolClosed && !s.link.isBackground {
		onDisconnect(node)
	}
}

// requestFinalFlush flushes delayed frames. It returns true if nothing remains to
// transmit or the node is not expected to receive it.
func (s *outboundSession) requestFinalFlush() (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.closeErr != nil || !s.link.isReachable():
		return true
	case s.conn == nil && !s.liveness.hasUnconfirmedSend:
		return true // Only calls wait for the dial, and Close fails them.
	case s.getQueuedSizeLocked() > 0:
		s.requestFlushLocked()
		return false
	default:
		return s.conn == nil || !s.isFlushing && !s.conn.socket.hasUnsentBytes()
	}
}
