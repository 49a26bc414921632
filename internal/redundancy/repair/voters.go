package repair

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// groupedKeyCount bounds the keys of one priority that [queue.groupByVoters] reorders.
const groupedKeyCount = 8192

// VoterGroups holds the primary groups of a key in ascending order. Concurrent ballots of keys with equal
// VoterGroups share their packets and syncs.
type VoterGroups [placement.StripeCount]placement.GroupID

// NewVoterGroups returns the voters of a key with primaries.
func NewVoterGroups(primaries [placement.StripeCount]placement.GroupID) VoterGroups {
	slices.Sort(primaries[:])
	return primaries
}

// groupByVoters makes the next keys that are due at now adjacent if they have equal voters. Each set of voters keeps
// the turn of its first key.
func (q *queue) groupByVoters(now time.Time, clusterMap *placement.Map) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseRetries(now)
	for _, ready := range q.ready {
		var order []VoterGroups
		keysByVoters := map[VoterGroups][]stripeID{}
		for _, id := range ready[:min(len(ready), groupedKeyCount)] {
			voters := NewVoterGroups(clusterMap.GetPrimaries(id.Key))
			if keysByVoters[voters] == nil {
				order = append(order, voters)
			}
			keysByVoters[voters] = append(keysByVoters[voters], id)
		}
		for _, voters := range order {
			ready = ready[copy(ready, keysByVoters[voters]):]
		}
	}
}
