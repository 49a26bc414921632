package catchup

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// A donor with the previous map still votes under the previous range version, so its records are not final.
func TestDonorWithThePreviousMapIsNoDonorOfAnInheritance(t *testing.T) {
	c := newTestCluster(t)
	service, successor := c.services[placement.NodeID{}], c.liveMap.Get().CreateSuccessor()
	successor.StartMove(0, slices.Index(successor.Ranges[0][:], 0), 0)
	for _, node := range listGroupNodes(0) {
		c.services[node].Replica.MarkInherited(successor.Version)
	}
	service.Map, service.ExchangeMap = placement.NewLiveMap(successor), func(context.Context, placement.NodeID) {}
	inheritVotes := func() error {
		_, err := service.pullPreviousPrimaries(t.Context(), service.GetView(), successor, service.allRanges)
		return err
	}
	require.ErrorContains(t, inheritVotes(), "too few members")
	require.True(t, c.liveMap.Install(successor))
	require.NoError(t, inheritVotes())
}
