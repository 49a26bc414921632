package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

func TestWritesShareOneSyncAtTheirEarliestDeadline(t *testing.T) {
	const spacing = time.Millisecond
	for name, test := range map[string]struct {
		slacks        []time.Duration
		expectedDelay time.Duration
	}{
		"one write":           {[]time.Duration{9 * spacing}, 9 * spacing},
		"later deadline":      {[]time.Duration{5 * spacing, 9 * spacing}, 5 * spacing},
		"earlier deadline":    {[]time.Duration{9 * spacing, 2 * spacing}, 3 * spacing},
		"write without slack": {[]time.Duration{9 * spacing, 9 * spacing, 0}, 2 * spacing},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := openStore(t, makeOptions(storetest.NewFS()))
				// Later rounds reuse the timer and the batches.
				for round := range uint64(3) {
					startedAt, delays := time.Now(), make(chan time.Duration, len(test.slacks))
					for index, slack := range test.slacks {
						require.NoError(t, s.Put(0, makeID(index), makeValue(index, 10)))
						s.OnDurableWithin(slack, func() { delays <- time.Since(startedAt) })
						time.Sleep(spacing)
					}
					for range test.slacks {
						require.Equal(t, test.expectedDelay, <-delays)
					}
					require.EqualValues(t, round+1, s.GetStatistics().SyncCount)
				}
			})
		})
	}
}
