package coordinator

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/quantile"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// Writes cause all syncs and most packets. While reads queue for a processor, each call of a write therefore waits
// for others, to share its packet and then its sync. See journal/saturated-writes.md.
const (
	// saturatedReadDelay is the median queueing of the reads' calls from which the cluster counts as saturated.
	saturatedReadDelay = 2 * time.Millisecond
	// saturationDelay is each of the two waits.
	saturationDelay = 32 * time.Millisecond
	// A step with a round trip below minDelayedRoundTrip does not wait. It would become several times longer, and
	// gained nothing in a cluster without distances.
	minDelayedRoundTrip = 10 * time.Millisecond
)

// saturationOptions make the state change only after about 35 writes. One call without slack makes its node sync
// at once, so the delays gain nothing if only some writes have them.
var saturationOptions = quantile.Options{
	Min: saturatedReadDelay / 2, Max: 2 * saturatedReadDelay, UpwardDivisor: 49, DownwardDivisor: 50,
}

// updateSaturation runs at the start of each write, and reports whether that should wait. It omits the
// ballots of delegates, for which all commands of a contended path wait.
func (c *Coordinator) updateSaturation() (isSaturated bool) {
	readDelay, _ := c.GetReplyDelays()
	c.saturation.AddSample(readDelay)
	return readDelay > 0 && c.saturation.GetEstimate() > saturatedReadDelay
}

func addSaturationDelay(slack transport.Slack) transport.Slack {
	return transport.Slack{Send: slack.Send + saturationDelay, Reply: max(slack.Reply, saturationDelay)}
}

// getDeliberateDelay returns the time by which the load lets each call of the operation take longer.
func (e *execution) getDeliberateDelay() time.Duration {
	if e.isSaturated.Load() {
		return e.batchDelay + 2*saturationDelay
	}
	return e.batchDelay
}
