package revocation

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// A lying node relays the second order.
func TestRevokedOperatorStillRevokesCertificates(t *testing.T) {
	f, subject := newFixture(t), PublicKey{1}
	denylist, stolen := f.openDenylist(f.file), f.issueCredentials(identity.RoleOperator).GetSnapshot()
	stolenKey := PublicKey(stolen.Certificate.PublicKey.(ed25519.PublicKey))
	f.checkError(denylist.AddOrders(f.signOrder(identity.RoleOperator, stolenKey)))
	require.True(t, denylist.IsRevoked(identity.RoleOperator, stolenKey[:]))
	err := denylist.AddOrders(SignOrder(stolen, subject))
	knownbugtest.ExpectSymptom(t, "revoked-operator-keeps-some-power", denylist.IsRevoked(identity.RoleClient, subject[:]),
		"the order of the revoked key returned the error %v", err)
}
