package lease

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

func TestConnectionsPrecedeALeaseOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dialedAt := newTestCluster(referenceTopology, 0), map[placement.NodeID]time.Time{}
		c.disk.number = 1
		c.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			for other, otherTime := range dialedAt {
				require.NotEqual(t, otherTime, time.Now(), "%v and %v are dialed at once", node, other)
			}
			dialedAt[node] = time.Now()
			return c.callNode(ctx, node, request, reply)
		}
		c.OpenConnections(t.Context(), time.Second)
		for node := range dialedAt {
			require.Zero(t, c.numbers[node], "the lease that %v has recorded", node)
		}

		c.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			require.Contains(t, dialedAt, node)
			return c.callNode(ctx, node, request, reply)
		}
		require.NoError(t, c.openLease(t))
	})
}
