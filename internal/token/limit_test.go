package token

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/access"
	"sharevault/internal/codec"
)

func removeUsage(record Record) Record {
	record.usage = nil
	return record
}

// countAdmitted sends requestCount requests from each of 4 goroutines, evenly over duration.
func countAdmitted(t *testing.T, verifier *Verifier, text string, requestCount int, duration time.Duration) int {
	var admittedCount atomic.Int64
	var senders sync.WaitGroup
	for range 4 {
		senders.Go(func() {
			for range requestCount {
				if _, err := verifier.VerifyToken(t.Context(), text); err == nil {
					admittedCount.Add(1)
				} else if !errors.Is(err, ErrRateLimited) {
					t.Errorf("error is %v, expected ErrRateLimited", err)
				}
				time.Sleep(duration / time.Duration(requestCount))
			}
		})
	}
	senders.Wait()
	return int(admittedCount.Load())
}

func TestRateLimitBoundsOneTokenAcrossRefreshes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, record, err := store.CreateToken(t.Context(), "stolen", access.GetFullRights(), 0, 50)
		require.NoError(t, err)
		otherText, _ := createToken(t, store, 0)
		verifier := startVerifier(t, store)
		// An idle hour earns no more than the burst.
		time.Sleep(time.Hour)
		admittedCount := countAdmitted(t, verifier, text, 2500, 9*time.Second)
		require.InDelta(t, 50+9*50, admittedCount, 1)
		requireVerdict(t, verifier, otherText, nil)
		for current := range verifier.IterateTokens {
			if usage := current.GetUsage(); current.Accessor == record.Accessor {
				require.EqualValues(t, admittedCount, usage.AdmittedCount.Load())
				require.EqualValues(t, 10_000-admittedCount, usage.LimitedCount.Load())
			}
		}

		_, err = store.SetRateLimit(t.Context(), record.Accessor, Unlimited)
		require.NoError(t, err)
		time.Sleep(2 * RefreshInterval)
		require.Equal(t, 10_000, countAdmitted(t, verifier, text, 2500, 0))
		_, err = store.SetRateLimit(t.Context(), text, 1)
		require.ErrorIs(t, err, ErrNoAccessor)
	})
}

func TestDefaultRateLimitAdmitsTheDesignLoadOfTwoSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixture(t)
		text, _ := createToken(t, store, 0)
		verifier := startVerifier(t, store)
		require.Equal(t, 20_000, countAdmitted(t, verifier, text, 5000, 5*time.Second))
		time.Sleep(time.Second)
		require.Equal(t, 4000, countAdmitted(t, verifier, text, 5000, 0))
	})
}

func TestRotationKeepsTheRateLimit(t *testing.T) {
	store := newFixture(t)
	for _, step := range []struct {
		name            string
		limit, expected RateLimit
	}{{"a", 5, 5}, {"b", 0, DefaultRateLimit}, {"a", 0, 5}, {"a", Unlimited, Unlimited}, {"a", 0, Unlimited}} {
		_, record, err := store.CreateToken(t.Context(), step.name, access.GetFullRights(), 0, step.limit)
		require.NoError(t, err)
		require.Equal(t, step.expected, record.RateLimit)
	}
}

func TestParseRateLimitRefusesOtherText(t *testing.T) {
	for _, limit := range []RateLimit{1, maxRateLimit, Unlimited} {
		parsed, err := ParseRateLimit(limit.String())
		require.NoError(t, err)
		require.Equal(t, limit, parsed)
	}
	for _, text := range []string{"", "0", "-1", "1.5", "1000001", "4294967295", "svt1.secret"} {
		_, err := ParseRateLimit(text)
		require.EqualError(t, err, `rate limit must be 1 to 1000000 requests per second, or "unlimited"`)
	}
}

func TestFullTableOfFormat1PermitsARevocation(t *testing.T) {
	store := newFixture(t)
	signer := store.Credentials.GetSnapshot()
	_, record := createToken(t, store, 0)
	full := &table{}
	var value []byte
	for index := 0; ; index++ {
		record.digest, _ = hashText(generateText())
		record.Name = fmt.Sprint(index, strings.Repeat("a", 20))
		full.records = append(full.records, record)
		signed := signedTable{formatVersion: 1, certificate: signer.Certificate.Raw}
		signed.table = codec.Encode(version1Table{full})
		const labelAndVersion = "sharevault token table v1\x00" + "\x00\x00\x00\x00\x00\x00\x00\x02"
		signed.signature = signer.SignMessage(append([]byte(labelAndVersion), signed.table...))
		if len(codec.Encode(&signed)) > client.MaxSecretSize {
			break
		}
		value = codec.Encode(&signed)
	}
	_, err := store.Put(t.Context(), TablePath, value)
	require.NoError(t, err)

	records, err := store.ListTokens(t.Context())
	require.NoError(t, err)
	require.Greater(t, len(records), 700)
	require.Equal(t, DefaultRateLimit, records[0].RateLimit)
	revokeToken(t, store, records[0])
}

func BenchmarkAdmitRequest(b *testing.B) {
	var usage Usage
	startedAt := time.Now()
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			usage.admitRequest(maxRateLimit, 1000*time.Since(startedAt))
		}
	})
}
