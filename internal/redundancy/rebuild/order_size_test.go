package rebuild

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestOrderOfAWorkerExceedsTheRequestLimitInALargeCluster(t *testing.T) {
	// A node closes the connection of a client whose request is larger.
	const maxClientBodySize = 256 << 10
	c := newMemoryClusterOfSize(t, 12, 7)
	for index := 0; len(c.writes) < 2*maxTaskCount; index++ {
		path := fmt.Sprint(index)
		if stripe, isPrimary := c.clusterMap.FindStripe(c.clusterMap.HashPath(path), 0); isPrimary {
			c.removeItems(c.writeSecret(path, 1), stripe, sharing.SlotSet(0).Add(0).Add(1).Add(2).Add(3))
		}
	}
	countStoredItems := func() (itemCount uint64) {
		for _, service := range c.services {
			_, automaticCount := service.GetStoredCounts()
			itemCount += automaticCount
		}
		return itemCount
	}
	largestSize := 0
	c.intercept = func(call exchange) error {
		if call.sender.Role != identity.RoleClient || call.reply != nil {
			return nil
		}
		size := len(codec.Encode(call.request))
		if largestSize = max(largestSize, size); size > maxClientBodySize {
			return io.EOF
		}
		return nil
	}
	c.newWorker(DefaultWorkerBytesPerSecond).runRound(t.Context(), 0)
	storedCount := countStoredItems()
	knownbugtest.ExpectSymptom(t, "automatic-rebuild-order-exceeds-client-limit", largestSize > maxClientBodySize && storedCount == 0,
		"the largest request has %d bytes, and the round stored %d items", largestSize, storedCount)

	// An order for one stripe has few participants.
	for key := range c.writes {
		if len(c.writes) > 1 {
			delete(c.writes, key)
		}
	}
	c.newWorker(DefaultWorkerBytesPerSecond).runRound(t.Context(), 0)
	require.Positive(t, countStoredItems(), "items of a small order")
}
