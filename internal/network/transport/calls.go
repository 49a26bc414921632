package transport

import (
	"iter"
	"time"
)

const (
	// maxOutstandingCallCount is the limit for one connection.
	maxOutstandingCallCount = 1 << 16
	minCallSlotCount        = 8
)

type replyCallback = func(body []byte, err error)

type outstandingCall struct {
	// onReply is nil in a free slot.
	onReply replyCallback
	sentAt  time.Duration
	id      uint32
	isPoll  bool
}

// A callTable holds the outstanding calls of a connection. A call is in the slot that the low bits of its
// identifier select, so each access touches one cache line. The zero value is empty.
type callTable struct {
	// The length of slots is 0 or a power of two, and at least twice callCount.
	slots     []outstandingCall
	callCount int
	// pollCount counts the calls that the node may hold, so that its silence means nothing.
	pollCount int
	lastID    uint32
}

func (t *callTable) getSlot(id uint32) *outstandingCall { return &t.slots[id&uint32(len(t.slots)-1)] }

// allocateID returns the identifier for the next addCall. It skips at most every second identifier on
// average, so a call expires long before its identifier repeats.
func (t *callTable) allocateID() uint32 {
	if 2*(t.callCount+1) > len(t.slots) {
		previous := *t
		t.slots = make([]outstandingCall, max(2*len(t.slots), minCallSlotCount))
		for call := range previous.iterateCalls() {
			*t.getSlot(call.id) = call
		}
	}
	for t.lastID++; t.getSlot(t.lastID).onReply != nil; {
		t.lastID++
	}
	return t.lastID
}

func (t *callTable) addCall(call outstandingCall) {
	*t.getSlot(call.id) = call
	if t.callCount++; call.isPoll {
		t.pollCount++
	}
}

func (t *callTable) removeCall(id uint32) (call outstandingCall, isFound bool) {
	if t.callCount == 0 {
		return call, false
	}
	slot := t.getSlot(id)
	if slot.onReply == nil || slot.id != id {
		return call, false
	}
	call, *slot = *slot, outstandingCall{}
	if t.callCount--; call.isPoll {
		t.pollCount--
	}
	return call, true
}

// iterateCalls permits removeCall during the iteration.
func (t *callTable) iterateCalls() iter.Seq[outstandingCall] {
	return func(yield func(outstandingCall) bool) {
		for _, call := range t.slots {
			if call.onReply != nil && !yield(call) {
				return
			}
		}
	}
}
