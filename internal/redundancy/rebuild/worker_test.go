package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

type allGroups struct{}

func (allGroups) OwnsGroup(placement.GroupID) bool { return true }

func (c *memoryCluster) issueClient(grants string) *identity.Credentials {
	rights, err := access.ParseRights(grants)
	require.NoError(c.t, err)
	credentials, err := c.authority.Issue(identity.Peer{Role: identity.RoleClient, Rights: rights})
	require.NoError(c.t, err)
	return credentials
}

func (c *memoryCluster) newWorker(bytesPerSecond int64) *worker {
	credentials := c.issueClient(access.GetFullRights().String())
	return &worker{
		WorkerOptions: WorkerOptions{BytesPerSecond: bytesPerSecond}, liveMap: placement.NewLiveMap(c.clusterMap),
		getCredentials: func() *identity.Credentials { return credentials }, call: c.createCaller(credentials.GetPeer()),
		assigned: allGroups{}, isAuditLagging: func() bool { return false }, throttle: newWorkerThrottle(bytesPerSecond),
		logger: slog.New(slog.DiscardHandler),
	}
}

// runRound runs one round of a new worker for the group of stripe 0 of w.
func (c *memoryCluster) runRound(w *write) *Report {
	return c.newWorker(DefaultWorkerBytesPerSecond).runRound(c.t.Context(), w.layout.Primaries[0])
}

// runWorker runs w for duration. It needs a synctest bubble.
func (c *memoryCluster) runWorker(w *worker, duration time.Duration) {
	ctx, cancel := context.WithTimeout(c.t.Context(), duration)
	defer cancel()
	w.serveGroups(ctx)
}

// restoreItems stores slots of stripe 0 of w on their homes.
func (c *memoryCluster) restoreItems(w *write, slots sharing.SlotSet) {
	for slot := range slots.All() {
		require.NoError(c.t, c.replicas[w.layout.GetNode(0, int(slot))].AddRebuiltItem(w.getItem(0, int(slot))))
	}
}

func (c *memoryCluster) stopNode(node placement.NodeID) {
	c.intercept = func(call exchange) error {
		if call.receiver == node {
			return errors.New("node is down")
		}
		return nil
	}
}

func (c *memoryCluster) countRequests() map[protocol.Type]int {
	counts := map[protocol.Type]int{}
	c.intercept = func(call exchange) error {
		if call.reply == nil {
			counts[call.request.GetType()]++
		}
		return nil
	}
	return counts
}

func TestWorkerRebuildsEveryLossWithASurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		writes := map[sharing.SlotSet]*write{}
		for lost := range sharing.AllSlots {
			writes[lost] = c.writeSecret(fmt.Sprint(lost), 1)
			c.removeItems(writes[lost], 0, lost)
		}
		counts := c.countRequests()
		c.runWorker(c.newWorker(DefaultWorkerBytesPerSecond), 2*pollInterval)
		rebuiltCount := 0
		for lost, w := range writes {
			stored := c.getStoredSlots(w, 0)
			require.True(t, sharing.IsDecodable(0, stored), "loss %07b", lost)
			require.Equal(t, sharing.IsDecodable(0, sharing.AllSlots&^lost), stored&lost == 0, "loss %07b", lost)
			rebuiltCount += (stored & lost).Count()
		}
		require.Zero(t, counts[protocol.TypeRebuildList], "scans")
		for _, service := range c.services {
			operatorCount, automaticCount := service.GetStoredCounts()
			require.Zero(t, operatorCount)
			rebuiltCount -= int(automaticCount)
		}
		require.Zero(t, rebuiltCount, "rebuilt items that no node counts")
	})
}

func TestIdleWorkerOnlyPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.removeItems(c.writeSecret("path", 1), 0, 0b11)
		counts := c.countRequests()
		c.runWorker(c.newWorker(DefaultWorkerBytesPerSecond), 5*pollInterval+time.Second)
		require.Equal(t, map[protocol.Type]int{protocol.TypeRebuildLosses: 5 * len(c.services)}, counts)
	})
}

func TestWorkerAwaitsAnAbsentHolder(t *testing.T) {
	for name, position := range map[string]int{"home": 3, "bound spare": placement.GroupSize - 1} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			w := c.writeSecret("path", 1)
			c.removeItems(w, 0, tripleLoss)
			for _, r := range c.replicas {
				r.spareSlots = register.SpareSlots{2: 1 << 3}
			}
			c.stopNode(w.layout.GetNode(0, position))
			checkReasons(t, c.runRound(w), map[Reason]int{ReasonHolderAbsent: 1})
			c.intercept = nil
			require.Equal(t, 1, c.runRound(w).RebuiltStripeCount)
		})
	}
}

func TestWorkerDoesNotAwaitAMemberThatCannotHelp(t *testing.T) {
	for name, position := range map[string]int{"home": 0, "unused spare": placement.GroupSize - 1} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			w := c.writeSecret("path", 1)
			c.removeItems(w, 0, tripleLoss)
			c.stopNode(w.layout.GetNode(0, position))
			require.Equal(t, 1, c.runRound(w).RebuiltStripeCount)
		})
	}
}

// Such a home has a full disk, for example.
func TestWorkerAvoidsAHomeThatCannotStore(t *testing.T) {
	for _, lacksRecord := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newMemoryCluster(t)
			w := c.writeSecret("path", 1)
			c.removeItems(w, 0, tripleLoss)
			home := w.layout.GetNode(0, 3)
			if lacksRecord {
				clear(c.replicas[home].records)
			} else {
				c.services[home].IsActive = func() bool { return false }
			}
			// Each round picks that home with a probability of at most 2/3.
			for round := 0; round < 100 && !sharing.IsDecodable(0, c.getStoredSlots(w, 0)); round++ {
				c.runRound(w)
			}
			require.True(t, sharing.IsDecodable(0, c.getStoredSlots(w, 0)), "home lacks the record: %v", lacksRecord)
		})
	}
}

func TestClaimOfOneNodeStartsNoRebuild(t *testing.T) {
	c := newMemoryCluster(t)
	w, orderCount := c.writeSecret("path", 1), 0
	c.removeItems(w, 0, 1<<5)
	c.intercept = func(call exchange) error {
		if call.request.GetType() == protocol.TypeRebuildOpen {
			orderCount++
		}
		if call.receiver != w.layout.GetNode(0, 3) {
			return nil
		}
		switch reply := call.reply.(type) {
		case *Losses:
			reply.Keys, reply.StripeCount = []placement.KeyID{w.Key, w.Key, {1}}, 3
		case *Inventory:
			reply.Entries[0].Slots, reply.Entries[0].Item = 0, nil
		}
		return nil
	}
	checkReasons(t, c.runRound(w), map[Reason]int{ReasonLocalRepair: 1})
	require.Zero(t, orderCount)
}

func TestWorkerLeavesAWholeSiteToTheOperator(t *testing.T) {
	c := newMemoryCluster(t)
	writes := c.writeLostStripes(2 * siteLossDivisor)
	checkReasons(t, c.runRound(writes[0]), map[Reason]int{ReasonNeedsOperator: len(writes)})

	for _, w := range writes[2:] {
		c.restoreItems(w, sharing.AllSlots)
	}
	c.intercept = func(call exchange) error {
		if losses, isLosses := call.reply.(*Losses); isLosses {
			losses.IsScanComplete = call.receiver.Member != 0
		}
		return nil
	}
	checkReasons(t, c.runRound(writes[0]), map[Reason]int{ReasonNeedsOperator: 2})
	c.intercept = nil
	require.Equal(t, 2, c.runRound(writes[0]).RebuiltStripeCount)
	require.Equal(t, sharing.AllSlots, c.getStoredSlots(writes[0], 0))
}

func TestFalseItemCountHidesNoSiteLoss(t *testing.T) {
	c := newMemoryCluster(t)
	writes := c.writeLostStripes(2 * siteLossDivisor)
	c.restoreItems(writes[0], sharing.AllSlots)
	c.intercept = func(call exchange) error {
		if losses, isLosses := call.reply.(*Losses); isLosses && call.receiver.Member == 0 {
			losses.ItemCount = 1 << 40
		}
		return nil
	}
	checkReasons(t, c.runRound(writes[0]), map[Reason]int{ReasonNeedsOperator: len(writes) - 1})
}

// Stripe 1 is lost too, so only the digests of the handoff group can verify a sum over the other 8 shares.
func TestSurvivorsOfAHandoffVerifyItsRebuild(t *testing.T) {
	for _, hasFalseDigest := range []bool{false, true} {
		for _, survivors := range []sharing.SlotSet{1, sharing.AllSlots &^ tripleLoss} {
			c := newMemoryCluster(t)
			w := c.writeSecret("path", 1)
			c.removeItems(w, 0, sharing.AllSlots)
			c.removeItems(w, 1, sharing.AllSlots)
			for slot := range survivors.All() {
				item := w.getItem(0, int(slot))
				if hasFalseDigest {
					item.Digests[placement.SlotsPerStripe-1][0]++
				}
				require.NoError(t, c.replicas[c.getHandoffHome(w, int(slot))].AddRebuiltItem(item))
			}
			c.commitHandoff(w, 0, c.getHandoffHome(w, 0).Group)
			c.runPass(defaultOptions)
			expected := sharing.AllSlots
			if hasFalseDigest {
				expected = 0
			}
			require.Equal(t, expected, c.getStoredSlots(w, 0), "survivors %07b", survivors)
		}
	}
}

func TestWorkerRebuildsNothingUnverified(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeLostStripes(siteLossDivisor)[0]
	for _, other := range c.writes {
		c.restoreItems(other, sharing.AllSlots)
	}
	c.removeItems(w, 0, sharing.AllSlots)
	c.removeItems(w, 1, sharing.AllSlots)
	c.removeSubstitutes(w)
	checkReasons(t, c.runRound(w), map[Reason]int{ReasonUnverifiable: 1})

	// The nodes refuse such an order too.
	credentials, options := c.newWorker(1).getCredentials(), Options{AllowsUnverified: true}
	call := c.createCaller(credentials.GetPeer())
	r := newRebuilder(options, c.clusterMap, credentials, call, newWorkerThrottle(maxBatchBytes))
	views := r.describeKeys(t.Context(), slices.Collect(c.clusterMap.AllNodes()), []*keyView{{key: w.Key, latest: &Entry{
		Value: c.replicas[placement.NodeID{}].records[w.Key].Committed.State.Value,
	}}})
	r.runTasks(t.Context(), []*plannedTask{r.planKey(views[w.Key], views[w.Key])[0].task})
	require.Contains(t, r.report.LastError, "needs the role operator")
	require.Zero(t, c.getStoredSlots(w, 0))
}

func TestClientWithoutAllRightsOrdersNothing(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, tripleLoss)
	for _, grants := range []string{"read+write:*", "write+delete:*", "read+write+delete:app"} {
		credentials, restricted := c.issueClient(grants), c.newWorker(DefaultWorkerBytesPerSecond)
		restricted.getCredentials = func() *identity.Credentials { return credentials }
		require.Nil(t, restricted.runRound(t.Context(), w.layout.Primaries[0]), grants)

		call := c.createCaller(credentials.GetPeer())
		for _, request := range []protocol.Request{new(LossesRequest), new(DescribeRequest), new(OpenRequest)} {
			err := call(t.Context(), placement.NodeID{}, request, nil)
			require.ErrorContains(t, err, "a client with all rights", grants)
		}
		err := restricted.call(t.Context(), placement.NodeID{}, SignOrder(credentials, new(Order)), nil)
		require.ErrorContains(t, err, "a client with all rights", grants)
	}
}

func TestWorkerSlowsWhileTheAuditLags(t *testing.T) {
	const stripeCount = 21
	stripeBytes := int64(placement.ShareThreshold * sharing.GetItemSize(secretSize))
	for isLagging, expectedDuration := range map[bool]time.Duration{false: 20 * time.Second, true: 200 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newMemoryCluster(t)
			writes := c.writeLostStripes(stripeCount)
			for _, w := range writes {
				c.restoreItems(w, sharing.AllSlots&^tripleLoss)
			}
			// The budget of the first second is available at once.
			w, startTime := c.newWorker(stripeBytes), time.Now()
			w.isAuditLagging = func() bool { return isLagging }
			require.Equal(t, stripeCount, w.runRound(t.Context(), writes[0].layout.Primaries[0]).RebuiltStripeCount)
			require.InDelta(t, expectedDuration, time.Since(startTime), float64(time.Millisecond))
		})
	}
}

func TestAnotherWorkerFinishesAfterADeathAtAnyStep(t *testing.T) {
	steps := []protocol.Type{protocol.TypeRebuildAuthorize, protocol.TypeRebuildSum, protocol.TypeRebuildClose}
	for _, step := range steps {
		c := newMemoryCluster(t)
		w := c.writeSecret("path", 1)
		c.removeItems(w, 0, sharing.AllSlots.Remove(0))
		callCount := 0
		// The worker dies after the first call of step.
		c.intercept = func(call exchange) error {
			if call.reply != nil || call.sender.Role != identity.RoleClient {
				return nil
			}
			if callCount > 0 || call.request.GetType() == step {
				if callCount++; callCount > 1 {
					return errors.New("worker is dead")
				}
			}
			return nil
		}
		require.Zero(t, c.runRound(w).RebuiltStripeCount)
		c.intercept = nil
		require.Equal(t, 1, c.runRound(w).RebuiltStripeCount, "step %d", step)
		require.True(t, sharing.IsDecodable(0, c.getStoredSlots(w, 0)))
	}
}

func TestConcurrentWorkersStoreTheWritersItems(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots.Remove(0))
	var rounds sync.WaitGroup
	for range 3 {
		concurrent := c.newWorker(DefaultWorkerBytesPerSecond)
		rounds.Go(func() { concurrent.runRound(t.Context(), w.layout.Primaries[0]) })
	}
	rounds.Wait()
	require.True(t, sharing.IsDecodable(0, c.getStoredSlots(w, 0)))
}

func TestWorkerYieldsToARunningCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		w := c.writeSecret("path", 1)
		c.runPass(defaultOptions)
		c.removeItems(w, 0, tripleLoss)
		require.Nil(t, c.runRound(w))
		time.Sleep(operatorPrecedence)
		require.Equal(t, 1, c.runRound(w).RebuiltStripeCount)
	})
}

func TestWorkerContinuesBesideTheLongScanOfACommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.otherItemCount = 1_900_000
		w := c.writeSecret("path", 1)
		c.runPass(defaultOptions)
		c.removeItems(w, 0, tripleLoss)
		report := c.runRound(w)
		require.NotNil(t, report)
		require.Equal(t, 1, report.RebuiltStripeCount)
	})
}
