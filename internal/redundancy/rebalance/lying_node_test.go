package rebalance

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// moveSecretsWithLiar scans nodes without keys. falsifyReply changes each reply of node 0/0.
func moveSecretsWithLiar(t *testing.T, falsifyReply func(*ScanRequest, *ScanReply)) error {
	current := replicatest.NewMap(t, placement.StripeCount)
	r := &runner{Session: &Session{current: current, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(current)}}}
	r.StallTimeout = time.Minute
	r.call = func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		*reply.(*ScanReply) = ScanReply{MapVersion: current.Version, Next: request.(*ScanRequest).Span.End}
		if node == (placement.NodeID{}) {
			falsifyReply(request.(*ScanRequest), reply.(*ScanReply))
		}
		return nil
	}
	return r.moveSecrets(t.Context(), listAllRanges(), waitForOtherMoves)
}

func TestLyingNodeCannotProlongAPassWithPacedPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.NoError(t, moveSecretsWithLiar(t, func(request *ScanRequest, reply *ScanReply) {
			time.Sleep(callTimeout - time.Second)
			reply.Next = request.Span.Start + keyscan.End/placement.RangeCount
		}))
		require.Less(t, time.Since(startTime), 2*time.Minute)
	})
}

func TestLyingNodeStallsAMoveWithAFalseTransit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := moveSecretsWithLiar(t, func(_ *ScanRequest, reply *ScanReply) { reply.Transits = []Transit{{}} })
		knownbugtest.ExpectSymptom(t, "k32-liar-stalls-and-exhausts", errors.Is(err, ErrStalled), "the error is %v", err)
	})
}
