package integration

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// failedRack is the one node of a rack of site 0.
var failedRack = placement.NodeID{Group: 0, Member: 3}

// waitUntilRebuilt waits until the running nodes hold all 28 items of each of secrets.
func (c *cluster) waitUntilRebuilt(secrets secretSet) {
	c.t.Helper()
	c.waitForReport("an item is rebuilt", func(report *status.Report) bool { return report.RebuiltItemCount > 0 })
	values := c.readValues(secrets)
	waitUntil(c.t, "every lost item is rebuilt", func() error { return c.readDisks(c.listRunningNodes()...).checkWholeWrites(values) })
}

// listRackItems returns the slot that failedRack holds of each write of secrets, once every write is whole.
func (c *cluster) listRackItems(secrets secretSet) map[sharing.WriteID]sharing.Slot {
	c.t.Helper()
	values, slots := c.readValues(secrets), map[sharing.WriteID]sharing.Slot{}
	waitUntil(c.t, "every write is whole", func() error { return c.readDisks(c.listNodes()...).checkWholeWrites(values) })
	for path, value := range values {
		layout := c.getLayout(path)
		if stripe, isPrimary := layout.FindStripe(failedRack.Group); isPrimary {
			if position := layout.Positions[stripe].FindPosition(failedRack.Member); position < placement.SlotsPerStripe {
				slots[value.WriteID] = sharing.Slot(position)
			}
		}
	}
	require.NotEmpty(c.t, slots)
	return slots
}

// verifyThreeHelpers requires a logged repair of each of lostSlots, and 3 helpers in every one. The
// counters cannot show that: they include writes that three late homes missed, which may need 4.
func (c *cluster) verifyThreeHelpers(lostSlots map[sharing.WriteID]sharing.Slot) {
	c.t.Helper()
	unlogged := maps.Clone(lostSlots)
	waitUntil(c.t, "the repair of each lost item is logged", func() error {
		c.visitLogRecords(func(header *msglog.Header, record *msglog.Record) {
			spec, target := &record.RepairCommit.Spec, header.Owner.Node
			if slot, isLost := lostSlots[spec.WriteID]; isLost && spec.TargetSlot == slot && target.Group == failedRack.Group && target != failedRack {
				require.Len(c.t, spec.Helpers, 3)
				delete(unlogged, spec.WriteID)
			}
		})
		if len(unlogged) > 0 {
			return fmt.Errorf("%d of %d repairs are not logged", len(unlogged), len(lostSlots))
		}
		return nil
	})
}

func TestRackLossUnderLoad(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 300, smallSecretSize)
		lostSlots := c.listRackItems(secrets)
		load := c.startLoad(c.client, c.openSiteClient(0))

		c.destroyNodes(failedRack)
		load.waitForProgress()
		c.waitUntilRebuilt(secrets)
		load.waitForProgress()
		load.verifyHistories(secrets)

		c.verifyThreeHelpers(lostSlots)
		report := c.getReport()
		if report.Groups[0].RebuiltFromThreeCount < uint64(len(lostSlots)) || report.DigestMismatchCount != 0 {
			t.Errorf("counters are %+v, expected at least %d items from 3 helpers and no mismatch", report.Counters, len(lostSlots))
		}
		if report.RepairBytesInSite == 0 || report.RepairBytesBetweenSites != 0 {
			t.Errorf("repair sent %d bytes inside sites and %d between them, expected none between", report.RepairBytesInSite, report.RepairBytesBetweenSites)
		}
		// With two sites gone, most reads need the rebuilt shares.
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.verifySecrets(c.client, secrets)
	})
}

func TestReplacementRefillsItselfAndSparesAreReleased(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 100, smallSecretSize)
		c.destroyNodes(failedRack)
		duringOutage := generateSecrets("outage", 50, smallSecretSize)
		c.writeSecrets(c.client, duringOutage)
		maps.Copy(secrets, duringOutage)
		c.waitUntilRebuilt(secrets)

		c.replaceNode(failedRack)
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)

		predecessor := c.openPool(identity.Peer{Role: identity.RoleNode, Node: failedRack, Incarnation: 1})
		if _, refusal := c.callNode(predecessor, placement.NodeID{}, protocol.TypeRecoverGroup, nil); refusal == nil {
			t.Error("a member served a request of the replaced incarnation")
		}
	})
}

// holdConfirmations stops every repair just before its commit point. It returns
// the delayed confirmations, and all repair exchanges.
func (c *cluster) holdConfirmations() (held, observed *exchangeList) {
	held, observed = new(exchangeList), new(exchangeList)
	c.interceptReplies(func(e *exchange) {
		if e.getType().IsRepair() {
			observed.addExchange(e)
		}
		if e.getType() == protocol.TypeConfirm {
			held.addExchange(e)
		} else {
			e.deliverReply()
		}
	})
	return held, observed
}

func TestHealInMidRepairRejectsOldEpochMessages(t *testing.T) {
	runCluster(t, clusterOptions{hasProxies: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 100, smallSecretSize)
		held, observed := c.holdConfirmations()
		rebuiltCount := c.getReport().Groups[0].RebuiltItemCount
		c.destroyNodes(failedRack)
		waitUntil(t, "a repair reaches its commit point", held.checkNotEmpty)

		minority := listSiteNodes(0)[8:]
		c.setPartitions(c.listAddresses(minority...))
		divided := c.waitForReport("each side has its own epoch", func(report *status.Report) bool {
			nodes := report.Groups[0].Nodes
			return nodes[0].Members.Count() == placement.MinActiveMemberCount && nodes[9].Members.Count() == len(minority)
		}).Groups[0].Nodes
		if divided[0].KeyFingerprint == divided[9].KeyFingerprint {
			t.Fatal("both sides of the partition have the same group key")
		}
		c.setPartitions()
		merged := c.waitUntilServing().Groups[0].Nodes[0]
		if merged.KeyFingerprint == divided[0].KeyFingerprint || merged.KeyFingerprint == divided[9].KeyFingerprint {
			t.Fatal("the merged group reuses the key of one side")
		}

		// Every confirmation is now answered with an old one, the delayed ones arrive,
		// and every old request is sent again. None of that may commit a repair.
		isOld := func(e *exchange) bool { return e.getEnvelope().Epoch.Number < merged.Epoch.Number }
		oldConfirmations := map[[2]placement.NodeID]*exchange{}
		for _, e := range held.listExchanges() {
			if isOld(e) {
				oldConfirmations[[2]placement.NodeID{e.request.Peer.Node, e.receiver}] = e
			}
		}
		var replayed exchangeList
		answerWithOldReply := func(e *exchange) {
			if old := oldConfirmations[[2]placement.NodeID{e.request.Peer.Node, e.receiver}]; e.getType() != protocol.TypeConfirm || isOld(e) {
				e.deliverReply()
			} else if old == nil {
				e.request.Fail("confirmation is withheld")
			} else {
				e.request.Reply(old.reply)
				replayed.addExchange(e)
			}
		}
		c.interceptReplies(answerWithOldReply)
		for _, e := range held.listExchanges() {
			answerWithOldReply(e)
		}
		pools := map[identity.Peer]*transport.Pool{}
		for _, e := range observed.listExchanges() {
			if !isOld(e) || e.receiver == failedRack {
				continue
			}
			if pools[e.request.Peer] == nil {
				pools[e.request.Peer] = c.openPool(e.request.Peer)
			}
			if _, refusal := c.callNode(pools[e.request.Peer], e.receiver, e.getType(), e.request.Body); refusal == nil {
				t.Fatalf("node %v served a replayed request of type %d from epoch %v", e.receiver, e.getType(), e.getEnvelope().Epoch)
			}
		}
		waitUntil(t, "a new repair receives an old confirmation", replayed.checkNotEmpty)
		if count := c.getReport().Groups[0].RebuiltItemCount; count > rebuiltCount {
			t.Fatalf("%d items were rebuilt without a confirmation in the active epoch", count-rebuiltCount)
		}

		c.endInterception()
		c.replaceNode(failedRack)
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}

func TestRewriteOrDeleteDuringRepair(t *testing.T) {
	runCluster(t, clusterOptions{hasProxies: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 60, smallSecretSize)
		held, _ := c.holdConfirmations()
		c.replaceNode(failedRack)
		waitUntil(t, "a repair reaches its commit point", held.checkNotEmpty)

		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)
		// The repairs commit after the nodes have erased the old versions.
		values := c.readValues(secrets)
		waitUntil(t, "the old versions are erased", func() error { return c.readDisks(listSiteNodes(0)...).checkNoOtherWrites(values) })
		c.endInterception()
		held.deliverReplies()

		c.verifySecrets(c.client, secrets)
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}

// findCoveringHelpers returns two slots, one of which is a helper in every repair of target.
func findCoveringHelpers(t *testing.T, stripe int, target sharing.Slot) sharing.SlotSet {
	others := sharing.SlotSet(1<<placement.SlotsPerStripe-1) &^ sharing.SlotSet(0).Add(target)
	for candidate := range others + 1 {
		isCovering := candidate.Count() == 2 && !candidate.Contains(target)
		for preference := range uint32(64) {
			helpers, _ := sharing.ChooseHelpers(stripe, target, others, preference)
			isCovering = isCovering && helpers&candidate != 0
		}
		if isCovering {
			return candidate
		}
	}
	t.Fatalf("no two slots cover the repair equations of slot %d", target)
	return 0
}

// HDFS-15240: the reply to a timed-out request became the input of a later reconstruction.
func TestLateRepairReplyIsNeverStored(t *testing.T) {
	runCluster(t, clusterOptions{hasProxies: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		layout := c.getLayout(secrets.listPaths()[0])
		stripe, _ := layout.FindStripe(0)
		lateSlots, target := findCoveringHelpers(t, stripe, 0), layout.GetNode(stripe, 0)

		// A late helper's first reply in an epoch misses its request, and answers all later ones.
		type replySource struct {
			helper placement.NodeID
			epoch  placement.Epoch
		}
		var firstReplies sync.Map
		var late exchangeList
		c.interceptReplies(func(e *exchange) {
			if slot := sharing.Slot(layout.Positions[stripe].FindPosition(e.receiver.Member)); e.getType() != protocol.TypeContribute || !lateSlots.Contains(slot) {
				e.deliverReply()
			} else if first, isRepeated := firstReplies.LoadOrStore(replySource{e.receiver, e.getEnvelope().Epoch}, e.reply); isRepeated {
				e.request.Reply(first.([]byte))
			} else {
				late.addExchange(e)
			}
		})
		c.replaceNode(target)
		report := c.waitForReport("the target discards a sum", func(report *status.Report) bool { return report.DigestMismatchCount > 0 })
		if node := report.Groups[0].Nodes[target.Member]; node.ItemCount != 0 || node.RebuiltItemCount != 0 {
			t.Fatalf("the target has %d items after sums with a late term, expected none", node.ItemCount)
		}

		c.endInterception()
		c.waitUntilSettled(secrets)
		late.deliverReplies()
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}

// Ceph's mClock scheduler did not throttle the recovery reads at their sources.
func TestRepairBudgetHoldsAtSources(t *testing.T) {
	const (
		bytesPerSecond = 1 << 20
		// burstTime is the budget that the members may use ahead of time.
		burstTime = 2 * time.Second
	)
	runClusterForEachFormat(t, clusterOptions{hasProxies: true, repairBytesPerSecond: bytesPerSecond}, func(t *testing.T, c *cluster, secretFactor int) {
		secrets := c.createSecrets("accounts", 200*secretFactor, 16<<10)
		load := c.startLoad(c.client)

		var mutex sync.Mutex
		var startTime time.Time
		var sentBytes int
		var violation error
		c.interceptReplies(func(e *exchange) {
			if e.getType() == protocol.TypeContribute {
				mutex.Lock()
				if startTime.IsZero() {
					startTime = time.Now()
				}
				elapsed := time.Since(startTime)
				if sentBytes += len(e.reply); float64(sentBytes) > (elapsed+burstTime).Seconds()*bytesPerSecond {
					violation = fmt.Errorf("helpers sent %d bytes in %v with a budget of %d bytes per second", sentBytes, elapsed, bytesPerSecond)
				}
				mutex.Unlock()
			}
			e.deliverReply()
		})
		// Reading the secrets during the repair would rebuild them outside the budget.
		values := c.readValues(secrets)
		c.destroyNodes(failedRack)
		load.waitForProgress()
		waitUntil(t, "every lost item is rebuilt", func() error { return c.readDisks(c.listRunningNodes()...).checkWholeWrites(values) })
		load.verifyHistories(secrets)

		mutex.Lock()
		defer mutex.Unlock()
		if sentBytes < 2*int(burstTime.Seconds())*bytesPerSecond {
			violation = errors.Join(violation, fmt.Errorf("helpers sent %d bytes, too few to exceed the burst", sentBytes))
		}
		require.NoError(t, violation)
	})
}

func TestPartitionedGroupMergesUnderOneKey(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(_ *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 30, smallSecretSize)
		load := c.startLoad(c.openSiteClient(1))
		members := listSiteNodes(0)
		for _, componentSize := range []int{5, 1} {
			var components [][]netip.Addr
			for component := range slices.Chunk(members, componentSize) {
				components = append(components, c.listAddresses(component...))
			}
			c.setPartitions(components...)
			c.waitForReport("each component has its own key", func(report *status.Report) bool {
				memberCounts := map[[8]byte]int{}
				for _, node := range report.Groups[0].Nodes {
					if node.Members.Count() != componentSize {
						return false
					}
					memberCounts[node.KeyFingerprint]++
				}
				return len(memberCounts) == len(components)
			})
			load.waitForProgress()
			c.setPartitions()
			c.waitUntilServing()
		}
		load.verifyHistories(secrets)
		c.waitUntilHealthy()
		c.verifySecrets(c.client, secrets)
	})
}
