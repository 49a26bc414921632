package sim

import (
	"testing"
	"time"
)

const (
	// In the last overlapSeedCount scenarios from firstRegionSeed, and in as many with moves, each outage begins at the
	// end of the previous one, and hits other groups of the first path.
	overlapSeedCount     = 10_000
	firstOverlapSeed     = firstRegionSeed + regionSeedCount - overlapSeedCount
	firstOverlapMoveSeed = firstRegionMoveSeed + regionSeedCount/2
)

func TestOutageBeforeTheMergeOfAnother(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstOverlapSeed, 12, counterUnmergedCommits)
	checkSeeds(t, firstOverlapMoveSeed, 4, counterInheritances)
}

func (o *runOptions) hasOverlappingSuspensions() bool {
	scenario := o.getScenario()
	return scenario >= firstOverlapSeed && scenario < firstOverlapSeed+overlapSeedCount ||
		scenario >= firstOverlapMoveSeed && scenario < firstOverlapMoveSeed+overlapSeedCount
}

func (w *world) scheduleOverlappingOutages() {
	groups := w.clusterMap.GetPrimaries(w.paths[0].key)
	w.random.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
	for startAt := w.drawDuration(500 * time.Millisecond); w.now+startAt < w.faultPeriod; {
		duration := min(2*time.Second+w.drawDuration(4*time.Second), w.faultPeriod+time.Second-w.now-startAt)
		first, second := groups[0], groups[1]
		w.scheduleEvent(startAt, func() {
			w.counters[counterRegionFaults]++
			w.isolateSites(first, second, duration)
		})
		if groups[0], groups[1], groups[2], groups[3] = groups[2], groups[3], first, second; w.seed%2 == 1 {
			groups[1], groups[2] = groups[2], groups[1] // The next outage shares a site with this one.
		}
		startAt += duration + w.drawLogDuration(time.Millisecond, 500*time.Millisecond)
	}
}
