package rebalance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

// newLiedToRunner scans nodes without keys. falsifyReply changes each reply of liars in group 0.
func newLiedToRunner(t *testing.T, liars placement.MemberSet, falsifyReply func(*ScanRequest, *ScanReply)) *runner {
	current := replicatest.NewMap(t, placement.StripeCount)
	r := &runner{Session: &Session{current: current, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(current)}}}
	r.StallTimeout = time.Minute
	r.call = func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		*reply.(*ScanReply) = ScanReply{MapVersion: current.Version, Next: request.(*ScanRequest).Span.End}
		if node.Group == 0 && liars.Contains(node.Member) {
			falsifyReply(request.(*ScanRequest), reply.(*ScanReply))
		}
		return nil
	}
	return r
}

// moveSecretsWithLiar moves no secrets, while falsifyReply changes each reply of node 0/0.
func moveSecretsWithLiar(t *testing.T, falsifyReply func(*ScanRequest, *ScanReply)) error {
	return newLiedToRunner(t, 1, falsifyReply).moveSecrets(t.Context(), listAllRanges(), waitForOtherMoves)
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

func TestFalseTransitsOfOneNodeDelayAMoveBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, transitCount := time.Now(), 1000
		require.NoError(t, moveSecretsWithLiar(t, func(request *ScanRequest, reply *ScanReply) {
			transitCount-- // A falling count must not pass for progress.
			for index := range keyscan.Position(transitCount) {
				reply.Transits = append(reply.Transits, Transit{Position: request.Span.Start + index})
			}
		}))
		require.Less(t, time.Since(startTime), 4*minBlockTimeout)
	})
}

func TestTransitThatTwoMembersReportHoldsUpAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiedToRunner(t, 0b11, func(_ *ScanRequest, reply *ScanReply) { reply.Transits = []Transit{{}} })
		require.ErrorIs(t, r.moveSecrets(t.Context(), listAllRanges(), waitForOtherMoves), ErrStalled)
	})
}

func TestOneNodeCannotKeepARetainedVersionFromBeingPostponed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiedToRunner(t, 0b111, func(_ *ScanRequest, reply *ScanReply) { reply.Transits = []Transit{{IsRetained: true}} })
		call := r.call
		r.call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			err := call(ctx, node, request, reply)
			if node == (placement.NodeID{}) {
				reply.(*ScanReply).Transits = []Transit{{}}
			}
			return err
		}
		require.NoError(t, r.moveSecrets(t.Context(), listAllRanges(), waitOfRetainedVersion))
		require.Equal(t, 1, r.report.PostponedKeyCount)
	})
}

func TestInventedPathsOfOneNodeGetFewBallots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pageCount, ballotCount atomic.Int64
		var r *runner
		r = newLiedToRunner(t, 1, func(request *ScanRequest, reply *ScanReply) {
			page := pageCount.Add(1)
			for index := range 20 * maxFruitlessWriteCount {
				path := fmt.Sprint(page, "/", index)
				if key := r.current.HashPath(path); request.Span.GetRangeFraction(key.GetRange()) == 1 &&
					slices.Contains(request.Span.Ranges, key.GetRange()) {
					reply.Entries = append(reply.Entries, Entry{Path: path})
				}
			}
		})
		r.throttle = bulk.NewThrottle(bulk.Limits{Concurrency: 1})
		r.isReachable = func(placement.NodeID) bool { return true }
		r.submit = func(context.Context, placement.NodeID, string, register.Command) (*register.State, error) {
			ballotCount.Add(1)
			return new(register.State), nil
		}
		require.NoError(t, r.moveSecrets(t.Context(), listAllRanges(), waitForOtherMoves))
		require.Positive(t, ballotCount.Load())
		require.LessOrEqual(t, ballotCount.Load(), pageCount.Load()*maxFruitlessWriteCount)
	})
}

func TestUndecidedWriteOfOneNodeHoldsUpAMoveWhileItsBallotFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiedToRunner(t, 1, func(_ *ScanRequest, reply *ScanReply) { reply.Entries = []Entry{{Path: "a"}} })
		r.throttle = bulk.NewThrottle(bulk.Limits{Concurrency: 1})
		r.isReachable = func(placement.NodeID) bool { return true }
		r.submit = func(context.Context, placement.NodeID, string, register.Command) (*register.State, error) {
			return nil, errBallotFailed
		}
		require.ErrorIs(t, r.moveSecrets(t.Context(), listAllRanges(), waitForOtherMoves), ErrStalled)
	})
}
