package repairbench

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
)

// readSecret fetches the 4 shares of a stripe as a client does: from the homes, and by a degraded
// read for one home that is down or lacks its share. It fails if the client would need a third site.
func (l *loadGenerator) readSecret(ctx context.Context, s *secret, state *register.State, scheduledAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var shares [placement.SharesPerStripe][]byte
	var reachable sharing.SlotSet
	for slot := range sharing.AllSlots.All() {
		if l.isReachable(getNodeID(s.positions[slot])) {
			reachable = reachable.Add(slot)
		}
	}
	isMissing := func(data []byte) bool { return data == nil }
	l.fetchShares(ctx, s, state.WriteID, reachable, &shares)
	if slot := slices.IndexFunc(shares[:], isMissing); slot >= 0 {
		l.fetchShares(ctx, s, state.WriteID, reachable.Remove(sharing.Slot(slot)), &shares)
	}
	latency, isComplete := time.Since(scheduledAt), !slices.ContainsFunc(shares[:], isMissing)
	split, err := s.computeSplit(state.Version)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for slot, data := range shares {
		if data != nil && (err != nil || !bytes.Equal(data, s.getItem(&state.Value, split, sharing.Slot(slot)).Data)) {
			l.wrongShareCount++
		}
	}
	l.reads.addSample(scheduledAt, latency, isComplete)
	if slices.Contains(s.positions[:placement.SharesPerStripe], failingMember) {
		l.lostReads.addSample(scheduledAt, latency, isComplete)
	}
}

// fetchShares asks the homes of the available slots for the nil entries of shares.
func (l *loadGenerator) fetchShares(
	ctx context.Context,
	s *secret,
	writeID sharing.WriteID,
	available sharing.SlotSet,
	shares *[placement.SharesPerStripe][]byte,
) {
	request := &register.ReadRequest{Key: s.key, Path: s.path}
	var calls [placement.SlotsPerStripe]*register.ReadRequest
	for slot := range sharing.Slot(placement.SharesPerStripe) {
		helpers, canDecode := sharing.ChooseHelpers(s.stripe, slot, available, 0)
		if shares[slot] == nil && !available.Contains(slot) && canDecode {
			spec := sharing.ReadSpec{
				Target:   slot,
				Helpers:  helpers,
				Combiner: slices.Max(slices.Collect(helpers.All())),
			}
			calls = register.NewDegradedCalls(request, spec, func(buffer []byte) { _, _ = cryptorand.Read(buffer) })
		}
	}
	var received [placement.SlotsPerStripe][]register.Share
	rpc.RunAll(len(calls), func(index int) {
		call, slot, reply := calls[index], sharing.Slot(index), new(register.ReadReply)
		if call == nil && slot.IsShare() && shares[slot] == nil && available.Contains(slot) {
			call = request
		}
		if call == nil || !l.callMember(ctx, s.positions[slot], call, reply) {
			return
		}
		if received[slot] = reply.Shares; call.DependsOnOtherNodes() {
			received[slot] = call.OpenSums(reply)
		}
	})
	for _, share := range slices.Concat(received[:]...) {
		if share.WriteID == writeID {
			shares[share.Slot] = share.Data
		}
	}
}
