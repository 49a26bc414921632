package login

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestFullRoleRefusesTheSelfRevocationOfAnotherToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		last, other := f.logIn(gateway), f.logIn(gateway)
		gateway.index.mutex.Lock()
		gateway.index.content.sizesByRole[roleTag(f.role.ID[:])] = maxRoleSize - revocationSize
		gateway.index.mutex.Unlock()
		require.NoError(t, gateway.RevokeToken(t.Context(), last.Text))
		err := gateway.RevokeToken(t.Context(), other.Text)
		knownbugtest.ExpectSymptom(t, "one-token-exhausts-its-role", errors.Is(err, errRoleFull), "the revocation returned the error %v", err)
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
