package migrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// verifyContradiction requires that a restore of names creates the path b, and names the path a.
func (c *mockCluster) verifyContradiction(names ...string) {
	c.t.Helper()
	chain, err := c.openChain(ChainOptions{}, names...)
	require.NoError(c.t, err)
	require.Equal(c.t, []string{"create b", `"a": ` + errContradictedOrder.Error()}, listResults(c.t, Importer{}, chain.ReadRecords), names)
}

func TestChainsOfFormat3HideNoNewerData(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("b=1")
	c.takeBackup("first", "", "a=1")
	c.takeBackup("slow-clock", "", "a=2")
	c.convertToFormat3("slow-clock", -time.Hour)
	c.takeBackup("other-chain", "", "a=3")
	c.wipeDisks()
	c.takeBackup("second", "first")
	for _, name := range []string{"first", "other-chain", "second"} {
		c.convertToFormat3(name, 0)
	}
	c.verifyContradiction("first", "slow-clock")
	c.verifyContradiction("first", "other-chain", "second")
	require.Equal(t, "a=2 b=1", c.describeRestore(ChainOptions{}, "slow-clock"))
	require.Equal(t, "a=3 b=1", c.describeRestore(ChainOptions{}, "first", "other-chain"))
}

func TestSharedWrongClockHidesNoNewerData(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("b=1")
	c.takeBackup("first", "", "a=1")
	c.getNodeTime = func(placement.NodeID) time.Time { return time.Now().Add(-year) }
	c.takeBackup("slow-clocks", "", "a=2")
	c.verifyContradiction("first", "slow-clocks")
}

func TestUndeleteBetweenTwoChainsIsRestored(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("first", "", "a=1", "b=1", "delete a")
	c.takeBackup("second", "", "undelete a")
	require.Equal(t, "a=1 b=1", c.describeRestore(ChainOptions{}, "first", "second"))
}

func TestSharedWrongClockHidesNoUndelete(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("first", "", "a=1", "b=1", "delete a")
	c.getNodeTime = func(placement.NodeID) time.Time { return time.Now().Add(-year) }
	c.takeBackup("slow-clocks", "", "undelete a")
	c.verifyContradiction("first", "slow-clocks")
}

func TestCopyAfterAWipeFollowsAPathOfAnEarlierRelease(t *testing.T) {
	original := savedVersion{version: 5, createdAt: time.Unix(1000, 0), formatVersion: minSegmentFormatVersion + 1}
	copied := savedVersion{version: 1, incarnation: 7, revision: 1, createdAt: time.Unix(2000, 0), formatVersion: original.formatVersion}
	require.False(t, original.mayFollow(copied))
	require.True(t, copied.mayFollow(original))
}

func TestIncrementAfterAReturnToSnapshotsHidesNoLaterState(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "overwritten=1", "destroyed=1", "rewritten=1", "unchanged=1")
	restoreSnapshot := c.TakeSnapshot()
	beforeReturn := c.takeBackup("first", "full", "overwritten=2", "destroy destroyed", "rewritten=2", "rewritten=3")
	restoreSnapshot()
	c.addCommits("overwritten")
	c.addCommits("destroyed")
	c.takeBackup("second", "first", "rewritten=4")

	chain, err := c.openChain(ChainOptions{})
	require.NoError(t, err)
	require.ElementsMatch(t, []string{
		"create rewritten", "create unchanged", `"overwritten": ` + errRolledBack.Error(), `"destroyed": ` + errRolledBack.Error(),
	}, listResults(t, Importer{}, chain.ReadRecords))
	require.Equal(t, "overwritten=2 rewritten=3 unchanged=1", c.describeRestore(ChainOptions{AsOf: beforeReturn}))
}

func TestChangeAfterAReturnToSnapshotsHidesNoLaterState(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "overwritten=1", "destroyed=1")
	restoreSnapshot := c.TakeSnapshot()
	c.takeBackup("first", "full", "overwritten=2", "destroy destroyed")
	restoreSnapshot()
	c.takeBackup("second", "first", "delete overwritten", "undelete overwritten", "delete destroyed", "undelete destroyed")

	chain, err := c.openChain(ChainOptions{})
	require.NoError(t, err)
	require.ElementsMatch(t, []string{`"overwritten": ` + errRolledBack.Error(), `"destroyed": ` + errRolledBack.Error()},
		listResults(t, Importer{}, chain.ReadRecords))
}

func TestRollbackWithinAChain(t *testing.T) {
	const format = minSegmentFormatVersion + 1
	for name, testCase := range map[string]struct {
		later, earlier savedVersion
		isRollback     bool
	}{
		"path of an earlier release": {savedVersion{version: 1}, savedVersion{version: 2, revision: 1}, true},
		"lost deletion":              {savedVersion{version: 1, revision: 2}, savedVersion{version: 1, revision: 2, isDeleted: true}, true},
		"undelete":                   {savedVersion{version: 1, revision: 3}, savedVersion{version: 1, revision: 2, isDeleted: true}, false},
		"expiry of an erased version": {
			savedVersion{version: 3, revision: 4}, savedVersion{version: 3, revision: 4, destroyedVersion: 1}, false,
		},
		"lost destruction": {
			savedVersion{version: 3, revision: 6}, savedVersion{version: 3, revision: 4, destroyedVersion: 3, isDeleted: true}, true,
		},
		"mirrored destruction": {
			savedVersion{version: 1, revision: 2, isDeleted: true}, savedVersion{version: 1, revision: 2, destroyedVersion: 1, isDeleted: true}, false,
		},
	} {
		testCase.later.formatVersion, testCase.earlier.formatVersion = format, format
		require.Equal(t, testCase.isRollback, testCase.later.isRollbackOf(testCase.earlier), name)
	}
}
