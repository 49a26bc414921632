package usage

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const testAddress = "192.0.2.10:50000"

// countAdmitted sends requestCount requests for each of records from its own goroutine, evenly over duration.
func countAdmitted(t *testing.T, meter *Meter, requestCount int, duration time.Duration, records ...*token.Record) int {
	var admittedCount atomic.Int64
	var senders sync.WaitGroup
	for _, record := range records {
		senders.Go(func() {
			for range requestCount {
				if err := meter.AdmitRequest(record, testAddress, time.Now()); err == nil {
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

func TestRateLimitBoundsOneTokenAndNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter()
		stolen := &token.Record{Accessor: "1", Name: "app", Limits: token.Limits{RateLimit: 50}}
		// An idle hour earns no more than the burst.
		time.Sleep(time.Hour)
		admittedCount := countAdmitted(t, meter, 2500, 9*time.Second, stolen, stolen, stolen, stolen)
		require.InDelta(t, 50+9*50, admittedCount, 1)
		require.Equal(t, [OutcomeCount]uint64{uint64(admittedCount), uint64(10_000 - admittedCount)},
			meter.CollectCounts(nil, []string{"app"})[Account{Name: "app"}])
		other := &token.Record{Accessor: "2", Name: "app", Limits: stolen.Limits}
		require.Equal(t, 50, countAdmitted(t, meter, 100, 0, other))
		require.Equal(t, 10_000, countAdmitted(t, meter, 10_000, 0, &token.Record{Name: "default"}))
	})
}

func TestTotalRateLimitBoundsAllTokensOfARole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter()
		createToken := func(index int) *token.Record {
			limits := token.Limits{RateLimit: 10, TotalRateLimit: 25}
			return &token.Record{Accessor: fmt.Sprint(index), Name: "app", IsFromLogin: true, Limits: limits}
		}
		require.Equal(t, 10, countAdmitted(t, meter, 1000, 0, createToken(0)))
		require.Equal(t, 15, countAdmitted(t, meter, 1000, 0, createToken(1), createToken(2), createToken(3)))
	})
}

func TestSweepRemovesOnlyFullBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter()
		createToken := func(accessor string) *token.Record {
			return &token.Record{Accessor: accessor, Limits: token.Limits{RateLimit: 1}}
		}
		countAdmitted(t, meter, 1, time.Second, createToken("idle"), createToken("busy"))
		time.Sleep(sweepInterval - 3*time.Second/2)
		require.Equal(t, 1, countAdmitted(t, meter, 1, 3*time.Second/4, createToken("busy")))
		countAdmitted(t, meter, 1, 0, createToken("new"))
		synctest.Wait()
		_, isKept := meter.tokenBuckets.Load("idle")
		require.False(t, isKept)
		require.Zero(t, countAdmitted(t, meter, 1, 0, createToken("busy")))
	})
}

func TestBoundCIDRsRefuseOtherAddressesWithoutUsingTheRate(t *testing.T) {
	prefixes, err := token.ParseCIDRs([]string{"192.0.2.0/28", "fe80::/64", "198.51.100.7"})
	require.NoError(t, err)
	meter, now := NewMeter(), time.Now()
	record := &token.Record{Name: "app", Limits: token.Limits{BoundCIDRs: prefixes, RateLimit: 4}}
	for _, address := range []string{"192.0.2.16:1", "198.51.100.8:1", "[2001:db8::1]:1", "192.0.2.1", ""} {
		require.ErrorIs(t, meter.AdmitRequest(record, address, now), ErrAddressDenied, address)
	}
	for _, address := range []string{"192.0.2.15:1", "[::ffff:192.0.2.1]:1", "[fe80::1%eth0]:1", "198.51.100.7:1"} {
		require.NoError(t, meter.AdmitRequest(record, address, now), address)
	}
	for _, text := range []string{"", "192.0.2.1/24", "192.0.2.0/33", "host", "::ffff:192.0.2.0/120", "fe80::1%eth0"} {
		_, err := token.ParseCIDRs([]string{text})
		require.Error(t, err, text)
	}
}

func TestSeriesAreBoundedAndFollowTheNames(t *testing.T) {
	meter := NewMeter()
	var names []string
	for index := range MaxSeriesCount + 10 {
		names = append(names, fmt.Sprint(index))
		meter.CountOutcome(&token.Record{Name: names[index]}, OutcomeAdmitted)
	}
	counts := meter.CollectCounts(nil, names)
	require.Len(t, counts, MaxSeriesCount+1)
	require.EqualValues(t, 10, counts[OtherAccount][OutcomeAdmitted])
	require.Equal(t, map[Account][OutcomeCount]uint64{OtherAccount: {10}, {"0", false}: {1}, {"0", true}: {}},
		meter.CollectCounts([]string{"0"}, []string{"0", "0"}))
}

func BenchmarkAdmitRequest(b *testing.B) {
	prefixes, err := token.ParseCIDRs([]string{"198.51.100.0/24", "192.0.2.0/24"})
	require.NoError(b, err)
	for name, limits := range map[string]token.Limits{
		"default":    {},
		"all limits": {RateLimit: token.MaxRateLimit, TotalRateLimit: token.MaxRateLimit, BoundCIDRs: prefixes},
	} {
		b.Run(name, func(b *testing.B) {
			meter, record, now := NewMeter(), &token.Record{Accessor: "1", Name: "app", Limits: limits}, time.Now()
			b.ReportAllocs()
			for b.Loop() {
				if now = now.Add(time.Microsecond); meter.AdmitRequest(record, testAddress, now) != nil {
					b.Fatal("the request was refused")
				}
			}
		})
	}
}
