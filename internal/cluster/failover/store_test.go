package failover

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

func newRegister(term placement.Term, phase suspension.Phase) suspension.Register {
	return suspension.Register{Promise: term, State: suspension.State{Term: term, Phase: phase, Sites: 0b11}}
}

func TestStoreSyncsEachRegisterOnceAndReopensIt(t *testing.T) {
	var saved []byte
	var saveError error
	save := func(data []byte) error {
		if saveError == nil {
			saved = data
		}
		return saveError
	}
	store, err := OpenStore(timing.System, nil, save)
	require.NoError(t, err)
	syncCount := 0
	sendRegister := func(sent suspension.Register) (*suspension.Status, error) {
		return store.HandleRequest(&suspension.Request{Register: sent}, func() error {
			syncCount++
			return nil
		})
	}
	active := newRegister(2, suspension.PhaseActive)
	for _, sent := range []suspension.Register{active, active, newRegister(2, suspension.PhaseOpening), {}} {
		status, err := sendRegister(sent)
		require.NoError(t, err)
		require.Equal(t, active, status.Register)
	}
	require.Equal(t, 1, syncCount)

	saveError = errors.New("disk is full")
	_, err = sendRegister(newRegister(3, suspension.PhaseClosing))
	require.ErrorIs(t, err, saveError)
	require.Equal(t, active, store.GetReplica().Register)

	store.MarkMerged(suspension.MergeMark{Term: 2})
	reopened, err := OpenStore(timing.System, saved, save)
	require.NoError(t, err)
	require.Equal(t, suspension.Replica{Register: active}, *reopened.GetReplica(), "a merge belongs to one life")
	saved[0]++
	_, err = OpenStore(timing.System, saved, save)
	require.ErrorContains(t, err, "format version is 3, expected 1 to 2")
}

func TestStoreOpensFormat1(t *testing.T) {
	// These are the format, the promise, the term, the phase and the sites. The other fields are zero.
	saved := append([]byte{1, 2, 2, byte(suspension.PhaseActive), 0b11}, make([]byte, 2+len(placement.GroupSet{})+placement.MaxSiteCount)...)
	store, err := OpenStore(timing.System, saved, nil)
	require.NoError(t, err)
	require.Equal(t, newRegister(2, suspension.PhaseActive), store.GetReplica().Register)
}

func TestStoreBelievesTwoMembersOfOneGroup(t *testing.T) {
	store, err := OpenStore(timing.System, nil, func([]byte) error { return nil })
	require.NoError(t, err)
	opening, active := newRegister(2, suspension.PhaseOpening), newRegister(2, suspension.PhaseActive)
	require.NoError(t, store.AddReport(placement.NodeID{Group: 0, Member: 1}, active))
	require.NoError(t, store.AddReport(placement.NodeID{Group: 1, Member: 2}, active))
	require.Zero(t, store.GetReplica().Register)
	require.True(t, store.HasStateOf(0, placement.AllMembers))

	require.NoError(t, store.AddReport(placement.NodeID{Group: 0, Member: 2}, opening))
	require.Equal(t, suspension.Register{Promise: 2}, store.GetReplica().Register)
	require.False(t, store.HasStateOf(0, placement.AllMembers))

	require.NoError(t, store.AddReport(placement.NodeID{Group: 0, Member: 2}, active))
	require.Equal(t, active, store.GetReplica().Register)
	require.True(t, store.HasStateOf(0, placement.AllMembers))
}
