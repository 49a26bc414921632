// Package statustest builds the replies from which tests evaluate the state of a cluster.
package statustest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// SecretCount is the number of secrets in a [Cluster].
const SecretCount = 40_000_000

const regionCount = 3

// Cluster holds the replies of every process. Tests change them.
type Cluster struct {
	Map   *placement.Map
	Nodes [][placement.GroupSize]*status.Node
	status.Servers
	CreatedAt time.Time
}

// NewCluster returns an intact cluster. Site S is in region S modulo 3, and has consecutive groups.
func NewCluster(t testing.TB, siteCount, groupsPerSite int) *Cluster {
	c := &Cluster{Nodes: make([][placement.GroupSize]*status.Node, siteCount*groupsPerSite), CreatedAt: time.Now()}
	sites, groups := make([]placement.Site, siteCount), make([]placement.Group, len(c.Nodes))
	for site := range sites {
		sites[site] = placement.Site{Name: fmt.Sprintf("site-%d", site),
			Region: fmt.Sprintf("region-%d", site%regionCount)}
	}
	for group := range groups {
		groups[group].Site = group / groupsPerSite
		for member := range placement.GroupSize {
			groups[group].Addresses[member] = fmt.Sprintf("n%d-%d.example.com:8201", group, member)
		}
	}
	var err error
	c.Map, err = placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	expiry := uint64(c.CreatedAt.AddDate(1, 0, 0).Unix())
	for group, rangeCount := range c.Map.CountRanges() {
		recordCount := float64(SecretCount) * float64(rangeCount) / placement.RangeCount
		for member := range c.Nodes[group] {
			c.Nodes[group][member] = &status.Node{
				IsCaughtUp: true, IsScanComplete: true, WorkerCount: 1, Members: placement.AllMembers,
				Epoch: placement.Epoch{Number: 1799338697854, Nonce: 1}, RecordCount: uint64(recordCount),
				ItemCount:         uint64(math.Round(recordCount * placement.SlotsPerStripe / placement.GroupSize)),
				ReadablePathCount: uint64(recordCount), VoterRangeCount: uint64(rangeCount),
				Resources: status.Resources{CertificateExpiryUnixSeconds: expiry},
			}
		}
	}
	c.LogCollectors = []logship.Status{
		{Address: "collector.example.com:8220", IsProved: true, AuditedUntil: c.CreatedAt.Add(-5 * time.Second)},
	}
	voters := make([]mapservice.Member, 3)
	for index := range voters {
		voters[index].Address = fmt.Sprintf("map%d.example.com:8210", index)
		c.Gateways = append(c.Gateways, status.Gateway{URL: fmt.Sprintf("https://gateway%d.example.com:8200", index)})
	}
	for index, voter := range voters {
		c.MapServers = append(c.MapServers,
			mapservice.ServerStatus{Member: voter, IsLeader: index == 0, Voters: voters})
	}
	return c
}

// RemoveNode makes a member unreachable. The others agree on an epoch without it, and have repaired its items.
func (c *Cluster) RemoveNode(group int, member placement.MemberIndex) {
	c.Nodes[group][member] = nil
	for _, node := range c.Nodes[group] {
		if node != nil {
			node.Members = node.Members.Remove(member)
			node.Epoch.Number++
		}
	}
}

// RemoveSites makes all nodes of sites unreachable.
func (c *Cluster) RemoveSites(sites ...int) {
	for _, site := range sites {
		for _, group := range c.Map.ListSiteGroups(site) {
			clear(c.Nodes[group][:])
		}
	}
}

// ChangeNodes calls change for each reachable node.
func (c *Cluster) ChangeNodes(change func(*status.Node)) {
	for id := range c.Map.AllNodes() {
		if node := c.Nodes[id.Group][id.Member]; node != nil {
			change(node)
		}
	}
}

// SetBacklog attributes all of a group's repair to its member 0.
func (c *Cluster) SetBacklog(group int, rebuiltCount, awaitingCount uint64) {
	node := c.Nodes[group][0]
	node.RebuiltItemCount = rebuiltCount
	node.AwaitingRepairCount, node.IncompleteStripeCount = awaitingCount, awaitingCount
	node.MaxMissingShareCount = uint8(min(awaitingCount, 1))
}

// NewReport evaluates the replies of the nodes.
func (c *Cluster) NewReport() *status.Report { return status.NewReport(c.Map, c.Nodes) }

// Summarize evaluates all replies at CreatedAt.
func (c *Cluster) Summarize() *status.Report {
	report := c.NewReport()
	report.SetServers(c.Servers)
	report.Summarize(c.CreatedAt)
	return report
}
