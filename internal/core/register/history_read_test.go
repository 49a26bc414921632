package register

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

var retainingPolicy = Policy{MaxVersions: 3}

func makeRetainingPut(id uint64, birth Timestamp) Command {
	command := makePut(id, birth)
	command.Policy = retainingPolicy
	return command
}

// newClusterWithVersions writes "secret N" as version N, under the write ID N.
func newClusterWithVersions(t *testing.T, versionCount uint64) *scriptedCluster {
	c := newScriptedCluster(t)
	for version := uint64(1); version <= versionCount; version++ {
		c.writeSecret(t, makeRetainingPut(version, Timestamp(version)), fmt.Sprint("secret ", version))
	}
	return c
}

func (c *scriptedCluster) readSelection(selection ReadSelection) *ReaderResult {
	reader := NewReader(c, c.clusterMap, scenarioPath, false)
	reader.SetSelection(selection)
	c.runOperation(reader)
	return reader.GetResult()
}

func (c *scriptedCluster) removeItems(command Command) {
	for node, items := range c.items {
		c.items[node] = slices.DeleteFunc(items, func(item Item) bool { return item.WriteID == command.WriteID })
	}
}

func TestReadOfAVersionTakesAsManyCallsAsAPlainRead(t *testing.T) {
	c, callCount := newClusterWithVersions(t, 4), 0
	c.isLost = func(placement.NodeID, protocol.Request) bool { callCount++; return false }
	require.Nil(t, c.readSelection(ReadSelection{}).State)
	plainCount := callCount
	for version, expected := range []string{"secret 4", "", "secret 2", "secret 3", "secret 4", ""} {
		callCount = 0
		result := c.readSelection(ReadSelection{Version: uint64(version), NeedsHistory: true})
		require.True(t, result.IsAnswered)
		require.Equal(t, expected, string(result.Secret), "version %d", version)
		require.Equal(t, expected == "", result.Value.Version == 0)
		require.Len(t, result.State.Retained, 2)
		require.Equal(t, plainCount, callCount)
	}
}

func TestLostRetainedVersionBlocksNothing(t *testing.T) {
	c := newClusterWithVersions(t, 3)
	c.removeItems(makePut(2, 0))
	require.EqualValues(t, 2, c.readSelection(ReadSelection{Version: 2}).UnreadableVersion)
	require.True(t, c.readSelection(ReadSelection{Version: 2, OmitsSecret: true}).IsAnswered)
	c.expectSecret(t, "the read of the latest version", "secret 3")
	require.Equal(t, Outcome{StatusApplied, 4}, c.writeSecret(t, makeRetainingPut(4, 4), "secret 4"))
}

func TestOneNodeCannotForgeTheHistory(t *testing.T) {
	c := newClusterWithVersions(t, 3)
	layout := c.clusterMap.GetLayout(c.clusterMap.HashPath(scenarioPath))
	for stripe := range layout.Primaries {
		record := c.records[layout.GetNode(stripe, 0)]
		retained := slices.Clone(record.Committed.State.Retained)
		retained[0].WriteID, retained[1].WriteID = retained[1].WriteID, retained[0].WriteID
		record.Committed.State.Retained = retained
		c.records[layout.GetNode(stripe, 0)] = record
	}
	require.Equal(t, "secret 1", string(c.readSelection(ReadSelection{Version: 1}).Secret))
}

func TestReadOfAVersionDoesNotOmitItsAcceptedDestroy(t *testing.T) {
	c := newClusterWithVersions(t, 3)
	c.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		accept, isAccept := request.(*AcceptRequest)
		return isAccept && accept.IsChosen || request.GetType() == protocol.TypeCommit
	}
	destroy := makePut(9, 9)
	destroy.Kind, destroy.Deletion, destroy.Versions = CommandDelete, DeletionDestroyed, []uint64{2}
	c.runCommands(destroy)
	c.isLost = nil
	result := c.readSelection(ReadSelection{Version: 2})
	require.True(t, result.IsAnswered)
	require.Equal(t, DeletionDestroyed, result.Value.Deletion)
}

func TestBallotCreatesNoRetainedWriteWithoutItems(t *testing.T) {
	for _, kind := range []CommandKind{CommandPut, CommandRefresh} {
		for lostCount, expected := range []Status{StatusApplied, StatusFenced, StatusFenced, StatusFenced, StatusFenced} {
			w := startLateWrite(t)
			w.loseStripes(lostCount)
			// The late write is an earlier put of the batch, or the refresh of the version that the batch replaces.
			w.command.Kind, w.command.PreviousWriteID, w.command.Policy = kind, makePut(1, 0).WriteID, retainingPolicy
			last := makeRetainingPut(3, 30)
			last.Locations = w.command.Locations
			w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
				return request.GetType() != protocol.TypeStore
			}
			w.writeSecret(t, last, "third")
			w.isLost = nil
			proposer := NewProposer(w, w.clusterMap, scenarioPath, 0, func() []Command { return []Command{w.command, last} })
			w.runOperation(proposer)
			result := proposer.GetResult()
			require.True(t, result.IsChosen)
			require.Equal(t, expected, result.Outcomes[0].Status, "kind %d, %d lost stripes", kind, lostCount)
			require.Equal(t, expected == StatusApplied, result.Proposal.State.HasWrite(w.command.WriteID))
			w.expectSecret(t, "the read", "third")
		}
	}
}
