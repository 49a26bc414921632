package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

func (n *node) openReplica() error {
	startedAt := n.runtime.GetTime()
	err := n.openSuspensions()
	if err != nil {
		return err
	}
	n.replica, err = replica.Open(replica.Options{
		GetSuspension: n.suspensions.GetState,
		Map:           n.clusterMap, Self: n.self.Node, Storage: n.storage,
		GetTime:     func() time.Duration { return n.runtime.GetTimeSince(startedAt) },
		GetWallTime: func() register.Timestamp { return register.Timestamp(n.runtime.GetWallTime().UnixMicro()) },
		GetEpoch: func() (placement.Epoch, bool) {
			if view := n.epochs.GetView(); view != nil {
				return view.Epoch, view.IsActive
			}
			return placement.Epoch{}, false
		},
		OnCommit: func(key placement.KeyID, stripe replica.Stripe, isNotice bool) {
			n.scheduler.HandleCommit(key, stripe, isNotice)
		},
		OnStripeChange: func(key placement.KeyID) { n.scheduler.HandleStripeChange(key) },
		OnItemLoss:     func(key placement.KeyID) { n.scheduler.AddKey(key) },
		OnRecordLoss:   func(cause error) { n.stop(fmt.Errorf("%w: %w", errRecordLoss, cause)) },
	})
	if err == nil && n.storage.GetStatistics().DamagedRecordCount > 0 {
		err = n.replica.SetComplete(false)
	}
	return err
}

func (n *node) createServices(settings *config.Node) {
	startedAt := n.runtime.GetTime()
	n.replica.Pieces, n.replica.Life = n.epochs, uint64(n.epochs.GetLifeID())
	n.broker = delegation.NewBroker(delegation.Ticket(n.epochs.GetLifeID()), func() time.Duration { return n.runtime.GetTimeSince(startedAt) })
	n.catchUp = catchup.New(catchup.Options{
		Map: n.clusterMap, Self: n.self.Node, Replica: n.replica, Life: uint64(n.epochs.GetLifeID()), GetView: n.getCatchUpView,
		Call: n.callDonor, Sync: n.storage.Sync, RunAll: n.runtime.RunAll, Gate: n.gate, ExchangeMap: n.exchangeMap, Logger: n.logger,
		Verifier: n.verifier, OnFalseEvidence: func(donor placement.NodeID) { n.reportFalseEvidence(donor, status.EvidenceRecord) },
		GetGenerationHint: func() uint64 { return uint64(n.runtime.GetWallTime().Unix()) }, Random: n.random, Runtime: n.runtime,
		Suspensions: n.suspensions,
	})
	n.agent = repair.NewAgent(repair.Options{
		Map: n.clusterMap, Self: n.self.Node, Replica: n.replica, GetView: n.getRepairView,
		Call: n.callMember, Sync: n.storage.Sync, RunAll: n.runtime.RunAll, Submit: n.submitCommand, Random: n.random, MessageLog: n.messageLog,
		GetUnixSeconds: n.catchUp.GetGenerationHint, SynchronizeMembers: n.catchUp.SynchronizeMembers, Gate: n.gate,
		Runtime: n.runtime, HasWorker: func() bool { return n.broker.CountWorkers() > 0 }, IsCatchUpBlocked: n.catchUp.IsBlocked,
		RebuildSlots:      n.rebuildSlots,
		StartDetachedTask: func(task func(context.Context)) { n.runtime.StartTask(func() { task(n.ctx) }) },
		IsReachable: func(peer placement.NodeID) bool {
			return peer == n.self.Node || n.caller.GetPeerState(peer).IsReachable
		},
	})
	if n.pool != nil {
		n.agent.IsHostSilent = func(ctx context.Context, peer placement.NodeID, timeout time.Duration) bool {
			dialer := tcp.Dialer{ConnectTimeout: timeout, SourceAddress: settings.SourceAddress}
			return dialer.IsHostSilent(ctx, n.clusterMap.GetAddress(peer))
		}
	}
	n.holder = &refresh.Holder{
		Replica: n.replica, GetSpareSlots: n.agent.GetSpareSlots, GetView: n.agent.GetView,
		GetKeyAuthority: n.getKeyAuthority, Random: n.random,
	}
	n.degraded = n.newDegradedService()
	getBudget := func() repair.Budget {
		size := n.getSize()
		return repair.GetDefaultBudget(size.RecordCount, size.EstimateLatestBytes())
	}
	if settings.RepairBytesPerSecond > 0 {
		groupCount := max(n.clusterMap.Get().CountActiveGroups(n.clusterMap.GetSite(n.self.Node.Group)), 1)
		bytesPerSecond := float64(settings.RepairBytesPerSecond) / float64(groupCount)
		getBudget = func() repair.Budget { return repair.Budget{Pace: bytesPerSecond, Limit: bytesPerSecond} }
	}
	n.scheduler = repair.NewScheduler(n.agent, getBudget, func(members placement.MemberSet) time.Duration {
		return cmp.Or(settings.RepairDelay, repair.GetDefaultDelay(members, n.getSize().EstimateLoadedRecords()))
	})
}

func (n *node) getSize() repair.NodeSize {
	return repair.NodeSize{
		RecordCount: n.storage.Count(replica.TableRecords), ItemCount: n.storage.Count(replica.TableItems),
		LiveBytes: n.storage.GetStatistics().LiveBytes,
	}
}

func (n *node) sendMembership(member placement.MemberIndex, payload []byte) {
	n.pool.Notify(placement.NodeID{Group: n.self.Node.Group, Member: member}, uint8(protocol.TypeMembership), transport.PriorityControl, payload)
}

func (n *node) handleDisconnect(peer placement.NodeID) {
	if n.hasStarted() && peer.Group == n.self.Node.Group {
		n.epochs.ReportDisconnect(peer.Member)
	}
}

func (n *node) handleViewChange() {
	n.runtime.SendSignal(n.viewChanged)
	if n.hasStarted() {
		n.scheduler.HandleViewChange()
	}
	if n.hasStarted() && n.epochs.GetView() != nil {
		n.runtime.StartTask(n.parked.releaseRequests)
		n.announceEpoch()
	}
}

func (n *node) getCatchUpView() *catchup.View {
	installed := n.epochs.GetView()
	if installed == nil {
		return nil
	}
	view := &catchup.View{Members: installed.Members}
	for member, life := range installed.Lives {
		view.Lives[member] = uint64(life)
	}
	return view
}

func (n *node) getRepairView() *repair.View {
	installed := n.epochs.GetView()
	if installed == nil || !installed.IsActive {
		return nil
	}
	if n.onRepairView != nil {
		n.onRepairView(installed)
	}
	// Repair checks the epoch several times for each item.
	view := n.repairView.Load()
	if view == nil || view.Keys != installed {
		view = &repair.View{Epoch: installed.Epoch, Members: installed.Members, Incarnations: installed.Incarnations, Keys: installed}
		n.repairView.Store(view)
	}
	return view
}
