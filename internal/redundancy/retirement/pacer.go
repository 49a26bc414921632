package retirement

import "time"

const (
	// All workers together refresh at least secretsPerNodeSecond for each node, and at least minClusterRate.
	// One death in 20 nodes a day needs 0.36 for each full node and retained version.
	secretsPerNodeSecond = 1
	minClusterRate       = 50
	// A backlog that would outlast backlogDuration raises the rate, up to backlogClusterRate, and at least to the
	// rate that refreshes the peak of that backlog in peakDuration.
	backlogDuration    = 2 * time.Minute
	backlogClusterRate = 500
	peakDuration       = 15 * time.Minute
)

// pacer computes the rate of one worker for the writes with [DueHolderCount] retired holders.
//
// Invariant: unless maxRate limits it, a backlog ends within the 20 minutes that the threat model assumes, for
// any number of nodes, secrets and versions. A false count only accelerates refreshes that are due.
type pacer struct {
	maxRate float64
	// peakCount is the largest backlog since the base rate last sufficed.
	peakCount float64
}

// updateRate returns the refreshes per second for ownedCount of nodeCount nodes, which have dueCount writes.
// A maxRate above backlogClusterRate replaces that.
func (p *pacer) updateRate(dueCount float64, ownedCount, nodeCount int) float64 {
	share := float64(ownedCount) / float64(nodeCount)
	baseRate := max(share*minClusterRate, secretsPerNodeSecond*float64(ownedCount))
	backlogRate := dueCount / backlogDuration.Seconds()
	if backlogRate <= baseRate {
		p.peakCount = 0
		return min(p.maxRate, baseRate)
	}
	p.peakCount = max(p.peakCount, dueCount)
	peakRate := p.peakCount / peakDuration.Seconds()
	return min(p.maxRate, max(baseRate, peakRate, min(backlogRate, share*max(backlogClusterRate, p.maxRate))))
}
