package monitor

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"sharevault/internal/metrics"
	"sharevault/internal/placement"
	"sharevault/internal/status"
)

// testCluster holds the replies from which a test builds reports.
type testCluster struct {
	clusterMap *placement.Map
	nodes      [][placement.GroupSize]*status.Node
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
			c.nodes[group][member].WorkerCount = 1
		}
	}
	return c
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

func (c *testCluster) newReport() *status.Report { return status.NewReport(c.clusterMap, c.nodes) }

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
