package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

type deferralStorage struct {
	replica.Storage
	isDeferred bool
}

func (s *deferralStorage) DeferErasure(store.Table, store.ID) { s.isDeferred = true }

func TestOnlyAPutDefersTheErasureOfAnItem(t *testing.T) {
	next := getTestWriteID("a", 2)
	for name, value := range map[string]register.Value{
		"put":     {Version: 2, WriteID: next},
		"refresh": {Version: 1, WriteID: next, RefreshedAt: 1},
		"destroy": {Version: 1, DeletedAt: 1},
	} {
		f := newReadFixture(t)
		storage := &deferralStorage{Storage: f.Storage}
		f.Storage = storage
		f.commitVersion("a", 1)
		f.addItem("a", 1, 1)
		f.addItem("a", 2, 2)
		value.Locations = register.GetHomeLocations(f.Map.GetPrimaries(f.Map.HashPath("a")))
		proposal := register.Proposal{Ballot: register.Ballot{Time: 2}, State: register.State{Value: value}}
		require.NoError(t, f.MergeRecord(&register.Record{Path: "a", Committed: proposal}))
		f.now += time.Minute
		f.Sweep(0)
		require.False(t, f.HasItem(getTestWriteID("a", 1)), name)
		require.Equal(t, name == "put", storage.isDeferred, name)
	}
}
