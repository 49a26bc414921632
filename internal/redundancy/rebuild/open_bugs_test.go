package rebuild

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The other 11 shares would give a verified stripe. The report names no node, so the operator must guess the liar.
func TestOneLyingHelperStallsTheRebuildOfALostStripe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		w, options := c.writeSecret("path", 1), Options{BytesPerSecond: DefaultBytesPerSecond, StallTimeout: time.Second}
		c.removeItems(w, 0, sharing.AllSlots)
		liar := w.layout.GetNode(1, 0)
		c.corruptTerms(liar)
		report, err := c.newRunner(options).runPasses(t.Context())
		require.NoError(t, err)
		knownbugtest.ExpectSymptom(t, "k32-liar-stalls-and-exhausts", !report.IsWhole && c.getStoredSlots(w, 0) == 0,
			"%d passes left the incomplete stripes %v", report.PassCount, report.IncompleteStripeCounts)

		c.intercept = func(call exchange) error {
			if call.receiver == liar {
				return errors.New("node is down")
			}
			return nil
		}
		c.runPass(options)
		require.Equal(t, sharing.AllSlots, c.getStoredSlots(w, 0), "the rebuild without the liar")
	})
}

// deriveShare returns the share at claimed.Stripe and claimed.Slot of w, from only the item of the home of slot 0 of
// stripe 0, and the terms that this home receives. The operator names claimed.Node, which has no item, as a helper.
func (c *memoryCluster) deriveShare(w *write, claimed Source) []byte {
	ownItem := w.getItem(0, 0)
	// With an item of zeros, the term of the false helper is the sum of its masks.
	zeros := w.getItem(int(claimed.Stripe), int(claimed.Slot))
	zeros.Data = make([]byte, len(ownItem.Data))
	zeros.Digests = sharing.StripeDigests{}
	zeros.Digests[claimed.Slot] = sharing.HashItem(w.WriteID, int(claimed.Stripe), claimed.Slot, zeros.Data)
	require.NoError(c.t, c.replicas[claimed.Node].AddRebuiltItem(zeros))

	task := Task{WriteName: w.WriteName, Birth: ownItem.Birth, Slots: 1, Digests: &ownItem.Digests, Sources: []Source{claimed}}
	// The other helpers are the homes of the shares of stripe 3, and of the other shares of stripe 0.
	for share := 1; share < placement.ShareThreshold; share++ {
		stripe, slot := 3*(share/placement.SharesPerStripe), share%placement.SharesPerStripe
		task.Sources = append(task.Sources, Source{Node: w.layout.GetNode(stripe, slot), Stripe: uint8(stripe), Slot: sharing.Slot(slot)})
	}
	// This becomes the product of the claimed share and its coefficient.
	product := bytes.Clone(ownItem.Data)
	c.intercept = func(call exchange) error {
		if reply, isTerms := call.reply.(*Contributions); isTerms && call.sender.Node == w.layout.GetNode(0, 0) {
			subtle.XORBytes(product, product, reply.Terms[0])
		}
		return nil
	}
	c.newRunner(defaultOptions).runBatch(c.t.Context(), new(newBatch([]*plannedTask{{Task: task, group: w.layout.Primaries[0]}})))

	// The multiplicative group has 2^16 - 1 elements, so the inverse of a coefficient is a power of it.
	spec := new(session{order: new(Order)}).getSpec(&task, sharing.Holder{Node: w.layout.GetNode(0, 0)}, task.Sources)
	computeTerm := func(item []byte) []byte {
		term, _, err := sharing.ComputeRebuildContribution(spec, claimed.Node, item, func(placement.NodeID) [32]byte { return [32]byte{1} })
		require.NoError(c.t, err)
		return term
	}
	masks := computeTerm(zeros.Data)
	for previous := product; ; {
		next := computeTerm(previous)
		if subtle.XORBytes(next, next, masks); slices.Equal(next, product) {
			return previous
		}
		previous = next
	}
}

// An operator runs ballots, and so can have the record name the group of the spare for another stripe.
func TestOperatorWithATargetAndASpareObtainsTheSecret(t *testing.T) {
	c := newMemoryCluster(t)
	w, shareCount := c.writeSecret("path", 1), 0
	spare, holders := w.layout.GetNode(1, placement.SlotsPerStripe), w.layout.Primaries
	for stripe := uint8(1); stripe <= 2; stripe++ {
		for slot := range sharing.Slot(placement.SharesPerStripe) {
			if bytes.Equal(c.deriveShare(w, Source{Node: spare, Stripe: stripe, Slot: slot}), w.split.Items[stripe][slot]) {
				shareCount++
			}
		}
		holders[1], holders[2] = holders[2], holders[1]
		c.commitValue(w.Key, register.Value{Version: 1, WriteID: w.WriteID, Locations: register.GetHomeLocations(holders)})
	}
	knownbugtest.ExpectSymptom(t, "false-history-gives-site-two-stripes", shareCount >= placement.ShareThreshold,
		"the two nodes derived %d shares", shareCount)
}
