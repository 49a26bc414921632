package migrate

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/clienttest"
)

// distantStore has the 99th percentiles of the latency floors of the reference topology.
type distantStore struct{ clienttest.MemoryStore }

func (s *distantStore) Get(ctx context.Context, path string) (client.Secret, error) {
	time.Sleep(43 * time.Millisecond)
	return s.MemoryStore.Get(ctx, path)
}

func (s *distantStore) CheckAndSet(ctx context.Context, path string, value []byte, version uint64) (client.Metadata, error) {
	time.Sleep(156 * time.Millisecond)
	return s.MemoryStore.CheckAndSet(ctx, path, value, version)
}

// listRoundTrips returns those from the first site of the reference topology.
func listRoundTrips(nodesPerSite int) (roundTrips []time.Duration) {
	for _, milliseconds := range []int{1, 12, 15, 10, 39, 49, 51, 43, 68, 78, 78, 69} {
		roundTrip := time.Duration(milliseconds) * time.Millisecond
		roundTrips = append(roundTrips, slices.Repeat([]time.Duration{roundTrip}, nodesPerSite)...)
	}
	return roundTrips
}

func TestRoundTripsAllow40MillionSecretsAnHourWithoutMoreLoadOnTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secretCount = 14_000
		var fetchCount atomic.Int64
		var hasExceededLimit atomic.Bool
		fetchValue := func(context.Context) (fetchedValue, error) {
			if fetchCount.Add(1) > int64(testLimits.Concurrency) {
				hasExceededLimit.Store(true)
			}
			defer fetchCount.Add(-1)
			time.Sleep(time.Millisecond)
			return fetchedValue{value: []byte("secret")}, nil
		}
		source := func(_ context.Context, _ Position, emit func(Record) error) (err error) {
			for index := 0; index < secretCount && err == nil; index++ {
				err = emit(Record{Path: fmt.Sprint("a/", index), fetchValue: fetchValue})
			}
			return err
		}
		concurrency := GetDefaultConcurrency(listRoundTrips(50), ImportRoundTripCount)
		startedAt := time.Now()
		counts, _, _, err := runImport(t, Importer{Store: new(distantStore), StoreConcurrency: concurrency}, source, Position{})
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Created: secretCount}, counts)
		require.Less(t, time.Since(startedAt)/secretCount*40_000_000, time.Hour, "simulated time")
		require.False(t, hasExceededLimit.Load())
	})
}

func TestDefaultConcurrencyIsLowForNearNodesAndIgnoresASlowSite(t *testing.T) {
	require.Equal(t, MinDefaultConcurrency, GetDefaultConcurrency(nil, ImportRoundTripCount))
	near := slices.Repeat([]time.Duration{time.Millisecond}, 110)
	near = append(near, slices.Repeat([]time.Duration{time.Second}, 10)...)
	require.Equal(t, MinDefaultConcurrency, GetDefaultConcurrency(near, ImportRoundTripCount))
	require.Equal(t, 745, GetDefaultConcurrency(listRoundTrips(10), ImportRoundTripCount))
	require.Equal(t, MaxConcurrency, GetDefaultConcurrency(listRoundTrips(100), ImportRoundTripCount))
}
