package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In this seed the nodes' clocks run 8 times too fast, so a reservation is shorter than a round trip. Three distant
// delegates preempted each other's accepts for the whole timeout of a refresh.
func TestDelegatesFinishWithoutReservations(t *testing.T) {
	t.Parallel()
	require.NoError(t, runSeed(runOptions{seed: firstHistoryLiarSeed + firstRegionSeed + 31_064}).violation)
}
