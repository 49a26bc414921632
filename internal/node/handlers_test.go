package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/replica/replicatest"
	"sharevault/internal/timing"
	"sharevault/internal/transport"
)

// Any node may send background requests, and 1,024 of the largest would occupy 8 GiB.
func TestBackgroundRequestsHaveBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clusterMap := placement.NewLiveMap(replicatest.NewMap(t, placement.StripeCount))
		n := newNode(clusterMap, identity.Peer{}, slog.New(slog.DiscardHandler), timing.System, 1)
		n.ctx = t.Context()
		body := make([]byte, transport.MaxBodySize)
		// The second round shows that finished and refused requests release their bytes.
		for range 2 {
			mayFinish, refusalCount := make(chan struct{}), 0
			for range maxTaskCount {
				request := transport.NewLocalRequest(func([]byte, bool) { refusalCount++ })
				request.Body = body
				n.startTask(request, func(context.Context) (reply codec.Message, err error) {
					<-mayFinish
					return reply, err
				})
			}
			close(mayFinish)
			synctest.Wait()
			require.Equal(t, 256<<20, (maxTaskCount-refusalCount)*len(body))
		}
	})
}
