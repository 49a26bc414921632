package mapsync

import (
	"crypto/x509"
	"testing"

	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
)

// 8 nodes that lack a revocation have installed a map of the revoked key.
func TestUninformedNodesSpreadTheMapOfARevokedOperator(t *testing.T) {
	holders := listNodes(4, 4)
	informed := startMapServers(t, holders).openExchanger(identity.RoleNode)
	informed.IsRevoked = func(identity.Peer, *x509.Certificate) bool { return true }
	err := informed.ExchangeMap(t.Context(), holders[0])
	version := informed.Map.Get().Version
	knownbugtest.ExpectSymptom(t, "k34-map-of-a-revoked-operator", version == 1, "map version %d, error %v", version, err)
}
