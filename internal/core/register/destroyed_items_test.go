package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestItemOfADestroyedVersionAwaitsNoLaterPut(t *testing.T) {
	for _, deletion := range []Deletion{DeletionPurged, DeletionDestroyed} {
		f := newHistoryFixture(t, 2, 2)
		destroyed := []Value{f.Value, f.Retained[0].Value}
		f.applyDelete(deletion)
		f.applyPuts(1)
		evicted := f.Value
		f.applyPuts(3)
		for _, value := range destroyed {
			require.Empty(t, slices.Collect(f.AllSuccessors(value.WriteID, value.Version)))
		}
		require.NotEmpty(t, slices.Collect(f.AllSuccessors(evicted.WriteID, evicted.Version)))
		f.applyDelete(DeletionDestroyed, evicted.Version)
		require.Empty(t, slices.Collect(f.AllSuccessors(evicted.WriteID, evicted.Version)))
	}
}

func TestItemOfTheLowerOfTwoDestroyedVersionsWaitsForALaterPut(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	evicted := f.Value
	f.applyPuts(2)
	f.applyDelete(DeletionDestroyed, 1, 2)
	successorCount := len(slices.Collect(f.AllSuccessors(evicted.WriteID, evicted.Version)))
	knownbugtest.ExpectSymptom(t, "destroyed-item-waits-for-later-put", successorCount > 0,
		"an item of the destroyed version waits for %d writes", successorCount)
}
