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
func TestTwoMapsWithOneVersionStayUndetected(t *testing.T) {
	holders := listNodes(placement.GroupSize, placement.GroupSize)
	servers := startMapServers(t, holders)
	exchanger, forked := servers.openExchanger(identity.RoleNode), servers.initial.CreateSuccessor()
	forked.Groups[0].Addresses[0] = "127.0.0.1:1"
	SignMap(issueCredentials(t, servers.authority, identity.RoleOperator), forked)
	require.NoError(t, exchanger.InstallDocument(EncodeMap(forked)))
	err := exchanger.ExchangeMap(t.Context(), holders[0])
	isForked := exchanger.Map.Get().Groups[0].Addresses != servers.next.Groups[0].Addresses
	knownbugtest.ExpectSymptom(t, "reformed-map-service-reverts-finished-drain", err == nil && isForked, "the error of the exchange is %v", err)
}
