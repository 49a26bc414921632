package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestItemOfAPurgedVersionWaitsForALaterPut(t *testing.T) {
	f := newHistoryFixture(t, 3, 1)
	purged := f.Value
	f.applyDelete(DeletionPurged)
	require.Empty(t, slices.Collect(f.AllSuccessors(purged.WriteID, purged.Version)))

	f.applyPuts(1)
	successorCount := len(slices.Collect(f.AllSuccessors(purged.WriteID, purged.Version)))
	knownbugtest.ExpectSymptom(t, "destroyed-item-waits-for-later-put", successorCount > 0,
		"an item of the purged version waits for %d writes", successorCount)
}
