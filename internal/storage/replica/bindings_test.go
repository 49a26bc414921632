package replica_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

func TestMergeOfBindingsKeepsTheSlotsOfThePresentMachine(t *testing.T) {
	drawBindings := rapid.Custom(func(t *rapid.T) replica.Bindings {
		return replica.Bindings{{
			Incarnation: placement.Incarnation(rapid.Uint32Range(0, 4).Draw(t, "incarnation")),
			Slots:       sharing.SlotSet(rapid.Uint8Range(0, 7).Draw(t, "slots")),
		}}
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := drawBindings.Draw(t, "a"), drawBindings.Draw(t, "b"), drawBindings.Draw(t, "c")
		current := replica.SpareIncarnations{placement.Incarnation(rapid.Uint32Range(0, 3).Draw(t, "current"))}
		merged := a.Merge(b, current)
		require.Equal(t, merged, b.Merge(a, current))
		require.Equal(t, merged, merged.Merge(b, current))
		require.Equal(t, merged.Merge(c, current), a.Merge(b.Merge(c, current), current))
		if a[0].Incarnation >= current[0] {
			require.GreaterOrEqual(t, merged[0].Incarnation, current[0])
			require.Zero(t, a[0].Slots&^merged[0].Slots, "dropped slots")
		}
	})
}

func TestBindSpareGrantsOneSlotOfTheCommittedWrite(t *testing.T) {
	f, current := newSummaryFixture(t), replica.SpareIncarnations{1, 1, 1}
	name := sharing.WriteName{Key: f.Map.HashPath("a"), WriteID: getTestWriteID("a", 1)}
	require.False(t, f.BindSpare(name, 0, 2, current), "before the commit")
	f.commitVersion("a", 1)
	f.addItem("a", 1, 1)
	require.True(t, f.BindSpare(name, 0, 2, current))
	require.True(t, f.BindSpare(name, 0, 2, current), "the same slot again")

	// Another key puts a member with a higher incarnation at the spare's position.
	otherName := sharing.WriteName{Key: f.Map.HashPath("b"), WriteID: name.WriteID}
	_, err := f.MergeBindings(otherName, replica.Bindings{{Incarnation: 2}}, replica.SpareIncarnations{2})
	require.ErrorIs(t, err, replica.ErrNotCurrent)
	require.False(t, f.BindSpare(name, 0, 3, current), "a second slot")
	require.True(t, f.BindSpare(name, 0, 3, replica.SpareIncarnations{2, 1, 1}), "a new machine")

	f.commitVersion("a", 2)
	require.True(t, f.HasItem(name.WriteID))
	require.False(t, f.BindSpare(name, 1, 4, current), "a superseded write")
}

func TestLeasesOnlyGrowAndKeepASuccessor(t *testing.T) {
	const unixSeconds = 1_800_000_000
	f := newSummaryFixture(t)
	number := replica.Lease{}.GetSuccessor(unixSeconds)
	for _, lease := range []replica.Lease{{Number: number, Incarnation: 1}, {Number: 1, Incarnation: 2}} {
		require.NoError(t, f.MergeLeases(replica.Leases{{lease}}, unixSeconds))
	}
	verifyLease := func(expectedIsClosed bool) {
		t.Helper()
		reopened, err := replica.Open(f.Options)
		require.NoError(t, err)
		lease, isClosed := reopened.GetOwnLease()
		require.Equal(t, replica.Lease{Number: number, Incarnation: 2}, lease)
		require.Equal(t, expectedIsClosed, isClosed)
	}
	verifyLease(false)
	require.NoError(t, f.SetClosedLease(number))
	verifyLease(true)
	require.NoError(t, f.SetComplete(false))
	verifyLease(false)

	require.NoError(t, f.MergeLeases(replica.Leases{{{Number: math.MaxUint64}}}, unixSeconds))
	number = replica.Lease{}.GetSuccessor(unixSeconds + 1<<32)
	verifyLease(false)
	number = replica.Lease{Number: number}.GetSuccessor(unixSeconds + 1)
	require.NoError(t, f.MergeLeases(replica.Leases{{{Number: number}}}, unixSeconds+1))
	verifyLease(false)
}
