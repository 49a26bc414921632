package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// witnessTimeout bounds the call of one candidate.
const witnessTimeout = 2 * time.Second

// witnessCaller implements [msglog.Options.CallWitness].
type witnessCaller struct {
	*node
	// lastOffset selects the member that answered last, so that its syncs are shared.
	lastOffset atomic.Uint32
}

// callWitness tries the members of this group, and then those of the receiver's. The last
// survivor of a group must still be able to help in a rebuild.
func (c *witnessCaller) callWitness(
	ctx context.Context, receiver placement.NodeID, request *msglog.WitnessRequest,
) error {
	err, firstOffset := errors.New("no node is reachable"), max(c.lastOffset.Load(), 1)
	for _, group := range []placement.GroupID{c.self.Node.Group, receiver.Group} {
		for step := range uint32(placement.GroupSize) {
			offset := (firstOffset + step) % placement.GroupSize
			member := (c.self.Node.Member + placement.MemberIndex(offset)) % placement.GroupSize
			witness := placement.NodeID{Group: group, Member: member}
			isDown := group == c.self.Node.Group && !c.pool.GetPeerState(witness).IsReachable
			if witness == c.self.Node || witness == receiver || isDown || ctx.Err() != nil {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, witnessTimeout)
			err = rpc.CallNode(callContext, c.pool, witness, transport.PriorityBackground, request, new(protocol.Empty))
			if cancel(); err == nil {
				c.lastOffset.Store(offset)
				return nil
			}
			c.lastOffset.CompareAndSwap(offset, offset+1)
		}
	}
	return fmt.Errorf("log the material for node %v at a third node: %w", receiver, err)
}

func (n *node) serveWitness(request *transport.Request) {
	decodeRequest(n, request, func(message *msglog.WitnessRequest) {
		reply := func(err error) {
			if err != nil {
				request.Fail(err.Error())
			} else {
				request.Reply(nil)
			}
		}
		if err := n.messageLog.AppendWitnessedSends(request.Peer, message); err != nil {
			reply(err)
			return
		}
		n.messageLog.OnDurable(reply)
	})
}
