package coordinator

import (
	"sync"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

const (
	minEncodingCapacity = 512
	// maxPooledEncodingCapacity exceeds the items of an ordinary write.
	maxPooledEncodingCapacity = 64 << 10
)

type outgoingMessage struct {
	node    placement.NodeID
	request protocol.Request
	body    []byte
	// slack is the delay that the operation tolerates without ending later.
	slack time.Duration
}

// An outbox holds encoded messages until they are sent. A nil outbox is empty.
type outbox struct {
	messages []outgoingMessage
	// encodings holds the latest bodies. It is replaced instead of grown, so that no share is copied.
	encodings []byte
}

var outboxPool = sync.Pool{New: func() any { return new(outbox) }}

// addMessage returns o, or a new outbox if o is nil. Consecutive sends of one request share its encoding.
func (o *outbox) addMessage(node placement.NodeID, request protocol.Request) *outbox {
	if o == nil {
		o, _ = outboxPool.Get().(*outbox)
	}
	message := outgoingMessage{node: node, request: request}
	if count := len(o.messages); count > 0 && o.messages[count-1].request == request {
		message.body = o.messages[count-1].body
	} else {
		codec.UseEncoding(request, func(encoding []byte) { message.body = o.copyEncoding(encoding) })
	}
	o.messages = append(o.messages, message)
	return o
}

func (o *outbox) copyEncoding(encoding []byte) []byte {
	if cap(o.encodings)-len(o.encodings) < len(encoding) {
		o.encodings = make([]byte, 0, max(2*cap(o.encodings), len(encoding), minEncodingCapacity))
	}
	start := len(o.encodings)
	o.encodings = append(o.encodings, encoding...)
	return o.encodings[start:]
}

func (o *outbox) getMessages() []outgoingMessage {
	if o == nil {
		return nil
	}
	return o.messages
}

// releaseMessages zeroes the items in o and reuses its memory.
func (o *outbox) releaseMessages() {
	if o == nil {
		return
	}
	for index := range o.messages {
		if o.messages[index].isStore() {
			clear(o.messages[index].body)
		}
	}
	clear(o.messages)
	if o.messages, o.encodings = o.messages[:0], o.encodings[:0]; cap(o.encodings) > maxPooledEncodingCapacity {
		o.encodings = nil
	}
	outboxPool.Put(o)
}
