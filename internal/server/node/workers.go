package node

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/assignment"
	"github.com/wayward-custody/sharevault/internal/security/signing"
)

// workerRegistries separate the workers by their rights, so that no work falls
// only to a worker that lacks the rights for some of it.
type workerRegistries struct{ unrestricted, readers, others assignment.Registry }

func (n *node) serveHeartbeat(request *transport.Request) {
	decodeRequest(n, request, func(heartbeat *assignment.Heartbeat) {
		if !(signing.Rights{Peer: &request.Peer}).MayRefresh("") {
			request.Fail(newDenial(&request.Peer, "run background tasks without the right to write every path").Error())
			return
		}
		registry := &n.workers.others
		if request.Peer.Rights.AllowsEverywhere(access.WorkerPermissions) {
			registry = &n.workers.unrestricted
		} else if request.Peer.Rights.AllowsEverywhere(access.Read) {
			registry = &n.workers.readers
		}
		reply, err := registry.HandleHeartbeat(heartbeat, time.Now())
		if err != nil {
			request.Fail(err.Error())
			return
		}
		codec.UseEncoding(reply, request.Reply)
	})
}
