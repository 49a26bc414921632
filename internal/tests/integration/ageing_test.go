package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// checkRunningNodesHoldAllItems inspects the disks once. It omits a path whose write a renewal replaces meanwhile.
func (c *cluster) checkRunningNodesHoldAllItems(secrets secretSet) error {
	values := c.readValues(secrets)
	disks := c.readDisks(c.listRunningNodes()...)
	for path, later := range c.readValues(secrets) {
		if later.WriteID != values[path].WriteID {
			delete(values, path)
		}
	}
	return disks.checkWholeWrites(values)
}

// The schedule is that of the ageing script, but no event waits for the cluster. Virtual time omits the
// cost of computation, so the test bounds the delays of detection, repair and renewal, not their throughput.
func TestRepairKeepsUpWithAFixedScheduleOfDeaths(t *testing.T) {
	const (
		deathCount    = 6 // Without renewal, the fourth death of a group finds no spare.
		deathInterval = 8 * time.Second
	)
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 200, smallSecretSize)
		c.startRenewal(getTestPeer(identity.RoleClient))
		random := seedtest.GetRandom(t)
		load := c.startLoad(c.client)
		verifyWholeAfter := func(delay time.Duration, description string) {
			time.Sleep(delay)
			require.NoError(t, c.checkRunningNodesHoldAllItems(secrets), description)
		}
		startTime := time.Now()
		for index := range deathCount {
			var victims []placement.NodeID
			for group := range placement.GroupID(placement.StripeCount) {
				member := placement.MemberIndex(random.IntN(placement.GroupSize))
				victims = append(victims, placement.NodeID{Group: group, Member: member})
			}
			diesAt := startTime.Add(time.Duration(index) * deathInterval)
			c.destroyNodes(victims...)
			verifyWholeAfter(time.Until(diesAt.Add(deathInterval/2)), fmt.Sprint("before replacement ", index))
			c.replaceNodes(victims...)
			verifyWholeAfter(time.Until(diesAt.Add(deathInterval)), fmt.Sprint("after replacement ", index))
		}
		load.verifyNoRefusal(secrets)
		c.verifySecrets(c.client, secrets)
	})
}
