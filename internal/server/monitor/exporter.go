package monitor

import (
	"math"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayward-custody/sharevault/internal/server/metrics"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// family is a metric that is read from a value of type T.
type family[T any] struct {
	name, help string
	valueType  prometheus.ValueType
	getValue   func(T) float64
}

const (
	gauge   = prometheus.GaugeValue
	counter = prometheus.CounterValue
)

var clusterFamilies = []family[*snapshot]{
	{"cluster_serving", "1 if every group serves.", gauge, func(s *snapshot) float64 { return metrics.ConvertBool(s.report.IsServing) }},
	{"cluster_healthy", "1 if `status` would exit with 0.", gauge,
		func(s *snapshot) float64 { return metrics.ConvertBool(s.report.IsHealthy) }},
	{"cluster_readable_fraction", "Fraction of the keys that the reachable nodes can read; NaN while unknown.", gauge,
		func(s *snapshot) float64 { return convertOptional(s.report.ReadableFraction) }},
	{"cluster_writable_fraction", "Fraction of the keys that the reachable nodes can put; NaN while unknown.", gauge,
		func(s *snapshot) float64 { return convertOptional(s.report.WritableFraction) }},
	{"cluster_secrets", "Estimated number of secrets; NaN while unknown.", gauge,
		func(s *snapshot) float64 { return convertOptional(s.report.SecretCount) }},
	{"cluster_fewest_shares", "Lower bound on the shares of any secret on reachable nodes; NaN while unknown.", gauge,
		getFewestShares},
	{"cluster_ranges_beyond_region_limit", "Key ranges with too many stripes in one region.", gauge,
		func(s *snapshot) float64 { return float64(s.report.RangesBeyondRegionLimit) }},
	{"cluster_suspended_sites", "Sites that a failover has suspended.", gauge,
		func(s *snapshot) float64 { return float64(len(s.report.Failover.SuspendedSites)) }},
	{"cluster_has_ambiguous_names", "1 if sites or regions differ only in case or punctuation, or regions by one typing error.", gauge,
		func(s *snapshot) float64 { return metrics.ConvertBool(s.report.SiteNameProblem != "") }},
	{"overexposed_writes", "Writes that are due for a refresh because of their retired holders.", gauge,
		func(s *snapshot) float64 { return float64(s.report.OverexposedWriteCount) }},
	{"max_retired_holders", "Most retired holders of such a write.", gauge,
		func(s *snapshot) float64 { return float64(s.report.MaxRetiredHolderCount) }},
	{"overexposed_wait_seconds", "Longest wait of such a write.", gauge,
		func(s *snapshot) float64 { return float64(s.report.OverexposedWaitSeconds) }},
	{"cluster_spare_margin", "Fewest eligible spares of any stripe; NaN while unknown.", gauge,
		func(s *snapshot) float64 { return convertOptional(s.report.SpareMargin) }},
	{"cluster_accused_nodes", "Nodes that another reports for false evidence.", gauge, func(s *snapshot) float64 {
		return float64(len(s.report.Accusations))
	}},
	{"cluster_nodes_without_worker", "Reachable nodes for which no gateway runs ballots.", gauge, func(s *snapshot) float64 {
		return float64(s.report.NodeWithoutWorkerCount)
	}},
}

var toleranceFamilies = []family[status.Tolerance]{
	{"cluster_tolerable_site_losses", "Further sites that can fail while the operation works for every key.", gauge,
		func(t status.Tolerance) float64 { return float64(t.SiteCount) }},
	{"cluster_tolerable_node_losses", "Further nodes that can fail while the operation works for every key.", gauge,
		func(t status.Tolerance) float64 { return float64(t.NodeCount) }},
}

var estimateFamilies = []family[*snapshot]{
	{"cluster_repair_remaining_seconds", "Estimated time until the slowest group has repaired its backlog.", gauge, func(s *snapshot) float64 { return s.repair.RemainingTime.Seconds() }},
}

var pollFamilies = []family[*snapshot]{
	{"monitor_poll_success", "1 if no node refused the last poll.", gauge, func(s *snapshot) float64 { return metrics.ConvertBool(s.report != nil) }},
}

var groupFamilies = []family[*status.Group]{
	{"group_serving", "1 if the reachable nodes form one active epoch and have caught up.", gauge, func(g *status.Group) float64 { return metrics.ConvertBool(g.IsServing) }},
	{"group_scan_complete", "1 if the group's counts cover all its stripes.", gauge, func(g *status.Group) float64 { return metrics.ConvertBool(g.IsScanComplete) }},
	{"group_members", "Members of the group's largest epoch.", gauge, func(g *status.Group) float64 { return float64(len(g.Members)) }},
	{"group_epoch", "Highest epoch number of a reachable member.", gauge, getEpochNumber},
	{"group_fewest_shares", "Lower bound on the shares of any stripe in the group.", gauge, func(g *status.Group) float64 { return float64(g.MinShareCount) }},
	{"group_spare_margin", "Fewest eligible spares of any stripe in the group; NaN while unknown.", gauge,
		func(g *status.Group) float64 { return convertOptional(g.SpareMargin) }},
}

// backlogFamilies have no series for a group without a reachable node, whose counts are unknown.
var backlogFamilies = []family[*status.Group]{
	{"group_items_awaiting_repair", "Items that are missing or not on their home.", gauge, func(g *status.Group) float64 { return float64(g.AwaitingRepairCount) }},
	{"group_items_awaiting_replacement", "Missing items for which no spare is eligible.", gauge, func(g *status.Group) float64 { return float64(g.AwaitingReplacementCount) }},
	{"group_incomplete_stripes", "Stripes that are known to be incomplete.", gauge, func(g *status.Group) float64 { return float64(g.IncompleteStripeCount) }},
	{"group_undecodable_stripes", "Stripes that local repair cannot restore.", gauge, func(g *status.Group) float64 { return float64(g.UndecodableStripeCount) }},
	{"group_undecodable_retained_stripes", "Those of retained versions, which are counted apart.", gauge,
		func(g *status.Group) float64 { return float64(g.UndecodableRetainedCount) }},
	{"group_needs_map_change", "1 if stripes are in a removed group, or the cluster map is forked or unverified.", gauge, func(g *status.Group) float64 { return metrics.ConvertBool(g.NeedsMapChange()) }},
	{"group_handed_off_stripes", "Whole stripes that the group holds for another.", gauge, func(g *status.Group) float64 { return float64(g.HandedOffStripeCount) }},
	{"group_stripes_without_spare", "Stripes that have no eligible spare until a refresh.", gauge, func(g *status.Group) float64 { return float64(g.NoSpareStripeCount) }},
}

var memberFamilies = []family[reportedNode]{
	{"node_up", "1 if the node answered the last poll.", gauge, func(n reportedNode) float64 { return metrics.ConvertBool(n.Node != nil) }},
	{"node_ready", "1 if the node can store writes.", gauge, func(n reportedNode) float64 { return metrics.ConvertBool(n.getProblem() == "") }},
}

// nodeFamilies have no series for an unreachable node.
var nodeFamilies = []family[*status.Node]{
	{"node_incarnation", "Machines that have held the member index.", gauge, func(n *status.Node) float64 { return float64(n.Incarnation) }},
	{"node_start_timestamp_seconds", "Start time of the node.", gauge, func(n *status.Node) float64 { return float64(n.StartUnixMicroseconds) / 1e6 }},
	{"node_certificate_expiry_timestamp_seconds", "Expiry of the node's certificate.", gauge, func(n *status.Node) float64 { return float64(n.CertificateExpiryUnixSeconds) }},
	{"node_records", "Stored register records.", gauge, func(n *status.Node) float64 { return float64(n.RecordCount) }},
	{"node_stored_items", "Stored shares and repair pieces.", gauge, func(n *status.Node) float64 { return float64(n.ItemCount) }},
	{"node_overdue_keys", "Keys with an abandoned ballot or item.", gauge, func(n *status.Node) float64 { return float64(n.OverdueKeyCount) }},
	{"node_live_bytes", "Size of the store's current records.", gauge, func(n *status.Node) float64 { return float64(n.LiveBytes) }},
	{"node_disk_bytes", "Size of the store's files.", gauge, func(n *status.Node) float64 { return float64(n.DiskBytes) }},
	{"node_disk_full", "1 while writes fail for lack of disk space.", gauge, func(n *status.Node) float64 { return metrics.ConvertBool(n.IsDiskFull) }},
	{"node_file_system_bytes", "Size of the data directory's file system.", gauge, func(n *status.Node) float64 { return float64(n.FileSystemBytes) }},
	{"node_file_system_available_bytes", "Free space in the data directory's file system.", gauge, func(n *status.Node) float64 { return float64(n.FileSystemAvailableBytes) }},
	{"node_log_backlog_bytes", "Size of the message log that a collector lacks.", gauge, func(n *status.Node) float64 { return float64(n.LogBacklogBytes) }},
	{"node_memory_bytes", "Memory that the Go runtime holds.", gauge, func(n *status.Node) float64 { return float64(n.MemoryBytes) }},
	{"node_goroutines", "Goroutines of the process.", gauge, func(n *status.Node) float64 { return float64(n.GoroutineCount) }},
	{"node_cpu_seconds_total", "User and system CPU time.", counter, func(n *status.Node) float64 { return float64(n.CPUMicroseconds) / 1e6 }},
	{"node_syncs_total", "Group commits of the store.", counter, func(n *status.Node) float64 { return float64(n.SyncCount) }},
	{"node_sync_seconds", "Duration of the last measured sync, or the age of a pending one.", gauge,
		func(n *status.Node) float64 { return float64(n.SyncMicroseconds) / 1e6 }},
	{"node_automatic_rebuild_items_total", "Items that gateways had rebuilt on the node from other sites.", counter,
		func(n *status.Node) float64 { return float64(n.AutomaticRebuildItemCount) }},
	{"node_rebuilt_items_total", "Items that local repair rebuilt on the node.", counter, func(n *status.Node) float64 { return float64(n.RebuiltItemCount) }},
	{"node_digest_mismatches_total", "Rebuilt items that failed the writer's digest.", counter, func(n *status.Node) float64 { return float64(n.DigestMismatchCount) }},
	{"node_repair_in_site_bytes_total", "Repair traffic inside the site.", counter, func(n *status.Node) float64 { return float64(n.RepairBytesInSite) }},
	{"node_repair_between_sites_bytes_total", "Repair traffic between sites; always 0.", counter, func(n *status.Node) float64 { return float64(n.RepairBytesBetweenSites) }},
	{"node_handoff_return_bytes_total", "Traffic of returning handed-off stripes.", counter, func(n *status.Node) float64 { return float64(n.HandoffReturnBytes) }},
	{"node_operator_rebuild_bytes_total", "Traffic of rebuilds across sites, automatic ones included.", counter,
		func(n *status.Node) float64 { return float64(n.OperatorRebuildBytes) }},
}

// convertOptional returns NaN for an unknown value.
func convertOptional[T int | uint64 | float64](value *T) float64 {
	if value == nil {
		return math.NaN()
	}
	return float64(*value)
}

func getFewestShares(latest *snapshot) float64 {
	if !latest.report.IsShareCountKnown() {
		return math.NaN()
	}
	return float64(latest.report.MinShareCount)
}

func getEpochNumber(group *status.Group) float64 {
	var number uint64
	for _, node := range group.Nodes {
		if node != nil {
			number = max(number, node.Epoch.Number)
		}
	}
	return float64(number)
}

// emitFunc sends one sample of each of its families.
type emitFunc[T any] func(source T, labelValues ...string)

func newEmitFunc[T any](samples chan<- prometheus.Metric, families []family[T], labelNames ...string) emitFunc[T] {
	descriptions := make([]*prometheus.Desc, len(families))
	for index, family := range families {
		descriptions[index] = prometheus.NewDesc("sharevault_"+family.name, family.help, labelNames, nil)
	}
	return func(source T, labelValues ...string) {
		for index, family := range families {
			sample, err := prometheus.NewConstMetric(descriptions[index], family.valueType, family.getValue(source), labelValues...)
			if err != nil {
				sample = prometheus.NewInvalidMetric(descriptions[index], err)
			}
			samples <- sample
		}
	}
}

// exporter converts the latest poll into metrics.
type exporter struct{ monitor *Monitor }

// Describe sends nothing, because the series follow the cluster map.
func (exporter) Describe(chan<- *prometheus.Desc) {}

func (e exporter) Collect(samples chan<- prometheus.Metric) {
	latest := e.monitor.getSnapshot()
	if newEmitFunc(samples, pollFamilies)(latest); latest.report == nil {
		return
	}
	newEmitFunc(samples, clusterFamilies)(latest)
	if latest.repair.HasEstimate || !latest.repair.IsActive {
		newEmitFunc(samples, estimateFamilies)(latest)
	}
	if latest.report.ReadableFraction != nil {
		emitTolerance := newEmitFunc(samples, toleranceFamilies, "operation")
		emitTolerance(*latest.report.ReadTolerance, metrics.OperationRead)
		emitTolerance(*latest.report.WriteTolerance, metrics.OperationWrite)
	}
	emitCollectors(samples, latest.report.LogCollectors)
	emitMapService(samples, latest.report)
	emitCertificates(samples, latest.report.ListCertificates())
	emitBacklog := newEmitFunc(samples, backlogFamilies, "site", "group")
	emitGroup := newEmitFunc(samples, groupFamilies, "site", "group")
	for index := range latest.report.Groups {
		group := &latest.report.Groups[index]
		if emitGroup(group, group.Site, strconv.Itoa(int(group.ID))); group.CountReachableNodes() > 0 {
			emitBacklog(group, group.Site, strconv.Itoa(int(group.ID)))
		}
	}
	nodeLabelNames := []string{"site", "group", "rack"}
	emitMember, emitNode := newEmitFunc(samples, memberFamilies, nodeLabelNames...), newEmitFunc(samples, nodeFamilies, nodeLabelNames...)
	for node := range iterateNodes(latest.report) {
		labelValues := []string{node.group.Site, strconv.Itoa(int(node.id.Group)), strconv.Itoa(int(node.id.Member))}
		if emitMember(node, labelValues...); node.Node != nil {
			emitNode(node.Node, labelValues...)
		}
	}
}
