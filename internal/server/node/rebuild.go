package node

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

func (n *node) createRebuildService(credentials *identity.Credentials) {
	n.rebuild = rebuild.NewService(rebuild.ServiceOptions{
		Map: n.clusterMap, Credentials: credentials, Replica: n.replica, Call: n.callNode, Sync: n.store.Sync, Submit: n.submitCommand,
		IsActive:      func() bool { return n.getRepairView() != nil },
		GetSpareSlots: n.agent.GetSpareSlots, GetLosses: n.getLosses,
		OnStore: n.scheduler.AddKey, Gate: n.gate, MessageLog: n.messageLog, Logger: n.logger,
	})
}

func (n *node) getLosses(start placement.KeyID, keyLimit int) rebuild.Losses {
	repairs := n.scheduler.GetStatistics()
	return rebuild.Losses{
		StripeCount: uint64(repairs.UndecodableCount + repairs.UndecodableRetainedCount), IsScanComplete: repairs.IsScanComplete,
		ItemCount: uint64(n.store.Count(replica.TableItems)), Keys: n.scheduler.ListUndecodableKeys(start, keyLimit),
	}
}

// serveRebuild passes request to the rebuild service, which checks the sender's role.
func (n *node) serveRebuild(request *transport.Request) {
	n.startTask(request, func(ctx context.Context) (codec.Message, error) {
		return n.rebuild.HandleRequest(ctx, request.Peer, protocol.Type(request.Type), request.Body)
	})
}
