package mapsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
)

// The holders of version 1 are unreachable.
func TestHiddenMapPreventsAgreement(t *testing.T) {
	for name, holders := range map[string][]placement.NodeID{"two sites": listNodes(10, 10), "one node": listNodes(0, 1)} {
		exchanger := startMapServers(t, holders).openPartitionedClient(holders)
		require.ErrorIs(t, exchanger.EstablishAgreement(t.Context(), nil), ErrNoAgreement, name)
		require.ErrorIs(t, exchanger.EstablishAgreement(t.Context(), []placement.GroupID{1}), ErrNoAgreement, name)
		require.NoError(t, exchanger.EstablishAgreement(t.Context(), []placement.GroupID{1, 2}), name)
	}
}

// The test's nodes install no map, so they keep their different versions.
func TestAnsweringNodesWithOtherVersionsPreventAgreement(t *testing.T) {
	for name, holders := range map[string][]placement.NodeID{"earlier version": listNodes(10, 10, 10), "later version": listNodes(1)} {
		exchanger := startMapServers(t, holders).openExchanger(identity.RoleOperator)
		require.ErrorIs(t, exchanger.EstablishAgreement(t.Context(), nil), ErrNoAgreement, name)
	}
}

func TestForkedMapPreventsAgreement(t *testing.T) {
	servers := startMapServers(t, listNodes(10, 10, 10))
	exchanger := servers.openExchanger(identity.RoleOperator)
	require.NoError(t, exchanger.InstallDocument(EncodeMap(servers.createLineage(t, 1, newAddressEdit(0)))))
	require.ErrorIs(t, exchanger.EstablishAgreement(t.Context(), []placement.GroupID{0}), ErrNoAgreement)
}
