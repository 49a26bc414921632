package login

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

func TestCutOffGatewayIssuesNoRevokedToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		f.logIn(gateway)
		f.IsolateSites(0)
		require.NoError(t, f.admin.RevokeRoleTokens(t.Context(), f.role.Name))
		_, err := gateway.LogIn(t.Context(), f.credential)
		require.ErrorIs(t, err, token.ErrUnavailable)
		f.IsolateSites()
		time.Sleep(token.DefaultMaxAge / 2)
		f.requireVerdict(f.startGateway(1), f.logIn(gateway).Text, nil)
	})
}

func TestManyLoginsAfterARevocationAllGetValidTokens(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		f.logIn(gateway)
		require.NoError(t, f.admin.RevokeRoleTokens(t.Context(), f.role.Name))
		grants := make([]Grant, 400)
		var logins sync.WaitGroup
		for index := range grants {
			logins.Go(func() {
				var err error
				grants[index], err = gateway.LogIn(t.Context(), f.credential)
				assert.NoError(t, err)
			})
		}
		logins.Wait()
		time.Sleep(propagationTime)
		for _, grant := range grants {
			f.requireVerdict(gateway, grant.Text, nil)
		}
	})
}

func TestRaisedMaximumTTLRevivesNoToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(_ *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		ended := f.logIn(gateway)
		f.setRole(Role{Name: f.role.Name, Method: MethodAppRole, TTL: testTTL / 4, MaxTTL: testTTL / 4})
		time.Sleep(testTTL / 3)
		f.requireVerdict(gateway, ended.Text, token.ErrExpired)
		valid := f.logIn(gateway)
		for range 2 {
			f.setRole(Role{Name: f.role.Name, Method: MethodAppRole})
			time.Sleep(propagationTime)
			f.requireVerdict(gateway, ended.Text, token.ErrExpired)
			f.requireVerdict(gateway, valid.Text, nil)
		}
	})
}
