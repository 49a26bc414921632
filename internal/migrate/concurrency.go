package migrate

import (
	"slices"
	"time"
)

// Bounds of [Limits.Concurrency].
const (
	MinDefaultConcurrency = 128
	MaxConcurrency        = 4096
)

// The time of one secret, in round trips to a distant site. An import has the two rounds of a
// write, and two reads from nearer sites.
const (
	ImportRoundTripCount = 3
	ExportRoundTripCount = 1
)

// secretsPerNodeSecond imports 40 million secrets into 600 nodes in 37 minutes. See journal/import-export.md.
const secretsPerNodeSecond = 30

// GetDefaultConcurrency returns the number of secrets in progress that gives every node the same
// load in a cluster of any size and distance. roundTrips has an element for each reachable node.
func GetDefaultConcurrency(roundTrips []time.Duration, roundTripCount int) int {
	if len(roundTrips) == 0 {
		return MinDefaultConcurrency
	}
	// The 80th percentile is a distant site, but no single slow node or site.
	distant := slices.Sorted(slices.Values(roundTrips))[len(roundTrips)*4/5]
	concurrency := float64(secretsPerNodeSecond*len(roundTrips)*roundTripCount) * distant.Seconds()
	return min(max(int(concurrency), MinDefaultConcurrency), MaxConcurrency)
}
