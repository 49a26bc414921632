package token

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/access"
	"sharevault/internal/clienttest"
	"sharevault/internal/codec"
	"sharevault/internal/identity"
)

// faultyStore is a view of a store whose calls pass through the hooks that are set.
type faultyStore struct {
	*clienttest.MemoryStore
	readCount  atomic.Int64
	afterRead  atomic.Pointer[func(client.Secret) (client.Secret, error)]
	afterWrite func() error
}

func (s *faultyStore) Get(ctx context.Context, path string) (client.Secret, error) {
	s.readCount.Add(1)
	secret, err := s.MemoryStore.Get(ctx, path)
	if hook := s.afterRead.Load(); hook != nil {
		return (*hook)(secret)
	}
	return secret, err
}

func (s *faultyStore) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error) {
	metadata, err := s.MemoryStore.PutIf(ctx, path, value, condition)
	if err == nil && s.afterWrite != nil {
		err = s.afterWrite()
	}
	return metadata, err
}

var testOperator = identity.Peer{Role: identity.RoleOperator, Name: "operator"}

func issueCredentials(t testing.TB, authority *identity.Authority, peer identity.Peer) *identity.Credentials {
	credentials, err := authority.Issue(peer)
	require.ErrorIs(t, err, nil)
	return credentials
}

// fixture is a store with its authority and an operator's registry.
type fixture struct {
	*faultyStore
	Registry
	authority *identity.Authority
}

func newFixture(t testing.TB) fixture {
	authority, err := identity.NewAuthority()
	require.ErrorIs(t, err, nil)
	store := &faultyStore{MemoryStore: &clienttest.MemoryStore{}}
	return fixture{store, Registry{Store: store, Credentials: issueCredentials(t, authority, testOperator)}, authority}
}

func createToken(t testing.TB, store fixture, lifetime time.Duration) (string, Record) {
	t.Helper()
	text, record, err := store.CreateToken(t.Context(), "test", access.GetFullRights(), lifetime)
	require.ErrorIs(t, err, nil)
	return text, record
}

// revokeToken bypasses the hooks of store.
func revokeToken(t *testing.T, store fixture, record Record) {
	t.Helper()
	_, err := Registry{Store: store.MemoryStore, Credentials: store.Credentials}.RevokeToken(t.Context(), record.Accessor)
	require.ErrorIs(t, err, nil)
}

func startVerifier(t testing.TB, store fixture) *Verifier {
	verifier := NewVerifier(store.Registry, DefaultMaxAge)
	var running sync.WaitGroup
	running.Go(func() { verifier.Run(t.Context(), slog.New(slog.DiscardHandler)) })
	t.Cleanup(running.Wait)
	return verifier
}

func requireVerdict(t testing.TB, verifier *Verifier, text string, expected error) {
	t.Helper()
	_, err := verifier.VerifyToken(t.Context(), text)
	require.ErrorIs(t, err, expected)
}

func TestTokenWorksFromCreationUntilRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		verifier := startVerifier(t, store)
		synctest.Wait()
		otherText, _ := createToken(t, store, 0)
		text, record := createToken(t, store, 0)
		if actual, err := verifier.VerifyToken(t.Context(), text); err != nil || actual != record {
			t.Fatalf("record is %+v with error %v, expected %+v", actual, err, record)
		}
		readCount := store.readCount.Load()
		requireVerdict(t, verifier, text, nil)
		for _, invalidText := range []string{"", record.Accessor, text[:len(text)-1], strings.ToUpper(text)} {
			requireVerdict(t, verifier, invalidText, ErrUnknown)
		}
		if count := store.readCount.Load() - readCount; count != 0 {
			t.Errorf("known and malformed tokens caused %d reads, expected 0", count)
		}
		if stored, _ := store.Get(t.Context(), TablePath); bytes.Contains(stored.Value, []byte(text[len(textPrefix):])) {
			t.Error("the table holds the token")
		}
		revokeToken(t, store, record)
		time.Sleep(RefreshInterval)
		synctest.Wait()
		requireVerdict(t, verifier, text, ErrUnknown)
		requireVerdict(t, verifier, otherText, nil)
		_, err := store.RevokeToken(t.Context(), record.Accessor)
		require.ErrorIs(t, err, ErrNoAccessor)
	})
}

func TestTokenExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, _ := createToken(t, store, time.Minute)
		verifier := startVerifier(t, store)
		time.Sleep(time.Minute - time.Millisecond)
		requireVerdict(t, verifier, text, nil)
		time.Sleep(time.Millisecond)
		requireVerdict(t, verifier, text, ErrExpired)
		if records, err := store.ListTokens(t.Context()); err != nil || len(records) != 0 {
			t.Errorf("List = %v, %v; expected no token", records, err)
		}
	})
}

func TestRevocationTakesEffectWithinMaxAgeDespiteFaults(t *testing.T) {
	for name, afterRead := range map[string]func(client.Secret) (client.Secret, error){
		"unavailable":     func(client.Secret) (client.Secret, error) { return client.Secret{}, client.ErrUnavailable },
		"version 0":       func(client.Secret) (client.Secret, error) { return client.Secret{}, client.ErrNotFound },
		"malformed table": func(secret client.Secret) (client.Secret, error) { secret.Value[0]++; return secret, nil },
		// The read starts before the revocation and returns after it.
		"delayed reply": func(secret client.Secret) (client.Secret, error) {
			time.Sleep(DefaultMaxAge + waitTimeout/2)
			return secret, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newFixture(t)
				validText, _ := createToken(t, store, 0)
				text, record := createToken(t, store, 0)
				verifier := startVerifier(t, store)
				requireVerdict(t, verifier, text, nil)
				store.afterRead.Store(&afterRead)
				time.Sleep(RefreshInterval)
				synctest.Wait()
				revokeToken(t, store, record)
				time.Sleep(DefaultMaxAge / 2)
				requireVerdict(t, verifier, validText, nil)
				time.Sleep(DefaultMaxAge / 2)
				requireVerdict(t, verifier, text, ErrUnavailable)
				store.afterRead.Store(nil)
				time.Sleep(2 * DefaultMaxAge)
				requireVerdict(t, verifier, validText, nil)
				requireVerdict(t, verifier, text, ErrUnknown)
			})
		})
	}
}

func TestTableWithoutAnOperatorsSignatureIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, record := createToken(t, store, 0)
		forged := &table{records: []Record{record}}
		node := issueCredentials(t, store.authority, identity.Peer{Role: identity.RoleNode, Incarnation: 1})
		testCases := []struct {
			name          string
			signer        *identity.Credentials
			signedVersion uint64
			expected      error
		}{
			{"node", node, 2, ErrUnavailable},
			{"operator of another authority", newFixture(t).Credentials, 3, ErrUnavailable},
			{"replay of version 1", store.Credentials, 1, ErrUnavailable},
			{"operator", store.Credentials, 5, nil},
		}
		verifier := startVerifier(t, store)
		for _, testCase := range testCases {
			_, err := store.Put(t.Context(), TablePath, encodeTable(testCase.signer.GetSnapshot(), forged, testCase.signedVersion))
			require.ErrorIs(t, err, nil)
			time.Sleep(DefaultMaxAge)
			if _, err := verifier.VerifyToken(t.Context(), text); !errors.Is(err, testCase.expected) {
				t.Errorf("%s: error is %v, expected %v", testCase.name, err, testCase.expected)
			}
		}
	})
}

func TestTableOutlivesTheCertificateOfItsSigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, _ := createToken(t, store, 0)
		time.Sleep(2 * identity.DefaultLifetime)
		requireVerdict(t, startVerifier(t, store), text, nil)
	})
}

func TestUnknownTokensCauseFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		verifier := startVerifier(t, store)
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() {
				if _, err := verifier.VerifyToken(t.Context(), generateText()); err == nil {
					t.Error("an unknown token was accepted")
				}
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		if count, limit := store.readCount.Load(), int64(time.Second/minRefreshInterval)+2; count > limit {
			t.Errorf("%d reads in 1 s, expected at most %d", count, limit)
		}
	})
}

func TestConcurrentAndIndeterminateChangesApplyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenCount = 20
		store := newFixture(t)
		store.afterWrite = func() error { return client.ErrIndeterminate }
		store.afterRead.Store(new(func(secret client.Secret) (client.Secret, error) {
			if time.Sleep(time.Millisecond); secret.Version == 0 {
				return secret, client.ErrNotFound
			}
			return secret, nil
		}))
		var operators sync.WaitGroup
		for index := range tokenCount {
			operators.Go(func() {
				_, record, err := store.CreateToken(t.Context(), fmt.Sprint(index%2), access.GetFullRights(), 0)
				if err == nil && index%2 == 1 {
					_, err = store.RevokeToken(t.Context(), record.Accessor)
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		operators.Wait()
		records, err := store.ListTokens(t.Context())
		if err != nil || len(records) != tokenCount/2 || strings.Contains(fmt.Sprintf("%+v", records), "Name:1") {
			t.Errorf("List = %+v, %v; expected %d tokens named 0", records, err, tokenCount/2)
		}
	})
}

func TestFullTableRefusesCreationUntilTokensExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		rights, err := access.ParseRights("read:" + strings.Repeat("a", 4000))
		for err == nil {
			_, _, err = store.CreateToken(t.Context(), "large", rights, time.Hour)
		}
		if !strings.Contains(err.Error(), "revoke unused tokens") {
			t.Fatalf("error is %v, expected a full table", err)
		}
		time.Sleep(time.Hour)
		_, _, err = store.CreateToken(t.Context(), "large", rights, time.Hour)
		require.ErrorIs(t, err, nil)
	})
}

func FuzzDecodeTable(f *testing.F) {
	store := newFixture(f)
	_, record := createToken(f, store, time.Hour)
	seed := &table{records: []Record{record}}
	f.Add(codec.Encode(seed))
	f.Add(encodeTable(store.Credentials.GetSnapshot(), seed, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decodeTable(store.Credentials.GetAuthorities(), data, 2); err == nil {
			t.Fatal("a table that no operator signed as version 2 was accepted")
		}
		var decoded, repeated table
		if codec.Decode(data, &decoded) != nil {
			return
		}
		if err := codec.Decode(codec.Encode(&decoded), &repeated); err != nil || fmt.Sprint(decoded) != fmt.Sprint(repeated) {
			t.Fatalf("table %v decodes as %v with error %v", decoded, repeated, err)
		}
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	store := newFixture(b)
	text, _ := createToken(b, store, time.Hour)
	verifier := startVerifier(b, store)
	requireVerdict(b, verifier, text, nil)
	for b.Loop() {
		if _, err := verifier.VerifyToken(b.Context(), text); err != nil {
			b.Fatal(err)
		}
	}
}
