package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySustainedArrivalsOverloadHandshakes(t *testing.T) {
	for name, testCase := range map[string]struct {
		count           int
		interval, delay time.Duration
		isOverloaded    bool
	}{
		"many and late":      {400, time.Millisecond, 300 * time.Millisecond, true},
		"some and very late": {400, 4 * time.Millisecond, 2 * time.Second, true},
		"some and late":      {400, 4 * time.Millisecond, 500 * time.Millisecond, false},
		"many and prompt":    {4000, time.Millisecond, 0, false},
		"one burst":          {4000, 50 * time.Microsecond, time.Second, false},
		"few":                {400, 20 * time.Millisecond, time.Minute, false},
	} {
		var load handshakeLoad
		now := time.Now()
		for range testCase.count {
			now = now.Add(testCase.interval)
			load.addArrivals(now, 1)
			load.addDelay(testCase.delay)
		}
		require.Equal(t, testCase.isOverloaded, load.isOverloaded(), name)
		load.addArrivals(now.Add(time.Second), 1)
		require.False(t, load.isOverloaded(), "%s, after a pause", name)
	}
}
