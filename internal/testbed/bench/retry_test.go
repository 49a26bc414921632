package bench

import (
	"crypto/tls"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

func TestOpenLoopRepeatsOnlyFailedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions()
		options.Warmup, options.Duration, options.WriteWeight = 0, 20*time.Second, 0
		single := runBenchmark(t, &faultyStore{bug: "unreadable secret"}, options).Total.Reads
		options.RetryCount = 2
		repeated := runBenchmark(t, &faultyStore{bug: "unreadable secret"}, options).Total.Reads
		require.Equal(t, single.SucceededCount, repeated.SucceededCount)
		require.Positive(t, single.RefusedCount)
		// The requests of the last second may lack retries.
		require.InEpsilon(t, 3*single.RefusedCount, repeated.RefusedCount, 0.06)
	})
}

func TestFailedDialDelaysTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The invalid port fails a dial without a system call.
		pool := newConnectionPool(&url.URL{Scheme: "http", Host: "127.0.0.1:65536"}, new(tls.Config), HTTPOptions{})
		getLatestFailure := func() *dialFailure {
			_, err := pool.sendRequest(t.Context(), "GET", "/", nil)
			require.ErrorIs(t, err, client.ErrUnavailable)
			return pool.dialFailure.Load()
		}
		first := getLatestFailure()
		require.Same(t, first, getLatestFailure())
		time.Sleep(redialDelay)
		require.NotSame(t, first, getLatestFailure())
	})
}
