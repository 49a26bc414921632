package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// createRefresh returns the deltas for the holders of [fixture.storeWrite].
func (f *fixture) createRefresh(previous sharing.WriteID) (deltas []payload) {
	id := generateID()
	for index := range itemCount {
		stripe, slot := index/placement.SlotsPerStripe, index%placement.SlotsPerStripe
		delta := f.createItem(id, stripe, slot, f.getNode(stripe, slot))
		delta.Purpose, delta.PreviousWriteID = msglog.PurposeRefresh, previous
		delta.SetPayload([]byte("delta"))
		deltas = append(deltas, delta)
	}
	return deltas
}

func TestRefreshClearsTheHistoryOfASpare(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.StateDirectory = t.TempDir()
	id, spare := f.storeWrite(), f.getNode(1, spareMember)
	f.logPayloads(f.createItem(id, 1, 3, spare))
	f.logPayloads(f.createRefresh(id)[:9]...) // This dealer dies.
	deltas := f.createRefresh(id)
	f.logPayloads(deltas...)
	f.logPayloads(deltas...)
	f.logRepair(f.createRepair(deltas[0].WriteID, spare))
	f.logPayloads(f.createRefresh(deltas[0].WriteID)...)
	f.closeLogs()
	// The second run has only the saved state.
	for range 2 {
		report := f.runAudit()
		checkReport(t, report, statuses{ClaimSecrecy: StatusProved, ClaimOneSlotPerNode: StatusProved, ClaimMatching: StatusProved})
		if worst := report.Worst; report.History.WriteCount != 4 || worst.Node.Rank != 1 || worst.Site.Rank != 4 {
			t.Errorf("history = %+v and worst = %+v, expected 4 writes and ranks 1 and 4", report.History, worst)
		}
	}
}

// The delta for a spare reaches its replacement, to which repair then gives another slot.
func TestDeltaForAReplacedSpareCountsOnlyWithTheNewItem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// laterRefreshCount refreshes follow. If leaks is true, the spare then gets its slot of the last.
		laterRefreshCount   int
		leaks, hasNoReceipt bool
	}{
		"received": {}, "without a receipt": {hasNoReceipt: true}, "new item": {leaks: true}, "item of a later refresh": {laterRefreshCount: 1, leaks: true},
	} {
		for _, hasState := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", saved state ", hasState), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t)
				id, former := f.storeWrite(), f.getNode(1, spareMember)
				f.logPayloads(f.createItem(id, 1, 3, former))
				spare, latest := f.replaceNode(former), id
				f.promiseEpoch(1, placement.AllMembers)
				f.installEpoch(1, placement.AllMembers)
				for range 1 + test.laterRefreshCount {
					delta := f.createRefresh(latest)[placement.SlotsPerStripe+3]
					delta.receiver, latest = spare, delta.WriteID
					if f.logSend(delta); !test.hasNoReceipt {
						f.logReceipt(delta)
					}
				}
				if hasState {
					f.options.StateDirectory, f.options.Until = t.TempDir(), time.UnixMicro(1)
					f.syncLogs()
					checkReport(t, f.runAudit(), statuses{ClaimOneSlotPerNode: StatusProved})
					f.options.Until = time.Time{}
				}
				f.logRepair(f.createRepair(id, spare))
				expected := StatusProved
				if test.leaks {
					item := f.createItem(latest, 1, 3, spare)
					item.sender, item.Purpose = f.getNode(1, 3), msglog.PurposeReturn
					f.logPayloads(item)
					expected = StatusViolated
				}
				f.closeLogs()
				checkReport(t, f.runAudit(), statuses{ClaimOneSlotPerNode: expected})
			})
		}
	}
}

func TestSeededRefreshViolations(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name     string
		violated []ClaimName
		log      func(f *fixture, previous sharing.WriteID, deltas []payload)
	}{
		// The spare kept the previous slot 3. With the new slot 0 and its delta it has the previous slot 0 too.
		{"delta for a former holder of another slot", []ClaimName{ClaimOneSlotPerNode}, func(f *fixture, previous sharing.WriteID, deltas []payload) {
			deltas[0].receiver = f.getNode(0, spareMember)
			f.logPayloads(append(deltas, f.createItem(previous, 0, 3, deltas[0].receiver))...)
		}},
		{"another new slot for a holder", []ClaimName{ClaimOneSlotPerNode}, func(f *fixture, _ sharing.WriteID, deltas []payload) {
			f.logPayloads(deltas...)
			f.logRepair(f.createRepair(deltas[0].WriteID, f.getNode(1, 3)))
		}},
		{"deltas of a second stripe for a site", []ClaimName{ClaimSecrecy, ClaimOneStripe}, func(f *fixture, _ sharing.WriteID, deltas []payload) {
			for slot := range placement.SlotsPerStripe {
				deltas[placement.SlotsPerStripe+slot].receiver = f.getNode(4, slot)
			}
			f.logPayloads(deltas[placement.SlotsPerStripe : 2*placement.SlotsPerStripe]...)
		}},
		{"a node deals", []ClaimName{ClaimSecrecy, ClaimOneSlotPerNode, ClaimOneStripe}, func(f *fixture, _ sharing.WriteID, deltas []payload) {
			for _, delta := range deltas {
				delta.sender = f.getNode(4, 0)
				f.logPayloads(delta)
			}
		}},
		{"receipt without a send", []ClaimName{ClaimMatching}, func(f *fixture, _ sharing.WriteID, deltas []payload) { f.logReceipt(deltas[0]) }},
		{"two deltas for one slot", []ClaimName{ClaimMatching}, func(f *fixture, _ sharing.WriteID, deltas []payload) {
			f.logPayloads(deltas...)
			deltas[0].SetPayload([]byte("another delta"))
			f.logPayloads(deltas[0])
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			f, expected := newFixture(t), statuses{}
			previous := f.storeWrite()
			testCase.log(f, previous, f.createRefresh(previous))
			f.closeLogs()
			for _, name := range testCase.violated {
				expected[name] = StatusViolated
			}
			checkReport(t, f.runAudit(), expected)
		})
	}
}

// The stripes 0 and 1 swap their sites.
func TestRefreshMayGiveASiteAnotherStripeOnlyUnderPads(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		seedLeak func(deltas, terms []payload)
		expected statuses
	}{
		"correct": {func(_, _ []payload) {}, statuses{
			ClaimSecrecy: StatusProved, ClaimOneSlotPerNode: StatusProved, ClaimOneStripe: StatusProved, ClaimMatching: StatusProved,
		}},
		"delta of the previous write": {func(deltas, terms []payload) { deltas[0].PreviousWriteID = terms[0].WriteID }, statuses{
			ClaimOneSlotPerNode: StatusViolated, ClaimOneStripe: StatusViolated,
		}},
		"term without a pad": {func(_, terms []payload) { terms[0].Pad = sharing.MaskID{} }, statuses{ClaimSecrecy: StatusViolated}},
		"reused pad":         {func(_, terms []payload) { terms[0].Pad = terms[1].Pad }, statuses{ClaimUniqueMasks: StatusViolated}},
		"pad of the operator": {
			func(_, terms []payload) { terms[0].ReaderRole = identity.RoleOperator }, statuses{ClaimSecrecy: StatusViolated},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id := f.storeWrite()
			deltas, terms := f.createRefresh(id), f.createReadTerms(id)
			for index := range deltas[:2*placement.SlotsPerStripe] {
				delta := &deltas[index]
				delta.receiver, delta.PreviousWriteID = f.getNode(1-int(delta.Stripe), int(delta.Slot)), sharing.WriteID{}
			}
			for index := range terms {
				term := &terms[index]
				term.IsSent, term.ReaderRole = true, identity.RoleNode
				term.Peer = identity.Peer{Role: identity.RoleOperator, Name: "operator"}
			}
			testCase.seedLeak(deltas, terms)
			for _, term := range terms {
				require.NoError(t, f.writers[term.sender].AppendMaterial(&term.Material))
			}
			f.logPayloads(deltas...)
			f.closeLogs()
			checkReport(t, f.runAudit(), testCase.expected)
		})
	}
}
