package audit

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// stepDuration is the simulated time between two rounds.
	stepDuration = 10 * time.Second
	testMargin   = 2 * stepDuration
)

// collector ships the logs of a fixture to a continuous audit, in simulated time.
type collector struct {
	*fixture
	collectedDirectory, stateDirectory string
	continuous                         *Continuous
	// isDelayed holds the subjects whose logs are not shipped.
	isDelayed map[party]bool
	// shippedSizes is indexed by the source file.
	shippedSizes map[string]int
}

// runWithCollector calls test in a parallel subtest with a simulated clock.
func runWithCollector(t *testing.T, name string, test func(*testing.T, *collector)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			c := &collector{
				collectedDirectory: t.TempDir(), stateDirectory: t.TempDir(), isDelayed: map[party]bool{},
				shippedSizes: map[string]int{},
				fixture: newFixture(t, func(f *fixture) {
					f.checkpointInterval, f.segmentAge = stepDuration, 3*stepDuration
				}),
			}
			c.options.LogDirectories, c.options.TimeMargin = []string{c.collectedDirectory}, testMargin
			c.reopenState()
			t.Cleanup(func() { require.NoError(t, c.continuous.Close()) })
			test(t, c)
		})
	})
}

func (c *collector) reopenState() {
	if c.continuous != nil {
		require.NoError(c.t, c.continuous.Close())
	}
	var err error
	c.continuous, err = OpenContinuous(c.stateDirectory)
	require.NoError(c.t, err)
}

// shipLogs copies the segments that have grown, and deletes the sealed ones at their source.
func (c *collector) shipLogs() {
	for _, file := range c.copySegments(c.collectedDirectory, c.shippedSizes) {
		require.NoError(c.t, os.Remove(file))
	}
}

// copySegments copies the segments that exceed shippedSizes to directory, and returns the sealed ones.
func (c *collector) copySegments(directory string, shippedSizes map[string]int) (sealedFiles []string) {
	for owner := range c.writers {
		if c.isDelayed[owner.getSubject()] {
			continue
		}
		files := c.listFiles(owner)
		for _, file := range files {
			content, err := os.ReadFile(file)
			require.NoError(c.t, err)
			if len(content) > shippedSizes[file] {
				require.NoError(c.t, os.WriteFile(filepath.Join(directory, filepath.Base(file)), content, 0o600))
			}
			shippedSizes[file] = len(content)
		}
		sealedFiles = append(sealedFiles, files[:max(len(files)-1, 0)]...)
	}
	return sealedFiles
}

func (c *collector) runRounds() *Report {
	for {
		report, err := c.continuous.RunRound(c.t.Context(), c.options)
		require.NoError(c.t, err)
		if !report.HasBacklog {
			return report
		}
	}
}

// advanceClock has each running process sign a checkpoint at the end of one step.
func (c *collector) advanceClock() {
	for _, writer := range c.writers {
		writer.AppendMessage(0, &msglog.Message{})
	}
	c.syncLogs()
	time.Sleep(stepDuration)
	synctest.Wait()
}

// runSteps returns the report after duration.
func (c *collector) runSteps(duration time.Duration) (report *Report) {
	for range duration / stepDuration {
		c.advanceClock()
		c.shipLogs()
		report = c.runRounds()
	}
	return report
}

// settleAudit runs for longer than every grace period.
func (c *collector) settleAudit() *Report { return c.runSteps(2*testMargin + 2*stepDuration) }

// destroyDisk ends owner, whose log loses all that has not been shipped.
func (c *collector) destroyDisk(owner party) { c.deleteLog(owner) }

// startEpoch installs an epoch of the running members of group.
func (c *collector) startEpoch(group placement.GroupID) {
	var members placement.MemberSet
	for owner := range c.writers {
		if owner.isNode() && owner.Node.Group == group {
			members = members.Add(owner.Node.Member)
		}
	}
	c.promiseEpoch(group, members)
	c.installEpoch(group, members)
}

// killNode destroys node, and has its group exclude it.
func (c *collector) killNode(node party) {
	c.destroyDisk(node)
	c.startEpoch(node.Node.Group)
}

// startReplacement starts the next incarnation of the destroyed node.
func (c *collector) startReplacement(node party) party {
	c.incarnations[node.Node]++
	next := getNodeParty(node.Node, c.incarnations[node.Node])
	c.openLog(next)
	c.startEpoch(node.Node.Group)
	return next
}

func (c *collector) declareLoss(subject party) {
	_, err := Declare(Declaration{Subject: subject.getPeer(), IsLoss: true, Operator: c.operator,
		OutputDirectory: c.collectedDirectory})
	require.NoError(c.t, err)
}

// eraseWrite has each running node log the erasure, except those in skipped.
func (c *collector) eraseWrite(id sharing.WriteID, skipped ...party) {
	for owner, writer := range c.writers {
		if owner.isNode() && !slices.Contains(skipped, owner) {
			writer.AppendErasure(id)
		}
	}
}

// countKeys counts the records of the saved state with prefix.
func (c *collector) countKeys(prefix keyPrefix) (count int) {
	iterator, err := newIterator(c.continuous.database, prefix)
	require.NoError(c.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		count++
	}
	require.NoError(c.t, iterator.Close())
	return count
}

func (c *collector) countCollectedFiles() int {
	entries, err := os.ReadDir(c.collectedDirectory)
	require.NoError(c.t, err)
	return len(entries)
}

// checkIsCurrent requires that the proof is at most one step behind.
func checkIsCurrent(t testing.TB, report *Report) {
	t.Helper()
	require.LessOrEqual(t, time.Since(report.Until), stepDuration, report.FormatText())
}

var reconstructed = statuses{
	ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusReconstructed, ClaimMatching: StatusReconstructed,
	ClaimLogIntegrity: StatusReconstructed,
}
