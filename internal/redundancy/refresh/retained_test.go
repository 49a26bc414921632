package refresh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// commitVersions commits and retains one version for each of ages.
func (c *memoryCluster) commitVersions(ages ...time.Duration) (writeIDs []sharing.WriteID) {
	for _, age := range ages {
		previous, next := c.chosen.State, c.storeWrite(age)
		if previous.Version != 0 {
			next.State.Retained = append([]register.RetainedVersion{{Value: previous.Value}}, previous.Retained...)
		}
		c.chosen, writeIDs = *next, append(writeIDs, next.State.WriteID)
		c.mergeRecord(register.Record{Committed: c.chosen}, isAnyNode)
	}
	return writeIDs
}

func (c *memoryCluster) listRefreshedVersions() (versions []uint64) {
	for value := range c.chosen.State.AllWrites() {
		if value.RefreshedAt != 0 {
			versions = append(versions, value.Version)
		}
	}
	return versions
}

func TestTargetSelectsAmongRetainedWrites(t *testing.T) {
	hourAgo := convertTime(time.Now().Add(-time.Hour))
	for name, testCase := range map[string]struct {
		target           Target
		expectedVersions []uint64
		expectedOutcome  Outcome
	}{
		"whole path":     {Target{}, []uint64{3, 2, 1}, OutcomeRefreshed},
		"retained write": {Target{WriteID: sharing.WriteID{2}}, []uint64{2}, OutcomeRefreshed},
		"erased write":   {Target{WriteID: sharing.WriteID{9}}, nil, OutcomeSuperseded},
		"old writes":     {Target{WriteID: sharing.WriteID{9}, DealtBefore: hourAgo}, []uint64{2, 1}, OutcomeRefreshed},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.commitVersions(3*time.Hour, 2*time.Hour, time.Minute)
			testCase.target.Path = testPath
			outcome, err := c.dealer.RefreshPath(t.Context(), testCase.target)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedOutcome, outcome)
			require.Equal(t, testCase.expectedVersions, c.listRefreshedVersions())
		})
	}
}

func TestLostRetainedWriteHoldsUpNoOtherRefresh(t *testing.T) {
	c := newMemoryCluster(t)
	lostWriteID := c.commitVersions(3*time.Hour, 2*time.Hour, time.Hour)[1]
	for position := range placement.SlotsPerStripe {
		require.NoError(t, c.getReplica(0, position).RemoveItem(c.layout.Key, lostWriteID))
	}
	_, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath})
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, "retained version below 3")
	require.Equal(t, []uint64{3, 1}, c.listRefreshedVersions())
}

func TestPassRefreshesAnOldRetainedWrite(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitVersions(2*time.Hour, time.Minute)
	require.Zero(t, c.runPass().FailedCount)
	require.Equal(t, []uint64{1}, c.listRefreshedVersions())
}

// acceptDestroy lets only group 0 accept a destroy of versions, which the next ballot omits.
func (c *memoryCluster) acceptDestroy(versions ...uint64) {
	proposal := c.chosen
	proposal.Ballot.Time++
	outcome := proposal.State.Apply(&register.Command{
		Kind: register.CommandDelete, Deletion: register.DeletionDestroyed, Versions: versions,
		WriteID: sharing.WriteID{9}, Birth: convertTime(time.Now()),
	})
	require.Equal(c.t, register.StatusApplied, outcome.Status)
	c.mergeRecord(register.Record{Accepted: &proposal}, func(node placement.NodeID) bool { return node.Group == 0 })
}

func TestPassRefreshesAVersionBehindAnUnchosenDestroy(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitVersions(3*time.Hour, 2*time.Hour)
	c.acceptDestroy(1)
	require.True(t, c.runPass().IsComplete())
	require.Equal(t, []uint64{2, 1}, c.listRefreshedVersions())
}

func TestUnchosenDestroyOfARecentPathIsNoSuccess(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitVersions(time.Minute)
	c.acceptDestroy(1)
	_, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath})
	require.ErrorIs(t, err, ErrUnavailable)

	c.submitCommand(t.Context(), testPath, register.Command{Kind: register.CommandFence})
	outcome, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath})
	require.NoError(t, err)
	require.Equal(t, OutcomeRefreshed, outcome)
}
