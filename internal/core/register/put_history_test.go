package register

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutAppliesNoOlderPolicyThanAnEarlierPut(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	stale := f.policy
	f.policy = Policy{MaxVersions: 10, Version: 7}
	f.applyPuts(2)
	f.policy = stale
	f.applyPuts(1)
	f.expectWrites(4, 3, 2, 1)
	require.Equal(t, StatusConflict, f.applyChange(SettingsChange{MaxVersions: new(uint8(2))}), "the limit is 10")

	f.policy = Policy{MaxVersions: 2, RequiresCAS: true, Version: 8}
	require.Equal(t, StatusApplied, f.applyCommand(Command{Kind: CommandPut, HasCondition: true, ExpectedVersion: 4}))
	f.expectWrites(5, 4)
	f.policy = stale
	require.Equal(t, StatusConflict, f.applyCommand(Command{Kind: CommandPut}))
}

func TestAbsenceOutlivesEvictionsAndPurges(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	firstPutAt := f.now
	require.Zero(t, f.Puts, "a path with one put stores no history of puts")
	f.applyPuts(2)
	f.applyDelete(DeletionPurged)
	require.Equal(t, PutHistory{AbsentUntil: firstPutAt}, f.Puts)
	f.applyPuts(2)
	require.Equal(t, PutHistory{AbsentSince: f.now - 2*testSecond, AbsentUntil: f.now - testSecond}, f.Puts)

	f = newHistoryFixture(t, 1, 0)
	f.applyCommand(Command{Kind: CommandPut, ImportedVersion: 5, ImportedAt: 1})
	require.Equal(t, PutHistory{AbsentUntil: f.now}, f.Puts)
}
