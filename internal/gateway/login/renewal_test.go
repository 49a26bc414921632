package login

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/token/tokentest"
)

func TestRenewalExtendsATokenUpToItsMaximumTTL(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateways := []*Service{f.startGateway(0), f.startGateway(1)}
		grant := f.logIn(gateways[0])
		record, err := gateways[0].RenewToken(t.Context(), grant.Text, 0)
		require.NoError(t, err)
		require.Equal(t, grant.ExpiresAt, record.ExpiresAt)
		require.Empty(t, gateways[0].replica.ListEntries(signedset.KindRenewals), "a tiny gain is not written")

		const increment = 50 * time.Second
		maxExpiry := grant.CreatedAt.Add(testMaxTTL)
		for index := 0; record.ExpiresAt.Before(maxExpiry); index++ {
			// The other gateway has not read the renewal when the previous lifetime ends.
			time.Sleep(time.Until(record.ExpiresAt) - time.Millisecond)
			expected := getEarliest(time.Now().UTC().Add(increment), maxExpiry).Truncate(time.Millisecond)
			record, err = gateways[index%2].RenewToken(t.Context(), grant.Text, increment)
			require.NoError(t, err)
			require.Equal(t, expected, record.ExpiresAt)
			require.Equal(t, record, f.requireVerdict(gateways[1-index%2], grant.Text, nil))
		}
		record, err = gateways[0].RenewToken(t.Context(), grant.Text, time.Second)
		require.NoError(t, err)
		require.Equal(t, maxExpiry, record.ExpiresAt, "a renewal shortens no lifetime")
		f.requireVerdict(f.startGateway(2), grant.Text, nil)
		time.Sleep(time.Until(maxExpiry))
		f.requireVerdict(gateways[0], grant.Text, token.ErrExpired)
	})
}

func TestHalfOfTheSitesServeLoginsButAcknowledgeNoChange(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		f.IsolateSites(0, 1)
		grant := f.logIn(gateway)
		// The second call finds the interrupted renewal in the gateway's copy.
		for range 2 {
			_, err := gateway.RenewToken(t.Context(), grant.Text, testMaxTTL)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
		require.ErrorIs(t, gateway.RevokeToken(t.Context(), grant.Text), client.ErrIndeterminate)
		f.IsolateSites()
		time.Sleep(token.DefaultMaxAge)
		f.requireVerdict(f.startGateway(3), grant.Text, token.ErrUnknown)
	})
}

func TestRefusedRenewalNeverTakesEffect(t *testing.T) {
	for name, isolatedSites := range map[string][]int{"no read quorum": {0}, "no write quorum": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
				gateway := f.startGateway(0)
				refused := f.logIn(gateway)
				f.IsolateSites(isolatedSites...)
				_, err := gateway.RenewToken(t.Context(), refused.Text, testMaxTTL)
				require.ErrorIs(t, err, client.ErrUnavailable)
				f.IsolateSites()
				time.Sleep(testTTL)
				f.requireOnlyNewRenewal(gateway, refused)
			})
		})
	}
}

// requireOnlyNewRenewal renews a new token, which must not make expired valid.
func (f *fixture) requireOnlyNewRenewal(gateway *Service, expired Grant) {
	f.t.Helper()
	renewed := f.logIn(gateway)
	_, err := gateway.RenewToken(f.t.Context(), renewed.Text, testMaxTTL)
	require.NoError(f.t, err)
	time.Sleep(testTTL)
	f.requireVerdict(gateway, renewed.Text, nil)
	f.requireVerdict(gateway, expired.Text, token.ErrExpired)
}

func TestSentRenewalIsIndeterminateAndIsNotSentAgain(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		credentials := f.IssueCredentials(tokentest.Gateway)
		options := f.CreateOptions(credentials, 0)
		callNode := options.Call
		var droppedID atomic.Pointer[[]byte]
		options.Call = func(ctx context.Context, node placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
			if id := droppedID.Load(); id != nil && bytes.Contains(codec.Encode(request), *id) {
				return io.ErrClosedPipe
			}
			return callNode(ctx, node, request, reply)
		}
		gateway := f.startService(token.Registry{Store: tokentest.Store{Options: options}, Credentials: credentials})
		lost := f.logIn(gateway)
		droppedID.Store(new(gateway.getSession(lost.Text).id.tagAndNonce[:]))
		_, err := gateway.RenewToken(t.Context(), lost.Text, testMaxTTL)
		require.ErrorIs(t, err, client.ErrIndeterminate)
		droppedID.Store(nil)
		f.requireOnlyNewRenewal(gateway, lost)
	})
}

func TestLargeIncrementReachesANearMaximumTTL(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.setRole(Role{Name: f.role.Name, Method: MethodAppRole, TTL: 15 * time.Second, MaxTTL: time.Minute})
		gateway := f.startGateway(0)
		grant := f.logIn(gateway)
		record, err := gateway.RenewToken(t.Context(), grant.Text, time.Hour)
		require.NoError(t, err)
		require.Equal(t, grant.CreatedAt.Add(time.Minute), record.ExpiresAt)
	})
}

func TestCommandsDownloadNoChangeOfALoginToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		stolen := f.logIn(gateway)
		text, _, err := f.admin.Registry.CreateToken(t.Context(), "self-revoked", f.role.Rights, time.Hour)
		require.NoError(t, err)
		f.requireVerdict(gateway, text, nil)
		require.NoError(t, gateway.RevokeToken(t.Context(), text))
		const revocationCount = 10
		var revocations sync.WaitGroup
		for _, text := range f.issueTokens(gateway, revocationCount) {
			revocations.Go(func() { assert.NoError(t, gateway.RevokeToken(t.Context(), text)) })
		}
		revocations.Wait()
		_, err = gateway.RenewToken(t.Context(), stolen.Text, testMaxTTL)
		require.NoError(t, err)

		records, err := f.admin.Registry.ListTokens(t.Context())
		require.NoError(t, err)
		require.Empty(t, records, "the command has missed the revocation of a token from `token create`")
		_, err = f.admin.Registry.ChangeEntries(t.Context(), func(set token.Copy) ([]signedset.Content, error) {
			require.Len(t, set.ListEntries(signedset.KindRevocation), 1)
			require.Empty(t, set.ListEntries(signedset.KindRenewals))
			return nil, nil
		})
		require.NoError(t, err)
		require.NoError(t, f.admin.RevokeRoleTokens(t.Context(), f.role.Name))
		time.Sleep(propagationTime)
		f.requireVerdict(gateway, stolen.Text, token.ErrUnknown)
	})
}

func TestConcurrentRenewalsShareEntriesThatGatewaysDrop(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		const tokenCount = 3*maxRenewalsPerEntry + 1
		gateway := f.startGateway(0)
		revoked := f.logIn(gateway)
		require.NoError(t, gateway.RevokeToken(t.Context(), revoked.Text))
		texts := f.issueTokens(gateway, tokenCount)
		var renewals sync.WaitGroup
		for _, text := range texts {
			renewals.Go(func() {
				if _, err := gateway.RenewToken(t.Context(), text, testMaxTTL); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		renewals.Wait()
		time.Sleep(testTTL)
		restarted := f.startGateway(1)
		for _, text := range texts {
			f.requireVerdict(restarted, text, nil)
		}
		require.Len(t, restarted.replica.ListEntries(signedset.KindRenewals), 4)

		time.Sleep(testMaxTTL + 11*time.Minute)
		require.Empty(t, restarted.replica.ListEntries(signedset.KindRenewals))
		require.Empty(t, restarted.replica.ListEntries(signedset.KindRevocation))
		require.Zero(t, restarted.index.getRoleSize(roleTag(f.role.ID[:])))
		f.requireVerdict(restarted, revoked.Text, token.ErrUnknown)
	})
}

func TestOneRoleCannotFillTheSignedSet(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		texts := []string{f.logIn(gateway).Text, f.logIn(gateway).Text}
		gateway.index.mutex.Lock()
		gateway.index.content.addSize(gateway.getSession(texts[0]).id.getCredentialTag(), maxRoleSize-revocationSize)
		gateway.index.mutex.Unlock()
		require.NoError(t, gateway.RevokeToken(t.Context(), texts[0]))
		require.ErrorIs(t, gateway.RevokeToken(t.Context(), texts[1]), errRoleFull)
		_, err := gateway.RenewToken(t.Context(), texts[1], testMaxTTL)
		require.ErrorIs(t, err, errRoleFull)

		f.role = f.setRole(Role{Name: "other", Method: MethodAppRole})
		f.credential, _ = f.createSecretID(0)
		require.NoError(t, gateway.RevokeToken(t.Context(), f.logIn(gateway).Text))
	})
}

// BenchmarkStartWithRenewedTokens measures the time until a new gateway serves, with 100,000 renewed tokens.
func BenchmarkStartWithRenewedTokens(b *testing.B) {
	f := newFixture(b, 4)
	gateway := f.startGateway(0)
	text := f.logIn(gateway).Text
	nonces := make([][12]byte, 100_000)
	for index := range nonces {
		binary.BigEndian.PutUint64(nonces[index][4:], uint64(index))
	}
	for chunk := range slices.Chunk(nonces, maxBatchCount) {
		expiries, expiry := map[[12]byte]*renewalRequest{}, time.Now().Add(time.Hour)
		for _, nonce := range chunk {
			expiries[nonce] = &renewalRequest{tagAndNonce: nonce, expiryUnixMilliseconds: uint64(expiry.UnixMilli()), previousExpiry: expiry}
		}
		require.NoError(b, gateway.writer.writeRenewals(b.Context(), expiries))
	}
	time.Sleep(5 * time.Second) // The nodes outside the write quorum pull the entries.
	f.ReplySize.Store(0)
	for b.Loop() {
		started := f.startGateway(1)
		f.requireVerdict(started, text, nil)
		renewedUntil, _ := started.index.getExpiries(nonces[0])
		require.True(b, renewedUntil.After(time.Now()))
	}
	b.ReportMetric(float64(f.ReplySize.Load())/float64(b.N), "reply-bytes/op")
}

func TestIndeterminateRevocationReachesEveryGatewayAfterItsNodesAreLost(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.setRole(Role{Name: f.role.Name, Method: MethodAppRole, TTL: time.Hour, MaxTTL: time.Hour})
		gateway := f.startGateway(0)
		revoked, kept := f.logIn(gateway), f.logIn(gateway)
		f.IsolateSites(0)
		require.ErrorIs(t, gateway.RevokeToken(t.Context(), revoked.Text), client.ErrIndeterminate)
		emptyDisks := f.CopyDisks(signedsettest.ListNodes(0)...)
		for node := range emptyDisks {
			emptyDisks[node] = nil
		}
		f.RestartNodes(emptyDisks)
		f.IsolateSites()
		time.Sleep(token.DefaultMaxAge)
		other := f.startGateway(3)
		f.requireVerdict(other, revoked.Text, token.ErrUnknown)
		f.requireVerdict(other, kept.Text, nil)
	})
}
