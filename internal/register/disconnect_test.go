package register

import (
	"testing"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// A paused gateway can handle a delegate's reply before the earlier disconnect of its caller.
func TestLateDisconnectResubmitsNoSettledPut(t *testing.T) {
	writer := startContendedWriter(t, makePut(1, 5))
	var state State
	applyEncoded(t, &state, makeCheckAndSet(2, 0))
	writer.HandleReply(placement.NodeID{}, writer.requests[0], applyEncoded(t, &state, writer.requests[0].Command))
	writer.Abort()
	outcome := applyEncoded(t, &state, writer.requests[len(writer.requests)-1].Command).Outcome
	knownbugtest.ExpectSymptom(t, "abandoned-put-overwrites-later-cas", outcome == Outcome{StatusApplied, 2},
		"the abandoned put has the outcome %+v", outcome)
}
