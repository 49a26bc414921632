package mapsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// Groups 1 and 2 have version 1. While they were cut off, an emptied map service ordered another
// version 1, which changes one address.
func TestTwoMapsWithOneVersionAreDetected(t *testing.T) {
	holders := listNodes(placement.GroupSize, placement.GroupSize)
	servers := startMapServers(t, holders)
	exchanger, forked := servers.openExchanger(identity.RoleNode), servers.initial.CreateSuccessor()
	forked.Groups[0].Addresses[0] = "127.0.0.1:1"
	SignMap(issueCredentials(t, servers.authority, identity.RoleOperator), forked)
	require.NoError(t, exchanger.InstallDocument(EncodeMap(forked)))
	require.ErrorIs(t, exchanger.ExchangeMap(t.Context(), holders[0]), ErrForkedMap)
	require.ErrorIs(t, exchanger.AdoptLatestMap(t.Context()), ErrForkedMap)
}

func TestLatestMapOfTheNodesIsAdopted(t *testing.T) {
	servers := startMapServers(t, listNodes(placement.GroupSize, placement.GroupSize))
	exchanger := servers.openExchanger(identity.RoleClient)
	require.NoError(t, exchanger.AdoptLatestMap(t.Context()))
	require.Equal(t, EncodeMap(servers.next), EncodeMap(exchanger.Map.Get()))
}

// Groups 1 and 2 have version 1 and are unreachable, as if their sites were lost. A session with an
// empty map service derives its change from the result of AdoptLatestMap.
func TestChangeAfterAnEmptiedServiceOmitsAHiddenMap(t *testing.T) {
	exchanger := startMapServers(t, listNodes(placement.GroupSize, placement.GroupSize)).openPartitionedClient(listNodes(placement.GroupSize, placement.GroupSize))
	err := exchanger.AdoptLatestMap(t.Context())
	knownbugtest.ExpectSymptom(t, "reformed-map-service-reverts-finished-drain", err == nil && exchanger.Map.Get().Version == 0, "the error is %v", err)
}
