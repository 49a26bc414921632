package audit

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// loseLogsOfLeak stops groups 2 and 3, and declares the first stoppedCount of their nodes stopped. They then
// exchange an item without shipping. Their log directories revert to the stop, and the loss is declared.
func (c *collector) loseLogsOfLeak(stoppedCount int) (first, second []party) {
	id := c.storeWrite()
	c.runSteps(stepDuration)
	nodes := c.stopMembers(placement.GroupSize, 2, 3)
	for _, node := range nodes[:stoppedCount] {
		_, err := Declare(Declaration{Subject: node.getPeer(), Operator: c.operator,
			LogDirectories: []string{c.getLogDirectory(node)}, OutputDirectory: c.collectedDirectory})
		require.NoError(c.t, err)
	}
	c.runSteps(stepDuration)
	first, second = nodes[:placement.GroupSize], nodes[placement.GroupSize:]
	leak := c.createItem(id, 2, 0, second[0])
	leak.sender = first[0]
	snapshots := map[party]string{}
	for _, node := range []party{leak.sender, leak.receiver} {
		snapshots[node] = filepath.Join(c.t.TempDir(), "snapshot")
		require.NoError(c.t, os.CopyFS(snapshots[node], os.DirFS(c.getLogDirectory(node))))
		c.openLog(node)
	}
	c.logPayloads(leak)
	for node, snapshot := range snapshots {
		c.closeLog(node)
		require.NoError(c.t, os.RemoveAll(c.getLogDirectory(node)))
		require.NoError(c.t, os.CopyFS(c.getLogDirectory(node), os.DirFS(snapshot)))
	}
	for _, node := range slices.Concat(first, second) {
		c.declareLoss(node)
	}
	return first, second
}

func (c *collector) startReplacements(nodes []party) {
	for _, node := range nodes {
		require.NoError(c.t, os.RemoveAll(c.getLogDirectory(node)))
		c.incarnations[node.Node] = 2
		c.openLog(getNodeParty(node.Node, 2))
	}
}

func TestRemovalOfASiteKeepsTheGapOfAnUnloggedLife(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "one site replaced", func(t *testing.T, c *collector) {
		first, _ := c.loseLogsOfLeak(2 * placement.GroupSize)
		c.startReplacements(first)
		require.Equal(t, StatusGap, getStatuses(c.runSteps(stepDuration))[ClaimSecrecy])
		c.options.Map.Groups[3].State = placement.GroupRemoved
		require.Equal(t, StatusGap, getStatuses(c.runSteps(testMargin))[ClaimSecrecy])
	})
}

func TestRestoredDisksProveADeclaredLostLife(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "one site replaced", func(t *testing.T, c *collector) {
		first, second := c.loseLogsOfLeak(2 * placement.GroupSize)
		c.startReplacements(first)
		for _, node := range second {
			c.openLog(node)
		}
		status := getStatuses(c.runSteps(testMargin))[ClaimSecrecy]
		knownbugtest.ExpectSymptom(t, "restored-disks-prove-declared-lost-life", status == StatusProved, "secrecy is %v", status)
	})
}

func TestRestartsEraseTheGapOfAnUnlinkedStop(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "one site sealed", func(t *testing.T, c *collector) {
		first, second := c.loseLogsOfLeak(placement.GroupSize)
		c.startReplacements(slices.Concat(first, second))
		require.Equal(t, StatusGap, getStatuses(c.runSteps(stepDuration))[ClaimSecrecy])
		for range retainedLifeCount - 1 {
			for _, node := range second[:4] {
				c.stopNode(getNodeParty(node.Node, 2))
				c.openLog(getNodeParty(node.Node, 2))
			}
			c.runSteps(stepDuration)
		}
		status := getStatuses(c.runSteps(2 * testMargin))[ClaimSecrecy]
		knownbugtest.ExpectSymptom(t, "restarts-erase-unlinked-stop-gap", status == StatusReconstructed, "secrecy is %v", status)
	})
}

func TestRemovedSealedSiteProvesAnUnloggedLife(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "both sites sealed", func(t *testing.T, c *collector) {
		c.loseLogsOfLeak(0)
		leakedBefore := time.Now()
		isLeakProved := func(report *Report) bool { return report.IsProved && report.Until.After(leakedBefore) }
		require.False(t, isLeakProved(c.runSteps(testMargin)))
		c.options.Map.Groups[3].State = placement.GroupRemoved
		report := c.runSteps(testMargin)
		knownbugtest.ExpectSymptom(t, "removed-sealed-site-proves-unlogged-life", isLeakProved(report), "statuses are %v", getStatuses(report))
	})
}
