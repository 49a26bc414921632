package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// reportedProposals holds the proposals in the promises of one ballot.
//
// A proposer may adopt only an authentic proposal: one that two members of a group report, or
// whose signature verifies. A promise counts only if its proposal is not above the adopted one.
// The counted promises are then an ordinary Paxos quorum, whatever the other voters hold. If there is no such quorum,
// the others count as abstentions.
type reportedProposals struct {
	reports []*proposalReport
	// adopted is the highest authentic proposal.
	adopted Proposal
}

type proposalReport struct {
	proposal *Proposal
	voters   placement.VoterSet
	// unverified holds the certificates that came with the proposal and have not been tried.
	unverified []reportedCertificate
}

type reportedCertificate struct {
	sender      placement.NodeID
	certificate []byte
}

func (r *reportedProposals) addPromise(stripe int, node placement.NodeID, vote *Vote) {
	if !vote.Latest.Ballot.IsAbove(r.adopted.Ballot) {
		return
	}
	index := slices.IndexFunc(r.reports, func(report *proposalReport) bool { return report.proposal.IsEqual(vote.Latest) })
	if index < 0 {
		index, r.reports = len(r.reports), append(r.reports, &proposalReport{proposal: vote.Latest})
	}
	report := r.reports[index]
	report.voters[stripe] = report.voters[stripe].Add(node.Member)
	if isWitnessed(report.voters) {
		r.adopted = *report.proposal
	} else if len(vote.Certificate) > 0 {
		report.unverified = append(report.unverified, reportedCertificate{sender: node, certificate: vote.Certificate})
	}
}

// verifyReports checks the signatures of the proposals above the adopted one, and returns the
// voters whose proposal remains above it.
func (r *reportedProposals) verifyReports(environment Environment, path string) (unproved placement.VoterSet) {
	for _, report := range r.reports {
		for _, reported := range report.unverified {
			if !report.proposal.Ballot.IsAbove(r.adopted.Ballot) {
				break
			}
			err := report.proposal.VerifySignature(environment.GetAuthenticator(), path, reported.certificate)
			if err == nil {
				r.adopted = *report.proposal
			}
			reportFalseEvidence(environment, reported.sender, err)
		}
		report.unverified = nil
	}
	for _, report := range r.reports {
		for stripe := 0; stripe < len(unproved) && report.proposal.Ballot.IsAbove(r.adopted.Ballot); stripe++ {
			unproved[stripe] |= report.voters[stripe]
		}
	}
	return unproved
}
