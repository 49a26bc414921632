package rebuild

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// tripleLoss is share 3 with both pieces that contain it.
const tripleLoss sharing.SlotSet = 1<<3 | 1<<5 | 1<<6

func checkReasons(t *testing.T, report *Report, expected map[Reason]int) {
	t.Helper()
	if !maps.Equal(report.IncompleteStripeCounts, expected) {
		t.Fatalf("report = %+v, expected the incomplete stripes %v", report, expected)
	}
}

func TestEveryLossPatternBecomesDecodableWithFewestItems(t *testing.T) {
	c := newMemoryCluster(t)
	writes := map[sharing.SlotSet]*write{}
	for lost := range sharing.AllSlots + 1 {
		writes[lost] = c.writeSecret(fmt.Sprint(lost), 1)
		c.removeItems(writes[lost], int(lost)%placement.StripeCount, lost)
	}
	c.runPass(defaultOptions)
	for lost, w := range writes {
		stripe := uint8(lost) % placement.StripeCount
		stored := c.getStoredSlots(w, int(stripe))
		if !sharing.IsDecodable(int(stripe), stored) {
			t.Errorf("loss %07b: slots %07b are not decodable", lost, stored)
		}
		// Without two survivors, only the home of each slot can confirm its digest.
		isWitnessed := (sharing.AllSlots &^ lost).Count() >= register.WitnessCount
		if !isWitnessed && stored != sharing.AllSlots {
			t.Errorf("loss %07b: slots are %07b, expected all", lost, stored)
		}
		for slot := range (stored & lost).All() {
			if isWitnessed && sharing.IsDecodable(int(stripe), stored.Remove(slot)) {
				t.Errorf("loss %07b: slot %d was rebuilt although local repair can restore it", lost, slot)
			}
		}
	}
	for node, service := range c.services {
		if len(service.sessions) > 0 {
			t.Errorf("node %v keeps %d sessions", node, len(service.sessions))
		}
	}
}

func TestEverySourceIsAbsentFromSomeSum(t *testing.T) {
	for sourceCount, expectedSumCount := range map[int]int{9: 9, 10: 5, 11: 4, 12: 3} {
		var task Task
		for index := range sourceCount {
			task.Sources = append(task.Sources, createSource(uint8(index/4), sharing.Slot(index%4)))
		}
		sums, _ := selectSums(task.Sources)
		for _, source := range task.Sources {
			if len(sums) != expectedSumCount || !slices.ContainsFunc(sums, func(sum []Source) bool { return len(sum) == 8 && !slices.Contains(sum, source) }) {
				t.Errorf("%d sources: sums %v, expected %d of which one omits %v", sourceCount, sums, expectedSumCount, source)
			}
		}
	}
}

// corruptTerms makes helper add the same error to all its terms, which a comparison
// of sums that all have this helper cannot detect.
func (c *memoryCluster) corruptTerms(helper placement.NodeID) {
	c.intercept = func(call exchange) error {
		if reply, isTerms := call.reply.(*Contributions); isTerms && call.receiver == helper {
			for _, term := range reply.Terms {
				term[0] ^= 1
			}
		}
		return nil
	}
}

func TestWrongTermOfAnyHelperIsDetectedWithoutDigests(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots)
	for share := range (placement.StripeCount - 1) * placement.SharesPerStripe {
		c.corruptTerms(w.layout.GetNode(1+share/4, share%4))
		checkReasons(t, c.runPass(defaultOptions), map[Reason]int{ReasonMismatch: 1})
		if stored := c.getStoredSlots(w, 0); stored != 0 {
			t.Fatalf("slots %07b were stored despite a wrong term", stored)
		}
	}
	// A rebuild succeeds once the operator stops the wrong helper.
	c.intercept = func(call exchange) error {
		if call.receiver == w.layout.GetNode(3, 3) {
			return errors.New("node is down")
		}
		return nil
	}
	if c.runPass(defaultOptions); c.getStoredSlots(w, 0) != sharing.AllSlots {
		t.Fatal("11 sources did not restore the stripe")
	}
}

func TestWrongTermFailsSurvivingDigest(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, tripleLoss)
	c.removeItems(w, 1, 0b1111)
	c.corruptTerms(w.layout.GetNode(2, 0))
	if report := c.runPass(defaultOptions); report.IncompleteStripeCounts[ReasonMismatch] == 0 || c.getStoredSlots(w, 0) != sharing.AllSlots&^tripleLoss {
		t.Fatalf("report = %+v, expected a mismatch and no stored item", report)
	}
}

func TestWrongTermOfAnyHelperIsDetectedWithTwoLostStripes(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots)
	c.removeItems(w, 1, sharing.AllSlots)
	for item := range 2 * placement.SlotsPerStripe {
		c.corruptTerms(w.layout.GetNode(2+item/placement.SlotsPerStripe, item%placement.SlotsPerStripe))
		checkReasons(t, c.runPass(defaultOptions), map[Reason]int{ReasonMismatch: 2})
		require.Zero(t, c.getStoredSlots(w, 0)|c.getStoredSlots(w, 1), "item %d", item)
	}
	c.intercept = nil
	report := c.runPass(defaultOptions)
	require.Equal(t, sharing.AllSlots, c.getStoredSlots(w, 0)&c.getStoredSlots(w, 1))
	require.Zero(t, report.UnverifiedStripeCount)
}

// The expected result comes from the ranks alone, and not from the selection of the sums.
func TestTwoStripesVerifyASumUnlessAHelperHasNoSubstitute(t *testing.T) {
	for slots := range sharing.AllSlots + 1 {
		if !sharing.IsDecodable(2, slots) {
			continue
		}
		var task Task
		isExpected := true
		for slot := range sharing.AllSlots.All() {
			task.Sources = append(task.Sources, createSource(3, slot))
			if slots.Contains(slot) {
				task.Sources = append(task.Sources, createSource(2, slot))
				isExpected = isExpected && sharing.IsDecodable(2, slots&^(1<<slot))
			}
		}
		task.setSources(task.Sources)
		require.Equal(t, isExpected, task.isVerifiable(), "slots %07b", slots)
		sums := task.sums
		for _, sum := range sums {
			require.Len(t, selectBasis(sum), placement.ShareThreshold)
		}
		for _, source := range task.Sources {
			isOmitted := slices.ContainsFunc(sums, func(sum []Source) bool { return !slices.Contains(sum, source) })
			require.True(t, isOmitted || !isExpected, "slots %07b: every sum has %v", slots, source)
		}
		if slots == sharing.AllSlots {
			require.Len(t, sums, 3)
		}
	}
}

func createSource(stripe uint8, slot sharing.Slot) Source {
	node := placement.NodeID{Group: placement.GroupID(stripe), Member: placement.MemberIndex(slot)}
	return Source{Node: node, Stripe: stripe, Slot: slot}
}

// removeSubstitutes leaves stripe 2 of w one piece, which cannot replace its last share.
func (c *memoryCluster) removeSubstitutes(w *write) { c.removeItems(w, 2, 0b1100000) }

func TestHelperWithoutASubstituteNeedsPermission(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots)
	c.removeItems(w, 1, sharing.AllSlots)
	c.removeSubstitutes(w)
	checkReasons(t, c.runPass(defaultOptions), map[Reason]int{ReasonUnverifiable: 2, ReasonLocalRepair: 1})
	report := c.runPass(Options{BytesPerSecond: DefaultBytesPerSecond, AllowsUnverified: true})
	if report.UnverifiedStripeCount != 2 || c.getStoredSlots(w, 0)&c.getStoredSlots(w, 1) != sharing.AllSlots {
		t.Fatalf("report = %+v, expected 2 whole, unverified stripes", report)
	}
}

func TestRunWithTooFewSharesEndsIncomplete(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	for stripe := range 3 {
		c.removeItems(w, stripe, sharing.AllSlots)
	}
	report, err := c.newRunner(defaultOptions).runPasses(t.Context())
	require.NoError(t, err)
	if checkReasons(t, report, map[Reason]int{ReasonTooFewShares: 3}); report.IsWhole {
		t.Fatal("report claims whole stripes")
	}
}

// Each stripe keeps one share and two pieces: 4 shares in all, but 12 independent equations.
func TestPiecesRestoreASecretWithTooFewShares(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	for stripe := range placement.StripeCount {
		c.removeItems(w, stripe, 0b1001110)
	}
	require.Equal(t, placement.StripeCount, c.runPass(defaultOptions).RebuiltStripeCount)
	for stripe := range placement.StripeCount {
		require.True(t, sharing.IsDecodable(stripe, c.getStoredSlots(w, stripe)), "stripe %d", stripe)
	}
}

func TestSpareHelpsOnlyWithConfirmedSlot(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots)
	c.removeItems(w, 1, 1<<2)
	spare := w.layout.GetNode(1, placement.SlotsPerStripe)
	require.NoError(t, c.replicas[spare].AddRebuiltItem(w.getItem(1, 2)))
	spareSlots, termCount := register.SpareSlots{1 << 2}, 0
	c.replicas[spare].spareSlots = spareSlots
	// A lying spare can store a binding on any members that granted it no other.
	for slot := range replica.GrantQuorum - 1 {
		c.replicas[w.layout.GetNode(1, slot)].spareSlots = spareSlots
	}
	c.intercept = func(call exchange) error {
		if reply, isTerms := call.reply.(*Contributions); isTerms && call.receiver == spare {
			termCount += len(reply.Terms)
		}
		return nil
	}
	if c.runPass(defaultOptions); termCount != 0 || c.getStoredSlots(w, 0) != sharing.AllSlots {
		t.Fatalf("an unconfirmed spare sent %d terms, expected a rebuild without it", termCount)
	}
	c.removeItems(w, 0, sharing.AllSlots)
	c.replicas[w.layout.GetNode(1, replica.GrantQuorum)].spareSlots = spareSlots
	if c.runPass(defaultOptions); termCount == 0 || c.getStoredSlots(w, 0) != sharing.AllSlots {
		t.Fatalf("a confirmed spare sent %d terms, expected a rebuild with it", termCount)
	}
}

func TestRewriteOrDeleteAtAnyStepStoresNoOldItem(t *testing.T) {
	steps := []protocol.Type{protocol.TypeRebuildDescribe, protocol.TypeRebuildOpen, protocol.TypeRebuildContribute, protocol.TypeRebuildClose}
	for index, step := range slices.Concat(steps, steps) {
		c, isDelete, hasChanged := newMemoryCluster(t), index >= len(steps), false
		w := c.writeSecret("path", 1)
		c.removeItems(w, 0, sharing.AllSlots)
		c.intercept = func(call exchange) error {
			if call.request.GetType() == step && !hasChanged {
				if hasChanged = true; isDelete {
					c.commitValue(w.Key, register.Value{Version: 1, WriteID: w.WriteID, DeletedAt: 1})
				} else {
					c.writeSecret("path", 2)
				}
			}
			return nil
		}
		if c.runPass(defaultOptions); !hasChanged || c.getStoredSlots(w, 0) != 0 {
			t.Errorf("step %d, delete %v: an item of the old write was stored", step, isDelete)
		}
		checkReasons(t, c.runPass(defaultOptions), map[Reason]int{})
	}
}

func TestPassResumesAfterPartialStore(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots)
	c.intercept = func(call exchange) error {
		if call.request.GetType() == protocol.TypeRebuildClose && call.receiver != w.layout.GetNode(0, 4) {
			return errors.New("connection was lost")
		}
		return nil
	}
	checkReasons(t, c.runPass(defaultOptions), map[Reason]int{ReasonInterrupted: 1})
	c.intercept = nil
	if report := c.runPass(defaultOptions); report.RebuiltItemCount != 6 || c.getStoredSlots(w, 0) != sharing.AllSlots {
		t.Fatalf("report = %+v, expected 6 more items", report)
	}
}

func TestOperatorSeesNoItemAndTermsAreMasked(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	var operatorBytes []byte
	terms := map[string]int{}
	c.intercept = func(call exchange) error {
		if call.reply != nil && call.sender.Role == identity.RoleOperator {
			operatorBytes = codec.Append(operatorBytes, call.reply)
		} else if reply, isTerms := call.reply.(*Contributions); isTerms {
			for _, term := range reply.Terms {
				terms[string(term)]++
			}
		}
		return nil
	}
	// Both passes order the same sums, so unmasked terms would repeat.
	for range 2 {
		c.removeItems(w, 0, sharing.AllSlots)
		c.runPass(defaultOptions)
	}
	if expectedCount := 2 * placement.SlotsPerStripe * 3 * placement.ShareThreshold; len(terms) != expectedCount {
		t.Errorf("helpers sent %d distinct terms, expected %d", len(terms), expectedCount)
	}
	for stripe := range w.split.Items {
		for slot, item := range w.split.Items[stripe] {
			if bytes.Contains(operatorBytes, item[:16]) || terms[string(item)] > 0 {
				t.Errorf("slot %d of stripe %d left its node unmasked", slot, stripe)
			}
		}
	}
}

func TestBudgetDelaysBatches(t *testing.T) {
	c := newMemoryCluster(t)
	for index := range 3 {
		c.removeItems(c.writeSecret(fmt.Sprint(index), 1), 0, sharing.AllSlots)
	}
	stripeBytes := int64(placement.SlotsPerStripe * 3 * placement.ShareThreshold * sharing.GetItemSize(secretSize))
	startTime := time.Now()
	// The first second's budget is available at once.
	report := c.runPass(Options{BytesPerSecond: 2 * stripeBytes})
	if elapsed := time.Since(startTime); report.ContributionBytes != 3*stripeBytes || elapsed < 500*time.Millisecond {
		t.Fatalf("moved %d bytes in %v, expected %d in at least 500ms", report.ContributionBytes, elapsed, 3*stripeBytes)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	var sources []Source
	for index := range 9 {
		sources = append(sources, createSource(uint8(index/4), sharing.Slot(index%4)))
	}
	f.Add(codec.Encode(&Order{Tasks: []Task{{Sources: sources}}}))
	f.Add(codec.Encode(&Order{Tasks: []Task{{Sources: make([]Source, 9)}}}))
	f.Add(codec.Encode(&Order{Tasks: []Task{{Sources: []Source{{Stripe: 9}, {Slot: 9}}}}}))
	f.Add(codec.Encode(&Inventory{Entries: []Entry{{Item: new(ItemSummary), SpareSlots: new(register.SpareSlots)}}}))
	f.Add(codec.Encode(&CloseRequest{Digests: []*sharing.StripeDigests{nil, {}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		order := new(Order)
		for _, message := range []codec.Message{
			new(ListRequest), new(DescribeRequest), new(Inventory), new(EndHandoffRequest), new(OpenRequest),
			new(Signed), new(Contributions), new(CloseRequest), new(Results), new(Losses), order,
		} {
			if codec.Decode(data, message) == nil && len(codec.Encode(message)) > len(data) {
				t.Errorf("%T grows when it is encoded again", message)
			}
		}
		if order = new(Order); codec.Decode(data, order) == nil {
			for _, task := range order.Tasks {
				if slices.ContainsFunc(task.sums, func(sum []Source) bool { return len(sum) != placement.ShareThreshold }) {
					t.Errorf("a task with %d sources has a sum without 8 helpers", len(task.Sources))
				}
			}
		}
	})
}
