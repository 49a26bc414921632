package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

const (
	counterRefreshes           counter = "refreshes"
	counterSupersededRefreshes counter = "superseded refreshes"
	counterFailedRefreshes     counter = "failed refreshes"
	counterRestoredItems       counter = "items that a refresh hands off"
	counterDealerDeaths        counter = "dealer deaths"
)

// maxDealerCount exceeds 1, so that refreshes also race with each other.
const maxDealerCount = 2

// startDealer starts a process on host that refreshes paths until the faults end.
func (w *world) startDealer(host hostIndex) {
	e, deathCountdown := w.newClientEndpoint(host), 0
	e.beforeSend = func() {
		if deathCountdown--; deathCountdown == 0 {
			w.logEvent("dealer %d dies", host)
			w.counters[counterDealerDeaths]++
			e.isDead = true
			w.scheduleEvent(0, func() { w.startDealer(host) })
		}
	}
	dealer := e.newDealer()
	e.startTask(func() {
		for e.sleepFor(w.drawDuration(w.thinkTime)); w.now < w.faultPeriod; e.sleepFor(w.drawDuration(w.thinkTime)) {
			if deathCountdown = 0; w.drawEvent(w.deathRate) {
				// A refresh sends 28 requests in each of 3 exchanges, and one command.
				deathCountdown = 1 + w.random.IntN(90)
			}
			path := drawElement(w, w.paths)
			dealer.Map = e.liveMap.Get()
			outcome, err := dealer.RefreshPath(context.Background(), refresh.Target{
				Path: path.name, WriteID: w.drawRefreshedWrite(path), MayHandOff: true,
			})
			switch w.logEvent("dealer %d returns %s %q, error %v", host, path.name, outcome, err); {
			case outcome == refresh.OutcomeRefreshed:
				w.counters[counterRefreshes]++
			case outcome == refresh.OutcomeSuperseded:
				w.counters[counterSupersededRefreshes]++
			case err != nil:
				w.counters[counterFailedRefreshes]++
			}
		}
	})
}

func (e *endpoint) newDealer() *refresh.Dealer {
	w := e.world
	w.dealers = append(w.dealers, e)
	return &refresh.Dealer{
		Map: e.liveMap.Get(), Call: e.callNode, RunAll: e.RunAll, Submit: e.submitRefresh, NewTimestamp: e.newTimestamp,
		GetWallTime: func() register.Timestamp { return register.Timestamp(e.GetWallTime().UnixMicro()) }, Random: w.entropy,
	}
}

// hasActiveOperation reports whether a refresh or a client's operation is in progress.
func (w *world) hasActiveOperation() bool {
	return slices.ContainsFunc(w.dealers, (*endpoint).isActive) || slices.ContainsFunc(w.clients, (*endpoint).isActive)
}

func (e *endpoint) isActive() bool { return !e.isDead && len(e.tasks) > 0 }

// checkRefreshAvailability requires a refresh of each path to succeed. All must have a whole secret.
// With a history, it names each write that faults have left whole: the simulation has no rebuild.
func (w *world) checkRefreshAvailability(e *endpoint) {
	dealer, pendingCount := e.newDealer(), len(w.paths)
	refreshPath := func(target refresh.Target) {
		outcome, err := dealer.RefreshPath(context.Background(), target)
		isExpired := false
		if outcome == refresh.OutcomeSuperseded && w.hasHistory() {
			// The dealer may have seen an expiry before its commit. checkRetention judges that expiry.
			e.sleepFor(time.Second)
			version := w.findPath(target.Path).chosen.State.FindVersion(w.checker.writes[target.WriteID].version)
			isExpired = version == nil || !version.HasSecret()
		}
		if outcome != refresh.OutcomeRefreshed && !isExpired {
			w.checker.reportViolation(errUnavailable, "refresh of %s is %q: %v", target.Path, outcome, err)
		}
	}
	for _, path := range w.paths {
		e.startTask(func() {
			if !w.hasHistory() {
				refreshPath(refresh.Target{Path: path.name})
			}
			for value := range new(path.chosen.State).AllWrites() {
				if w.hasHistory() && !w.checker.writes[value.WriteID].isBeyondRepair() {
					refreshPath(refresh.Target{Path: path.name, WriteID: value.WriteID})
				}
			}
			pendingCount--
		})
	}
	if w.runUntil(time.Minute, func() bool { return pendingCount == 0 }); pendingCount > 0 {
		w.checker.reportViolation(errUnavailable, "%d refreshes did not return", pendingCount)
	}
}

func (e *endpoint) submitRefresh(_ context.Context, path string, command register.Command) register.Status {
	return refresh.GetSubmitStatus(new(e.submitCommand(path, command, 0, 10*time.Second)))
}

// recordRestoration records the write of which dealer computes a stripe.
func (c *checker) recordRestoration(dealer *endpoint, request *refresh.StripeTermsRequest) {
	if c.restoredWrites == nil {
		c.restoredWrites = map[*endpoint]*writeRecord{}
	}
	c.restoredWrites[dealer] = c.writes[request.WriteID]
}

// checkDelta derives the item that m must store for request, and counts it as received.
func (c *checker) checkDelta(dealer *endpoint, m *machine, request *refresh.DealRequest) {
	header, previous := &request.Header, c.writes[request.PreviousWriteID]
	if request.IsPadded() {
		previous = c.restoredWrites[dealer]
	}
	if c.writes[header.WriteID] == nil {
		c.addWrite(&writeRecord{id: header.WriteID, path: previous.path, value: previous.value, secret: previous.secret, split: new(sharing.Split), previous: previous})
	}
	split := c.writes[header.WriteID].split
	c.checkReceipt(m, &register.Item{ItemHeader: *header})
	if request.IsPadded() {
		// Only the holder can remove the pads, so checkRelocatedItems judges what it stores.
		if c.world.counters[counterRestoredItems]++; request.Digests != nil {
			split.Digests[header.Stripe] = *request.Digests
		}
		c.writes[header.WriteID].paddedSlots[header.Stripe] |= sharing.SlotSet(0).Add(header.Slot)
		return
	}
	sum := bytes.Clone(previous.split.Items[header.Stripe][header.Slot])
	if err := sharing.AddDelta(sum, request.Delta); err != nil {
		sum = nil // The holder must refuse a delta of a false size, so no stored item matches.
	}
	split.Items[header.Stripe][header.Slot] = sum
	split.Digests[header.Stripe][header.Slot] = sharing.HashItem(header.WriteID, int(header.Stripe), header.Slot, sum)
}

// checkRelocatedItems records the first stored copy of a padded item. Once write has all its items, the shares
// of each two adjacent stripes must give its secret.
func (c *checker) checkRelocatedItems(write *writeRecord, item *register.Item) {
	items := &write.split.Items
	if !write.paddedSlots[item.Stripe].Contains(item.Slot) || items[item.Stripe][item.Slot] != nil {
		return
	}
	items[item.Stripe][item.Slot] = bytes.Clone(item.Data)
	var shares []sharing.Share
	for stripe := range items {
		for slot := range sharing.Slot(placement.SharesPerStripe) {
			if shares = append(shares, sharing.Share{Stripe: stripe, Slot: slot, Data: items[stripe][slot]}); items[stripe][slot] == nil {
				return
			}
		}
	}
	lineage := c.listLineage(write.id)
	for start := 0; start+placement.ShareThreshold <= len(shares); start += placement.SharesPerStripe {
		secret, err := sharing.CombineShares(write.path.name, lineage[len(lineage)-1], shares[start:][:placement.ShareThreshold])
		if err != nil || !bytes.Equal(secret, write.secret) {
			c.reportViolation(errDivergentState, "the shares from index %d of write %x do not give its secret: %v", start, write.id[:4], err)
		}
	}
}

// checkVersion requires that the write of proposal descends by refreshes from its put,
// and that the announced writes of its version, in ballot order, descend from each
// other. Announcements arrive in any order.
func (c *checker) checkVersion(path *pathRecord, proposal register.Proposal) {
	state := &proposal.State
	announced := path.versions[state.Version]
	if slices.ContainsFunc(announced, func(other register.Proposal) bool { return other.Ballot == proposal.Ballot }) {
		return
	}
	path.versions[state.Version] = append(announced, proposal)
	if lineage := c.listLineage(state.WriteID); lineage[len(lineage)-1] != state.GetPayloadWriteID() {
		c.reportViolation(errDivergentState, "value %+v of %s is no refresh of its put", state.Value, path.name)
	}
	for _, earlier := range announced {
		later := proposal
		if earlier.Ballot.IsAbove(later.Ballot) {
			earlier, later = later, earlier
		}
		earlierID := earlier.State.WriteID
		if path.getLostCommit() != nil && earlierID == path.lostWrite.id && c.writes[earlierID].previous != nil {
			earlierID = path.lostWrite.predecessor
		}
		if !slices.Contains(c.listLineage(later.State.WriteID), earlierID) {
			c.reportViolation(errDivergentState, "value %+v of %s is no refresh of %+v", later.State.Value, path.name, earlier.State.Value)
		}
	}
}

// listLineage returns writeID, the write that it refreshes, and so on up to the put.
func (c *checker) listLineage(writeID sharing.WriteID) []sharing.WriteID {
	lineage := []sharing.WriteID{writeID}
	for write := c.writes[writeID]; write != nil && write.previous != nil; write = write.previous {
		lineage = append(lineage, write.previous.id)
	}
	return lineage
}

func TestCheckVersionFindsForksInEitherAnnouncementOrder(t *testing.T) {
	put := &writeRecord{id: sharing.WriteID{1}}
	first, sibling := &writeRecord{id: sharing.WriteID{2}, previous: put}, &writeRecord{id: sharing.WriteID{3}, previous: put}
	for _, testCase := range []struct {
		name           string
		earlier, later *writeRecord
		expected       error
	}{
		{"refresh", put, first, nil},
		{"two refreshes of one write", first, sibling, errDivergentState},
		{"return to the put", first, put, errDivergentState},
		{"two puts", put, &writeRecord{id: sharing.WriteID{4}}, errDivergentState},
	} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			writes, path := []*writeRecord{testCase.earlier, testCase.later}, &pathRecord{versions: map[uint64][]register.Proposal{}}
			c := checker{world: new(world), writes: map[sharing.WriteID]*writeRecord{writes[0].id: writes[0], writes[1].id: writes[1]}}
			for _, index := range order {
				value := register.Value{Version: 1, WriteID: writes[index].id}
				if writes[index].previous != nil {
					value.RefreshedAt, value.OriginalWriteID = 1, put.id
				}
				c.checkVersion(path, register.Proposal{Ballot: register.Ballot{Time: register.Timestamp(1 + index)}, State: register.State{Value: value}})
			}
			if !errors.Is(c.violation, testCase.expected) {
				t.Errorf("%s in order %v: the violation is %v, expected %v", testCase.name, order, c.violation, testCase.expected)
			}
		}
	}
}
