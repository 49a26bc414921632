package login

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

func TestFullRoleAcceptsTheChangesOfAnotherCredential(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		getTag := func(grant Grant) credentialTag { return gateway.getSession(grant.Text).id.getCredentialTag() }
		stolen := f.logIn(gateway)
		other := stolen
		for getTag(other) == getTag(stolen) {
			f.credential, _ = f.createSecretID(0)
			other = f.logIn(gateway)
		}
		gateway.index.mutex.Lock()
		gateway.index.content.addSize(getTag(stolen), maxRoleSize)
		gateway.index.mutex.Unlock()
		require.ErrorIs(t, gateway.RevokeToken(t.Context(), stolen.Text), errRoleFull)
		_, err := gateway.RenewToken(t.Context(), other.Text, testMaxTTL)
		require.NoError(t, err)
		require.NoError(t, gateway.RevokeToken(t.Context(), other.Text))
		f.requireVerdict(gateway, other.Text, token.ErrUnknown)
	})
}

// It shows a bound of the threat model: no process has a state that follows the revocation.
func TestRestoreOfAllDisksRevivesARevokedToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		grant := f.logIn(gateway)
		disks := f.CopyDisks(slices.Collect(f.Map.Get().AllNodes())...)
		require.NoError(t, gateway.RevokeToken(t.Context(), grant.Text))
		_, err := f.startGateway(1).VerifyToken(t.Context(), grant.Text)
		require.Error(t, err)

		f.RestartNodes(disks)
		time.Sleep(testTTL / 4)
		_, err = f.startGateway(2).VerifyToken(t.Context(), grant.Text)
		require.NoError(t, err)
	})
}
