package register

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const testSecond = Timestamp(time.Second / time.Microsecond)

// historyFixture applies commands at the time now, and checks that none changes an earlier state.
type historyFixture struct {
	State
	t            *testing.T
	policy       Policy
	now          Timestamp
	commandCount byte
}

func newHistoryFixture(t *testing.T, maxVersions uint8, putCount int) *historyFixture {
	f := &historyFixture{t: t, policy: Policy{MaxVersions: maxVersions}, now: 1000 * testSecond}
	f.applyPuts(putCount)
	return f
}

func (f *historyFixture) applyCommand(command Command) Status {
	f.t.Helper()
	if f.commandCount++; !command.Kind.IsMaintenance() {
		f.now += testSecond
		command.WriteID[0], command.Birth, command.IssuedAt, command.Policy = f.commandCount, f.now, f.now, f.policy
	}
	previous, previousEncoding := f.State, codec.Encode(&f.State)
	var sent Command
	require.NoError(f.t, codec.Decode(codec.Encode(&command), &sent))
	status := f.Apply(&sent).Status
	require.Equal(f.t, previousEncoding, codec.Encode(&previous), "the command has changed a copy of the state")
	var decoded State
	require.NoError(f.t, codec.Decode(codec.Encode(&f.State), &decoded))
	require.Equal(f.t, f.State, decoded)
	return status
}

func (f *historyFixture) applyPuts(putCount int) {
	for range putCount {
		require.Equal(f.t, StatusApplied, f.applyCommand(Command{Kind: CommandPut}))
	}
}

func (f *historyFixture) applyDelete(deletion Deletion, versions ...uint64) {
	f.applyCommand(Command{Kind: CommandDelete, Deletion: deletion, Versions: versions, RetainedUntil: f.now + 100*testSecond})
}

func (f *historyFixture) applyChange(change SettingsChange) Status {
	return f.applyCommand(Command{Kind: CommandConfigure, Change: change})
}

func (f *historyFixture) expectWrites(expected ...uint64) {
	f.t.Helper()
	var versions []uint64
	for value := range f.AllWrites() {
		versions = append(versions, value.Version)
	}
	require.Equal(f.t, expected, versions)
}

func TestPutKeepsTheVersionLimit(t *testing.T) {
	newHistoryFixture(t, 0, 3).expectWrites(3)
	history := newHistoryFixture(t, 1, 3).History
	history.Predecessors = Predecessors{} // No ballot has ended them.
	require.Equal(t, History{Puts: PutHistory{AbsentUntil: 1001 * testSecond}}, history)
	newHistoryFixture(t, 3, 5).expectWrites(5, 4, 3)
	f := newHistoryFixture(t, 3, 3)
	evicted, kept := *f.FindVersion(1), *f.FindVersion(2)
	f.applyPuts(1)
	require.Equal(t, ItemObsolete, f.ClassifyItem(&ItemHeader{WriteID: evicted.WriteID, Birth: evicted.CreatedAt}, 0, 0))
	require.Equal(t, ItemCurrent, f.ClassifyItem(&ItemHeader{WriteID: kept.WriteID, Birth: kept.CreatedAt}, 0, 0))
}

func TestRetryLoopDoesNotEvictTheStableVersion(t *testing.T) {
	for _, limit := range []uint8{2, 3, MaxVersionCount} {
		f := newHistoryFixture(t, limit, 2)
		f.now += minStableTime
		f.applyPuts(100)
		require.Len(t, f.Retained, int(limit))
		require.EqualValues(t, 2, f.Retained[limit-1].Version)

		f.now += minStableTime
		f.applyPuts(20)
		require.EqualValues(t, 102, f.Retained[limit-1].Version, "a newer stable version replaces it")
		f.policy.MaxVersions = 1
		f.applyPuts(1)
		f.expectWrites(123)
	}
}

func TestStabilityFollowsTheClocksOfTheVoters(t *testing.T) {
	var state State
	for index, times := range []struct{ client, voters Timestamp }{{9000, 100}, {9001, 200}, {1, 201}, {9002, 202}} {
		command := makePut(uint64(index+1), Timestamp(index+1))
		command.Policy.MaxVersions, command.IssuedAt, command.voterTime = 4, times.client*testSecond, times.voters*testSecond
		state.Apply(&command)
	}
	for _, version := range state.Retained {
		require.Equal(t, version.Version == 1, version.IsStable, "version %d", version.Version)
	}
	require.Equal(t, 202*testSecond, state.Retained[0].ReplacedAt)
	require.Equal(t, 202*testSecond+DefaultRetention, state.Retained[0].ExpiresAt)
}

func TestClocksOfAFailoverLetNoRetryLoopEvictTheStableVersion(t *testing.T) {
	const timeError = 90 * testSecond
	for _, offset := range []int64{int64(timeError), -int64(timeError)} {
		// The failover precedes the loop's first put, or its second.
		for _, firstPairVersion := range []uint64{3, 4} {
			var state State
			for version := uint64(1); version <= 12; version++ {
				command := makePut(version, Timestamp(version))
				command.Policy.MaxVersions = 2
				command.voterTime = Timestamp(1000+65*min(version, 3)+version) * testSecond
				if version >= firstPairVersion {
					command.voterTime, command.timeError = Timestamp(int64(command.voterTime)+offset*int64(version%2)), timeError
				}
				state.Apply(&command)
			}
			require.NotNil(t, state.FindVersion(2), "offset %d from version %d", offset, firstPairVersion)
			require.LessOrEqual(t, len(state.Retained), 3)
		}
	}
}

func TestDeletionsSelectVersions(t *testing.T) {
	f := newHistoryFixture(t, 5, 4)
	f.applyDelete(DeletionSoft, 1, 2, 99)
	f.applyDelete(DeletionDestroyed, 2, 3)
	f.expectWrites(4, 1)
	require.True(t, f.IsReadable())
	require.EqualValues(t, 3, f.DestroyedVersion)
	require.Equal(t, StatusApplied, f.applyCommand(Command{Kind: CommandUndelete, Versions: []uint64{1, 2, 3}}))
	f.expectWrites(4, 1)
	require.True(t, f.FindVersion(1).IsReadable())

	f.applyDelete(DeletionSoft)
	require.True(t, f.IsSoftDeleted() && f.FindVersion(1).IsReadable())
	f.applyPuts(1)
	require.True(t, f.FindVersion(4).IsSoftDeleted())
	f.applyDelete(DeletionDestroyed)
	f.expectWrites()
	require.Len(t, f.Retained, 4, "destroyed versions keep their metadata")

	f.applyChange(SettingsChange{MaxVersions: new(uint8(7)), CustomMetadata: new(CustomMetadata("labels"))})
	f.applyDelete(DeletionPurged)
	f.applyPuts(1)
	absence := PutHistory{AbsentSince: f.now - 3*testSecond, AbsentUntil: f.now}
	require.Equal(t, History{
		DestroyedVersion: 5, ClearedVersion: 5, DestroyedAt: f.now - testSecond, Puts: absence,
		Predecessors: Predecessors{IsRecorded: true, FirstUnfinishedVersion: 6, FirstUnprovenVersion: 6},
	}, f.History)
	require.Equal(t, f.now, f.GetLastPutTime())
	require.Empty(t, f.CustomMetadata)
}

func TestExpiryErasesOnlyTheVersionsThatAreDue(t *testing.T) {
	f := newHistoryFixture(t, 5, 0)
	f.policy.Retention = 1000 * testSecond
	f.applyPuts(4)
	f.applyDelete(DeletionSoft, 2)
	for _, expected := range [][]uint64{{4, 3, 1}, {4, 3}, {4}} {
		dueAt, isFound := f.FindNextExpiry()
		require.True(t, isFound)
		previous := f.State
		f.applyCommand(f.NewNextExpiry(dueAt - 1))
		require.Equal(t, previous, f.State)
		command := f.NewNextExpiry(dueAt)
		f.applyCommand(command)
		f.applyCommand(command)
		f.expectWrites(expected...)
	}
	_, isFound := f.FindNextExpiry()
	require.False(t, isFound)
	require.Empty(t, f.Retained)
}

func TestMaintenanceActsOnARetainedWrite(t *testing.T) {
	f := newHistoryFixture(t, 3, 3)
	previous, original := f.State, *f.FindVersion(2)
	target := StripeLocation{PrimaryGroup: 5, IsHandedOff: true, HandoffGroup: 1}
	f.applyCommand(Command{Kind: CommandMove, WriteID: original.WriteID, Stripe: 1, Target: target})
	require.Equal(t, target, f.FindVersion(2).Locations[1])
	f.applyCommand(f.FindVersion(2).NewHandoffEnd(1))
	require.Equal(t, StripeLocation{PrimaryGroup: 5}, f.FindVersion(2).Locations[1])
	refresh := Command{Kind: CommandRefresh, PreviousWriteID: original.WriteID}
	require.Equal(t, StatusApplied, f.applyCommand(refresh))
	require.False(t, f.HasWrite(original.WriteID))
	require.Equal(t, original.WriteID, f.FindVersion(2).GetPayloadWriteID())
	require.Equal(t, []*Value{f.FindVersion(2)}, slices.Collect(f.AllSuccessors(original.WriteID, 2)))
	require.Equal(t, previous.Value, f.Value)
	require.True(t, f.preservesValue(&previous))
	require.Equal(t, StatusConflict, f.applyCommand(refresh))

	previous = f.State
	f.applyDelete(DeletionDestroyed, 2)
	require.False(t, f.preservesValue(&previous), "a read of version 2 must not omit its destroy")
	require.Empty(t, slices.Collect(f.AllSuccessors(original.WriteID, 2)))
}

func TestLoweringTheVersionLimitNeedsPermission(t *testing.T) {
	f := newHistoryFixture(t, 3, 3)
	for _, step := range []struct {
		maxVersions uint8
		expected    Status
	}{{2, StatusConflict}, {3, StatusApplied}, {0, StatusApplied}, {5, StatusApplied}, {0, StatusConflict}} {
		require.Equal(t, step.expected, f.applyChange(SettingsChange{MaxVersions: &step.maxVersions}), "%+v", step)
	}
	require.Equal(t, StatusApplied, f.applyChange(SettingsChange{MaxVersions: new(uint8(2)), MayLowerLimit: true}))
	f.expectWrites(3, 2, 1)
	f.applyPuts(1)
	f.expectWrites(4, 3)
}

func TestSettingsOfAnUnwrittenPathApplyToItsPuts(t *testing.T) {
	f := newHistoryFixture(t, 3, 0)
	labels := map[string]string{"owner": "billing", "empty": ""}
	metadata, err := NewCustomMetadata(labels)
	require.NoError(t, err)
	change := SettingsChange{RequiresCAS: new(true), CustomMetadata: &metadata}
	command := Command{Kind: CommandConfigure, Change: change, RequiredRevision: &Revision{}}
	require.Equal(t, StatusApplied, f.applyCommand(command))
	require.Equal(t, StatusConflict, f.applyCommand(command))
	require.Equal(t, StatusConflict, f.applyCommand(Command{Kind: CommandPut}))
	for version := range uint64(2) {
		require.Equal(t, StatusApplied, f.applyCommand(Command{Kind: CommandPut, HasCondition: true, ExpectedVersion: version}))
	}
	require.Equal(t, labels, f.CustomMetadata.GetEntries())
	require.Empty(t, f.FindVersion(1).CustomMetadata)
	f.applyChange(SettingsChange{RequiresCAS: new(false)})
	f.applyPuts(1)
	f.policy.RequiresCAS = true
	require.Equal(t, StatusConflict, f.applyCommand(Command{Kind: CommandPut}))
}

func TestImportedPutKeepsItsVersionNumber(t *testing.T) {
	f := newHistoryFixture(t, 3, 0)
	for _, version := range []uint64{4, 6, 7} {
		require.Equal(t, StatusApplied, f.applyCommand(Command{Kind: CommandPut, ImportedVersion: version, ImportedAt: 5}))
	}
	require.Equal(t, StatusConflict, f.applyCommand(Command{Kind: CommandPut, ImportedVersion: 7}))
	f.expectWrites(7, 6)
	require.EqualValues(t, 5, f.CreatedAt)
}

func TestCustomMetadataHasLimits(t *testing.T) {
	createLabels := func(keyCount, valueSize int) map[string]string {
		labels := map[string]string{}
		for index := range keyCount {
			labels[strings.Repeat("k", index+1)] = strings.Repeat("v", valueSize)
		}
		return labels
	}
	for expected, labels := range map[string]map[string]string{
		"65 keys": createLabels(65, 0), "513 bytes": createLabels(1, 513), "at most 4096": createLabels(8, 512),
		"empty key": {"": "a"}, "key of 129 bytes": {strings.Repeat("k", 129): ""},
	} {
		_, err := NewCustomMetadata(labels)
		require.ErrorContains(t, err, expected)
	}
	require.Nil(t, CustomMetadata("\x05a").GetEntries())
}

func TestPlainReadReplyOmitsTheHistory(t *testing.T) {
	var sizes []int
	for _, limit := range []uint8{1, MaxVersionCount} {
		proposal := Proposal{Ballot: Ballot{Time: 1}, State: newHistoryFixture(t, limit, 12).State}
		record := &Record{Committed: proposal, Accepted: &proposal}
		sizes = append(sizes, len(codec.Encode(NewReadReply(record, new(Retraction), new(ReadRequest), Voter{}))))
	}
	require.Len(t, slices.Compact(sizes), 1)
}

func TestDestroyRecordsAVersionThatIsNoLongerRetained(t *testing.T) {
	f := newHistoryFixture(t, 1, 3)
	f.applyDelete(DeletionSoft, 2)
	require.Zero(t, f.DestroyedVersion)
	f.applyDelete(DeletionDestroyed, 2, 4)
	require.EqualValues(t, 2, f.DestroyedVersion, "version 4 is not written yet")
	f.expectWrites(3)
}

func TestDeletionTimeFollowsTheClocksOfTheVoters(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	f.Apply(&Command{Kind: CommandDelete, Deletion: DeletionSoft, Birth: f.now, IssuedAt: 1, voterTime: f.now + 1})
	require.Equal(t, f.now+1, f.DeletedAt)
}
