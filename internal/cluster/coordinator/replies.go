package coordinator

import (
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// These replies live only while their operation handles them, so a reused one is still in the
// processor's cache. A proposer retains its promises.
var (
	readReplyPool  = sync.Pool{New: func() any { return new(register.ReadReply) }}
	acceptVotePool = sync.Pool{New: func() any { return new(register.Vote) }}
)

// acquireReply returns the zero value of the reply to call.
func acquireReply(call register.Call) (reply codec.Message) {
	switch call.(type) {
	case *register.ReadRequest:
		reply, _ = readReplyPool.Get().(*register.ReadReply)
	case *register.AcceptRequest:
		reply, _ = acceptVotePool.Get().(*register.Vote)
	default:
		reply = call.NewReply()
	}
	return reply
}

// releaseReply ends the use of the result of acquireReply for call.
func releaseReply(call register.Call, reply codec.Message) {
	switch reply := reply.(type) {
	case *register.ReadReply:
		*reply = register.ReadReply{}
		readReplyPool.Put(reply)
	case *register.Vote:
		if _, isAccept := call.(*register.AcceptRequest); isAccept {
			*reply = register.Vote{}
			acceptVotePool.Put(reply)
		}
	}
}
