package integration

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func (c *cluster) measureLogSize(id placement.NodeID) (byteCount int64) {
	segments, err := msglog.ListSegments(c.nodes[id].settings.DataDirectory)
	require.NoError(c.t, err)
	for _, segment := range segments {
		info, err := os.Stat(segment.File)
		require.NoError(c.t, err)
		byteCount += info.Size()
	}
	return byteCount
}

// The receiver refuses each item, and logs it all the same. Only the liar's concurrency bounds the rate.
func TestRefusedItemsOfOneNodeGrowTheLogOfAnotherWithoutALimit(t *testing.T) {
	const senderCount, itemsPerSender = 64, 500
	// A node logs 1.4 GB a day under the design load.
	const designBytesPerSecond, syncTime = 16_000, 10 * time.Second
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		receiver, pool := placement.NodeID{}, c.openPool(getNodePeer(getLiar(1)))
		time.Sleep(syncTime)
		initialSize, startTime := c.measureLogSize(receiver), time.Now()
		var senders sync.WaitGroup
		for range senderCount {
			request := c.createStoreRequest("invented", 0, 0)
			senders.Go(func() {
				for index := range itemsPerSender {
					request.Item.WriteID[0], request.Item.WriteID[1] = byte(index), byte(index>>8)
					reply, err := pool.Call(t.Context(), receiver, uint8(protocol.TypeStore), transport.PriorityClient, codec.Encode(request))
					var vote register.Vote
					assert.False(t, err == nil && codec.Decode(reply, &vote) == nil && vote.IsReady, "the receiver stored an item")
				}
			})
		}
		senders.Wait()
		duration := time.Since(startTime)
		time.Sleep(syncTime)
		require.Empty(t, c.readDisks(receiver).items)
		addedSize := c.measureLogSize(receiver) - initialSize
		knownbugtest.ExpectSymptom(t, "k32-liar-stalls-and-exhausts", float64(addedSize) > 50*designBytesPerSecond*duration.Seconds(),
			"%d refused items added %d bytes to the log in %v", senderCount*itemsPerSender, addedSize, duration)
	})
}
