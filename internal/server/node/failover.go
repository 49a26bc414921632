package node

import (
	"context"
	"errors"

	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// suspensionID is the row of tableMap that holds the register of a [failover.Store].
var suspensionID = store.ID{2}

// openSuspensions treats a damaged row as absent. Catch-up restores it, as after a rollback.
func (n *node) openSuspensions() error {
	data, err := n.storage.Get(tableMap, suspensionID)
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		data, err = nil, nil
	}
	if err == nil {
		n.suspensions, err = failover.OpenStore(n.runtime, data, func(data []byte) error {
			return n.storage.Put(tableMap, suspensionID, data)
		})
	}
	return err
}

// runSuspensionMerges only checks for an armed state at the pace of the map, while it has none.
func (n *node) runSuspensionMerges() {
	for n.waitForWakeup(mapsync.Interval, nil) {
		n.repeatAttempts("merge the records for a suspension", nil, func() (bool, error) {
			return !n.suspensions.GetState().IsArmed(), n.catchUp.AttemptSuspensionMerge(n.ctx)
		})
	}
}

// serveConfirmation answers from memory, on the connection's goroutine.
func (n *node) serveConfirmation(request *transport.Request) {
	if !n.replica.IsReady() {
		request.Fail("node is catching up")
		return
	}
	clusterMap, group := n.clusterMap.Get(), n.self.Node.Group
	if clusterMap.HasGroup(group) && clusterMap.IsRemoved(group) {
		request.Fail("the node's group is removed, and learns no suspension state")
		return
	}
	report := n.suspensions.GetState().CreateReport(clusterMap, group)
	codec.UseEncoding(&report, request.Reply)
}

func (n *node) serveSuspension(request *transport.Request) {
	serveTask(n, request, func(ctx context.Context, message *suspension.Request) (codec.Message, error) {
		if *message != (suspension.Request{}) && !(signing.Rights{Peer: &request.Peer}).MayDecide("") {
			return nil, newDenial(&request.Peer, "change the suspension state without all rights to every path")
		}
		// The readiness precedes the register, which a catch-up raises.
		isReady := n.replica.IsReady()
		status, err := n.suspensions.HandleRequest(message, func() error { return n.storage.Sync(ctx) })
		status.IsReady, status.Life = isReady, uint64(n.epochs.GetLifeID())
		status.MapVersion, status.InheritedVersion = n.clusterMap.Get().Version, n.replica.GetInheritedVersion()
		return status, err
	})
}
