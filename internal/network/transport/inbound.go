package transport

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// backpressureQueueSize is the reply backlog at which the reader waits.
	backpressureQueueSize = 4 << 20
	// progressInterval is the number of received bytes for each progress frame.
	progressInterval      = 64 << 10
	maxFailureMessageSize = 1024
)

// Sender is the identity that a verified certificate proves. The requests of a connection share it
// until a renewal.
type Sender struct {
	Peer        identity.Peer
	SigningKey  ed25519.PublicKey
	Certificate *x509.Certificate
	// HandlerCache is for values that the handler derives from the other fields. Only the
	// connection's reader goroutine may access it.
	HandlerCache any
}

func newSender(conn *secureConn) *Sender {
	signingKey, _ := conn.certificate.PublicKey.(ed25519.PublicKey) // identity.ParsePeer has checked the type.
	return &Sender{Peer: conn.peer, SigningKey: signingKey, Certificate: conn.certificate}
}

// Request is a call or a notification that a [Server] received.
type Request struct {
	*Sender
	Type     uint8
	Priority Priority
	// isBodyPooled is true while Body is from allocateBody.
	isBodyPooled           bool
	replySlackMilliseconds uint8
	callID                 uint32
	// Body belongs to the handler.
	Body []byte
	// session is nil for a notification and after the reply.
	session *inboundSession
	// onResult replaces session in a request from [NewLocalRequest].
	onResult func(body []byte, isSuccess bool)
}

// NewLocalRequest returns a request that came over no connection. onResult receives its first reply
// or failure, and must not retain body.
func NewLocalRequest(onResult func(body []byte, isSuccess bool)) *Request {
	return &Request{Sender: new(Sender), onResult: onResult}
}

// GetReplySlack returns the caller's [Slack.Reply], and at most [MaxCallDelay].
func (r *Request) GetReplySlack() time.Duration {
	return min(time.Duration(r.replySlackMilliseconds)*time.Millisecond, MaxCallDelay)
}

// ReleaseBody passes the body of a received request to [ReleaseBody], once.
func (r *Request) ReleaseBody() {
	if r.isBodyPooled {
		ReleaseBody(r.Body)
		r.Body, r.isBodyPooled = nil, false
	}
}

// Reply answers the call. Any goroutine may call it, and it never blocks. It
// copies body before it returns. It has no effect for a notification or after
// an earlier Reply or Fail. If body is too large or the connection's queue is
// full, the caller gets a [RemoteError].
func (r *Request) Reply(body []byte) {
	if err := r.sendResult(kindReply, body); err != nil {
		r.Fail("reply was discarded: " + err.Error())
	}
}

// Fail is like [Request.Reply], but the caller gets a [RemoteError] with the
// first 1024 bytes of message.
func (r *Request) Fail(message string) {
	_ = r.sendResult(kindFailure, []byte(message[:min(len(message), maxFailureMessageSize)])) // A failure frame is never refused.
}

// sendResult returns an error if the session is open but refuses the frame.
func (r *Request) sendResult(kind frameKind, body []byte) error {
	if r.session == nil {
		if onResult := r.onResult; onResult != nil {
			r.onResult = nil
			onResult(body, kind == kindReply)
		}
		return nil
	}
	err := r.session.sendFrame(frame{kind: kind, messageType: r.Type, priority: r.Priority, callID: r.callID, body: body})
	if errors.Is(err, ErrQueueFull) || errors.Is(err, ErrBodyTooLarge) {
		return err
	}
	r.session = nil
	return nil
}

// An inboundSession is the server's side of a connection.
type inboundSession struct {
	stream
	// reportedByteCount is the socket's receivedByteCount at the last flush by the reader.
	reportedByteCount uint64
}

func newInboundSession(conn *secureConn, flusher *flusher, observe func(MessageEvent)) *inboundSession {
	s := &inboundSession{}
	s.initializeStream(flusher, nil, observe)
	s.conn, conn.socket.beforeRead = conn, s.flushBeforeRead
	return s
}

// serveFrames returns when the connection ends or the peer sends an invalid frame.
func (s *inboundSession) serveFrames(credentials *identity.Credentials, maxBodySize uint32, handler func(*Request)) {
	defer s.closeQueues()
	sender := newSender(s.conn)
	var header [headerSize]byte
	for {
		f, err := readFrame(s.conn.tlsConn, &header, maxBodySize)
		if err != nil {
			return
		}
		s.recordFrame(f, false)
		s.corkQueues()
		switch f.kind {
		case kindRequest, kindNotification:
			request := &Request{
				Sender: sender, Type: f.messageType, Priority: f.priority, Body: f.body, isBodyPooled: true,
			}
			if f.kind == kindRequest {
				request.session, request.callID, request.replySlackMilliseconds = s, f.callID, f.replySlackMilliseconds
			}
			handler(request)
		case kindPing:
			_ = s.sendFrame(frame{kind: kindPong}) // Fails only on a closed stream.
		case kindCertificate:
			if s.acceptCertificate(credentials.GetSnapshot(), f.body) != nil {
				return
			}
			sender = newSender(s.conn)
		default:
			return
		}
	}
}

func (s *inboundSession) sendFrame(f frame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.enqueueLocked(f, 0)
}

// corkQueues defers flushes until flushBeforeRead. First it waits while the
// peer is not reading its replies, which bounds the queues.
func (s *inboundSession) corkQueues() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.getQueuedSizeLocked() >= backpressureQueueSize {
		s.isCorked = false
		s.requestFlushLocked()
		s.queueShrunk.Wait()
	}
	s.isCorked = true
}

// flushBeforeRead sends the replies to all frames of the previous read in one
// system call, from the reader's goroutine.
func (s *inboundSession) flushBeforeRead() {
	receivedByteCount := s.conn.socket.receivedByteCount.Load()
	s.mutex.Lock()
	if !s.needsFlush && receivedByteCount-s.reportedByteCount >= progressInterval {
		s.isCorked = true
		_ = s.enqueueLocked(frame{kind: kindProgress}, 0) // Fails only on a closed stream.
	}
	s.isCorked = false
	isFlushOwner := s.needsFlush && !s.isFlushing
	if isFlushOwner {
		s.isFlushing, s.reportedByteCount = true, receivedByteCount
	}
	s.mutex.Unlock()
	if isFlushOwner {
		s.flushBatch(false)
	}
}

func (s *inboundSession) closeQueues() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeQueuesLocked(ErrConnectionLost)
}
