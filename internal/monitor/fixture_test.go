package monitor

import (
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sharevault/internal/logship"
	"sharevault/internal/metrics"
	"sharevault/internal/placement"
	"sharevault/internal/status"
)

// testCluster holds the replies from which a test builds reports.
type testCluster struct {
	clusterMap *placement.Map
	nodes      [][placement.GroupSize]*status.Node
	gateways   []status.Gateway
	collectors []logship.Status
}

func newTestCluster(siteCount, groupsPerSite int) *testCluster {
	c := &testCluster{clusterMap: new(placement.Map), nodes: make([][placement.GroupSize]*status.Node, siteCount*groupsPerSite)}
	for site := range siteCount {
		c.clusterMap.Sites = append(c.clusterMap.Sites, placement.Site{Name: fmt.Sprintf("site-%d", site), Region: fmt.Sprintf("region-%d", site/3)})
	}
	for group := range c.nodes {
		c.clusterMap.Groups = append(c.clusterMap.Groups, placement.Group{Site: group / groupsPerSite})
		for member := range c.nodes[group] {
			c.nodes[group][member] = &status.Node{IsCaughtUp: true, IsScanComplete: true, Epoch: placement.Epoch{Number: 1799338697854, Nonce: 1}, Members: placement.AllMembers}
			node := c.nodes[group][member]
			node.WorkerCount, node.CertificateExpiryUnixSeconds = 1, math.MaxUint32
			node.RecordCount, node.ItemCount = 2_666_670, 1_866_669
			c.clusterMap.Groups[group].Addresses[member] = fmt.Sprintf("n%d-%d.example.com:9000", group, member)
		}
	}
	var err error
	if c.clusterMap, err = placement.NewMap(make([]byte, placement.SaltSize), c.clusterMap.Sites, c.clusterMap.Groups); err != nil {
		panic(err)
	}
	return c
}

func (c *testCluster) removeSite(site int) {
	for _, group := range c.clusterMap.ListSiteGroups(site) {
		clear(c.nodes[group][:])
	}
}

func (c *testCluster) removeNode(group int, member placement.MemberIndex) {
	c.nodes[group][member] = nil
	for _, node := range c.nodes[group] {
		if node != nil {
			node.Members = node.Members.Remove(member)
			node.Epoch.Number++
		}
	}
}

// setBacklog attributes all of a group's repair to its member 0.
func (c *testCluster) setBacklog(group int, rebuiltCount, awaitingCount uint64) {
	node := c.nodes[group][0]
	node.RebuiltItemCount, node.AwaitingRepairCount, node.IncompleteStripeCount = rebuiltCount, awaitingCount, awaitingCount
	node.MaxMissingShareCount = uint8(min(awaitingCount, 1))
}

func (c *testCluster) newReport() *status.Report {
	nodes := slices.Clone(c.nodes)
	for group := range nodes {
		for member, node := range nodes[group] {
			if node != nil {
				nodes[group][member] = new(*node) // A handler may still read an earlier report.
			}
		}
	}
	report := status.NewReport(c.clusterMap, nodes)
	report.Gateways, report.LogCollectors = slices.Clone(c.gateways), c.collectors
	report.Summarize(time.Now())
	return report
}

// newTestMonitor returns a monitor whose last poll was of c, and its token.
func newTestMonitor(t testing.TB, c *testCluster) (*Monitor, string) {
	m := &Monitor{tokens: metrics.TokenFile(filepath.Join(t.TempDir(), "token")), logger: slog.New(slog.DiscardHandler)}
	if err := m.tokens.Create(); err != nil {
		t.Fatal(err)
	}
	tokens, err := m.tokens.ReadTokens()
	if err != nil {
		t.Fatal(err)
	}
	m.latest.Store(&snapshot{polledAt: time.Now(), report: c.newReport()})
	return m, tokens[0]
}
