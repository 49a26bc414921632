package login

import (
	"context"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/token/tokentest"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestTokenWorksAtEveryGatewayUntilItsExpiry(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		first, second := f.startGateway(0), f.startGateway(1)
		grant := f.logIn(first)
		require.Equal(t, f.secretID.Accessor, grant.Subject)
		require.Equal(t, f.role.Rights, grant.Rights)
		require.Equal(t, testTTL, grant.ExpiresAt.Sub(grant.CreatedAt))
		time.Sleep(time.Until(grant.ExpiresAt) - time.Millisecond)
		startedAt := time.Now()
		require.Equal(t, grant.Record, f.requireVerdict(second, grant.Text, nil))
		require.Zero(t, time.Since(startedAt), "the first use of a token needs no round trip")
		time.Sleep(time.Millisecond)
		f.requireVerdict(second, grant.Text, token.ErrExpired)
		_, err := first.RenewToken(t.Context(), grant.Text, 0)
		require.ErrorIs(t, err, token.ErrExpired)
		time.Sleep(maxChangeDuration + propagationTime)
		startedAt = time.Now()
		f.requireVerdict(second, grant.Text, token.ErrExpired)
		require.Zero(t, time.Since(startedAt), "a token that can have no renewal needs no round trip")
	})
}

func TestAppRoleRefusesWrongExpiredAndRevokedSecretIDs(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway, other := f.startGateway(0), f.setRole(Role{Name: "other", Method: MethodAppRole})
		const message = "invalid role ID"
		f.requireDenial(gateway, AppRole{other.ID.String(), f.credential.SecretID}, message)
		f.requireDenial(gateway, AppRole{f.credential.RoleID, generateSecretID()}, message)
		f.requireDenial(gateway, AppRole{f.credential.RoleID, f.secretID.Accessor}, message)
		f.requireVerdict(gateway, f.credential.SecretID, token.ErrUnknown)

		expiring, described := f.createSecretID(10 * time.Second)
		grant, err := gateway.LogIn(t.Context(), expiring)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		f.requireDenial(gateway, expiring, message)
		f.requireVerdict(gateway, grant.Text, nil)
		// The horizon of this call must not drop the accessor, which still has a token.
		require.NoError(t, f.admin.Registry.SignTable(t.Context()))
		require.NoError(t, f.admin.RevokeSecretID(t.Context(), described.Accessor))
		f.logIn(gateway)
		f.requireVerdict(gateway, grant.Text, token.ErrUnknown)

		secretIDs, err := f.admin.ListSecretIDs(t.Context(), f.role.Name)
		require.NoError(t, err)
		require.Equal(t, []SecretID{f.secretID}, secretIDs)
		require.NoError(t, f.admin.RevokeSecretID(t.Context(), f.secretID.Accessor))
		f.requireDenial(gateway, f.credential, message)
		require.ErrorIs(t, f.admin.RevokeSecretID(t.Context(), f.credential.SecretID), ErrNoSecretID)
	})
}

func TestDeletedRoleDoesNotReturnWithItsName(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		grant := f.logIn(gateway)
		require.NoError(t, f.admin.DeleteRole(t.Context(), f.role.Name))
		require.ErrorIs(t, f.admin.DeleteRole(t.Context(), f.role.Name), ErrNoRole)
		f.requireDenial(gateway, f.credential, "invalid role ID")
		recreated := f.setRole(f.role)
		f.requireDenial(gateway, f.credential, "invalid role ID")
		f.requireDenial(gateway, AppRole{recreated.ID.String(), f.credential.SecretID}, "invalid role ID")
		f.requireVerdict(gateway, grant.Text, token.ErrUnknown)
	})
}

func TestChangeOfARoleAppliesToItsTokens(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		grant := f.logIn(gateway)
		f.role.Rights, f.role.Limits.RateLimit = parseRights(t, "read:app/narrow"), 7
		f.role.TTL, f.role.MaxTTL = 10*time.Second, 10*time.Second
		require.Equal(t, f.role, f.setRole(f.role), "the role keeps its ID")
		time.Sleep(propagationTime)
		record := f.requireVerdict(gateway, grant.Text, nil)
		require.Equal(t, f.role.Rights, record.Rights)
		require.Equal(t, f.role.Limits, record.Limits)
		time.Sleep(time.Until(grant.CreatedAt.Add(f.role.MaxTTL)))
		f.requireVerdict(gateway, grant.Text, token.ErrExpired)
	})
}

func TestEachRevocationBindsEveryGatewayWithoutARegion(t *testing.T) {
	revocations := map[string]func(context.Context, *fixture, *Service, Grant) error{
		"revoke-self": func(ctx context.Context, _ *fixture, gateway *Service, grant Grant) error {
			return gateway.RevokeToken(ctx, grant.Text)
		},
		"accessor": func(ctx context.Context, f *fixture, _ *Service, grant Grant) error {
			return f.admin.RevokeToken(ctx, grant.Accessor)
		},
		"secret ID": func(ctx context.Context, f *fixture, _ *Service, grant Grant) error {
			return f.admin.RevokeSecretID(ctx, grant.Subject)
		},
		"tokens of the role": func(ctx context.Context, f *fixture, _ *Service, grant Grant) error {
			return f.admin.RevokeRoleTokens(ctx, grant.Name)
		},
		"role": func(ctx context.Context, f *fixture, _ *Service, grant Grant) error {
			return f.admin.DeleteRole(ctx, grant.Name)
		},
		"all tokens": func(ctx context.Context, f *fixture, _ *Service, _ Grant) error {
			return f.admin.Registry.RevokeAllTokens(ctx)
		},
	}
	for name, revoke := range revocations {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{2, 2, 2}, func(t *testing.T, f *fixture) {
				isolated, connected := f.startGateway(0), f.startGateway(2)
				grant := f.logIn(isolated)
				f.IsolateSites(0, 1)
				_, err := connected.RenewToken(t.Context(), grant.Text, testMaxTTL)
				require.NoError(t, err)
				require.NoError(t, revoke(t.Context(), f, connected, grant))
				deadline := time.Now().Add(token.DefaultMaxAge)
				f.requireVerdict(f.startGateway(4), grant.Text, token.ErrUnknown)
				time.Sleep(propagationTime)
				f.requireVerdict(connected, grant.Text, token.ErrUnknown)
				_, err = connected.RenewToken(t.Context(), grant.Text, 0)
				require.ErrorIs(t, err, token.ErrUnknown)
				time.Sleep(time.Until(deadline))
				f.requireVerdict(isolated, grant.Text, token.ErrUnavailable)
				_, err = isolated.LogIn(t.Context(), f.credential)
				require.ErrorIs(t, err, token.ErrUnavailable)
				f.IsolateSites()
				time.Sleep(2 * client.DefaultTimeout)
				f.requireVerdict(isolated, grant.Text, token.ErrUnknown)
			})
		})
	}
}

func TestLoginRightAfterARevocationOfAllTokensLasts(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		for range 3 {
			previous := f.logIn(gateway)
			require.NoError(t, f.admin.RevokeRoleTokens(t.Context(), f.role.Name))
			grant := f.logIn(gateway)
			time.Sleep(propagationTime)
			f.requireVerdict(gateway, previous.Text, token.ErrUnknown)
			f.requireVerdict(gateway, grant.Text, nil)
		}
	})
}

func TestTokenFromAnOperatorRevokesItselfButIsNotRenewable(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		text, _, err := f.admin.Registry.CreateToken(t.Context(), "static", f.role.Rights, time.Hour)
		require.NoError(t, err)
		f.requireVerdict(gateway, text, nil)
		_, err = gateway.RenewToken(t.Context(), text, 0)
		require.ErrorIs(t, err, ErrNotRenewable)
		require.NoError(t, gateway.RevokeToken(t.Context(), text))
		f.requireVerdict(gateway, text, token.ErrUnknown)
		f.requireVerdict(f.startGateway(1), text, token.ErrUnknown)
		records, err := f.admin.Registry.ListTokens(t.Context())
		require.NoError(t, err)
		require.Empty(t, records)
	})
}

func TestMistypedAccessorRevokesNothing(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		grant := f.logIn(f.startGateway(0))
		swapped := []byte(grant.Accessor)
		swapped[10] = map[bool]byte{true: '1', false: '0'}[swapped[10] == '0']
		for _, text := range []string{"", grant.Accessor[2:], string(swapped), grant.Text} {
			require.ErrorIs(t, f.admin.RevokeToken(t.Context(), text), token.ErrNoAccessor)
		}
	})
}

func TestOnlyAGatewayWithTheRightsOfTheRoleIssuesTokens(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.role.Rights = parseRights(t, "read+delete:app")
		f.setRole(f.role)
		gateway, salt := f.startGateway(0), f.Map.Get().Salt
		valid, _, _, _ := parseText(f.logIn(gateway).Text, salt)
		issue := func(peer identity.Peer) *identity.Snapshot { return f.IssueCredentials(peer).GetSnapshot() }
		f.requireVerdict(gateway, valid.signText(issue(tokentest.Gateway), salt), nil)

		for _, rights := range []string{"read+write:*", "read+write+delete:app", "read+write:*,delete:app/narrow"} {
			peer := identity.Peer{Role: identity.RoleClient, Rights: parseRights(t, rights)}
			f.requireVerdict(gateway, valid.signText(issue(peer), salt), token.ErrUnknown)
			f.requireDenial(f.startService(f.OpenRegistry(f.IssueCredentials(peer), 0)), f.credential, "cannot issue")
		}
		// An operator has no right to a secret.
		for _, peer := range []identity.Peer{tokentest.Operator, {Role: identity.RoleNode, Incarnation: 1}} {
			f.requireVerdict(gateway, valid.signText(issue(peer), salt), token.ErrUnknown)
		}
		otherAuthority, err := identity.NewAuthority()
		require.NoError(t, err)
		foreign, err := otherAuthority.Issue(tokentest.Gateway)
		require.NoError(t, err)
		f.requireVerdict(gateway, valid.signText(foreign.GetSnapshot(), salt), token.ErrUnknown)
		f.requireVerdict(gateway, valid.signText(issue(tokentest.Gateway), []byte("other cluster")), token.ErrUnknown)

		extended := valid
		extended.expiresAt = valid.issuedAt.Add(time.Hour)
		extended.id.maxExpiryUnixMilliseconds = uint64(extended.expiresAt.UnixMilli())
		record := f.requireVerdict(gateway, extended.signText(issue(tokentest.Gateway), salt), nil)
		require.Equal(t, valid.issuedAt.Add(testMaxTTL), record.ExpiresAt)
	})
}

func TestGatewayCannotWriteARoleOrASecretID(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		replica := f.OpenRegistry(f.IssueCredentials(tokentest.Gateway), 0).Store.OpenSignedSet()
		_, err := replica.ReadEntries(t.Context())
		require.NoError(t, err)
		roleKey := getRoleKey(f.role.Name)
		for _, content := range []signedset.Content{
			{Key: roleKey, Version: replica.GetEntry(roleKey).Version + 1, Payload: codec.Encode(&f.role)},
			{Key: getSecretIDKey(generateSecretID()), Version: 1, Payload: codec.Encode(&f.secretID)},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			require.ErrorContains(t, replica.WriteEntries(ctx, replica.SignEntries(content)...), "may not sign")
			cancel()
		}
	})
}

func TestEachChangedByteInvalidatesAToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		text := f.logIn(gateway).Text
		t.Logf("a token has %d characters", len(text))
		decoded, err := textEncoding.DecodeString(strings.TrimPrefix(text, textPrefix))
		require.NoError(t, err)
		for index := range decoded {
			decoded[index] ^= 1
			f.requireVerdict(gateway, textPrefix+textEncoding.EncodeToString(decoded), token.ErrUnknown)
			decoded[index] ^= 1
			f.requireVerdict(gateway, text[:index], token.ErrUnknown)
		}
	})
}

func TestTokenEndsWithTheCertificateOfItsGateway(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		other, stolenPeer := f.startGateway(1), tokentest.Gateway
		stolenPeer.Name = "stolen"
		text := f.logIn(f.startService(f.OpenRegistry(f.IssueCredentials(stolenPeer), 0))).Text
		f.requireVerdict(other, text, nil)
		f.RevokeCertificates("stolen")
		f.requireVerdict(other, text, token.ErrUnknown)

		expiring, err := f.Authority.IssueWithLifetime(tokentest.Gateway, 10*time.Second)
		require.NoError(t, err)
		grant := f.logIn(f.startService(f.OpenRegistry(expiring, 0)))
		require.Equal(t, expiring.GetSnapshot().Certificate.NotAfter, grant.ExpiresAt)
		renewed, err := other.RenewToken(t.Context(), grant.Text, 0)
		require.NoError(t, err)
		require.Equal(t, grant.ExpiresAt, renewed.ExpiresAt)
	})
}

func TestRetiredAuthorityEndsItsTokensButNoRoleOrRevocation(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		previous, keyFile := f.startGateway(0), f.AuthorityFile+".next"
		require.NoError(t, identity.AddAuthority(f.AuthorityFile, keyFile))
		var err error
		f.Authority, err = identity.LoadAuthority(f.AuthorityFile, keyFile)
		require.NoError(t, err)
		f.ReloadAuthorities()
		renewed := f.startGateway(1)
		f.admin.Registry = f.OpenRegistry(f.IssueCredentials(tokentest.Operator), 0)
		require.NoError(t, f.admin.Registry.SignTable(t.Context()))
		old, kept, revoked := f.logIn(previous), f.logIn(renewed), f.logIn(renewed)
		require.NoError(t, previous.RevokeToken(t.Context(), revoked.Text))
		f.requireVerdict(renewed, old.Text, nil)

		require.NoError(t, identity.RetireAuthorities(f.AuthorityFile))
		f.ReloadAuthorities()
		time.Sleep(propagationTime)
		for _, gateway := range []*Service{renewed, f.startGateway(2)} {
			f.requireVerdict(gateway, old.Text, token.ErrUnknown)
			f.requireVerdict(gateway, revoked.Text, token.ErrUnknown)
			f.requireVerdict(gateway, kept.Text, nil)
			f.logIn(gateway)
		}
	})
}

func TestGatewayWithoutAListOfRevokedKeysRefusesLoginTokens(t *testing.T) {
	runWithCluster(t, []int{4}, func(_ *testing.T, f *fixture) {
		text, credentials := f.logIn(f.startGateway(0)).Text, f.IssueCredentials(tokentest.Gateway)
		options := f.CreateOptions(credentials, 0)
		options.MayBeRevoked = func(identity.Peer, *x509.Certificate) bool { return true }
		gateway := f.startService(token.Registry{Store: tokentest.Store{Options: options}, Credentials: credentials})
		f.requireVerdict(gateway, text, token.ErrUnavailable)
	})
}

// The horizon was written while the clocks of its signer and of the nodes were a day fast.
func TestFutureHorizonRestoresNoRevokedToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		revoked := f.logIn(gateway)
		require.NoError(t, gateway.RevokeToken(t.Context(), revoked.Text))
		f.writeContents(signedset.CreateHorizon(0, uint64(time.Now().Add(24*time.Hour).UnixMilli())))
		f.RestartNodes(f.CopyDisks(signedsettest.ListNodes(0, 1, 2, 3)...))
		time.Sleep(2 * client.DefaultTimeout)
		restarted := f.startGateway(1)
		grant := f.logIn(restarted)
		require.Empty(t, restarted.replica.ListEntries(signedset.KindRevocation))
		f.requireVerdict(restarted, revoked.Text, token.ErrUnknown)

		_, err := gateway.RenewToken(t.Context(), grant.Text, testMaxTTL)
		require.NoError(t, err)
		time.Sleep(testTTL)
		f.requireVerdict(restarted, grant.Text, nil)
		require.NoError(t, f.admin.RevokeToken(t.Context(), grant.Accessor))
		f.requireVerdict(f.startGateway(2), grant.Text, token.ErrUnknown)
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	f := newFixture(b, 4)
	gateway := f.startGateway(0)
	f.logIn(gateway)
	for name, tokenCount := range map[string]int{"1 token": 1, "100000 tokens": 100_000} {
		texts := f.issueTokens(gateway, tokenCount)
		for _, text := range texts {
			f.requireVerdict(gateway, text, nil)
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if _, err := gateway.VerifyToken(b.Context(), texts[index%tokenCount]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("first use", func(b *testing.B) {
		text := f.issueTokens(gateway, 1)[0]
		for b.Loop() {
			gateway.sessions = token.Cache[[32]byte, session]{}
			f.requireVerdict(gateway, text, nil)
		}
	})
}
