package login

import (
	"slices"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const largeSkew = 40 * 24 * time.Hour

// skewLocalClocks makes the clocks of the gateways, the operator and the nodes of sameSites lead the others by skew.
func (f *fixture) skewLocalClocks(skew time.Duration, sameSites ...placement.GroupID) {
	f.SetInterceptor(func(node placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
		reply, err := callServer()
		if err == nil && !slices.Contains(sameSites, node.Group) {
			reply.UnixMilliseconds -= uint64(skew.Milliseconds())
		}
		return reply, err
	})
	time.Sleep(propagationTime)
}

func TestFastClockIssuesNoLastingToken(t *testing.T) {
	for name, sameSites := range map[string][]placement.GroupID{"gateway": nil, "gateway and its site": {0}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
				gateway := f.startGateway(0)
				f.skewLocalClocks(largeSkew, sameSites...)
				_, err := gateway.LogIn(t.Context(), f.credential)
				require.ErrorIs(t, err, token.ErrUncertainTime)
				require.True(t, gateway.tokens.IsClockSkewed())

				const skew = testTTL / 2
				f.skewLocalClocks(skew, sameSites...)
				grant := f.logIn(gateway)
				require.WithinDuration(t, time.Now().Add(testTTL-skew), grant.ExpiresAt, time.Second)
				require.False(t, gateway.tokens.IsClockSkewed())
			})
		})
	}
}

func TestFastOperatorClockExtendsNoCredential(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.skewLocalClocks(largeSkew)
		expected := time.Now().Add(time.Hour - largeSkew)
		_, record, err := f.admin.Registry.CreateToken(t.Context(), "app", f.role.Rights, time.Hour)
		require.NoError(t, err)
		require.WithinDuration(t, expected, record.ExpiresAt, time.Second)
		_, secretID := f.createSecretID(time.Hour)
		require.WithinDuration(t, expected, secretID.ExpiresAt, time.Second)

		// If this change were interrupted, a version from the future would outrank a later restriction of the role.
		role := f.setRole(Role{Name: "other", Method: MethodAppRole})
		set, err := f.admin.Registry.ReadEntries(t.Context())
		require.NoError(t, err)
		changedAt := time.UnixMilli(int64(set.GetEntry(getRoleKey(role.Name)).Version))
		require.WithinDuration(t, time.Now().Add(-largeSkew), changedAt, time.Second)
	})
}

func TestSlowClockAcceptsNoExpiredCredential(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		key, gateway := generateKey(t), f.startGateway(0)
		jwtRole := createJWTRole(encodeKeySet(t, key.Public()))
		jwtRole.TTL, jwtRole.MaxTTL = MaxLifetime, MaxLifetime
		f.setRole(jwtRole)
		createToken := func(lifetime time.Duration) string {
			text, _, err := f.admin.Registry.CreateToken(t.Context(), "app", f.role.Rights, lifetime)
			require.NoError(t, err)
			return text
		}
		expiringTexts, lastingText := []string{createToken(time.Hour), f.logIn(gateway).Text}, createToken(3*time.Hour)
		credential := signJWT(t, jose.ES256, key, nil)
		f.skewLocalClocks(-2 * time.Hour)
		for _, text := range expiringTexts {
			f.requireVerdict(gateway, text, token.ErrUncertainTime)
		}
		f.requireVerdict(gateway, lastingText, nil)
		_, err := gateway.LogIn(t.Context(), credential)
		require.ErrorIs(t, err, token.ErrUncertainTime)
	})
}

func TestWrongClockOfOneSiteChangesNoVerdict(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		for _, skew := range []time.Duration{largeSkew, -largeSkew} {
			f.skewLocalClocks(skew, 1, 2, 3)
			grant := f.logIn(gateway)
			require.WithinDuration(t, time.Now().Add(testTTL), grant.ExpiresAt, time.Second)
			time.Sleep(time.Until(grant.ExpiresAt))
			f.requireVerdict(gateway, grant.Text, token.ErrExpired)
		}
	})
}

func TestTokenWithAFutureLoginTimeIsRefused(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		f.logIn(gateway)
		text, err := gateway.signToken(&proof{role: &f.role}, time.Now().Add(time.Hour))
		require.NoError(t, err)
		f.requireVerdict(gateway, text, token.ErrUnknown)
	})
}

func TestLocalClockBreaksNoTieBetweenTwoSites(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		text := f.logIn(gateway).Text
		f.IsolateSites(2, 3)
		// The token has expired by the clock of site 1 alone.
		f.skewLocalClocks(-2*testTTL, 0)
		f.requireVerdict(gateway, text, token.ErrUncertainTime)
		require.False(t, gateway.tokens.IsClockSkewed())

		const skew = testTTL / 2
		f.skewLocalClocks(skew, 0)
		f.requireVerdict(gateway, text, nil)
		require.WithinDuration(t, time.Now().Add(testTTL-skew), f.logIn(gateway).ExpiresAt, 2*time.Second)
	})
}
