package repair

import (
	"testing"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

// The group has rolled back to before a lease. Group 1, its only witness, has recovered from empty disks.
func TestRollbackIsUndetectedAfterTheLossOfTheOnlyWitness(t *testing.T) {
	g := newRestartedGroup(t, map[placement.GroupID]replica.Leases{1: nil, 2: nil, 3: nil})
	unboundCount := 0
	for member := range g.maintainBindings(t.Context(), 0).All() {
		if g.agents[member].Replica.GetBindings(g.names[0].WriteID) == (replica.Bindings{}) {
			unboundCount++
		}
	}
	knownbugtest.ExpectSymptom(t, "single-witness-lease-gives-second-slot", unboundCount == placement.GroupSize,
		"%d members may grant any slot to any spare", unboundCount)
}
