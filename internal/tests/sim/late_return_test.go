package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// The owner of a handoff is a spare, which gets no item. Without a notice, each home can learn the ballot of its
// own fence, so that no two are witnesses for the owner. That depends on the phase of the timers.
func TestHandoffReturnsAlthoughEachHolderLearnedAnotherBallot(t *testing.T) {
	t.Parallel()
	for _, putDelay := range []time.Duration{2 * time.Second, 3 * time.Second, 7 * time.Second, 8 * time.Second} {
		t.Run(putDelay.String(), func(t *testing.T) {
			t.Parallel()
			w, layout := startPolledWorld()
			defer w.stopTasks()
			s := &handoffScenario{client: &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}, t: t, path: w.paths[0]}
			isHandedOff := func() bool { return s.path.chosen.State.Locations[3].IsHandedOff }
			endOutage := w.cutOffGroup(layout.Primaries[3])
			// The fences then precede the next check of the holdings.
			w.clockRate, w.noticeLossRate = 8, 1
			w.runFor(putDelay)
			s.runWrite(history.Put)
			w.runFor(30 * time.Second)
			require.True(t, isHandedOff())

			w.noticeLossRate = 0
			endOutage()
			w.runUntil(time.Minute, func() bool { return !isHandedOff() })
			require.NoError(t, w.checker.violation)
			require.False(t, isHandedOff())
		})
	}
}
