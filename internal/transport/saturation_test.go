package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

func TestSaturationIsTheDelayThatMostGroupsHave(t *testing.T) {
	const delay = 200 * time.Millisecond
	// Group 0 is in the pool's site.
	roundTrips := [...]time.Duration{time.Millisecond, 12 * time.Millisecond, 40 * time.Millisecond, 70 * time.Millisecond}
	for name, testCase := range map[string]struct {
		delays   [len(roundTrips)]time.Duration
		expected time.Duration
	}{
		"all sites":         {[...]time.Duration{delay, delay, delay, delay}, delay},
		"own site":          {[...]time.Duration{delay, 0, 0, 0}, 0},
		"two sites":         {[...]time.Duration{delay, delay, 0, 0}, 0},
		"slow uplink":       {[...]time.Duration{0, delay, delay, delay}, 0},
		"lossy uplink":      {[...]time.Duration{0, 3 * delay, 3 * delay, 3 * delay}, 0},
		"overloaded uplink": {[...]time.Duration{0, 10 * delay, 10 * delay, 10 * delay}, 10*delay - maxRouteDelay},
	} {
		var estimator saturationEstimator
		now := time.Hour
		// Reads ask the two nearest groups most often.
		for _, group := range []placement.GroupID{0, 1, 2, 3, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1} {
			now += time.Millisecond
			estimator.addPong(groupPong{group: group, receivedAt: now, delay: testCase.delays[group]}, roundTrips[group])
		}
		require.Equal(t, testCase.expected, estimator.getDelay(now), name)
		require.Zero(t, estimator.getDelay(now+3*time.Second), "%s, without recent pongs", name)
	}
}
