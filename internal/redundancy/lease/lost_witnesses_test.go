package lease

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The third group that has recorded the lease is down.
func TestRollbackIsUndetectedAfterTheLossOfTwoWitnesses(t *testing.T) {
	c := newTestCluster(referenceTopology, 0)
	require.NoError(t, c.SaveMapVersion())
	snapshot := c.disk
	require.NoError(t, c.openLease(t))
	c.disk = snapshot
	var recorded []placement.GroupID
	for node := range c.numbers {
		if node.Group != 0 && !slices.Contains(recorded, node.Group) {
			recorded = append(recorded, node.Group)
		}
	}
	slices.Sort(recorded)
	for _, lost := range recorded[:2] {
		for member := range placement.AllMembers.All() {
			delete(c.numbers, placement.NodeID{Group: lost, Member: member})
		}
	}
	c.stopGroups(recorded[2:]...)
	isCollected := c.CollectLeases(t.Context())
	knownbugtest.ExpectSymptom(t, "undetected-site-rollback-gives-second-slot", isCollected && c.disk.number == snapshot.number,
		"the collection returned %t and the lease number %d, after lease 1 was opened", isCollected, c.disk.number)
}
