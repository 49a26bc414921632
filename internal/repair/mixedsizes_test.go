package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestLargeItemsAfterSmallOnesExceedTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownerPace, smallBytesPerKey, largeBytesPerKey = 500_000, 3 * 256, 3 * 60_000
		scheduler := NewScheduler(newSurveyGroup(t).agents[0], func() Budget {
			return Budget{Pace: ownerPace * placement.GroupSize, Limit: ownerPace * placement.GroupSize}
		}, nil)
		runStep := func(bytesPerKey int) (byteCount int, delay time.Duration) {
			keyCount, startedAt := scheduler.getBatchSize(), time.Now()
			scheduler.runPacedStep(t.Context(), session{}, func(_ context.Context, step session) (int, int) {
				step.waitForBudget(keyCount)
				byteCount, delay = keyCount*bytesPerKey, time.Since(startedAt)
				return byteCount, keyCount
			})
			return byteCount, delay
		}
		for range 20 {
			runStep(smallBytesPerKey)
		}
		byteCount, delay := runStep(largeBytesPerKey)
		knownbugtest.ExpectSymptom(t, "mixed-sizes-exceed-repair-budget", delay < time.Second && byteCount > 2*ownerPace,
			"a step moves %d bytes after waiting %v, at %d bytes per second", byteCount, delay, ownerPace)
	})
}
