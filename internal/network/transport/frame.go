package transport

import (
	"encoding/binary"
	"fmt"
	"io"
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindNotification
	kindPing
	kindReply
	kindFailure
	kindPong
	// kindProgress shows that a server receives data while a ping is still
	// behind that data in the byte stream.
	kindProgress
	// kindCertificate replaces the sender's certificate. Either side sends it.
	kindCertificate
	// kindRevoked is the only frame that a server sends to a dialer whose certificate is revoked.
	kindRevoked
)

// hasMessage reports whether frames of kind k carry a message of the caller.
func (k frameKind) hasMessage() bool {
	return k == kindRequest || k == kindNotification || k == kindReply || k == kindFailure
}

// headerSize is fixed, so that a reader validates a frame before it allocates
// the body and needs no buffer to look ahead.
const headerSize = 12

type frame struct {
	// isPoll is not sent. It marks a request of [Pool.Poll].
	isPoll      bool
	kind        frameKind
	messageType uint8
	priority    Priority
	// replySlackMilliseconds is [Slack.Reply] in a request, and otherwise 0.
	replySlackMilliseconds uint8
	callID                 uint32
	body                   []byte
}

func appendFrame(buffer []byte, f frame) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(f.body)))
	buffer = binary.BigEndian.AppendUint32(buffer, f.callID)
	buffer = append(buffer, byte(f.kind), f.messageType, byte(f.priority), f.replySlackMilliseconds)
	return append(buffer, f.body...)
}

// readFrame uses header as scratch space. The body belongs to the caller.
func readFrame(reader io.Reader, header *[headerSize]byte, maxBodySize uint32) (frame, error) {
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	bodySize := binary.BigEndian.Uint32(header[0:])
	f := frame{
		callID:      binary.BigEndian.Uint32(header[4:]),
		kind:        frameKind(header[8]),
		messageType: header[9],
		priority:    Priority(header[10]),

		replySlackMilliseconds: header[11],
	}
	if f.kind == kindCertificate {
		maxBodySize = maxCertificateFrameSize
	}
	switch {
	case bodySize > maxBodySize:
		return frame{}, fmt.Errorf("frame declares %d body bytes, expected at most %d", bodySize, maxBodySize)
	case f.kind < kindRequest || f.kind > kindRevoked || f.priority > PriorityBackground:
		return frame{}, fmt.Errorf("frame has unknown kind %d or priority %d", f.kind, f.priority)
	case bodySize == 0:
		return f, nil
	case !f.kind.hasMessage() && f.kind != kindCertificate:
		return frame{}, fmt.Errorf("frame of kind %d declares %d body bytes, expected 0", f.kind, bodySize)
	}
	f.body = allocateBody(int(bodySize))
	_, err := io.ReadFull(reader, f.body)
	return f, err
}
