package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// makeEarlierPut returns a proposal between the committed and the late one, whose write has no items.
func (w *lateWrite) makeEarlierPut() *Proposal {
	earlier := w.accept.Proposal
	earlier.Ballot, earlier.State.WriteID = w.records[w.layout.GetNode(0, 0)].Committed.Ballot, makePut(3, 15).WriteID
	earlier.Ballot.Proposer += 2
	return &earlier
}

// updateRecords applies update to the record of each member of the primary groups of stripes.
func (w *lateWrite) updateRecords(update func(*Record), stripes ...int) {
	for _, stripe := range stripes {
		for position := range placement.GroupSize {
			node := w.layout.GetNode(stripe, position)
			record := w.records[node]
			update(&record)
			w.records[node] = record
		}
	}
}

func TestDisplacedPutWithoutItemsBlocksItsPath(t *testing.T) {
	w := startLateWrite(t)
	earlier := w.makeEarlierPut()
	w.updateRecords(func(record *Record) { record.MergeProposal(earlier, &w.layout.Primaries[1]) }, 1, 2, 3)
	w.loseStripes(3)
	w.deliverAccepts(placement.StripeCount)
	w.copyProposal(w.layout.Primaries[2])
	result := w.runBallot(Command{Kind: CommandFence})
	knownbugtest.ExpectSymptom(t, "displaced-put-without-items-blocks-path", !result.IsChosen && !result.IsPreempted, "IsChosen is %t", result.IsChosen)
}

func TestBallotAdoptsASignedFallbackOfOneVoter(t *testing.T) {
	w := startLateWrite(t)
	node := w.layout.GetNode(1, 0)
	record := w.records[node]
	earlier := record.Committed
	earlier.Ballot.Proposer++
	earlier.State.Version++
	record.MergeProposal(&earlier, nil)
	w.records[node] = record
	w.loseStripes(3)
	w.deliverAccepts(placement.StripeCount)
	w.copyProposal(w.layout.Primaries[1:]...)
	result := w.runBallot(Command{Kind: CommandFence})
	require.True(t, result.IsChosen)
	require.Equal(t, earlier.State.Value, result.Proposal.State.Value)
}

func TestUnprovedDisplacedProposalOfADonorRemovesTheFallback(t *testing.T) {
	record := Record{Accepted: makeProposal(5), IsInherited: true, SourceGroup: new(placement.GroupID(1))}
	donor := record
	require.False(t, record.MergeSourceGroup(&donor))
	donor.Displaced = makeProposal(4)
	require.True(t, record.MergeSourceGroup(&donor))
	require.Nil(t, record.GetFallback())
}

func TestAcceptRemovesADisplacedVote(t *testing.T) {
	record := Record{Accepted: makeProposal(5), IsInherited: true, SourceGroup: new(placement.GroupID(1)), Displaced: makeProposal(4)}
	require.True(t, record.Accept(makeProposal(5)))
	require.Nil(t, record.SourceGroup)
	require.Nil(t, record.Displaced)
}
