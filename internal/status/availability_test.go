package status

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/logship"
	"sharevault/internal/placement"
)

// testCluster has one group in each site.
type testCluster struct {
	clusterMap *placement.Map
	groups     testGroups
}

func newTestCluster(t testing.TB, siteCount int) *testCluster {
	sites, groups := make([]placement.Site, siteCount), make([]placement.Group, siteCount)
	c := &testCluster{groups: make(testGroups, siteCount)}
	for site := range siteCount {
		sites[site], groups[site].Site = placement.Site{Name: fmt.Sprint("site-", site), Region: fmt.Sprint(site)}, site
		for member := range placement.GroupSize {
			groups[site].Addresses[member] = fmt.Sprintf("n%d-%d.example.com:9000", site, member)
		}
		c.setAbsentCount(site, 0)
	}
	var err error
	c.clusterMap, err = placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	return c
}

// setAbsentCount removes the first members of group. A group that keeps its quorum has repaired their items.
func (c *testCluster) setAbsentCount(group, count int) {
	c.groups.startEpoch(group, slices.Collect(placement.AllMembers.All())[:count]...)
	c.groups.completeScan(group, 0)
	for _, node := range c.groups[group][count:] {
		node.Epoch.Number, node.WorkerCount, node.CertificateExpiryUnixSeconds = 1, 1, math.MaxUint32
		node.RecordCount, node.ItemCount = 1000, 700
	}
}

func (c *testCluster) newReport(gateways ...Gateway) *Report {
	report := NewReport(c.clusterMap, c.groups)
	report.Gateways = gateways
	report.Summarize(time.Now())
	return report
}

// sampleKeys applies the quorums to random keys. Each group lacks its first absentCounts members.
func sampleKeys(clusterMap *placement.Map, absentCounts []int, random *rand.Rand) (readable, writable float64) {
	const keyCount = 4096
	for range keyCount {
		var key placement.KeyID
		binary.BigEndian.PutUint64(key[:], random.Uint64())
		layout := clusterMap.GetLayout(key)
		var voters placement.VoterSet
		var shareCount, siteCount int
		for stripe, group := range layout.Primaries {
			voters[stripe] = placement.AllMembers &^ (1<<absentCounts[group] - 1)
			if absentCounts[group] <= placement.SpareCount {
				shareCount += placement.SharesPerStripe
			} else {
				shareCount += (voters[stripe] & layout.Positions[stripe].GetShareMembers()).Count()
			}
		}
		for _, group := range append(clusterMap.ListHandoffGroups(key), layout.Primaries[:]...) {
			if absentCounts[group] <= placement.SpareCount {
				siteCount++
			}
		}
		if shareCount >= RequiredShareCount && layout.IsReadQuorum(voters) {
			readable += 1.0 / keyCount
		}
		if siteCount >= placement.StripeCount && layout.IsWriteQuorum(voters) {
			writable += 1.0 / keyCount
		}
	}
	return readable, writable
}

func TestFractionsAndTolerancesMatchTheQuorumsOfRandomKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, siteCount := range []int{4, 5, 8} {
		c := newTestCluster(t, siteCount)
		evaluateLosses := func(absentCounts []int) *Report {
			for group, count := range absentCounts {
				c.setAbsentCount(group, min(count, placement.GroupSize))
			}
			return NewReport(c.clusterMap, c.groups)
		}
		for range 30 {
			absentCounts := make([]int, siteCount)
			for range random.IntN(5) {
				absentCounts[random.IntN(siteCount)] = []int{1, 2, 3, 4, 6, 10}[random.IntN(6)]
			}
			report := evaluateLosses(absentCounts)
			readable, writable := sampleKeys(c.clusterMap, absentCounts, random)
			require.InDelta(t, readable, report.ReadableFraction, 0.03, "absent %v", absentCounts)
			require.InDelta(t, writable, report.WritableFraction, 0.03, "absent %v", absentCounts)
			require.False(
				t,
				report.ReadableFraction == 1 && readable < 1 || report.WritableFraction == 1 && writable < 1,
			)

			everySiteIsTolerable := report.WritableFraction == 1
			for site := range siteCount {
				next := slices.Clone(absentCounts)
				next[site] = placement.GroupSize
				after := evaluateLosses(next)
				everySiteIsTolerable = everySiteIsTolerable && after.WritableFraction == 1
				require.True(t, report.ReadTolerance.SiteCount == 0 || after.ReadableFraction == 1, "absent %v", next)
			}
			require.Equal(t, everySiteIsTolerable, report.WriteTolerance.SiteCount == 1, "absent %v", absentCounts)
			for range 10 {
				next, sites := slices.Clone(absentCounts), random.Perm(siteCount)[:1+random.IntN(4)]
				for range report.WriteTolerance.NodeCount {
					next[sites[random.IntN(len(sites))]]++
				}
				require.Equal(t, report.WritableFraction, evaluateLosses(next).WritableFraction, "absent %v", next)
			}
		}
	}
}

func TestFullDisksStopWritesButNoRead(t *testing.T) {
	c := newTestCluster(t, 4)
	for _, node := range c.groups[2][:4] {
		node.StorageProblem = "disk full"
	}
	summary := c.newReport().Summary
	require.Equal(t, StateWritesFailing, summary.State)
	require.Contains(t, summary.Service, "Reads work. Writes fail.")
	require.Contains(t, summary.NextCommand, "ssh root@n2-0.example.com")
	require.Len(t, summary.Problems, 1)
}

func TestLostStripesLowerTheTolerance(t *testing.T) {
	c := newTestCluster(t, 5)
	c.groups[0][0].LostStripeCount, c.groups[0][0].MaxLostGroupCount = 10, 1
	report := c.newReport()
	require.Equal(t, Tolerance{SiteCount: 1, NodeCount: 4}, report.ReadTolerance)
	require.Equal(t, "sharevault rebalance", report.Summary.NextCommand)
}

func TestLyingNodeCannotHideAFault(t *testing.T) {
	for name, applyFault := range map[string]func(*testCluster){
		"backlog": func(c *testCluster) { c.groups[0][5].IncompleteStripeCount = 7 },
		"blocked": func(c *testCluster) {
			c.groups[0][5].IncompleteStripeCount, c.groups[0][5].AwaitingReplacementCount = 7, 7
		},
		"damage": func(c *testCluster) {
			c.groups[0][5].UndecodableStripeCount, c.groups[0][5].MaxMissingShareCount = 7, 4
		},
		"spares": func(c *testCluster) { c.groups[0][5].NoSpareStripeCount = 7 },
		"quorum": func(c *testCluster) { c.setAbsentCount(0, 4) },
		"epoch": func(c *testCluster) {
			for _, node := range c.groups[0] {
				node.Members = 0
			}
		},
		"wipe": func(c *testCluster) {
			for _, node := range c.groups[0] {
				node.IsCaughtUp, node.ItemCount, node.RecordCount = false, 0, 0
			}
		},
	} {
		c := newTestCluster(t, 4)
		whole := *c.groups[0][9]
		applyFault(c)
		expected := c.newReport()
		require.NotEqual(t, StateHealthy, expected.Summary.State, name)
		// The second count would cancel that of the honest member in a sum that overflows.
		for _, count := range []uint64{0, math.MaxUint64 - 6} {
			liar := whole
			liar.ItemCount, liar.RecordCount = math.MaxUint64, math.MaxUint64
			honestFields := c.groups[0][5].listFields()
			for index, field := range liar.listFields() {
				*field = count * min(*honestFields[index], 1)
			}
			c.groups[0][9] = &liar
			report := c.newReport()
			require.GreaterOrEqual(t, report.Summary.State.GetSeverity(), expected.Summary.State.GetSeverity(), name)
			require.Equal(t, expected.IsHealthy, report.IsHealthy, name)
			require.Equal(t, expected.WritableFraction, report.WritableFraction, name)
			require.InDelta(t, 1000, *report.SecretCount, 15, name)
		}
	}
}

func TestLiarThatRefusesItsWorkShowsAtTheGateways(t *testing.T) {
	c := newTestCluster(t, 4)
	c.setAbsentCount(0, 3)
	summary := c.newReport(Gateway{URL: "https://g:8200", Writes: RequestCounts{FailedCount: 40}}).Summary
	require.Equal(t, StateWritesFailing, summary.State)
	require.Equal(t, "Reads work. Writes fail at the gateways (40 of 40 in 30 s).", summary.Service)
}

func TestProblemsAreSortedAndMerged(t *testing.T) {
	c := newTestCluster(t, 8)
	c.setAbsentCount(1, 1)
	c.setAbsentCount(2, 2)
	c.setAbsentCount(7, placement.GroupSize)
	for _, reporter := range c.groups[3][:2] {
		reporter.FalseEvidence = []FalseEvidence{{Node: placement.NodeID{Group: 3, Member: 9}}}
	}
	c.groups[4][0].FalseEvidence = []FalseEvidence{{Node: placement.NodeID{Group: 1000}}}
	down := Gateway{Error: "no answer", IsUnreachable: true}
	gateways := []Gateway{down, down, {URL: "https://c:8200"}}
	gateways[0].URL, gateways[1].URL = "https://a:8200", "https://b:8200"
	summary := c.newReport(gateways...).Summary
	var lines []string
	for _, problem := range summary.Problems {
		lines = append(
			lines,
			fmt.Sprintf("%s: %s: %.80s", problem.State, problem.Text, strings.Join(problem.Details, "; ")),
		)
	}
	require.Equal(t, []string{
		"Action required: 2 nodes reported for false evidence: " +
			"site-3: n3-9.example.com (3/9): node 3/9 sent a ballot message of its own, as 2 ",
		"At risk: 10 nodes unreachable, in groups without a quorum: site-7: all 10 nodes",
		"At risk: 3 nodes unreachable: site-1: n1-0.example.com (1/0); " +
			"site-2: n2-0.example.com (2/0), n2-1.example.com",
		"Degraded: 2 of 3 gateways not serving: a:8200, b:8200: no answer",
	}, lines)
	require.Equal(t, `sharevault node join-token 3/9 --id "$(date +%F)" --powered-off --config provisioner-3.toml`+
		" | ssh root@n3-9.example.com RELEASE/install-host --join", summary.NextCommand)
}

func TestAuditCountsAsAProblemUnlessItIsCurrent(t *testing.T) {
	now := time.Now()
	for name, testCase := range map[string]struct {
		collector logship.Status
		expected  State
	}{
		"proved":      {logship.Status{IsProved: true, AuditedUntil: now}, StateHealthy},
		"behind":      {logship.Status{IsProved: true, AuditedUntil: now.Add(-time.Hour)}, StateDegraded},
		"unreachable": {logship.Status{Error: "timeout"}, StateDegraded},
		"recent gap": {
			logship.Status{Failure: "gap", AuditedUntil: now, AffectedUntil: now.Add(-time.Hour)}, StateDegraded,
		},
		"old gap": {
			logship.Status{Failure: "gap", AuditedUntil: now, AffectedUntil: now.AddDate(0, 0, -2)}, StateHealthy,
		},
	} {
		report := newTestCluster(t, 4).newReport()
		report.LogCollectors = []logship.Status{testCase.collector}
		report.Summarize(now)
		require.Equal(t, testCase.expected, report.Summary.State, name)
		require.Equal(t, testCase.collector.AuditedUntil, report.GetProvedUntil(), name)
	}
}

func BenchmarkReportOfADamagedCluster(b *testing.B) {
	c := newTestCluster(b, 60)
	for group := range 30 {
		c.setAbsentCount(group, 1+group%2)
	}
	for b.Loop() {
		c.newReport()
	}
}
