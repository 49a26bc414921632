package status_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

func TestSummaryNamesTheStateAndTheNextCommand(t *testing.T) {
	for _, scenario := range statustest.Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			c := statustest.NewCluster(t, 12, 5)
			scenario.ApplyFault(c)
			report := c.Summarize()
			summary := report.Summary
			require.False(t, report.IsHealthy && !strings.Contains(summary.Service, "Reads and writes work."))
			require.Equal(t, scenario.ExpectedState, summary.State, summary)
			require.Contains(t, summary.Service, scenario.ExpectedService)
			require.Contains(t, summary.NextCommand, scenario.ExpectedCommand)
			require.Equal(t, summary.State == status.StateHealthy, summary.NextCommand == "")
			require.Contains(t, fmt.Sprint(summary.FormatLine(), summary.Problems), scenario.ExpectedText)
		})
	}
}

func TestRegionOutageLeavesEightShares(t *testing.T) {
	for region := range 3 {
		c := statustest.NewCluster(t, 12, 5)
		c.RemoveSites(region, region+3, region+6, region+9)
		report := c.Summarize()
		require.Equal(t, status.RequiredShareCount, report.MinShareCount)
		require.Equal(t, 1.0, *report.ReadableFraction)
		require.InEpsilon(t, statustest.SecretCount, *report.SecretCount, 1e-6)
	}
}

func TestShareBoundCoversRangesBeyondTheRegionLimit(t *testing.T) {
	c := statustest.NewCluster(t, 12, 1)
	c.Map.Ranges[5] = [placement.StripeCount]placement.GroupID{0, 3, 6, 1}
	require.Equal(t, status.StateAtRisk, c.Summarize().Summary.State)
	c.RemoveSites(0, 3, 6, 9)
	require.Equal(t, placement.SharesPerStripe, c.NewReport().MinShareCount)
}

func TestUnknownFiguresAreNull(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	c.RemoveSites(0, 1, 2, 3)
	c.LogCollectors = nil
	text, err := json.Marshal(c.Summarize())
	require.NoError(t, err)
	for _, field := range []string{"readable_fraction", "writable_fraction", "secrets", "audit_proved_until",
		"spare_margin", "tolerable_losses_for_reads", "tolerable_losses_for_writes"} {
		require.Contains(t, string(text), `"`+field+`":null`)
	}
}

func TestRepairedRackLossIsHealthy(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	c.RemoveNode(0, 3)
	require.True(t, c.Summarize().IsHealthy)
}

func TestHandoffToALostSiteLowersReads(t *testing.T) {
	c := statustest.NewCluster(t, 8, 1)
	primaries, holder := c.Map.Ranges[0], placement.GroupID(0)
	for slices.Contains(primaries[:], holder) {
		holder++
	}
	for _, node := range c.Nodes[primaries[0]] {
		node.Handoffs = []status.Handoff{{Holder: holder, StripeCount: 1, SecretCount: 4}}
	}
	require.Equal(t, 2, c.Summarize().ReadTolerance.SiteCount)
	c.RemoveSites(int(holder), int(primaries[1]), int(primaries[2]))
	withHandoffs := *c.Summarize().ReadableFraction
	c.ChangeNodes(func(node *status.Node) { node.Handoffs = nil })
	require.InDelta(t, 0.25/placement.RangeCount, *c.Summarize().ReadableFraction-withHandoffs, 1e-9)
}

func TestOnlySlowDisksThatStopPutsClearIsHealthy(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	for member, node := range c.Nodes[0] {
		node.SyncMicroseconds = uint64(status.SlowSyncDuration.Microseconds())
		require.Equal(t, member < placement.SpareCount, c.NewReport().IsHealthy, "with %d slow disks", member+1)
	}
}

func TestOnlyASmallBacklogOfIntactGroupsCanBeFromWrites(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	require.False(t, c.NewReport().HasOnlyBacklogFromWrites())
	c.SetBacklog(0, 0, 101)
	require.False(t, c.NewReport().HasOnlyBacklogFromWrites())
	c.SetBacklog(0, 0, 100)
	require.True(t, c.NewReport().HasOnlyBacklogFromWrites())
	c.RemoveNode(1, 1)
	require.False(t, c.NewReport().HasOnlyBacklogFromWrites())
}

func TestShortLivedCertificateIsDueInItsLastThird(t *testing.T) {
	now := time.Unix(1e9, 0)
	for remainingHours, expected := range map[uint64]bool{9: false, 8: true} {
		certificate := status.Certificate{ExpiryUnixSeconds: 1e9 + remainingHours*3600, LifetimeSeconds: 24 * 3600}
		require.Equal(t, expected, certificate.IsDue(now))
	}
}

// canServeKey applies the rules of a get and of a put to one key. The groups of c have repaired what they can.
func canServeKey(c *statustest.Cluster, key placement.KeyID) (canRead, canWrite bool) {
	listMembers := func(group placement.GroupID) (members placement.MemberSet) {
		for member := range placement.AllMembers.All() {
			if c.Nodes[group][member] != nil {
				members = members.Add(member)
			}
		}
		return members
	}
	layout := c.Map.GetLayout(key)
	var voters placement.VoterSet
	shareCount, isDispersed := 0, true
	for stripe, group := range layout.Primaries {
		if voters[stripe] = listMembers(group); voters[stripe].Count() >= placement.SlotsPerStripe {
			shareCount += placement.SharesPerStripe
			continue
		}
		shareCount += (voters[stripe] & layout.Positions[stripe].GetShareMembers()).Count()
		isDispersed = isDispersed &&
			slices.ContainsFunc(c.Map.ListHandoffGroups(key), func(handoff placement.GroupID) bool {
				stripeCount := 1
				for other, primary := range layout.Primaries {
					if other != stripe && c.Map.GetRegion(primary) == c.Map.GetRegion(handoff) {
						stripeCount++
					}
				}
				return listMembers(handoff).Count() >= placement.SlotsPerStripe &&
					!c.Map.ExceedsRegionLimit(stripeCount)
			})
	}
	canRead = shareCount >= status.RequiredShareCount && layout.IsReadQuorum(voters)
	knowsWriterKey := signedset.PlanVoters(c.Map).IsReadQuorum(func(group placement.GroupID) int {
		return listMembers(group).Count()
	})
	return canRead, knowsWriterKey && isDispersed && layout.IsWriteQuorum(voters)
}

func removeRandomNodes(c *statustest.Cluster, random *rand.Rand, probability float64) {
	for id := range c.Map.AllNodes() {
		if random.Float64() < probability {
			c.RemoveNode(int(id.Group), id.Member)
		}
	}
}

func TestFractionsMatchThoseOfRandomKeys(t *testing.T) {
	const keyCount = 5000
	random := rand.New(rand.NewPCG(1, 2))
	for run := range 40 {
		c := statustest.NewCluster(t, 4+run%5*2, 1+run%2)
		removeRandomNodes(c, random, 0.5*random.Float64())
		c.RemoveSites(random.Perm(len(c.Map.Sites))[:run%3]...)
		var readCount, writeCount float64
		for index := range keyCount {
			canRead, canWrite := canServeKey(c, c.Map.HashPath(fmt.Sprint(index)))
			if canRead {
				readCount++
			}
			if canWrite {
				writeCount++
			}
		}
		report := c.Summarize()
		for predicted, count := range map[*float64]float64{report.ReadableFraction: readCount,
			report.WritableFraction: writeCount} {
			require.InDelta(t, count/keyCount, *predicted, 0.03, "run %d", run)
			require.False(t, *predicted == 1 && count < keyCount || *predicted == 0 && count > 0, "run %d", run)
		}
	}
}

// The losses are in the groups of one key range, where they do the most harm.
func TestStatedLossesAreTolerated(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for run := range 60 {
		c := statustest.NewCluster(t, 4+run%3*2, 1)
		removeRandomNodes(c, random, 0.1*random.Float64())
		before, intactNodes := c.Summarize(), slices.Clone(c.Nodes)
		c.RemoveSites(random.Perm(len(c.Map.Sites))[:before.ReadTolerance.SiteCount]...)
		require.Equal(t, *before.ReadableFraction, *c.Summarize().ReadableFraction, "run %d", run)

		c.Nodes = slices.Clone(intactNodes)
		c.RemoveSites(random.Perm(len(c.Map.Sites))[:before.WriteTolerance.SiteCount]...)
		require.Equal(t, *before.WritableFraction, *c.Summarize().WritableFraction, "run %d", run)

		c.Nodes = intactNodes
		groups := c.Map.Ranges[run][:1+run%placement.StripeCount]
		for range before.WriteTolerance.NodeCount {
			c.RemoveNode(int(groups[random.IntN(len(groups))]), placement.MemberIndex(random.IntN(placement.GroupSize)))
		}
		require.Equal(t, *before.WritableFraction, *c.Summarize().WritableFraction, "run %d", run)
	}
}

func BenchmarkSummaryOf600NodesWithoutASite(b *testing.B) {
	c := statustest.NewCluster(b, 12, 5)
	c.RemoveSites(1)
	for b.Loop() {
		c.Summarize()
	}
}

func TestLostRetainedStripeLowersTheBoundAndBlocksNoMaintenance(t *testing.T) {
	c := statustest.NewCluster(t, 5, 1)
	c.Nodes[2][0].UndecodableRetainedCount = 1
	report := c.Summarize()
	require.False(t, report.IsHealthy || report.IsWhole)
	require.Equal(t, status.TotalShareCount-placement.SharesPerStripe, report.MinShareCount)
	require.Empty(t, report.Groups[2].Problem)
}

func TestMapWithTooFewRegionsIsAtRisk(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	require.Equal(t, status.StateHealthy, c.Summarize().Summary.State)
	c.Map.Sites[1].Region = c.Map.Sites[0].Region
	require.Contains(t, c.Summarize().Summary.Problems[0].Text, "The loss of one region can destroy secrets")
}

func TestProblemThatRequiresAnActionIsUnhealthy(t *testing.T) {
	for _, scenario := range statustest.Scenarios {
		c := statustest.NewCluster(t, 12, 5)
		scenario.ApplyFault(c)
		switch report := c.Summarize(); scenario.Name {
		case "failed audit", "map service lost", "expired node certificate":
			require.False(t, report.IsHealthy, scenario.Name)
			require.True(t, report.IsRepaired(), scenario.Name)
		case "intact", "on spares", "dead collector", "map server lost", "expiring certificate":
			require.True(t, report.IsHealthy, scenario.Name)
		}
	}
}

func TestLiarCannotChangeTheSecretCount(t *testing.T) {
	c := statustest.NewCluster(t, 12, 5)
	c.Nodes[0][0].ReadablePathCount, c.Nodes[1][0].VoterRangeCount = 1<<60, 1<<60
	require.InEpsilon(t, statustest.SecretCount, *c.Summarize().SecretCount, 1e-6)
}
