package retirement

import (
	"errors"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

// damageDelay is the time for which a worker remembers that a stripe of a group is beyond local repair.
const damageDelay = 30 * time.Second

// damageTracker finds the groups that await a rebuild. All their stripes beyond local repair have the highest
// priority, and each attempt on one loads the nodes that the rebuild needs. The zero value is empty. It is safe for
// concurrent use.
//
// Invariant: in each damageDelay, a worker takes about one page of such writes from each of its nodes. A write that
// can be refreshed is delayed only if it has a stripe in that group, and over [DueHolderCount] retired holders.
type damageTracker struct {
	mutex    sync.Mutex
	failures map[placement.GroupID]groupFailures
}

// groupFailures counts the failures since firstAt.
type groupFailures struct {
	firstAt time.Time
	count   int
}

func (d *damageTracker) recordFailure(err error) {
	missing, isMissing := errors.AsType[*refresh.MissingItemsError](err)
	if !isMissing || missing.FoundCount >= placement.SharesPerStripe {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failures == nil {
		d.failures = map[placement.GroupID]groupFailures{}
	}
	failures := d.failures[missing.Group]
	if time.Since(failures.firstAt) >= damageDelay {
		failures = groupFailures{firstAt: time.Now()}
	}
	failures.count++
	d.failures[missing.Group] = failures
}

// listDamagedGroups omits the groups with less than a page of failures, so that a few lost writes delay no others.
func (d *damageTracker) listDamagedGroups() (groups []placement.GroupID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for group, failures := range d.failures {
		if failures.count >= pageWriteCount && time.Since(failures.firstAt) < damageDelay {
			groups = append(groups, group)
		}
	}
	return groups
}
