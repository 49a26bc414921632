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
	tag        store.ErasureTag
}

func (s *deferralStorage) DeferErasure(_ store.Table, _ store.ID, tag store.ErasureTag) {
	s.isDeferred, s.tag = true, tag
}

func (s *deferralStorage) ExpediteErasures(tag store.ErasureTag) {
	s.isDeferred = s.isDeferred && tag != s.tag
}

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

// The destroy names an evicted version below DestroyedVersion, so it changes only DestroyedAt.
func TestDestroyEndsTheDeferralOfAnEvictedItem(t *testing.T) {
	for name, testCase := range map[string]struct {
		learnsPutFirst bool
		destroyDelay   time.Duration
	}{
		"in the commit of the put": {},
		"before the deletion":      {learnsPutFirst: true},
		"after the deletion":       {learnsPutFirst: true, destroyDelay: time.Minute},
	} {
		f := newReadFixture(t)
		storage := &deferralStorage{Storage: f.Storage}
		f.Storage = storage
		commitState := func(ballotTime register.Timestamp, version uint64, destroyedAt register.Timestamp) {
			locations := register.GetHomeLocations(f.Map.GetPrimaries(f.Map.HashPath("a")))
			proposal := register.Proposal{Ballot: register.Ballot{Time: ballotTime}, State: register.State{
				Value:   register.Value{Version: version, WriteID: getTestWriteID("a", version), Locations: locations},
				History: register.History{DestroyedVersion: 2, DestroyedAt: destroyedAt},
			}}
			require.NoError(t, f.MergeRecord(&register.Record{Path: "a", Committed: proposal}))
		}
		commitState(1, 3, 1)
		f.addItem("a", 3, 3)
		if f.addItem("a", 4, 4); testCase.learnsPutFirst {
			commitState(2, 4, 1)
		}
		f.now += testCase.destroyDelay
		f.Sweep(0)
		require.Equal(t, testCase.destroyDelay != 0, storage.isDeferred, name)

		commitState(3, 4, 2)
		f.now += time.Minute
		f.Sweep(0)
		require.False(t, f.HasItem(getTestWriteID("a", 3)), name)
		require.False(t, storage.isDeferred, name)
		require.True(t, f.HasItem(getTestWriteID("a", 4)), name)
	}
}
