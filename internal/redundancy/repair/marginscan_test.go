package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// Each epoch ends after one batch of the scan.
func TestInterruptedMarginScansListEveryKey(t *testing.T) {
	const epochCount = 3
	g := newGroupWithSecrets(t, slices.Repeat([][]byte{[]byte("secret")}, epochCount*marginBatchSize))
	agent, usedSpare := g.agents[0], replica.Binding{Slots: sharing.AllSlots}
	for _, name := range g.names {
		bindings := replica.Bindings{usedSpare, usedSpare, usedSpare}
		_, err := agent.Replica.MergeBindings(name, bindings, replica.SpareIncarnations{})
		require.NoError(t, err)
	}
	scheduler, listed, isScanning := newTestScheduler(agent), map[placement.KeyID]bool{}, false
	agent.GetView = func() *View {
		if isScanning && scheduler.margins.index.getCounts() != (MarginCounts{}) {
			return nil
		}
		return g.view
	}
	for range epochCount {
		g.view.Epoch.Number++
		// This member owns every key.
		agent.comparison.Store(&recordComparison{epoch: g.view.Epoch, unanswered: placement.AllMembers.Remove(0)})
		isScanning = true
		scheduler.updateMargins(t.Context(), &groupState{view: g.view})
		isScanning = false
		counts, isComplete := scheduler.GetMarginCounts()
		require.Equal(t, MarginCounts{1: marginBatchSize}, counts)
		require.False(t, isComplete)
		for _, name := range scheduler.TakeLowMarginWrites(1, len(g.names)) {
			listed[name.Key] = true
		}
	}
	require.Len(t, listed, len(g.names))
}
