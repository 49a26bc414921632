package token

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/clienttest"
)

// ballotRecorder records the paths of the ballots that ask for the time.
type ballotRecorder struct {
	*clienttest.MemoryStore
	paths []string
}

func (r *ballotRecorder) GetQuorumTime(_ context.Context, path string) (time.Time, error) {
	r.paths = append(r.paths, path)
	return time.Now(), nil
}

func TestListingRunsNoBallotOnTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		createToken(t, store, time.Minute)
		time.Sleep(time.Hour)
		recorder := &ballotRecorder{MemoryStore: store.MemoryStore}
		store.Store = recorder
		require.Empty(t, listAccessors(t, store.Registry))
		require.Len(t, recorder.paths, 1)
		require.NotEqual(t, TablePath, recorder.paths[0])
	})
}
