package token

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/access"
	"sharevault/internal/identity"
)

func listAccessors(t *testing.T, registry Registry) (accessors []string) {
	t.Helper()
	records, err := registry.ListTokens(t.Context())
	require.NoError(t, err)
	for _, record := range records {
		accessors = append(accessors, record.Accessor)
	}
	return accessors
}

// interruptedStore calls interrupt between its first read and the return of that read.
type interruptedStore struct {
	Store
	interrupt func(ctx context.Context, path string) error
}

func (s *interruptedStore) Get(ctx context.Context, path string) (client.Secret, error) {
	secret, err := s.Store.Get(ctx, path)
	if interrupt := s.interrupt; interrupt != nil {
		s.interrupt = nil
		if err := interrupt(ctx, path); err != nil {
			return client.Secret{}, err
		}
	}
	return secret, err
}

func TestChangeKeepsAConcurrentDestroyOrUndelete(t *testing.T) {
	store := newFixture(t)
	createToken(t, store, 0)
	store.Store = &interruptedStore{store.MemoryStore, store.Destroy}
	_, second := createToken(t, store, 0)
	require.Equal(t, []string{second.Accessor}, listAccessors(t, store.Registry))

	require.NoError(t, store.Delete(t.Context(), TablePath))
	store.Store = &interruptedStore{store.MemoryStore, store.Undelete}
	_, third := createToken(t, store, 0)
	require.Equal(t, []string{second.Accessor, third.Accessor}, listAccessors(t, store.Registry))
}

func TestDestroyedTableDoesNotReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, _ := createToken(t, store, 0)
		earlier, err := store.Get(t.Context(), TablePath)
		require.NoError(t, err)
		verifier := startVerifier(t, store)
		require.NoError(t, store.Destroy(t.Context(), TablePath))
		time.Sleep(2 * RefreshInterval)
		requireVerdict(t, verifier, text, ErrUnknown)
		store.afterRead.Store(new(func(client.Secret) (client.Secret, error) { return earlier, nil }))
		time.Sleep(2 * RefreshInterval)
		requireVerdict(t, verifier, text, ErrUnavailable)

		store.afterRead.Store(nil)
		newText, _ := createToken(t, store, 0)
		requireVerdict(t, verifier, newText, nil)
	})
}

func TestSoftDeletedTableReturnsOnlyAsALaterVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, _ := createToken(t, store, 0)
		earlier, err := store.Get(t.Context(), TablePath)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), TablePath))
		verifier := startVerifier(t, store)
		requireVerdict(t, verifier, text, ErrUnknown)
		store.afterRead.Store(new(func(client.Secret) (client.Secret, error) { return earlier, nil }))
		time.Sleep(2 * RefreshInterval)
		requireVerdict(t, verifier, text, ErrUnavailable)

		store.afterRead.Store(nil)
		require.NoError(t, store.Undelete(t.Context(), TablePath))
		require.NoError(t, store.SignTable(t.Context()))
		requireVerdict(t, verifier, text, nil)
	})
}

// skewedStore is a cluster as an operator sees it whose clock is ahead by lead.
type skewedStore struct {
	Store
	lead time.Duration
}

func (s skewedStore) GetQuorumTime(context.Context, string) (time.Time, error) {
	return time.Now().Add(-s.lead), nil
}

func TestFastOperatorClockDropsNoValidToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		createToken(t, store, time.Minute)
		_, valid := createToken(t, store, 2*time.Hour)
		time.Sleep(25 * time.Hour)
		store.Store = skewedStore{store.MemoryStore, 24 * time.Hour}
		require.NoError(t, store.SignTable(t.Context()))
		stored, _, err := store.readTable(t.Context())
		require.NoError(t, err)
		require.Equal(t, []Record{valid}, stored.records)
		require.Equal(t, []string{valid.Accessor}, listAccessors(t, store.Registry))
	})
}

func TestAnyOperatorCanChangeAFullTable(t *testing.T) {
	store := newFixture(t)
	_, record := createToken(t, store, 0)
	for prefixSize := 4000; prefixSize > 0; prefixSize /= 2 {
		rights, err := access.ParseRights("read:" + strings.Repeat("a", prefixSize))
		for err == nil {
			_, _, err = store.CreateToken(t.Context(), "a", rights, 0)
		}
		require.ErrorContains(t, err, "the limit is")
	}
	store.Credentials = issueCredentials(t, store.authority, identity.Peer{Role: identity.RoleOperator, Name: strings.Repeat("n", 64)})
	require.NoError(t, store.SignTable(t.Context()))
	_, err := store.RevokeToken(t.Context(), record.Accessor)
	require.NoError(t, err)
}
