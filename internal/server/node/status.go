package node

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/base/buildinfo"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

func (n *node) getStatus() *status.Node {
	hasScannedItems := n.progress.hasScannedItems.Load()
	repairs, disk := n.scheduler.GetStatistics(), n.store.GetStatistics()
	report := &status.Node{
		Version: buildinfo.GetVersion(), Incarnation: n.self.Incarnation, IsCaughtUp: n.replica.IsReady(), IsScanComplete: repairs.IsScanComplete && hasScannedItems,
		RecordCount: uint64(n.store.Count(replica.TableRecords)), ItemCount: uint64(n.store.Count(replica.TableItems)),
		LiveBytes: uint64(disk.LiveBytes), DiskBytes: uint64(disk.DiskBytes), SyncCount: uint64(disk.SyncCount),
		Counters: status.Counters{
			OverdueKeyCount: n.progress.overdueKeyCount.Load(), IncompleteStripeCount: uint64(repairs.StripeCount),
			AwaitingRepairCount: uint64(repairs.ItemCount), UndecodableStripeCount: uint64(repairs.UndecodableCount),
			HandedOffStripeCount: uint64(repairs.ReturnCount), DigestMismatchCount: repairs.DigestMismatchCount,
			RebuiltItemCount: repairs.RebuiltFromThreeCount + repairs.RebuiltFromFourCount, RebuiltFromThreeCount: repairs.RebuiltFromThreeCount,
			AwaitingReplacementCount: uint64(repairs.UnplacedCount), UnverifiedStripeCount: uint64(repairs.UnverifiedCount + repairs.UnconfirmedCount),
		},
	}
	report.UndecodableRetainedCount = uint64(repairs.UndecodableRetainedCount)
	report.AwaitingRetainedCount = uint64(repairs.RetainedItemCount)
	report.OperatorRebuildItemCount, report.AutomaticRebuildItemCount = n.rebuild.GetStoredCounts()
	report.HasCompleteDisk = n.replica.IsComplete()
	installed := n.clusterMap.Get()
	report.MapVersion, report.MapFingerprint = installed.Version, installed.GetFingerprint()
	report.InheritedVersion, report.Life = n.replica.GetInheritedVersion(), n.replica.Life
	report.InheritedRanges = n.replica.ListInheritedRanges(installed)
	report.LogBacklogBytes = uint64(n.shippedLog.GetBacklogBytes())
	logError := n.messageLog.CheckHealth()
	report.IsDiskFull = disk.IsDiskFull || diskio.IsSpaceError(logError)
	report.StorageProblem = describeStorageProblem(disk, logError)
	margins, hasMargins := n.scheduler.GetMarginCounts()
	report.IsScanComplete = report.IsScanComplete && hasMargins
	report.NoSpareStripeCount, report.OneSpareStripeCount, report.TwoSpareStripeCount = uint64(margins[0]+margins[1]), uint64(margins[2]), uint64(margins[3])
	report.WorkerCount, report.FalseEvidence = uint64(n.broker.CountWorkers()), n.listFalseEvidence()
	pathCount, rangeCount := n.replica.CountReadablePaths()
	report.ReadablePathCount, report.VoterRangeCount = uint64(pathCount), uint64(rangeCount)
	lostStripeCount, lostGroupCount := n.replica.CountLostStripes()
	report.LostStripeCount, report.MaxLostGroupCount = uint64(lostStripeCount), uint8(min(lostGroupCount, placement.StripeCount))
	n.replica.VisitHandoffs(func(index placement.RangeIndex, holder placement.GroupID, stripeCount, secretCount int) {
		report.Handoffs = append(report.Handoffs, status.Handoff{
			Range: index, Holder: holder, StripeCount: uint64(stripeCount), SecretCount: uint64(secretCount),
		})
	})
	report.SyncMicroseconds = uint64(n.syncProbe.getDuration(time.Now()).Microseconds())
	report.ClientCertificates = n.clientCertificates.listCertificates(n.runtime.GetTime())
	backlog := n.dueWrites.GetBacklog()
	report.OverexposedWriteCount, report.MaxRetiredHolderCount = uint64(backlog.WriteCount), uint64(backlog.MaxHolderCount)
	report.OverexposedWaitSeconds = uint64(backlog.MaxWait.Seconds())
	if n.signedSet != nil {
		report.SignedSet = n.signedSet.GetState()
	}
	report.RecoveryGap, report.Suspension = n.catchUp.GetEvidenceGap(), n.suspensions.GetReplica().Register
	report.Resources = n.resources.readResources(n.pool.GetCredentials())
	for missingCount, stripeCount := range repairs.CountsByMissingShares {
		if stripeCount > 0 {
			report.MaxMissingShareCount = uint8(missingCount)
		}
	}
	if view := n.epochs.GetView(); view != nil {
		report.Epoch, report.Members, report.KeyFingerprint = view.Epoch, view.Members, view.KeyFingerprint
	}
	// The requester's side of each exchange, as the transport counted it.
	for _, traffic := range n.pool.ListTraffic() {
		if traffic.Peer.Role != identity.RoleNode {
			continue
		}
		byteCount, messageType := traffic.SentBytes+traffic.ReceivedBytes, protocol.Type(traffic.Type)
		isInSite := n.clusterMap.GetSite(traffic.Peer.Node.Group) == n.clusterMap.GetSite(n.self.Node.Group)
		switch {
		case messageType.IsRepair() && isInSite:
			report.RepairBytesInSite += byteCount
		case messageType.IsRepair():
			report.RepairBytesBetweenSites += byteCount
		case messageType.IsOperatorRebuild():
			report.OperatorRebuildBytes += byteCount
		case messageType == protocol.TypeStore:
			report.HandoffReturnBytes += byteCount
		}
	}
	return report
}
