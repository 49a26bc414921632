package login

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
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
		gateway, fullTag := f.startGateway(0), roleTag(f.role.ID[:])
		texts := []string{f.logIn(gateway).Text, f.logIn(gateway).Text}
		gateway.index.mutex.Lock()
		gateway.index.content.sizesByRole[fullTag] = maxRoleSize - revocationSize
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
		batch := &changeBatch{expiriesByToken: map[[12]byte]uint64{}}
		for _, nonce := range chunk {
			batch.expiriesByToken[nonce] = uint64(time.Now().Add(time.Hour).UnixMilli())
		}
		require.NoError(b, gateway.writer.writeBatch(b.Context(), batch))
	}
	time.Sleep(5 * time.Second) // The nodes outside the write quorum pull the entries.
	f.ReplySize.Store(0)
	for b.Loop() {
		started := f.startGateway(1)
		f.requireVerdict(started, text, nil)
		require.True(b, started.index.getRenewedExpiry(nonces[0]).After(time.Now()))
	}
	b.ReportMetric(float64(f.ReplySize.Load())/float64(b.N), "reply-bytes/op")
}
