// Package monitor polls the nodes and gateways of a cluster, and serves what it
// learns as a status page, as Prometheus metrics and as health probes.
//
// Nodes answer over the cluster's own transport, so they need no second listener.
// Requests to the monitor read the latest poll and put no load on the cluster.
package monitor

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/metrics"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

const (
	// DefaultInterval is the default time between two polls.
	DefaultInterval = 2 * time.Second
	// MaxInterval leaves at least two polls in each rateWindow.
	MaxInterval = 15 * time.Second
	// rateWindow is the period over which rates and percentiles are computed.
	rateWindow = 30 * time.Second
	// maxSnapshotAge exceeds MaxInterval and the timeouts of two polls.
	maxSnapshotAge = time.Minute
)

// snapshot is the immutable result of one poll.
type snapshot struct {
	polledAt time.Time
	// expiresAt is zero for no limit.
	expiresAt time.Time
	// report is nil if the poll failed with pollError.
	report    *status.Report
	pollError error
	repair    repairProgress
	traffic   traffic
}

// Monitor is safe for concurrent use.
type Monitor struct {
	// GetHTTPSCertificate is the GetCertificate of the server of [Monitor.NewHandler].
	GetHTTPSCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)

	tokens    metrics.TokenFile
	logger    *slog.Logger
	collector *status.Collector
	latest    atomic.Pointer[snapshot]

	// These fields belong to the goroutine of [Monitor.Run].
	gateways *gatewayScraper
	repairs  repairTracker
	backlogs backlogTracker
	// provedUntil is that of the last poll in which a collector answered.
	provedUntil *time.Time
}

// Open returns a monitor that has no data until [Monitor.Run] has polled once.
func Open(settings *config.Monitor, logger *slog.Logger) (*Monitor, error) {
	gateways, err := openGatewayScraper(settings)
	if err != nil {
		return nil, err
	}
	collector, err := status.OpenCollector(&settings.Client)
	if err != nil {
		return nil, err
	}
	getCertificate, err := identity.LoadHTTPSCertificate(settings.HTTPSCertificateFile, settings.HTTPSKeyFile)
	if err != nil {
		collector.Close()
		return nil, err
	}
	m := &Monitor{
		GetHTTPSCertificate: getCertificate, tokens: gateways.tokens, logger: logger, collector: collector,
		gateways: gateways,
	}
	m.latest.Store(&snapshot{})
	return m, nil
}

// getSnapshot returns the latest snapshot, or one without data if the polls have stalled.
func (m *Monitor) getSnapshot() *snapshot {
	latest := m.latest.Load()
	if !latest.expiresAt.IsZero() && time.Now().After(latest.expiresAt) {
		return &snapshot{polledAt: latest.polledAt, pollError: fmt.Errorf("the last complete poll is over %v old", maxSnapshotAge)}
	}
	return latest
}

// Close closes all connections. [Monitor.Run] must have returned.
func (m *Monitor) Close() { m.collector.Close() }

// Run polls every interval until ctx ends.
func (m *Monitor) Run(ctx context.Context, interval time.Duration) {
	defer m.gateways.closeConnections()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		current := m.pollCluster(ctx)
		if ctx.Err() != nil {
			return
		}
		m.logChanges(m.latest.Swap(current), current)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (m *Monitor) pollCluster(ctx context.Context) *snapshot {
	current := &snapshot{polledAt: time.Now(), expiresAt: time.Now().Add(maxSnapshotAge)}
	var servers status.Servers
	var calls sync.WaitGroup
	calls.Go(func() { current.traffic = m.gateways.scrapeGateways(ctx, current.polledAt) })
	calls.Go(func() { servers = m.collector.FetchServers(ctx) })
	current.report, current.pollError = m.collector.Collect(ctx)
	calls.Wait()
	if certificate, err := m.GetHTTPSCertificate(nil); err == nil && certificate.Leaf != nil {
		servers.Certificates = append(servers.Certificates,
			status.NewCertificate(status.RoleMonitor, "HTTPS", certificate.Leaf))
	}
	if current.pollError != nil {
		return current
	}
	if servers.HasMapLeader() {
		current.report.SetServers(servers)
		m.collector.CheckMapService(ctx, current.report, m.collector.GetMapService().Get)
	}
	m.evaluateSnapshot(current, servers)
	return current
}

// evaluateSnapshot completes current from its report and traffic, servers and the earlier polls.
func (m *Monitor) evaluateSnapshot(current *snapshot, servers status.Servers) {
	servers.Gateways = current.traffic.gateways
	current.report.SetServers(servers)
	m.backlogs.addReport(current.report, current.polledAt)
	current.repair = m.repairs.addReport(current.report, current.polledAt)
	current.report.Summarize(current.polledAt)
	if servers.CountCollectors() > 0 {
		m.provedUntil = current.report.ProvedUntil
	}
	current.report.ProvedUntil = m.provedUntil
}

// logChanges records each node that stops or starts answering, and each change of the cluster's state.
func (m *Monitor) logChanges(previous, current *snapshot) {
	if current.report == nil {
		if previous.pollError == nil {
			m.logger.Error("poll failed", "error", current.pollError)
		}
		return
	}
	wasUnreachable := map[placement.NodeID]bool{}
	if previous.report != nil {
		for node := range iterateNodes(previous.report) {
			wasUnreachable[node.id] = node.Node == nil
		}
	}
	for node := range iterateNodes(current.report) {
		if isUnreachable := node.Node == nil; isUnreachable && !wasUnreachable[node.id] {
			m.logger.Warn("node is unreachable", "node", node.id.String(), "site", node.group.Site)
		} else if !isUnreachable && wasUnreachable[node.id] {
			m.logger.Info("node is reachable", "node", node.id.String(), "site", node.group.Site)
		}
	}
	if summary := &current.report.Summary; previous.report == nil || summary.State != previous.report.Summary.State {
		m.logger.Info("cluster state changed", "state", summary.State, "summary", summary.FormatLine(),
			"fewest_shares_lower_bound", current.report.MinShareCount)
	}
}
