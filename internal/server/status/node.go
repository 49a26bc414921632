// Package status collects the state of every node and evaluates the cluster's health.
package status

import (
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
)

// Counters are the figures that add up over nodes. Totals restart from zero with
// the node's process.
type Counters struct {
	// AwaitingRepairCount counts the items that are missing or not on their home.
	AwaitingRepairCount uint64 `json:"items_awaiting_repair"`
	// IncompleteStripeCount counts the stripes that are known to be incomplete.
	IncompleteStripeCount uint64 `json:"incomplete_stripes"`
	// UndecodableStripeCount counts the stripes that local repair cannot restore.
	UndecodableStripeCount uint64 `json:"undecodable_stripes"`
	// UndecodableRetainedCount counts those of retained versions, which no other count includes.
	UndecodableRetainedCount uint64 `json:"undecodable_retained_stripes"`
	// AwaitingRetainedCount counts the items of AwaitingRepairCount that are known to be of retained versions.
	AwaitingRetainedCount uint64 `json:"retained_items_awaiting_repair"`
	// HandedOffStripeCount counts the whole stripes outside their primary group.
	HandedOffStripeCount uint64 `json:"handed_off_stripes"`
	// OverdueKeyCount counts, per node, the keys with an abandoned ballot or item.
	OverdueKeyCount       uint64 `json:"overdue_keys"`
	RebuiltItemCount      uint64 `json:"rebuilt_items"`
	RebuiltFromThreeCount uint64 `json:"rebuilt_from_3_helpers"`
	// DigestMismatchCount counts the rebuilt items that were discarded.
	DigestMismatchCount     uint64 `json:"digest_mismatches"`
	RepairBytesInSite       uint64 `json:"repair_bytes_in_site"`
	RepairBytesBetweenSites uint64 `json:"repair_bytes_between_sites"`
	HandoffReturnBytes      uint64 `json:"handoff_return_bytes"`
	// OperatorRebuildItemCount and OperatorRebuildBytes count the items and the
	// node-to-node traffic of the rebuild command. Neither is part of repair.
	OperatorRebuildItemCount uint64 `json:"operator_rebuild_items"`
	OperatorRebuildBytes     uint64 `json:"operator_rebuild_bytes"`
	// AutomaticRebuildItemCount counts the items that gateways had rebuilt from other sites. Their
	// traffic is in OperatorRebuildBytes.
	AutomaticRebuildItemCount uint64 `json:"automatic_rebuild_items"`
	// OverexposedWriteCount counts the writes that are due for a refresh because of their retired holders.
	OverexposedWriteCount uint64 `json:"overexposed_writes"`
	// AwaitingReplacementCount counts the items of AwaitingRepairCount whose home is absent,
	// and for which no spare is eligible.
	AwaitingReplacementCount uint64 `json:"items_awaiting_replacement"`
	// UnverifiedStripeCount counts the stripes that await an inspection, and are not known
	// to lack an item.
	UnverifiedStripeCount uint64 `json:"unverified_stripes"`
	// These count the stripes by their eligible spares, if a refresh would give them more.
	NoSpareStripeCount  uint64 `json:"stripes_without_spare"`
	OneSpareStripeCount uint64 `json:"stripes_with_1_spare"`
	TwoSpareStripeCount uint64 `json:"stripes_with_2_spares"`
	// LogBacklogBytes is the size of the message log that a collector lacks after a failure.
	LogBacklogBytes uint64 `json:"log_backlog_bytes"`
}

func (c *Counters) listFields() []*uint64 {
	return []*uint64{
		&c.AwaitingRepairCount, &c.IncompleteStripeCount, &c.UndecodableStripeCount, &c.HandedOffStripeCount,
		&c.OverdueKeyCount, &c.RebuiltItemCount, &c.RebuiltFromThreeCount, &c.DigestMismatchCount,
		&c.RepairBytesInSite, &c.RepairBytesBetweenSites, &c.HandoffReturnBytes,
		&c.OperatorRebuildItemCount, &c.OperatorRebuildBytes, &c.AutomaticRebuildItemCount,
		&c.AwaitingReplacementCount, &c.UnverifiedStripeCount,
		&c.NoSpareStripeCount, &c.OneSpareStripeCount, &c.TwoSpareStripeCount,
		&c.LogBacklogBytes, &c.OverexposedWriteCount, &c.UndecodableRetainedCount, &c.AwaitingRetainedCount,
	}
}

func (c *Counters) addCounters(other *Counters) {
	addends := other.listFields()
	for index, field := range c.listFields() {
		*field += *addends[index]
	}
}

// Resources describe a node's process and machine.
type Resources struct {
	// StartUnixMicroseconds changes with each start of the node.
	StartUnixMicroseconds        uint64 `json:"start_unix_microseconds"`
	CertificateExpiryUnixSeconds uint64 `json:"certificate_expiry_unix_seconds"`
	CPUMicroseconds              uint64 `json:"cpu_microseconds"`
	// MemoryBytes is the memory that the Go runtime has mapped and not released.
	MemoryBytes    uint64 `json:"memory_bytes"`
	GoroutineCount uint64 `json:"goroutines"`
	// The size of the data directory's file system is 0 if it is unknown.
	FileSystemBytes          uint64 `json:"file_system_bytes"`
	FileSystemAvailableBytes uint64 `json:"file_system_available_bytes"`
}

// Code implements [codec.Message].
func (r *Resources) Code(c *codec.Codec) {
	for _, field := range []*uint64{
		&r.StartUnixMicroseconds, &r.CertificateExpiryUnixSeconds, &r.CPUMicroseconds, &r.MemoryBytes, &r.GoroutineCount,
		&r.FileSystemBytes, &r.FileSystemAvailableBytes,
	} {
		codec.Uint(c, field)
	}
}

// Exposure holds the maxima over the writes of [Counters.OverexposedWriteCount]. Both are 0 without one.
type Exposure struct {
	MaxRetiredHolderCount  uint64 `json:"max_retired_holders"`
	OverexposedWaitSeconds uint64 `json:"overexposed_wait_seconds"`
}

// Node is one node's reply to a status request.
type Node struct {
	// Version names the build of the node's binary.
	Version     string                `json:"version"`
	Incarnation placement.Incarnation `json:"incarnation"`
	IsCaughtUp  bool                  `json:"is_caught_up"`
	// HasCompleteDisk is true if the node has been bootstrapped, or has caught up, in any life on this disk.
	HasCompleteDisk bool `json:"-"`
	// MapVersion is the version of the node's cluster map.
	MapVersion uint64 `json:"-"`
	// MapFingerprint distinguishes the maps of that version.
	MapFingerprint uint64 `json:"-"`
	// InheritedVersion and Life are those of [suspension.Member].
	InheritedVersion uint64 `json:"-"`
	Life             uint64 `json:"-"`
	// InheritedRanges is that of [suspension.Member], under the map with MapVersion.
	InheritedRanges []placement.RangeIndex `json:"-"`
	// RecoveryGap is what blocks the node's recovery of its group.
	RecoveryGap catchup.EvidenceGap `json:"recovery_gap,omitzero"`
	// Epoch, Members and KeyFingerprint are zero between epochs.
	Epoch          placement.Epoch     `json:"-"`
	Members        placement.MemberSet `json:"-"`
	KeyFingerprint [8]byte             `json:"-"`
	// IsScanComplete is true if the counters cover all the node's keys in Epoch.
	IsScanComplete bool   `json:"is_scan_complete"`
	RecordCount    uint64 `json:"records"`
	ItemCount      uint64 `json:"items"`
	LiveBytes      uint64 `json:"live_bytes"`
	DiskBytes      uint64 `json:"disk_bytes"`
	SyncCount      uint64 `json:"syncs"`
	IsDiskFull     bool   `json:"is_disk_full"`
	// ReadablePathCount counts the secrets in the VoterRangeCount key ranges on which the node votes.
	ReadablePathCount, VoterRangeCount uint64 `json:"-"`
	// SyncMicroseconds is the duration of the last measured sync, or the age of a pending one if that is more.
	SyncMicroseconds uint64 `json:"sync_microseconds"`
	// ClientCertificates are those of the node's recent callers that expire first.
	ClientCertificates []Certificate `json:"-"`
	// StorageProblem is why the node cannot store items, or empty.
	StorageProblem string `json:"storage_problem,omitempty"`
	// WorkerCount counts the gateways and other clients that run ballots for the node.
	WorkerCount   uint64          `json:"workers"`
	FalseEvidence []FalseEvidence `json:"-"`
	// MaxMissingShareCount is the most shares that a stripe in the node's repair queue lacks.
	MaxMissingShareCount uint8 `json:"max_missing_shares"`
	// LostStripeCount counts the stripes that the node's records place in removed groups, and
	// MaxLostGroupCount is the most such groups in one key range.
	LostStripeCount   uint64 `json:"stripes_in_removed_groups,omitempty"`
	MaxLostGroupCount uint8  `json:"-"`
	// Handoffs lists where the stripes of the node's group are that it does not hold.
	Handoffs   []Handoff           `json:"-"`
	Suspension suspension.Register `json:"-"`
	// SignedSet catches up independently of the records.
	SignedSet signedset.NodeState `json:"-"`
	Exposure
	Resources
	Counters
}

// Code implements [codec.Message].
func (n *Node) Code(c *codec.Codec) {
	c.String(&n.Version)
	codec.Uint(c, &n.Incarnation)
	n.Epoch.Code(c)
	codec.Index(c, &n.Members, placement.AllMembers+1)
	c.Array(n.KeyFingerprint[:])
	codec.Index(c, &n.MaxMissingShareCount, placement.SharesPerStripe+1)
	n.Resources.Code(c)
	for _, flag := range []*bool{&n.IsCaughtUp, &n.IsScanComplete, &n.IsDiskFull, &n.HasCompleteDisk} {
		c.Bool(flag)
	}
	c.String(&n.StorageProblem)
	n.RecoveryGap.Code(c)
	n.SignedSet.Code(c)
	n.Suspension.Code(c)
	codec.List(c, &n.FalseEvidence, (*FalseEvidence).Code)
	codec.List(c, &n.ClientCertificates, (*Certificate).Code)
	c.Require(len(n.ClientCertificates) <= MaxClientCertificateCount)
	codec.Uint(c, &n.MaxLostGroupCount)
	codec.List(c, &n.InheritedRanges, func(index *placement.RangeIndex, c *codec.Codec) { codec.Index(c, index, placement.RangeCount) })
	codec.List(c, &n.Handoffs, (*Handoff).Code)
	for _, field := range append(n.listFields(), &n.RecordCount, &n.ItemCount, &n.LiveBytes, &n.DiskBytes, &n.SyncCount,
		&n.SyncMicroseconds, &n.WorkerCount, &n.MapVersion, &n.MapFingerprint, &n.LostStripeCount,
		&n.MaxRetiredHolderCount, &n.OverexposedWaitSeconds, &n.InheritedVersion, &n.ReadablePathCount, &n.VoterRangeCount,
		&n.Life) {
		codec.Uint(c, field)
	}
}
