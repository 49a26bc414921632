package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkFixedSeed requires that seed itself advances expectedCounter, for which checkSeeds would try further seeds.
func checkFixedSeed(t *testing.T, seed uint64, expectedCounter counter) {
	t.Helper()
	result := runSeed(runOptions{seed: seed})
	require.NoError(t, result.violation, "seed %d", seed)
	require.Positive(t, result.counters[expectedCounter], "seed %d had no %s", seed, expectedCounter)
}

// The operator blocks all map exchanges for more than a minute, so the workers keep map 0.
func TestOperatorFinishesWithoutMapExchanges(t *testing.T) {
	t.Parallel()
	checkFixedSeed(t, 4100903, counterMaps)
}

// Only the group that answers last holds an abandoned item, and the clocks of the workers are behind its birth.
func TestObsoleteItemOfTheFarthestGroupIsErased(t *testing.T) {
	t.Parallel()
	checkFixedSeed(t, 4104371, counterMaps)
}

func TestCheckerLimitsEachStepOfTheOperator(t *testing.T) {
	t.Parallel()
	const short, long = returnTimeout - time.Second, returnTimeout + time.Second
	for name, testCase := range map[string]struct {
		mapExchangeRate float64
		stepDurations   []time.Duration
		clientDuration  time.Duration
		expected        error
	}{
		"short steps during the fault":  {0, []time.Duration{short, short}, 0, nil},
		"long step during the fault":    {0, []time.Duration{short, long}, 0, errUnavailable},
		"short steps without the fault": {1, []time.Duration{short, short}, 0, errUnavailable},
		"long operation of a client":    {0, []time.Duration{short, short}, long, errUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(runOptions{seed: firstMoveSeed})
			defer w.stopTasks()
			o, c := &operator{endpoint: w.newClientEndpoint(operatorHost)}, w.newClientEndpoint(hostIndex(len(w.machines)))
			w.mapExchangeRate, w.operator, o.dealer, w.clients = testCase.mapExchangeRate, o, o.newDealer(), []*endpoint{c}
			c.startTask(func() { c.sleepFor(testCase.clientDuration) })
			o.startTask(func() {
				for _, duration := range testCase.stepDurations {
					o.recordStep()
					o.sleepFor(duration)
				}
			})
			w.runFor(time.Millisecond)
			w.checkOperationsReturn()
			require.ErrorIs(t, w.checker.violation, testCase.expected)
		})
	}
}
