package node

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/degraded"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

func (n *node) newDegradedService() *degraded.Service {
	return degraded.NewService(degraded.Options{
		Self: n.self.Node, GetView: n.getRepairView, Random: n.random, MessageLog: n.messageLog,
		Notify: func(member placement.MemberIndex, notice *degraded.TermNotice) {
			combiner := placement.NodeID{Group: n.self.Node.Group, Member: member}
			n.caller.Notify(combiner, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
		},
		StartTimer: func(delay time.Duration, expire func()) { n.runtime.StartTimer(delay, expire) },
	})
}

// serveRead answers a read. One that waits for the disk gets a goroutine of its own, so
// that the later requests of its connection need not wait too.
func (n *node) serveRead(request *transport.Request, message *register.ReadRequest) {
	if n.replica.ServeCachedRead(message, func(reply *register.ReadReply) { n.completeRead(request, message, reply) }) {
		return
	}
	n.runtime.WaitForSignal(context.Background(), n.diskReadSlots, timing.NoTimeout)
	n.runtime.StartTask(func() {
		defer n.runtime.SendSignal(n.diskReadSlots)
		n.completeRead(request, message, n.replica.HandleRead(message))
	})
}

func (n *node) completeRead(request *transport.Request, message *register.ReadRequest, reply *register.ReadReply) {
	keyClass := msglog.ClassifyKey(&request.Peer, n.clusterMap.Get(), message.Path, message.Key)
	if message.Degraded == nil {
		n.sendReadReply(request, message.Key, keyClass, reply)
		return
	}
	n.degraded.CompleteRead(request.Peer.Role, keyClass, message, reply, func(reply *register.ReadReply) {
		n.sendReadReply(request, message.Key, keyClass, reply)
	})
}

func (n *node) sendReadReply(request *transport.Request, key placement.KeyID, keyClass msglog.KeyClass, reply *register.ReadReply) {
	for index := range reply.Shares {
		n.messageLog.AppendSentShare(request.Peer, key, keyClass, &reply.Shares[index])
	}
	for index := range reply.Sums {
		n.messageLog.AppendSentShare(request.Peer, key, keyClass, &reply.Sums[index].Share)
	}
	codec.UseEncoding(reply, request.Reply)
	reply.ClearItems()
}
