package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/history"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestLiarRevertsAnUnacknowledgedRead(t *testing.T) {
	t.Parallel()
	require.False(t, isUnacknowledgedReadReverted(t, false), "the value is reverted without a liar")
	knownbugtest.ExpectSymptom(t, "liar-reverts-unacknowledged-read", isUnacknowledgedReadReverted(t, true),
		"the first read returns version 2, and the second version 1")
}

// isUnacknowledgedReadReverted kills a writer whose accept has reached only the 8 share holders of two
// groups. The first reader reaches only those. The second reaches one of them, and all other nodes.
func isUnacknowledgedReadReverted(t *testing.T, hasLiar bool) bool {
	w, layout := startQuietWorld(firstMoveSeed)
	defer w.stopTasks()
	firstHost := hostIndex(len(w.machines))
	secondHost := firstHost + 1
	w.sites[secondHost] = w.sites[firstHost]
	newClient := func(host hostIndex) *client { return &client{endpoint: w.newClientEndpoint(host)} }
	require.Equal(t, history.Succeeded, newClient(firstHost).runUntilReturn(history.Put).Outcome)
	w.runFor(time.Second)

	liar, acceptors := getHostsAt(layout, 0, 0), getHostsAt(layout, 0, 0, 1, 2, 3)|getHostsAt(layout, 1, 0, 1, 2, 3)
	writer, messageCount := newClient(firstHost), 0
	writer.beforeSend = func() {
		if messageCount++; messageCount == placement.StripeCount*placement.SlotsPerStripe+1 {
			w.addLinkFaults(time.Hour, &linkFault{senders: 1 << firstHost, receivers: ^acceptors, delay: time.Hour})
		}
	}
	writer.runRequest(w.paths[0], history.Put, defaultTimeout, func(history.Outcome) {})
	w.runFor(50 * time.Millisecond)
	writer.isDead = true
	require.EqualValues(t, 2, newClient(firstHost).runUntilReturn(history.Get).Version)
	require.NoError(t, w.checker.violation)

	if hasLiar {
		w.deniers = liar
	}
	w.addLinkFaults(time.Hour, &linkFault{senders: 1 << secondHost, receivers: acceptors &^ liar, delay: time.Hour})
	read := newClient(secondHost).runUntilReturn(history.Get)
	return read.Outcome == history.Succeeded && read.Version == 1
}
