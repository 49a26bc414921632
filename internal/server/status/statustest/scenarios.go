package statustest

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// Scenario is a fault of a cluster with 12 sites of 5 groups, and what its status must say.
type Scenario struct {
	Name          string
	ApplyFault    func(*Cluster)
	ExpectedState status.State
	// These are parts of the summary's service, of the next command, and of the first line or a problem.
	ExpectedService, ExpectedCommand, ExpectedText string
}

const allWorks = "Reads and writes work."

func (c *Cluster) stopMapServers(count int) {
	for index := range count {
		server := &c.MapServers[len(c.MapServers)-1-index]
		*server = mapservice.ServerStatus{Member: server.Member, Error: "connection refused"}
	}
}

func (c *Cluster) removeAllSites() {
	for site := range c.Map.Sites {
		c.RemoveSites(site)
	}
}

func (c *Cluster) setGatewayProblem(problem string) {
	for index := range c.Gateways {
		c.Gateways[index].Problem = problem
	}
}

// disconnectGateways makes the nodes of sites unreachable for the first gatewayCount gateways.
func (c *Cluster) disconnectGateways(gatewayCount int, sites ...int) {
	counts := map[placement.GroupID]int{}
	for _, site := range sites {
		for _, group := range c.Map.ListSiteGroups(site) {
			counts[group] = placement.GroupSize
		}
	}
	for index := range gatewayCount {
		c.Gateways[index].UnreachableCounts = counts
	}
}

// Scenarios has each [status.State].
var Scenarios = []Scenario{
	{"intact", func(*Cluster) {}, status.StateHealthy, allWorks, "",
		"Reads tolerate 2 more lost sites or 8 nodes, and writes 1 more"},
	{"repair", func(c *Cluster) {
		c.RemoveNode(7, 3)
		c.SetBacklog(7, 0, 1000)
	}, status.StateRepairing, allWorks, "ssh root@n7-3.example.com", "site-1: rack 3 (7/3)"},
	{"first scan", func(c *Cluster) {
		c.Nodes[0][0].IsScanComplete = false
	}, status.StateRepairing, allWorks, "--wait-healthy", "1 nodes are checking their stripes"},
	{"on spares", func(c *Cluster) {
		c.RemoveNode(7, 3)
	}, status.StateDegraded, allWorks, "ssh root@n7-3.example.com", "1 node unreachable"},
	{"blocked repair", func(c *Cluster) {
		c.RemoveNode(0, 1)
		c.SetBacklog(0, 0, 5)
		c.Nodes[0][0].AwaitingReplacementCount = 5
	}, status.StateActionRequired, allWorks, "ssh root@n0-1.example.com", "await a replacement node"},
	{"site lost", func(c *Cluster) {
		c.RemoveSites(2)
	}, status.StateAtRisk, allWorks, "ssh root@n10-0.example.com", "Reads tolerate 1 more lost site"},
	{"region lost", func(c *Cluster) {
		c.RemoveSites(0, 3, 6, 9)
	}, status.StateWritesFailing, "Reads work. Writes fail for ", "ssh root@n0-0.example.com",
		"Reads tolerate no further loss"},
	{"six sites lost", func(c *Cluster) {
		c.RemoveSites(0, 1, 2, 3, 4, 5)
	}, status.StateReadsFailing, "Reads fail for ", "ssh root@n0-0.example.com", "No further loss is tolerable"},
	{"seven sites lost", func(c *Cluster) {
		c.RemoveSites(0, 1, 2, 3, 4, 5, 6)
	}, status.StateDown, "Writes fail. All requests over HTTP fail.", "ssh root@n0-0.example.com",
		"gateways refuse every request"},
	{"all sites lost", func(c *Cluster) {
		c.removeAllSites()
		c.setGatewayProblem("the gateway reaches too few nodes to read any secret")
	}, status.StateDown, "Reads and writes fail.", "ssh root@n0-0.example.com", "600 nodes unreachable"},
	{"isolated observer", (*Cluster).removeAllSites, status.StateUnknown, "3 of 3 gateways are ready", "status",
		"No node answers"},
	{"overloaded observer", func(c *Cluster) {
		for group := range c.Nodes {
			clear(c.Nodes[group][group%4:])
		}
	}, status.StateUnknown, "this host misses 225 nodes", "status", "Too few nodes answer this host"},
	{"observer misses 4 nodes beside a lost site", func(c *Cluster) {
		c.RemoveSites(0)
		clear(c.Nodes[5][:4])
	}, status.StateUnknown, "this host misses 4 nodes", "status", "site-0: all 50 nodes"},
	{"observer misses a node during an outage", func(c *Cluster) {
		c.RemoveSites(0, 1, 2, 3, 4, 5)
		c.Nodes[59][0] = nil
	}, status.StateReadsFailing, "Reads fail for ", "ssh root@n0-0.example.com", "No further loss is tolerable"},
	{"gateways time out", func(c *Cluster) {
		for index := range c.Gateways {
			gateway := &c.Gateways[index]
			gateway.Error, gateway.IsUnreachable, gateway.HasTimedOut = "i/o timeout", true, true
		}
	}, status.StateUnknown, "no gateway answers this host in time", "root@gateway0", "i/o timeout"},
	{"gateway misses two sites", func(c *Cluster) {
		c.disconnectGateways(1, 0, 3)
	}, status.StateDegraded, allWorks, "root@gateway0", "misses 100 nodes that this host reaches"},
	{"gateways miss two sites", func(c *Cluster) {
		c.disconnectGateways(3, 0, 3)
	}, status.StateUnknown, "no gateway reaches enough nodes", "root@gateway0", "3 gateways with too few"},
	{"three repaired losses in each group", func(c *Cluster) {
		for group := range c.Nodes {
			for member := range placement.MemberIndex(placement.SpareCount) {
				c.RemoveNode(group, member)
			}
		}
	}, status.StateWritesFailing, "Reads work. Writes fail.", "ssh root@n0-0.example.com", "180 nodes unreachable"},
	{"full disks", func(c *Cluster) {
		c.ChangeNodes(func(node *status.Node) { node.IsDiskFull, node.StorageProblem = true, "disk full" })
	}, status.StateWritesFailing, "Reads work. Writes fail.", "journalctl", "600 nodes unable to store items"},
	{"recovery", func(c *Cluster) {
		for member := range placement.GroupSize {
			c.Nodes[0][member].IsCaughtUp, c.Nodes[1][member].IsScanComplete = false, false
		}
	}, status.StateAtRisk, allWorks, "--wait-healthy", "10 nodes are catching up"},
	{"recovery without disks", func(c *Cluster) {
		for member := range placement.GroupSize {
			c.Nodes[0][member].IsCaughtUp, c.Nodes[0][member].RecoveryGap.LacksDisks = false, true
		}
	}, status.StateActionRequired, allWorks, "force-recovery", "10 nodes are catching up"},
	{"recovery while intact sites are off", func(c *Cluster) {
		c.RemoveSites(1, 2)
		for _, node := range c.Nodes[0] {
			node.IsCaughtUp, node.RecoveryGap.LacksDisks = false, true
			node.RecoveryGap.AbsentGroups = []placement.GroupID{5, 10}
		}
	}, status.StateReadsFailing, "Writes fail for ", "ssh root@n5-0.example.com", "Start every site that is down"},
	{"lost retained stripes", func(c *Cluster) {
		c.Nodes[7][3].UndecodableRetainedCount = 2
	}, status.StateActionRequired, allWorks, "sharevault rebuild", "Reads tolerate 1 more lost site or 4 nodes"},
	{"paused gateways", func(c *Cluster) {
		c.ChangeNodes(func(node *status.Node) { node.WorkerCount = 0 })
		for index := range c.Gateways {
			gateway := &c.Gateways[index]
			gateway.Error, gateway.IsUnreachable, gateway.HasTimedOut = "i/o timeout", true, true
		}
	}, status.StateDown, "Reads and writes over HTTP fail", "root@gateway0", "i/o timeout"},
	{"one slow disk", func(c *Cluster) {
		c.Nodes[1][2].SyncMicroseconds = 2e6
	}, status.StateDegraded, allWorks, "ssh root@n1-2.example.com",
		"1 node with a slow disk: a sync takes up to 2.0 s"},
	{"slow disks", func(c *Cluster) {
		c.ChangeNodes(func(node *status.Node) { node.SyncMicroseconds = 4e6 })
	}, status.StateWritesFailing, "Reads work. Writes fail.", "/proc/pressure/io", "600 nodes with a slow disk"},
	{"three sites with syncs of 1 s", func(c *Cluster) {
		for _, group := range c.Nodes[:15] {
			for _, node := range group {
				node.SyncMicroseconds = 1e6
			}
		}
	}, status.StateWritesFailing, "Reads work. Writes fail for ", "/proc/pressure/io", "150 nodes with a slow disk"},
	{"failed writes", func(c *Cluster) {
		c.Gateways[1].Writes = status.RequestCounts{AnsweredCount: 75, FailedCount: 25}
	}, status.StateWritesFailing, "Reads work. Writes failed for 25% of the requests at the gateways in the last 30 s", "root@gateway1",
		"25 of 100 in the last 30 s"},
	{"partitioned site with a gateway", func(c *Cluster) {
		c.RemoveSites(0)
		c.Gateways[1].Writes = status.RequestCounts{FailedCount: 25}
	}, status.StateWritesFailing, "Writes failed for 100% of the requests", "ssh root@n0-0.example.com", "25 of 25"},
	{"failures beside a dead node", func(c *Cluster) {
		c.RemoveNode(0, 0)
		c.Gateways[1].Writes = status.RequestCounts{FailedCount: 25}
	}, status.StateWritesFailing, "Writes failed for 100% of the requests", "root@gateway1", "Check the load"},
	{"failures of a gateway without routes", func(c *Cluster) {
		c.disconnectGateways(1, 0, 1)
		c.Gateways[0].Writes = status.RequestCounts{FailedCount: 25}
	}, status.StateWritesFailing, "Writes failed for 100% of the requests", "root@gateway0", "Next: Check the routes from gateway0"},
	{"gap of the audit after a lost site", func(c *Cluster) {
		c.RemoveSites(0)
		c.LogCollectors[0].IsProved, c.LogCollectors[0].Failure = false, "secrecy has a gap"
	}, status.StateActionRequired, allWorks, "ssh root@n0-0.example.com", "secrecy has a gap"},
	{"one failed write", func(c *Cluster) {
		c.Gateways[1].Writes = status.RequestCounts{AnsweredCount: 999, FailedCount: 1}
	}, status.StateHealthy, allWorks, "", "Reads tolerate"},
	{"dead gateway", func(c *Cluster) {
		c.Gateways[2].Error, c.Gateways[2].IsUnreachable = "connection refused", true
	}, status.StateDegraded, allWorks, "root@gateway2.example.com 'xargs", "1 gateway not ready"},
	{"gateways refuse", func(c *Cluster) {
		c.setGatewayProblem("the gateway cannot write its access log")
	}, status.StateDown, "Reads and writes over HTTP fail", "journalctl", "cannot write its access log"},
	{"dead collector", func(c *Cluster) {
		c.LogCollectors[0] = logship.Status{Address: c.LogCollectors[0].Address, Error: "connection refused"}
	}, status.StateDegraded, allWorks, "root@collector.example.com", "A collector is unreachable"},
	{"revoked collector", func(c *Cluster) {
		c.LogCollectors[0] = logship.Status{Address: c.LogCollectors[0].Address, Error: "revoked", IsRevoked: true}
	}, status.StateActionRequired, allWorks, "sharevault init", "A collector is revoked"},
	{"failed audit", func(c *Cluster) {
		c.LogCollectors[0].IsProved, c.LogCollectors[0].Failure = false, "secrecy is violated"
	}, status.StateActionRequired, allWorks, "sharevault audit", "secrecy is violated"},
	{"audit behind", func(c *Cluster) {
		c.LogCollectors[0].AuditedUntil = c.CreatedAt.Add(-time.Hour)
	}, status.StateDegraded, allWorks, "sharevault-collector@", "The audit is over 5 min behind"},
	{"map server lost", func(c *Cluster) {
		c.stopMapServers(1)
	}, status.StateDegraded, allWorks, "root@map2.example.com", "2 of 3 map servers vote"},
	{"map service lost", func(c *Cluster) {
		c.stopMapServers(3)
	}, status.StateActionRequired, allWorks, "root@map0.example.com", "the cluster map cannot change"},
	{"expiring certificate", func(c *Cluster) {
		expiry := uint64(c.CreatedAt.AddDate(0, 0, 20).Unix())
		c.Nodes[3][3].ClientCertificates = []status.Certificate{{Role: status.RoleClient, Name: "billing",
			ExpiryUnixSeconds: expiry}}
	}, status.StateDegraded, allWorks, "certificate renew", "client billing expires"},
	{"expired node certificate", func(c *Cluster) {
		c.RemoveNode(1, 3)
		c.Certificates = []status.Certificate{{Role: status.RoleNode, Name: "1/3", ExpiryUnixSeconds: 1e9}}
	}, status.StateActionRequired, allWorks, "certificate renew", "node 1/3 expired"},
	{"retired holders", func(c *Cluster) {
		c.Nodes[4][4].OverexposedWriteCount, c.Nodes[4][4].MaxRetiredHolderCount = 9, 6
	}, status.StateActionRequired, allWorks, "renew-spares", "9 writes with up to 6 retired holders"},
}
