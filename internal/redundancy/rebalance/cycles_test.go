package rebalance

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

const cyclicPath = "accounts/1"

// newLostCycleRunner returns a runner in which each scan records one secret: the removed group 0 holds its
// stripe 0, whose target holds stripe 1. The target of stripe 1 is in the site of group 0.
func newLostCycleRunner(t *testing.T, siteCount int) *runner {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 0}, {Site: siteCount - 1}}
	initial, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, siteCount), groups)
	require.NoError(t, err)
	current := initial.CreateSuccessor()
	current.Groups[0].State = placement.GroupRemoved
	current.Ranges = slices.Repeat([][placement.StripeCount]placement.GroupID{{1, 4, 2, 3}}, placement.RangeCount)
	value := register.Value{Version: 1, Locations: register.GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3})}
	r := &runner{Session: &Session{current: current, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(current)}}}
	r.StallTimeout, r.BatchRangeCount = time.Minute, 1
	r.call = func(_ context.Context, _ placement.NodeID, request protocol.Request, reply codec.Message) error {
		r.recordCycle(cyclicPath, &value)
		*reply.(*ScanReply) = ScanReply{MapVersion: current.Version, Next: request.(*ScanRequest).Span.End}
		return nil
	}
	return r
}

func TestLostStripeOfACycleMovesToAFifthSite(t *testing.T) {
	r := newLostCycleRunner(t, 5)
	cycleBreaks, err := r.moveLostStripes(t.Context())
	require.NoError(t, err)
	require.Equal(t, []placement.PlannedMove{{Range: r.current.HashPath(cyclicPath).GetRange(), From: 1, To: 5}}, cycleBreaks)
}

func TestLostStripeOfACycleIsNotRebuiltWithoutAFifthSite(t *testing.T) {
	r := newLostCycleRunner(t, 4)
	cycleBreaks, err := r.moveLostStripes(t.Context())
	require.NoError(t, err)
	_, err = r.moveRemainingSecrets(t.Context())
	require.ErrorContains(t, err, cyclicPath)
	require.ErrorContains(t, err, "destroy its earlier versions", "a put alone retains the blocked write")
	isRefused := len(cycleBreaks) == 0 && err != nil && strings.Contains(err.Error(), "no further site can take one")
	knownbugtest.ExpectSymptom(t, "cycle-without-fifth-site-fails-rebalance", isRefused, "the moves are %v, and the error is %v", cycleBreaks, err)
}
