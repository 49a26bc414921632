package mapsync

import (
	"errors"
	"slices"
	"testing"

	"sharevault/internal/addresstest"
	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
)

func TestOldMapWithTheAddressesOfOneSiteIsUpdated(t *testing.T) {
	servers := startMapServers(t, listNodes(10, 10, 10))
	earlier := *servers.initial
	earlier.Groups = slices.Clone(earlier.Groups)
	for _, node := range listNodes(0, 10, 10) {
		earlier.Groups[node.Group].Addresses[node.Member] = addresstest.ReserveAddress(t)
	}
	servers.initial = &earlier
	_, err := servers.openExchanger(identity.RoleClient).HandleOffer(&Offer{Version: 1, Document: EncodeMap(servers.next)})
	knownbugtest.ExpectSymptom(t, "old-client-map-never-updates", errors.Is(err, errUnconfirmed), "30 nodes have the map, and the error is %v", err)
}
