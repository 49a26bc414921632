package transport

import (
	"iter"
	"time"
)

// maxOutstandingCallCount is the limit for one connection.
const maxOutstandingCallCount = 1 << 16

const minCallTableSize = 4

type replyCallback = func(body []byte, err error)

type outstandingCall struct {
	// onReply is nil in an empty entry.
	onReply replyCallback
	sentAt  time.Duration
	id      uint32
	isPoll  bool
}

// A callTable holds the outstanding calls of one connection. The low bits of an identifier are its
// index, so the calls of one packet are adjacent in memory.
type callTable struct {
	// entries is at most half full, and its length is a power of 2.
	entries []outstandingCall
	// count includes pollCount, the calls that the node may hold, so that its silence means nothing.
	count, pollCount int
	lastID           uint32
}

func (t *callTable) getEntry(id uint32) *outstandingCall {
	return &t.entries[id&uint32(len(t.entries)-1)]
}

// allocateID returns an identifier whose entry is empty. A call expires long before its identifier repeats.
func (t *callTable) allocateID() uint32 {
	if previous := t.entries; 2*t.count >= len(previous) {
		t.entries = make([]outstandingCall, max(2*len(previous), minCallTableSize))
		for _, call := range previous {
			if call.onReply != nil {
				*t.getEntry(call.id) = call
			}
		}
	}
	for t.lastID++; t.getEntry(t.lastID).onReply != nil; {
		t.lastID++
	}
	return t.lastID
}

// addCall requires that call.id is the latest result of allocateID.
func (t *callTable) addCall(call outstandingCall) {
	*t.getEntry(call.id) = call
	if t.count++; call.isPoll {
		t.pollCount++
	}
}

func (t *callTable) takeCall(id uint32) (call outstandingCall, isFound bool) {
	if t.count == 0 {
		return call, false
	}
	entry := t.getEntry(id)
	if entry.onReply == nil || entry.id != id {
		return call, false
	}
	call, *entry = *entry, outstandingCall{}
	if t.count--; call.isPoll {
		t.pollCount--
	}
	return call, true
}

// iterateCalls permits takeCall during the iteration.
func (t *callTable) iterateCalls() iter.Seq[outstandingCall] {
	return func(yield func(outstandingCall) bool) {
		for index := 0; t.count > 0 && index < len(t.entries); index++ {
			if call := t.entries[index]; call.onReply != nil && !yield(call) {
				return
			}
		}
	}
}
