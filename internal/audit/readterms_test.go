package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// createReadTerms returns the terms of a degraded read of slot 0 of stripe 1, whose combiner has slot 4.
func (f *fixture) createReadTerms(id sharing.WriteID) []payload {
	terms := f.createRepair(id, f.getNode(1, 0))[:2]
	for index := range terms {
		term := &terms[index]
		term.Purpose, term.Pad, term.ReaderRole = msglog.PurposeReadTerm, generateID(), identity.RoleClient
		term.receiver, term.Repair.Target.Incarnation = f.getNode(1, 4), 0
	}
	return terms
}

func TestReadTermsAreAudited(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		seedLeak func(f *fixture, first, second *payload)
		expected statuses
	}{
		"correct": {func(*fixture, *payload, *payload) {}, statuses{ClaimSecrecy: StatusProved}},
		"no pad":  {func(_ *fixture, first, _ *payload) { first.Pad = sharing.MaskID{} }, statuses{ClaimOneSlotPerNode: StatusViolated}},
		"pad reused in another read": {
			func(_ *fixture, first, second *payload) { second.Pad = first.Pad }, statuses{ClaimUniqueMasks: StatusViolated},
		},
		"pad from a node": {
			func(_ *fixture, first, _ *payload) { first.ReaderRole = identity.RoleNode }, statuses{ClaimSecrecy: StatusViolated},
		},
		"combiner in another site": {
			func(f *fixture, first, _ *payload) { first.receiver = f.getNode(2, 4) }, statuses{ClaimRepairLocality: StatusViolated},
		},
		"ended epoch": {func(f *fixture, _, _ *payload) {
			f.promiseEpoch(1, placement.AllMembers)
			f.installEpoch(1, placement.AllMembers)
		}, statuses{ClaimRepairEpoch: StatusViolated}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id := f.storeWrite()
			terms := append(f.createReadTerms(id), f.createReadTerms(id)...)
			testCase.seedLeak(f, &terms[0], &terms[2])
			for _, term := range terms {
				term.IsSent, term.Peer = true, term.receiver.getPeer()
				require.NoError(t, f.writers[term.sender].AppendMaterial(&term.Material))
			}
			f.closeLogs()
			checkReport(t, f.runAudit(), testCase.expected)
		})
	}
}
