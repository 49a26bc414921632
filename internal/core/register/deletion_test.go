package register

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func makeDelete(deletion Deletion, retainedUntil Timestamp) Command {
	return Command{Kind: CommandDelete, IssuedAt: 50, Deletion: deletion, RetainedUntil: retainedUntil}
}

func makeExpiry(version uint64, retainedUntil, now Timestamp) Command {
	return (&Value{Version: version, RetainedUntil: retainedUntil}).NewExpiry(now)
}

func TestDeletionTransitions(t *testing.T) {
	soft, undelete, put := makeDelete(DeletionSoft, 100), Command{Kind: CommandUndelete}, Command{Kind: CommandPut}
	destroy, purge, expiry := makeDelete(DeletionDestroyed, 0), makeDelete(DeletionPurged, 0), makeExpiry(1, 100, 100)
	readable := Value{Version: 1}
	retained := Value{Version: 1, DeletedAt: 50, Deletion: DeletionSoft, RetainedUntil: 100}
	erased, purged := Value{Version: 1, DeletedAt: 50}, Value{Version: 1, DeletedAt: 50, Deletion: DeletionPurged}
	destroyed := Value{Version: 1, DeletedAt: 50, Deletion: DeletionDestroyed}
	undeleted := readable
	undeleted.EndedDeletions = EndedDeletions{FirstAt: 50, LastAt: 50}
	for name, test := range map[string]struct {
		commands   []Command
		expected   Value
		isConflict bool
	}{
		"soft delete":                      {[]Command{put, soft}, retained, false},
		"second soft delete":               {[]Command{put, soft, makeDelete(DeletionSoft, 200)}, retained, false},
		"undelete":                         {[]Command{put, soft, undelete}, undeleted, false},
		"undelete of a readable version":   {[]Command{put, undelete}, readable, false},
		"undelete of an unwritten path":    {[]Command{undelete}, Value{}, true},
		"undelete after destroy":           {[]Command{put, destroy, undelete}, destroyed, true},
		"undelete after expiry":            {[]Command{put, soft, expiry, undelete}, erased, true},
		"soft delete after destroy":        {[]Command{put, destroy, soft}, destroyed, false},
		"destroy after soft delete":        {[]Command{put, soft, destroy}, erased, false},
		"purge after soft delete":          {[]Command{put, soft, purge}, purged, false},
		"destroy after purge":              {[]Command{put, purge, destroy}, purged, false},
		"purge of an unwritten path":       {[]Command{purge}, Value{}, false},
		"put after soft delete":            {[]Command{put, soft, put, expiry}, Value{Version: 2}, false},
		"replace after soft delete":        {[]Command{put, soft, {Kind: CommandPut, RequiredState: StateReadable}}, retained, true},
		"early expiry":                     {[]Command{put, soft, makeExpiry(1, 100, 99)}, retained, false},
		"expiry after undelete":            {[]Command{put, soft, undelete, expiry}, undeleted, false},
		"expiry of an earlier soft delete": {[]Command{put, soft, makeExpiry(1, 90, 500)}, retained, false},
		"expiry of another version":        {[]Command{put, soft, makeExpiry(2, 100, 500)}, retained, false},
	} {
		var state, decoded State
		var outcome Outcome
		for index, command := range test.commands {
			command.WriteID, command.Birth = makeWriteID(uint64(index)+1), 10
			var received Command
			require.NoError(t, codec.Decode(codec.Encode(&command), &received), name)
			outcome = state.Apply(&received)
		}
		require.NoError(t, codec.Decode(codec.Encode(&state), &decoded), name)
		test.expected.WriteID, test.expected.Revision = state.WriteID, state.Revision
		require.Equal(t, test.expected, decoded.Value, name)
		require.Equal(t, test.isConflict, outcome.Status == StatusConflict, name)
		hasItems := test.expected.Version != 0 && (test.expected.DeletedAt == 0 || test.expected.RetainedUntil != 0)
		require.Equal(t, hasItems, state.ClassifyItem(&ItemHeader{WriteID: state.WriteID}, 0, 0) == ItemCurrent, name)
	}
}

func TestRefreshKeepsSoftDeletion(t *testing.T) {
	state := State{Value: Value{Version: 1, WriteID: makeWriteID(1), DeletedAt: 50, Deletion: DeletionSoft, RetainedUntil: 100}}
	state.Apply(&Command{Kind: CommandRefresh, WriteID: makeWriteID(2), PreviousWriteID: makeWriteID(1), Birth: 10})
	require.True(t, state.IsCurrent(makeWriteID(2)) && state.IsSoftDeleted())
	expiry := makeExpiry(1, 100, 100)
	state.Apply(&expiry)
	require.False(t, state.HasSecret())
}

func TestReadReplyOmitsSharesOfSoftDeletedValue(t *testing.T) {
	reply := ReadReply{Committed: Value{Version: 1, WriteID: makeWriteID(1), DeletedAt: 50, Deletion: DeletionSoft}}
	require.Empty(t, reply.ListWriteIDs(&ReadRequest{}))
	reply.Accepted = &Proposal{State: State{Value: Value{Version: 1, WriteID: makeWriteID(1)}}}
	require.Len(t, reply.ListWriteIDs(&ReadRequest{}), 1, "an accepted undelete needs the share")
}

func TestExpiryNeedsTheClocksOfTwoGroups(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.writeSecret(t, makePut(1, 1), "value")
	runCommand := func(command Command) *State {
		proposer := NewProposer(cluster, cluster.clusterMap, scenarioPath, 0, func() []Command { return []Command{command} })
		cluster.runOperation(proposer)
		require.True(t, proposer.GetResult().IsChosen)
		return &proposer.GetResult().Proposal.State
	}
	deletion := makeDelete(DeletionSoft, 100)
	deletion.WriteID, deletion.Birth = makeWriteID(2), 2
	runCommand(deletion)
	for group := range placement.StripeCount {
		cluster.wallTimes = [...]Timestamp{99, 99, 99, 99}
		cluster.wallTimes[group] = 500
		require.True(t, runCommand(makeExpiry(1, 100, 500)).IsSoftDeleted(), "group %d has a fast clock", group)
	}
	cluster.wallTimes = [...]Timestamp{100, 100, 1, 1}
	require.True(t, runCommand(makeExpiry(1, 100, 99)).IsSoftDeleted(), "two groups are ahead of the proposer")
	cluster.wallTimes = [...]Timestamp{100, 100, 100, 100}
	records := maps.Clone(cluster.records)
	require.False(t, runCommand(makeExpiry(1, 100, 99)).HasSecret(), "all voters are ahead of the proposer")
	cluster.records, cluster.wallTimes = records, [...]Timestamp{100, 100, 100, 1}
	require.False(t, runCommand(makeExpiry(1, 100, 100)).HasSecret())
}
