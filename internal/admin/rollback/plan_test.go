package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

func TestPlanStep(t *testing.T) {
	const targetSecond = 100
	// A second of 0 stands for the zero time.
	newVersion := func(
		number uint64, createdAt, replacedAt, deletedAt int64, kind client.DeletionKind,
	) client.VersionInfo {
		convertTime := func(second int64) time.Time {
			if second == 0 {
				return time.Time{}
			}
			return time.Unix(second, 0)
		}
		return client.VersionInfo{
			Version: number, CreatedAt: convertTime(createdAt), ReplacedAt: convertTime(replacedAt),
			DeletedAt: convertTime(deletedAt), Deletion: kind,
		}
	}
	type versions = []client.VersionInfo
	latest, soft := newVersion(9, 200, 0, 0, 0), client.DeletionSoft
	unchanged, kept := Step{Outcome: OutcomeUnchanged}, Step{Outcome: OutcomeKept}
	for name, testCase := range map[string]struct {
		versions versions
		// expected is zero for [ErrNotRestorable].
		expected Step
	}{
		"written at the target time": {versions{newVersion(9, targetSecond, 0, 0, 0)}, unchanged},
		"deleted before":             {versions{newVersion(9, 10, 0, 20, soft)}, unchanged},
		"created and deleted later":  {versions{newVersion(1, 110, 0, 120, soft)}, unchanged},
		"created later":              {versions{newVersion(1, 110, 0, 0, 0)}, kept},
		"deleted before, then put":   {versions{latest, newVersion(8, 10, 200, 20, soft)}, kept},
		"deleted later": {
			versions{newVersion(9, 10, 0, 120, soft)}, Step{Outcome: OutcomeRestored, SourceVersion: 9},
		},
		"gap after the target time": {
			versions{latest, newVersion(2, 10, targetSecond+1, 0, 0)}, Step{Outcome: OutcomeRestored, SourceVersion: 2},
		},
		"gap over the target time": {versions: versions{latest, newVersion(2, 10, targetSecond, 0, 0)}},
		"evicted":                  {versions: versions{latest, newVersion(8, 110, 200, 0, 0)}},
		"destroyed later":          {versions: versions{newVersion(9, 10, 0, 120, client.DeletionDestroyed)}},
		"slow writer":              {versions: versions{newVersion(9, 50, 0, 0, 0), newVersion(8, 10, 150, 0, 0)}},
		"slow writer behind a gap": {
			versions: versions{latest, newVersion(8, 50, 200, 0, 0), newVersion(2, 10, 150, 0, 0)},
		},
		"fast writer": {versions: versions{latest, newVersion(8, 10, 50, 0, 0)}},
		"put in flight at the target time": {
			versions{newVersion(9, targetSecond+1, 0, 0, 0), newVersion(8, 10, targetSecond, 0, 0)},
			Step{Outcome: OutcomeRestored, SourceVersion: 8},
		},
	} {
		t.Run(name, func(t *testing.T) {
			history := client.History{Versions: testCase.versions}
			actual, err := planStep("", &history, &Options{TargetTime: time.Unix(targetSecond, 0)})
			if testCase.expected == (Step{}) {
				require.ErrorIs(t, err, ErrNotRestorable)
				return
			}
			require.NoError(t, err)
			testCase.expected.LatestVersion = testCase.versions[0].Version
			require.Equal(t, testCase.expected, actual)
		})
	}
}

func TestPlanDecidesByTheTimeOfTheNodes(t *testing.T) {
	targetTime := time.Unix(1000, 0)
	// The offsets are from the target time.
	for name, testCase := range map[string]struct {
		createdAt, writerTime, putAt time.Duration
		// expected is empty for [ErrNotRestorable].
		expected bulk.Outcome
	}{
		"backdated import":     {-time.Hour, time.Millisecond, time.Millisecond, OutcomeRestored},
		"future-dated import":  {time.Hour, -time.Second, -time.Second, OutcomeUnchanged},
		"slow writer":          {-time.Second, -time.Second, time.Millisecond, OutcomeRestored},
		"displayed time":       {0, 0, time.Millisecond, OutcomeUnchanged},
		"fast writer":          {time.Minute, time.Minute, -time.Second, ""},
		"import at exact time": {0, time.Minute, time.Minute, OutcomeRestored},
	} {
		earlierTime := targetTime.Add(-2 * time.Hour)
		history := client.History{Versions: []client.VersionInfo{{
			Version: 2, CreatedAt: targetTime.Add(testCase.createdAt), WriterTime: targetTime.Add(testCase.writerTime),
			PutAt: targetTime.Add(testCase.putAt),
		}, {
			Version: 1, CreatedAt: earlierTime, PutAt: earlierTime, ReplacedAt: targetTime.Add(testCase.putAt),
		}}}
		step, err := planStep("", &history, &Options{TargetTime: targetTime})
		if testCase.expected == "" {
			require.ErrorIs(t, err, ErrNotRestorable, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, testCase.expected, step.Outcome, name)
	}
}

func TestPlanNeverRestoresALostPut(t *testing.T) {
	history := client.History{Versions: []client.VersionInfo{
		{Version: 2, PutAt: time.Unix(200, 0), IsLost: true}, {Version: 1, PutAt: time.Unix(100, 0)},
	}}
	_, err := planStep("", &history, &Options{TargetTime: time.Unix(300, 0)})
	require.ErrorIs(t, err, ErrNotRestorable)

	// The second plan follows a run whose own put is the lost one.
	options := &Options{TargetTime: time.Unix(150, 0)}
	for _, history.LastRollback = range []client.Rollback{{}, {TargetTime: options.TargetTime, Version: 2}} {
		step, err := planStep("", &history, options)
		require.NoError(t, err)
		require.Equal(t, Step{Outcome: OutcomeRestored, LatestVersion: 2, SourceVersion: 1}, step)
	}
}

func TestPlanFailsOnlyWithinTheTimeErrorOfAFailover(t *testing.T) {
	const timeError = 30 * time.Second
	targetTime := time.Unix(100_000, 0)
	original := client.VersionInfo{Version: 1, PutAt: targetTime.Add(-time.Hour)}
	// An outcome is empty for [ErrNotRestorable].
	for offset, expected := range map[time.Duration]bulk.Outcome{
		-time.Minute: OutcomeUnchanged, -29 * time.Second: "", 29 * time.Second: "", time.Minute: OutcomeRestored,
	} {
		changedAt, deleted := targetTime.Add(offset), original
		deleted.DeletedAt, deleted.Deletion, deleted.TimeError = changedAt, client.DeletionSoft, timeError
		for _, versions := range [][]client.VersionInfo{{{Version: 2, PutAt: changedAt, TimeError: timeError}, original}, {deleted}} {
			step, err := planStep("", &client.History{Versions: versions}, &Options{TargetTime: targetTime})
			if expected == "" {
				require.ErrorIs(t, err, ErrNotRestorable, offset)
				continue
			}
			require.NoError(t, err, offset)
			require.Equal(t, expected, step.Outcome, offset)
		}
	}
}

func TestRollbackToAnotherTimeHidesNoEarlierRun(t *testing.T) {
	firstTime := time.Unix(1000, 0)
	// The first run has undeleted version 1, and a client has put version 2.
	history := client.History{
		Versions:     []client.VersionInfo{{Version: 2, PutAt: time.Unix(2000, 0)}, {Version: 1, PutAt: time.Unix(500, 0)}},
		LastRollback: client.Rollback{TargetTime: firstTime, Version: 1},
	}
	_, err := planStep("", &history, &Options{TargetTime: firstTime})
	require.ErrorIs(t, err, client.ErrConflict)
	history.LastRollback = client.Rollback{TargetTime: time.Unix(400, 0), Version: 1, IsDeleted: true}
	_, err = planStep("", &history, &Options{TargetTime: firstTime})
	require.ErrorIs(t, err, client.ErrConflict)
	step, err := planStep("", &history, &Options{TargetTime: firstTime, OverwritesLaterWrites: true})
	require.NoError(t, err)
	require.Equal(t, OutcomeRestored, step.Outcome)
}

func TestRollbackThatCanHideNoRunBlocksNoOther(t *testing.T) {
	versions := []client.VersionInfo{
		{Version: 3, PutAt: time.Unix(3000, 0)}, {Version: 2, PutAt: time.Unix(2000, 0)}, {Version: 1, PutAt: time.Unix(500, 0)},
	}
	for name, lastVersion := range map[string]uint64{"it precedes the target time": 1, "no change has followed it": 3} {
		history := client.History{Versions: versions, LastRollback: client.Rollback{TargetTime: time.Unix(400, 0), Version: lastVersion}}
		step, err := planStep("", &history, &Options{TargetTime: time.Unix(2500, 0)})
		require.NoError(t, err, name)
		require.EqualValues(t, 2, step.SourceVersion, name)
	}
}
