package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// Each raise voids the votes that the liar's group has cast before it.
func TestOneMemberRaisesTheGenerationOfItsGroupRepeatedly(t *testing.T) {
	const raiseCount = 100
	donor, liar := newTestCluster(t).services[placement.NodeID{Group: 1}], placement.NodeID{Member: 3}
	for generation := range uint64(raiseCount) {
		_, err := donor.mergeGenerations(liar, []uint64{(generation + 1) << viewTagBitCount})
		require.NoError(t, err)
	}
	actualCount := donor.Replica.GetGenerations()[liar.Group] >> viewTagBitCount
	knownbugtest.ExpectSymptom(t, "liar-stalls-its-group", actualCount == raiseCount, "the donor took %d raises", actualCount)
}
