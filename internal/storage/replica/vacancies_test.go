package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

func TestVacancyAgreesWithTheRecord(t *testing.T) {
	f, random := newSummaryFixture(t), rand.New(rand.NewPCG(1, 2)) //nolint:gosec // The sequence must be reproducible.
	// One range has all paths, so that its table grows and shrinks.
	var paths []string
	for index := 0; len(paths) < 60; index++ {
		if path := fmt.Sprint("p", index); f.Map.HashPath(path).GetRange() == 0 {
			paths = append(paths, path)
		}
	}
	versions, hasWriterSpare := map[string]uint64{}, map[string]bool{}
	for step := range 1500 {
		path := paths[random.IntN(len(paths))]
		switch choice := random.IntN(6); {
		case versions[path] == 0 || choice == 0:
			versions[path], hasWriterSpare[path] = versions[path]+1, false
			f.commitVersion(path, versions[path])
		case choice == 1:
			versions[path], hasWriterSpare[path] = versions[path]+1, true
			f.commitVersion(path, versions[path], 1)
		case choice == 2 && step < 700:
			require.NoError(t, f.RemoveItem(f.Map.HashPath(path), getTestWriteID(path, versions[path])))
		default:
			f.addItem(path, versions[path], 2)
		}
		f.now += time.Minute
		if f.confirmDepartures(); step%100 == 0 {
			summary := f.GetRangeSummary(0)
			var err error
			f.Replica, err = replica.Open(f.Options)
			require.NoError(t, err)
			require.Equal(t, summary, f.GetRangeSummary(0))
		}
		for path, version := range versions {
			name := sharing.WriteName{Key: f.Map.HashPath(path), WriteID: getTestWriteID(path, version)}
			expected, _ := f.GetStripe(name.Key)
			stripe, isVacant := f.FindVacancy(name)
			_, isOldVacant := f.FindVacancy(sharing.WriteName{Key: name.Key, WriteID: getTestWriteID(path, version-1)})
			isExpected := !f.HasItem(name.WriteID) && !hasWriterSpare[path]
			if isVacant != isExpected || isVacant && stripe != expected.Index || isOldVacant {
				t.Fatalf("step %d: %s has vacancy %t of stripe %d, and its previous write %t",
					step, path, isVacant, stripe, isOldVacant)
			}
		}
	}
}
