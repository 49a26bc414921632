package catchup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const moveTarget placement.GroupID = 4

// newMovingCluster moves the key range of [newSuspensionFixture] from source to moveTarget. It returns the fixture's
// state, which no node holds yet.
func newMovingCluster(t *testing.T, source placement.GroupID) (*testCluster, suspension.State) {
	initial, active := newSuspensionFixture(t)
	c, moving := newTestClusterWithMap(t, initial), initial.CreateSuccessor()
	moving.StartMove(0, int(source), moveTarget)
	moving.SetSubstitutes(func(node placement.NodeID) placement.ServingProcess {
		return placement.ServingProcess{Life: c.services[node].Life}
	})
	c.liveMap.Install(moving)
	return c, *active
}

// installState gives state to the running nodes of groups.
func (c *testCluster) installState(state suspension.State, groups ...placement.GroupID) {
	for _, node := range listGroupNodes(groups...) {
		for _, witness := range listNodes(0b11, 5) {
			require.NoError(c.t, c.services[node].Suspensions.AddReport(witness, suspension.Register{Promise: state.Term, State: state}))
		}
		require.Equal(c.t, state, *c.services[node].Suspensions.GetState())
	}
}

func (c *testCluster) attemptSuspensionMerge(group placement.GroupID) (err error) {
	for _, node := range listGroupNodes(group) {
		err = errors.Join(err, c.services[node].AttemptSuspensionMerge(c.t.Context()))
	}
	return err
}

// restartTarget restarts moveTarget with empty disks, as after a recovery under a map without the key range.
func (c *testCluster) restartTarget() {
	c.rollBackNodes(listGroupNodes(moveTarget))
	for _, node := range listGroupNodes(moveTarget) {
		require.NoError(c.t, c.services[node].CompleteCatchUp(c.t.Context()))
	}
}

func (c *testCluster) verifyInheritance() {
	c.t.Helper()
	for _, node := range listGroupNodes(moveTarget) {
		require.NoError(c.t, c.services[node].AttemptInheritance(c.t.Context(), true))
		require.True(c.t, c.services[node].Replica.IsVoter(0))
		require.Equal(c.t, writeBallot, c.getRecord(node).GetLatest().Ballot, "ballot on node %v", node)
	}
}

func (c *testCluster) verifyNoInheritance() {
	c.t.Helper()
	for _, node := range listGroupNodes(moveTarget) {
		require.Error(c.t, c.services[node].AttemptInheritance(c.t.Context(), true))
		require.False(c.t, c.services[node].Replica.IsVoter(0))
	}
}

// The pair 2 and 3 has the write. The source 0 leaves the suspension, group 1 stays unmerged, and the pair fails.
func TestSourceThatLeavesASuspensionHasTheWritesOfItsPair(t *testing.T) {
	c, state := newMovingCluster(t, 0)
	c.commitWrite(listGroupNodes(2, 3))
	state.Term, state.Phase, state.AbsentSites = 3, suspension.PhaseMerging, 0b10
	c.installState(state, 0, 2, 3)
	require.NoError(t, c.attemptSuspensionMerge(0))

	c.stopNodes(listGroupNodes(2, 3))
	state.Term, state.Phase, state.AbsentSites = 4, suspension.PhaseActive, 0
	state.Sites, state.Unmerged[0] = 0b1100, 0b10
	c.installState(state, 0, 1, moveTarget)
	c.verifyInheritance()
}

// The target and the suspended groups have the write, and the pair of the previous groups lacks it.
func TestRestartedTargetInheritsFromAPairThatHasItsVotes(t *testing.T) {
	for _, isMergedBeforeRestart := range []bool{true, false} {
		c, state := newMovingCluster(t, 2)
		c.commitWrite(listGroupNodes(0, 1))
		c.verifyInheritance()
		c.stopNodes(listGroupNodes(0, 1))
		c.installState(state, 2, 3, moveTarget)
		if isMergedBeforeRestart {
			require.NoError(t, c.attemptSuspensionMerge(3))
		}
		c.restartTarget()
		c.installState(state, moveTarget)
		if err := c.attemptSuspensionMerge(3); isMergedBeforeRestart {
			require.NoError(t, err)
		} else {
			c.verifyNoInheritance()
			c.startNodes(listGroupNodes(0))
			for _, node := range listGroupNodes(0) {
				require.NoError(t, c.services[node].CompleteCatchUp(t.Context()))
			}
		}
		c.verifyInheritance()
	}
}

// Group 2 could lose the map, and recover from group 3 alone. The target does not know the suspension.
func TestInheritanceNeedsBothGroupsOfAPreviousPair(t *testing.T) {
	c, active := newMovingCluster(t, 0)
	c.commitWrite(listGroupNodes(0, 1, 2))
	c.installState(active, 2)
	c.stopNodes(listGroupNodes(3))
	c.verifyNoInheritance()

	closing := active
	closing.Term, closing.Phase = 3, suspension.PhaseClosing
	c.installState(closing, 2)
	c.verifyNoInheritance()

	merging, _ := closing.GetSuccessor()
	c.installState(merging, 2)
	c.verifyInheritance()
}
