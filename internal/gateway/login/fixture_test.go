package login

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/token/tokentest"
)

const (
	testTTL    = time.Minute
	testMaxTTL = 5 * time.Minute
	// propagationTime suffices for a change to reach every connected gateway.
	propagationTime = 2 * token.RefreshInterval
)

// fixture is a cluster with an operator in its last site, and the AppRole "app".
type fixture struct {
	*tokentest.Cluster
	t          testing.TB
	admin      Admin
	role       Role
	credential AppRole
	secretID   SecretID
}

func newFixture(t testing.TB, siteCounts ...int) *fixture {
	f := &fixture{Cluster: tokentest.StartCluster(t, siteCounts...), t: t}
	f.admin.Registry = f.OpenRegistry(f.IssueCredentials(tokentest.Operator), len(f.Map.Get().Sites)-1)
	f.role = f.setRole(Role{Name: "app", Method: MethodAppRole})
	f.credential, f.secretID = f.createSecretID(0)
	return f
}

// runWithCluster runs test in a bubble, with siteCounts[index] sites in each region.
func runWithCluster(t *testing.T, siteCounts []int, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, siteCounts...)) })
}

func (f *fixture) startGateway(site int) *Service {
	return f.startService(f.OpenRegistry(f.IssueCredentials(tokentest.Gateway), site))
}

func (f *fixture) startService(registry token.Registry) *Service {
	logger := slog.New(slog.DiscardHandler)
	verifier := token.NewVerifier(registry, token.DefaultMaxAge)
	service := NewService(verifier, logger)
	f.StartTask(func() { verifier.Run(f.t.Context(), logger) })
	f.StartTask(func() { service.Run(f.t.Context()) })
	return service
}

func parseRights(t testing.TB, text string) access.Rights {
	rights, err := access.ParseRights(text)
	require.NoError(t, err)
	return rights
}

// setRole gives role the rights "read:app" and the test lifetimes, unless it has its own.
func (f *fixture) setRole(role Role) Role {
	f.t.Helper()
	if role.Rights.IsZero() {
		role.Rights = parseRights(f.t, "read:app")
	}
	if role.TTL == 0 {
		role.TTL, role.MaxTTL = testTTL, testMaxTTL
	}
	role, err := f.admin.SetRole(f.t.Context(), role)
	require.NoError(f.t, err)
	return role
}

func (f *fixture) createSecretID(lifetime time.Duration) (AppRole, SecretID) {
	f.t.Helper()
	text, created, err := f.admin.CreateSecretID(f.t.Context(), f.role.Name, lifetime)
	require.NoError(f.t, err)
	return AppRole{RoleID: f.role.ID.String(), SecretID: text}, created
}

func (f *fixture) logIn(gateway *Service) Grant {
	f.t.Helper()
	grant, err := gateway.LogIn(f.t.Context(), f.credential)
	require.NoError(f.t, err)
	return grant
}

func (f *fixture) requireDenial(gateway *Service, credential Credential, expectedText string) {
	f.t.Helper()
	grant, err := gateway.LogIn(f.t.Context(), credential)
	require.ErrorIs(f.t, err, client.ErrPermissionDenied)
	require.ErrorContains(f.t, err, expectedText)
	require.Empty(f.t, grant.Text)
}

func (f *fixture) requireVerdict(gateway *Service, text string, expected error) token.Record {
	f.t.Helper()
	record, err := gateway.VerifyToken(f.t.Context(), text)
	require.ErrorIs(f.t, err, expected)
	return record
}

// writeContents writes as the operator.
func (f *fixture) writeContents(contents ...signedset.Content) {
	f.t.Helper()
	_, err := f.admin.Registry.ChangeEntries(f.t.Context(), func(token.Copy) ([]signedset.Content, error) {
		return contents, nil
	})
	require.NoError(f.t, err)
}

// issueTokens returns tokens of f.role without the read that precedes each login.
func (f *fixture) issueTokens(gateway *Service, count int) (texts []string) {
	for range count {
		text, err := gateway.signToken(&proof{role: &f.role}, time.Now())
		require.NoError(f.t, err)
		texts = append(texts, text)
	}
	return texts
}
