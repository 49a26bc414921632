package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

var clientChanges = map[string]Command{
	"put":                     {Kind: CommandPut},
	"delete":                  {Kind: CommandDelete, Deletion: DeletionSoft},
	"destroy":                 {Kind: CommandDelete, Deletion: DeletionDestroyed},
	"purge":                   {Kind: CommandDelete, Deletion: DeletionPurged},
	"undelete":                {Kind: CommandUndelete},
	"settings":                {Kind: CommandConfigure, Change: SettingsChange{RequiresCAS: new(false)}},
	"delete of old version":   {Kind: CommandDelete, Deletion: DeletionSoft, Versions: []uint64{1}},
	"destroy of old version":  {Kind: CommandDelete, Deletion: DeletionDestroyed, Versions: []uint64{1}},
	"undelete of old version": {Kind: CommandUndelete, Versions: []uint64{1}},
}

func TestEachChangeInvalidatesTheRevisionOfEachOther(t *testing.T) {
	for firstName, first := range clientChanges {
		for secondName, second := range clientChanges {
			f := newHistoryFixture(t, 3, 2)
			read := f.Revision
			first.RequiredRevision, second.RequiredRevision = &read, &read
			require.Equal(t, StatusApplied, f.applyCommand(first), firstName)
			require.Equal(t, read.Number+1, f.Revision.Number, firstName)
			require.Equal(t, read.Incarnation, f.Revision.Incarnation, firstName)
			value, history := f.Value, f.History
			require.Equal(t, StatusConflict, f.applyCommand(second), "%s after %s", secondName, firstName)
			require.Equal(t, value, f.Value)
			require.Equal(t, history, f.History)
		}
	}
}

func TestMaintenanceKeepsTheRevision(t *testing.T) {
	f := newHistoryFixture(t, 3, 3)
	read := f.Revision
	f.applyCommand(Command{Kind: CommandRefresh, PreviousWriteID: f.WriteID})
	f.applyCommand(Command{Kind: CommandRefresh, PreviousWriteID: f.Retained[0].WriteID})
	f.applyCommand(Command{Kind: CommandMove, WriteID: f.WriteID, Target: StripeLocation{PrimaryGroup: 7}})
	require.NotZero(t, f.RefreshedAt)
	require.EqualValues(t, 7, f.Locations[0].PrimaryGroup)
	f.applyCommand(f.NewNextExpiry(f.now + DefaultRetention))
	f.expectWrites(3, 2)
	f.policy.RequiresCAS = true
	require.Equal(t, StatusApplied, f.applyCommand(Command{Kind: CommandPut, RequiredRevision: &read}))
	require.EqualValues(t, 4, f.CheckedVersion, "the put settles earlier writes, like a check-and-set")
}

func TestRevisionDistinguishesStatesWithOneNumber(t *testing.T) {
	unfinished, chosen := newHistoryFixture(t, 3, 1), newHistoryFixture(t, 3, 1)
	unfinished.applyPuts(1)
	chosen.commandCount++
	chosen.applyDelete(DeletionPurged)
	require.Equal(t, unfinished.Revision.Number, chosen.Revision.Number)
	require.Equal(t, StatusConflict, chosen.applyCommand(Command{Kind: CommandPut, RequiredRevision: &unfinished.Revision}))
}

func TestIncarnationIsSetOnlyOnAnUnwrittenPath(t *testing.T) {
	for name, test := range map[string]struct {
		state State
		isSet bool
	}{
		"unwritten":            {State{}, true},
		"version of format 8":  {State{Value: Value{Version: 4}}, false},
		"settings of format 8": {State{History: History{Settings: Settings{Revision: 1}}}, false},
	} {
		f := newHistoryFixture(t, 3, 0)
		f.State = test.state
		f.applyDelete(DeletionPurged)
		incarnation := f.Revision.Incarnation
		require.Equal(t, test.isSet, incarnation != 0, name)
		f.applyPuts(1)
		require.Equal(t, incarnation, f.Revision.Incarnation, name)
	}
}

func TestRollbackOutlivesEvictionsAndPurges(t *testing.T) {
	f := newHistoryFixture(t, 2, 2)
	f.applyCommand(Command{Kind: CommandDelete, Deletion: DeletionSoft, RollbackTarget: 5})
	f.applyPuts(3)
	f.applyDelete(DeletionPurged)
	require.Equal(t, Rollback{TargetTime: 5, Version: 2, IsDeleted: true}, f.Rollback)
}

func TestImportedTimeDecidesNothing(t *testing.T) {
	for _, importedAt := range []Timestamp{1, 1 << 60} {
		f := newHistoryFixture(t, 1, 0)
		f.applyCommand(Command{Kind: CommandPut, ImportedVersion: 5, ImportedAt: importedAt})
		require.Equal(t, importedAt, f.CreatedAt)
		require.Equal(t, f.now, f.GetSplitTime())
		require.Equal(t, f.now, f.GetLastPutTime())
		f.policy.MaxVersions = 2
		f.applyPuts(1)
		require.False(t, f.Retained[0].IsStable)
		require.Equal(t, f.now-testSecond, f.Retained[0].PutAt)
	}
}

func TestVotersBoundTheSplitTime(t *testing.T) {
	var state State
	state.Apply(&Command{Kind: CommandPut, Birth: 900, IssuedAt: 900, voterTime: 500})
	require.EqualValues(t, 500, state.GetSplitTime())
}

func TestUndeleteCanRequireTheListedSecrets(t *testing.T) {
	f := newHistoryFixture(t, 3, 4)
	f.applyDelete(DeletionSoft, 4)
	f.applyDelete(DeletionDestroyed, 3)
	undeleteVersions := func(versions ...uint64) Status {
		return f.applyCommand(Command{Kind: CommandUndelete, RequiredState: StateListedSecrets, Versions: versions})
	}
	for _, absent := range []uint64{0, 1, 3, 5} {
		require.Equal(t, StatusConflict, undeleteVersions(4, absent))
		require.False(t, f.IsReadable())
	}
	require.Equal(t, StatusApplied, undeleteVersions(4, 2))
	require.True(t, f.IsReadable())
}

// A signature covers the encoding, so a value of an earlier format must keep it.
func TestValueWithoutExtensionHasTheEncodingOfFormat8(t *testing.T) {
	encoding := append(append([]byte{3}, make([]byte, 16)...), 9, 0)
	encoding = append(encoding, codec.Encode(&Locations{})...)
	var value Value
	require.NoError(t, codec.Decode(encoding, &value))
	require.Equal(t, Value{Version: 3, CreatedAt: 9}, value)
	require.Equal(t, encoding, codec.Encode(&value))
}

// Such a put raises CheckedVersion, so a delegate must defer it for superseded puts, which could otherwise starve.
func TestPutAtARevisionIsACheckAndSet(t *testing.T) {
	require.True(t, (&Command{Kind: CommandPut, RequiredRevision: &Revision{}}).isCheckAndSet())
	require.False(t, (&Command{Kind: CommandPut}).isCheckAndSet())
}

func TestStabilityIgnoresTheClockOfTheWriter(t *testing.T) {
	f := newHistoryFixture(t, 3, 0)
	f.Apply(&Command{Kind: CommandPut, Birth: 1, IssuedAt: f.now + 3600*testSecond, voterTime: f.now})
	f.now += minStableTime
	f.applyPuts(5)
	f.expectWrites(6, 5, 4, 1)
}
