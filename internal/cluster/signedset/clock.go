package signedset

import (
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// maxSiteSkew is the difference between the clocks of two sites up to which they agree.
const maxSiteSkew = time.Second

// Clock compares the local clock with those that the nodes have reported in one read. The zero value has only the
// local clock.
type Clock struct {
	// QuorumTime is a wall time that the clocks of every answering site have reached.
	QuorumTime time.Time
	// The two medians of the sites' times are equal for an odd number of sites. At the local time measuredAt, each
	// had advanced by at most readDuration.
	lowerMedian, upperMedian, measuredAt time.Time
	readDuration                         time.Duration
}

// TimeRange holds the present unless both the local clock and the median of the sites' clocks are wrong.
// Its ends are equal while those agree. It spans both medians of an even number of sites: the local clock can share
// the time source of one site, so it breaks no tie.
//
// Invariant: a credential is dated by Earliest and is accepted only if it is valid at Latest, so no single clock
// extends it. It is reported as expired only if it has expired at Earliest.
type TimeRange struct {
	Earliest, Latest time.Time
	// SiteTime is the time that the sites' clocks support. It orders the changes of different hosts.
	SiteTime time.Time
	// LocalSkew is the distance of the local clock from the span of the medians.
	LocalSkew time.Duration
}

// listSiteTimes returns the median time of each site with a read quorum of answers, in ascending order.
func (o *round) listSiteTimes() (siteTimes []time.Time) {
	timesByGroup := map[placement.GroupID][]uint64{}
	for node, received := range o.answers {
		timesByGroup[node.Group] = append(timesByGroup[node.Group], received.unixMilliseconds)
	}
	for _, times := range timesByGroup {
		if slices.Sort(times); len(times) >= ReadMemberCount {
			siteTimes = append(siteTimes, time.UnixMilli(int64(min(times[len(times)/2], math.MaxInt64))))
		}
	}
	slices.SortFunc(siteTimes, time.Time.Compare)
	return siteTimes
}

// newClock takes the sorted times that the sites have read since startedAt, and truncated to milliseconds.
func newClock(siteTimes []time.Time, startedAt time.Time) Clock {
	now := time.Now()
	return Clock{
		QuorumTime: siteTimes[0], measuredAt: now, readDuration: now.Sub(startedAt),
		lowerMedian: siteTimes[(len(siteTimes)-1)/2], upperMedian: siteTimes[len(siteTimes)/2],
	}
}

// GetRange returns the range at now, which is a result of [time.Now]. It advances the sites' time by the monotonic
// clock, so it shows a jump of the local wall clock at once.
func (c *Clock) GetRange(now time.Time) TimeRange {
	wallTime := now.UTC().Round(0)
	result := TimeRange{Earliest: wallTime, Latest: wallTime, SiteTime: wallTime}
	if c.measuredAt.IsZero() {
		return result
	}
	// The nodes truncate their times to milliseconds.
	elapsed, maxAge := now.Sub(c.measuredAt), c.readDuration+time.Millisecond
	lowerMedian, upperMedian := c.lowerMedian.Add(elapsed).UTC(), c.upperMedian.Add(elapsed).UTC()
	if limit := lowerMedian.Add(maxAge); wallTime.After(limit) {
		result.Earliest = limit
	}
	if wallTime.Before(upperMedian) {
		result.Latest = upperMedian
	}
	if limit := upperMedian.Add(maxAge); wallTime.After(limit) {
		result.SiteTime = limit
	} else if wallTime.Before(lowerMedian) {
		result.SiteTime = lowerMedian
	}
	result.LocalSkew = wallTime.Sub(result.SiteTime).Abs()
	// If the sites are split evenly, the earlier time is the harmless version: the next change can exceed it.
	if limit := lowerMedian.Add(c.readDuration + maxSiteSkew); result.SiteTime.After(limit) {
		result.SiteTime = limit
	}
	return result
}
