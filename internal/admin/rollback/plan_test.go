package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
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
			versions{newVersion(9, 10, 0, 120, soft)}, Step{Outcome: OutcomeRestored, SourceVersion: 9, needsUndelete: true},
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
