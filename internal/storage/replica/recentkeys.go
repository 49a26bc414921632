package replica

import (
	"maps"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// recentKeys holds the time of the last event of each key, and is safe for concurrent use.
type recentKeys struct {
	mutex sync.Mutex
	times map[placement.KeyID]time.Duration
}

func (d *recentKeys) addKey(key placement.KeyID, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.times == nil {
		d.times = map[placement.KeyID]time.Duration{}
	}
	d.times[key] = now
}

// takeKeys returns all entries, and forgets those before limit.
func (d *recentKeys) takeKeys(limit time.Duration) map[placement.KeyID]time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	taken := maps.Clone(d.times)
	maps.DeleteFunc(d.times, func(_ placement.KeyID, addedAt time.Duration) bool { return addedAt < limit })
	if len(d.times) == 0 {
		d.times = nil
	}
	return taken
}
