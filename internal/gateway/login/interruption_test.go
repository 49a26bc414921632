package login

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/token/tokentest"
)

// interruptChange runs change as an operator whose write of subject reaches only site 0.
func (f *fixture) interruptChange(subject signedset.Subject, change func(context.Context, Admin) error) {
	f.t.Helper()
	credentials := f.IssueCredentials(tokentest.Operator)
	options := f.CreateOptions(credentials, 0)
	callNode := options.Call
	options.Call = func(
		ctx context.Context, node placement.NodeID, request *signedset.Request, reply *signedset.Reply,
	) error {
		if node.Group != 0 && bytes.Contains(codec.Encode(request), subject[:]) {
			<-ctx.Done()
			return ctx.Err()
		}
		return callNode(ctx, node, request, reply)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Millisecond)
	defer cancel()
	err := change(ctx, Admin{token.Registry{Store: tokentest.Store{Options: options}, Credentials: credentials}})
	require.ErrorIs(f.t, err, client.ErrIndeterminate)
}

func TestInterruptedRoleChangeDoesNotReplaceALaterOne(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		// Of two entries with one version, the one with the longer grant would win.
		wide := f.role
		wide.Rights = parseRights(t, "read+write+delete:*")
		f.interruptChange(getRoleKey(wide.Name).Subject, func(ctx context.Context, admin Admin) error {
			_, err := admin.SetRole(ctx, wide)
			return err
		})
		f.IsolateSites(0)
		narrow := f.setRole(Role{Name: wide.Name, Method: MethodAppRole, Rights: parseRights(t, "read:a")})
		f.IsolateSites()
		require.Equal(t, narrow.Rights.String(), f.logIn(f.startGateway(0)).Rights.String())
	})
}

func TestInterruptedCreationDoesNotRestoreADeletedRole(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		// The random IDs would order two entries with one version, so half of the roles would return.
		for _, name := range "abcdefghijkl" {
			role := f.role
			role.Name = string(name)
			f.interruptChange(getRoleKey(role.Name).Subject, func(ctx context.Context, admin Admin) error {
				_, err := admin.SetRole(ctx, role)
				return err
			})
			f.IsolateSites(0)
			f.setRole(role)
			require.NoError(t, f.admin.DeleteRole(t.Context(), role.Name))
			f.IsolateSites()
		}
		gateway := f.startGateway(0)
		f.logIn(gateway)
		require.Equal(t, []string{f.role.Name}, gateway.ListRoleNames())
	})
}

func TestRevocationOfAllTokensCoversThoseAfterAnInterruptedOne(t *testing.T) {
	for name, revokeTokens := range map[string]func(context.Context, Admin) error{
		"one role":  func(ctx context.Context, admin Admin) error { return admin.RevokeRoleTokens(ctx, "app") },
		"all roles": func(ctx context.Context, admin Admin) error { return admin.Registry.RevokeAllTokens(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
				gateway := f.startGateway(0)
				first := f.logIn(gateway)
				revocation := signedset.GetGenerationRevocation(getRoleKey(f.role.Name).Subject, 0)
				f.interruptChange(revocation.CreateContent().Subject, revokeTokens)
				second := f.logIn(gateway)
				f.requireVerdict(gateway, first.Text, token.ErrUnknown)
				f.IsolateSites(0)
				require.NoError(t, revokeTokens(t.Context(), f.admin))
				f.IsolateSites()
				f.requireVerdict(f.startGateway(3), second.Text, token.ErrUnknown)
				f.requireVerdict(f.startGateway(0), f.logIn(f.startGateway(3)).Text, nil)
			})
		})
	}
}

func TestExcludedSubjectGetsNoTokenFromARevocationAlone(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		key, gateway := generateKey(t), f.startGateway(0)
		role := f.setRole(createJWTRole(encodeKeySet(t, key.Public())))
		credential := signJWT(t, jose.ES256, key, nil)
		_, err := gateway.LogIn(t.Context(), credential)
		require.NoError(t, err)

		f.IsolateSites(0)
		role.Subjects = []string{"other"}
		f.setRole(role)
		require.NoError(t, f.admin.RevokeRoleTokens(t.Context(), role.Name))
		// The isolated site receives the revocation, but not the role.
		revocation := signedset.GetGenerationRevocation(getRoleKey(role.Name).Subject, 0)
		courier := f.OpenRegistry(f.IssueCredentials(tokentest.Operator), 0).Store.OpenSignedSet()
		ctx, cancel := context.WithTimeout(t.Context(), 2*client.DefaultTimeout)
		defer cancel()
		require.Error(t, courier.WriteEntries(ctx, courier.SignEntries(revocation.CreateContent())...))
		require.True(t, gateway.replica.IsRevoked(revocation))
		_, err = gateway.LogIn(t.Context(), credential)
		require.ErrorIs(t, err, token.ErrUnavailable)

		f.IsolateSites()
		time.Sleep(2 * client.DefaultTimeout)
		f.requireDenial(gateway, credential, "does not accept the subject")
		_, err = gateway.LogIn(t.Context(), signJWT(t, jose.ES256, key, map[string]any{"sub": "other"}))
		require.NoError(t, err)
	})
}

func TestConcurrentCreationsOfARoleChooseOneID(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		deletedID := f.role.ID
		require.NoError(t, f.admin.DeleteRole(t.Context(), f.role.Name))
		// The second creation does not see the first, which has reached only site 0.
		f.interruptChange(getRoleKey(f.role.Name).Subject, func(ctx context.Context, admin Admin) error {
			_, err := admin.SetRole(ctx, f.role)
			return err
		})
		first, err := Admin{f.OpenRegistry(f.IssueCredentials(tokentest.Operator), 0)}.ListRoles(t.Context())
		require.NoError(t, err)
		require.Len(t, first, 1)
		f.IsolateSites(0)
		require.Equal(t, first[0].ID, f.setRole(f.role).ID)
		require.NotEqual(t, deletedID, first[0].ID)
	})
}

func TestTokenOfAConcurrentCreationOfItsRoleStaysValid(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		text := f.logIn(gateway).Text
		// This is the entry of a command that has read the set before the first creation.
		concurrent := f.role
		concurrent.creationNonce++
		key := getRoleKey(concurrent.Name)
		f.writeContents(signedset.Content{
			Key: key, Version: gateway.replica.GetEntry(key).Version + 1, Payload: codec.Encode(&concurrent),
		})
		time.Sleep(propagationTime)
		require.Equal(t, concurrent.creationNonce, gateway.getRole(key).creationNonce)
		f.requireVerdict(gateway, text, nil)
		f.requireVerdict(gateway, f.logIn(gateway).Text, nil)
	})
}

func TestRoleRefusesTheTokensOfALostCreation(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		current := f.logIn(gateway).Text
		// The signed set has lost the creation of this role, and any revocation of its token.
		lost := f.role
		lost.creationNonce++
		text, err := gateway.signToken(&proof{role: &lost}, time.Now())
		require.NoError(t, err)
		f.requireVerdict(gateway, text, token.ErrUnknown)

		require.Equal(t, f.role, f.setRole(Role{Name: f.role.Name, Method: MethodAppRole}))
		time.Sleep(propagationTime)
		f.requireVerdict(gateway, current, nil)
		require.NoError(t, f.admin.DeleteRole(t.Context(), f.role.Name))
		require.NotEqual(t, f.role.creationNonce, f.setRole(f.role).creationNonce)
	})
}
