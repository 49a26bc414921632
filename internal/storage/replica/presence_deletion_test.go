package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/pathindex"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

func TestIndexHasAWrittenPathAtEveryMoment(t *testing.T) {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	storage, err := store.Open(store.Options{Directory: "data", FS: storetest.NewFS()})
	require.NoError(t, err)
	defer storage.Close()
	target, err := replica.Open(replica.Options{Map: placement.NewLiveMap(clusterMap), Storage: storage, GetTime: func() time.Duration { return 0 }})
	require.NoError(t, err)
	live, deleted := register.Value{Version: 1}, register.Value{Version: 1, DeletedAt: 1, Deletion: register.DeletionSoft}
	entries := map[string]pathindex.Presence{}
	erased := register.Value{Version: 1, DeletedAt: 1}
	for index, value := range []register.Value{live, deleted, live, deleted, erased, {Version: 2}} {
		target.OnPresenceChange = func(path string, presence pathindex.Presence) {
			if entries[path] = presence; presence == pathindex.Absent {
				delete(entries, path)
			}
			require.NotEmpty(t, entries, "step %d", index)
			isRestorable := entries["a"] != pathindex.Absent || entries[pathindex.SoftDeletedPrefix+"a"] != pathindex.Absent
			require.True(t, isRestorable || !value.HasSecret(), "step %d", index)
		}
		require.NoError(t, target.MergeRecord(&register.Record{Path: "a", Committed: register.Proposal{
			Ballot: register.Ballot{Time: register.Timestamp(index + 1)}, State: register.State{Value: value},
		}}))
		loaded := map[string]pathindex.Presence{}
		require.NoError(t, target.LoadPresences(t.Context(), func(path string, presence pathindex.Presence) error {
			loaded[path] = presence
			return nil
		}))
		require.Equal(t, entries, loaded)
		require.Len(t, entries, 1, "step %d", index)
		require.Equal(t, value.HasSecret(), entries[pathindex.ErasedPrefix+"a"] == pathindex.Absent, "step %d", index)
	}
}

func TestAbstainingRecordHasAnUncertainPresence(t *testing.T) {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	storage, err := store.Open(store.Options{Directory: "data", FS: storetest.NewFS()})
	require.NoError(t, err)
	defer storage.Close()
	entries, proposal := map[string]pathindex.Presence{}, register.Proposal{Ballot: register.Ballot{Time: 1}}
	options := replica.Options{
		Map: placement.NewLiveMap(clusterMap), Storage: storage, GetTime: func() time.Duration { return 0 },
		OnPresenceChange: func(path string, presence pathindex.Presence) { entries[path] = presence },
	}
	target, err := replica.Open(options)
	require.NoError(t, err)
	require.NoError(t, target.MergeRecord(&register.Record{Path: "a", Unconfirmed: &proposal}))
	require.Equal(t, pathindex.Uncertain, entries["a"])

	reopened, err := replica.Open(options)
	require.NoError(t, err)
	_, role, err := reopened.GetRecordWithRole(clusterMap.HashPath("a"))
	require.NoError(t, err)
	require.True(t, role.IsAbstaining)

	require.NoError(t, reopened.MergeRecord(&register.Record{Path: "a", Committed: proposal}))
	require.Equal(t, map[string]pathindex.Presence{
		"a": pathindex.Absent, pathindex.SoftDeletedPrefix + "a": pathindex.Absent,
	}, entries)
}
