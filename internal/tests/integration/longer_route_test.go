package integration

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// countRefusedPuts starts putCount puts of new paths, 50 in a second, each with 3 reads. It counts the puts that are
// refused for overload.
func (c *cluster) countRefusedPuts(vault *client.Client, prefix string, putCount int) int {
	var requests sync.WaitGroup
	var refusedCount atomic.Int64
	for index := range putCount {
		value := generateValue(smallSecretSize)
		requests.Go(func() {
			if _, err := vault.Put(c.t.Context(), fmt.Sprint(prefix, "/", index), value); errors.Is(err, client.ErrOverloaded) {
				refusedCount.Add(1)
			}
		})
		for read := range 3 {
			// The path is absent, and only the delay of the replies matters.
			requests.Go(func() { _, _ = vault.Get(c.t.Context(), fmt.Sprint("absent/", index, "/", read)) })
		}
		time.Sleep(time.Second / 50)
	}
	requests.Wait()
	return int(refusedCount.Load())
}

// Work takes no virtual time, so the cluster has no queue. The control is a client that connects over the longer route.
func TestLongerRouteRefusesTheWritesOfAnIdleCluster(t *testing.T) {
	const putCount = 300
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		vault := c.openSiteClient(0)
		vault.Connect(t.Context())
		require.Zero(t, c.countRefusedPuts(vault, "before", putCount/5))
		c.network.SetDelay(func(source, _ netip.Addr) time.Duration {
			if source == c.block.GetSiteClientAddress(0) {
				return 300 * time.Millisecond
			}
			return 0
		})
		refusedCount := c.countRefusedPuts(vault, "after", putCount)
		knownbugtest.ExpectSymptom(t, "k16-collapse-under-overload", refusedCount > putCount/4,
			"%d of %d puts were refused for overload", refusedCount, putCount)

		vault = c.openSiteClient(0)
		vault.Connect(t.Context())
		require.Zero(t, c.countRefusedPuts(vault, "control", putCount))
	})
}
