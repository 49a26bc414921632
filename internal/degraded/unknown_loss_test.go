package degraded

import (
	"testing"
	"time"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// Groups 2 and 3 have no items, so the read needs all 4 shares of group 0. The reader knows that the
// homes of slots 0 and 6 are dead, and learns only from a reply that slot 2 is missing too.
func TestFailedDegradedReadLeavesAComputableShareUnused(t *testing.T) {
	c := newCluster(t)
	s := c.addSecret()
	for position := range placement.GroupSize {
		c.getNode(s.getHome(0, position)).isDead = position == 0 || position == 6
		c.getNode(s.getHome(2, position)).lacksItems, c.getNode(s.getHome(3, position)).lacksItems = true, true
	}
	shareHome := c.getNode(s.getHome(0, 2))
	shareHome.isDead = true
	c.readSecret(s, 1)

	shareHome.isDead, shareHome.lacksItems = false, true
	r := c.startRead(s, false)
	c.runFor(5 * time.Second)
	result := r.reader.GetResult()
	knownbugtest.ExpectSymptom(t, "degraded-read-refuses-computable-shares", !result.IsAnswered && result.UnreadableVersion == 1,
		"the read is answered: %t; its unreadable version is %d", result.IsAnswered, result.UnreadableVersion)
}
