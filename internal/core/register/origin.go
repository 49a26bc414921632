package register

import "github.com/wayward-custody/sharevault/internal/core/codec"

// Origin is an earlier signed proposal with the value of an [AcceptRequest]. Paxos makes a
// proposer repeat the value that it adopts, even if only that signer has the right to create it.
type Origin struct {
	Proposal    Proposal
	Certificate []byte
}

// Code implements [codec.Message].
func (o *Origin) Code(c *codec.Codec) {
	o.Proposal.Code(c)
	c.Bytes(&o.Certificate)
	c.Require(len(o.Certificate) <= maxCertificateSize)
}

// findOrigin returns the lowest authentic uncommitted proposal of value in the promises and their
// origins. It returns nil if there is none, or if this client has the right to create value.
func (p *Proposer) findOrigin(value *Value) (origin *Origin) {
	authenticator, command := p.environment.GetAuthenticator(), Command{Kind: CommandDelete}
	if value.IsReadable() {
		command.Kind = CommandPut
	}
	if authenticator.GetRights().MaySubmit(p.prepare.Path, &command) {
		return nil
	}
	considerOrigin := func(candidate *Origin) {
		if candidate == nil || len(candidate.Certificate) == 0 || !candidate.Proposal.State.IsEqualExceptRevision(value) {
			return
		}
		isLowest := origin == nil || origin.Proposal.Ballot.IsAbove(candidate.Proposal.Ballot)
		if isLowest && candidate.Proposal.VerifySignature(authenticator, p.prepare.Path, candidate.Certificate) == nil {
			origin = candidate
		}
	}
	for stripe := range p.grantedPromises {
		for _, vote := range p.grantedPromises[stripe] {
			if vote != nil {
				considerOrigin(vote.Origin)
				considerOrigin(&Origin{Proposal: *vote.Latest, Certificate: vote.Certificate})
			}
		}
	}
	return origin
}
