package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A donor may lie, so its proposals are claims:
//
//   - A proposal is committed only if a second member of the donor's group has committed it.
//   - It is accepted if that member holds it at all, or if its signature verifies. See
//     [pull.refuteClaims] for the signature of an expired or revoked key.
//   - A promise needs no proof. It can only make a proposer repeat a ballot, and dropping a true
//     one could lose a vote.
//   - A promise beyond [register.LimitFloor] is the exception: no worker exceeds it on one node's word,
//     so it would never be resolved. One that a write quorum made has a witness among any 7 members.

const (
	// maxUnsettledCount bounds the records of one pull that are news and lack a confirmed commit.
	// They stay in memory until a ballot resolves them. A later pull continues.
	maxUnsettledCount = 16384
)

var (
	errTooManyUnsettled = fmt.Errorf("donor sent more than %d records that are not settled", maxUnsettledCount)
	errTooManyClaims    = fmt.Errorf("donor sent a page with more than %d claims", maxClaimCount)
	errTooFewWitnesses  = errors.New("too few members of the donor's group answered to refute its claims")
	errFalseRecord      = errors.New("donor sent a record that was not requested")
)

// pull is the state of one transfer from one donor.
type pull struct {
	*Service
	donor          placement.NodeID
	scope          replica.Scope
	salt           replica.Salt
	unsettledCount int
}

// claim is a proposal of the donor that this node would store, or a promise that needs a witness.
type claim struct {
	Claim
	recordIndex int
	isCommitted bool
	// support is the most that a witness has said.
	support Support
	// proposal is nil for a promise.
	proposal *register.Proposal
	// knownBallot is that of the latest proposal that this node has without the claim.
	knownBallot register.Ballot
	// isDonorAbstaining is true if the donor holds proposal as unconfirmed, and so is no witness of it.
	isDonorAbstaining bool
	// isSigned is set for a proposal without support. If its signer is invalid, isRefuted is true if the
	// node does not need it, and isUnconfirmed if the voters of its key leave that open.
	isSigned, isRefuted, isUnconfirmed bool
}

func (c *claim) isConfirmed() bool {
	return c.support == SupportCommitted || c.support == SupportAccepted && !c.isCommitted
}

// mergePage merges what is proved of the records in page, the reply to request.
func (p *pull) mergePage(ctx context.Context, request *FetchRequest, page *FetchReply) error {
	for _, certificate := range page.Certificates {
		signers, _ := p.Verifier.VerifyCertificate(certificate) // A certificate of a retired authority is of no use.
		for _, signer := range signers {
			if err := p.Replica.AddSigner(signer, certificate); err != nil {
				return err
			}
		}
	}
	records, claims, err := p.listClaims(request, page)
	if err != nil {
		return err
	}
	if len(claims) > maxClaimCount {
		return errTooManyClaims
	}
	hasRefuters := p.askWitnesses(ctx, claims)
	p.verifySignatures(ctx, records, claims)
	p.Gate.RunEach(len(records), func(index int) {
		count := 0
		for count < len(claims) && claims[count].recordIndex == index {
			count++
		}
		if err == nil {
			err = p.mergeRecord(&records[index], claims[:count], hasRefuters)
		}
		claims = claims[count:]
	})
	return err
}

// listClaims decodes the records of page. It keeps those that hold news, without the proposals
// that this node has passed.
func (p *pull) listClaims(request *FetchRequest, page *FetchReply) (records []register.Record, claims []claim, err error) {
	order := pageOrder{request: request, page: page, position: request.Start}
	now := p.getWallTime()
	p.Gate.RunEach(len(page.Records), func(index int) {
		var record, local register.Record
		if err = cmp.Or(err, codec.Decode(page.Records[index], &record)); err != nil {
			return
		}
		key := p.Map.HashPath(record.Path)
		// No ballot could ever resolve the record of an invalid path.
		if !order.advanceTo(key) || access.ValidatePath(record.Path) != nil || record.GetFloor() == (register.Ballot{}) {
			err = errFalseRecord
			p.OnFalseEvidence(p.donor)
			return
		}
		if local, err = p.Replica.GetRecord(key); err != nil {
			return
		}
		if p.scope == replica.ScopeCommitted {
			record = register.Record{Path: record.Path, Committed: record.Committed}
		}
		firstIndex, knownBallot := len(claims), local.GetLatest().Ballot
		if record.Committed.Ballot.IsAbove(local.Committed.Ballot) {
			claims = append(claims, claim{Claim: newClaim(key, &record.Committed), recordIndex: len(records), isCommitted: true, proposal: new(record.Committed)})
		}
		if local.Merge(&record) {
			if proposal := record.Accepted; proposal != nil && proposal == local.Accepted {
				claims = append(claims, claim{Claim: newClaim(key, proposal), recordIndex: len(records), proposal: proposal})
			}
			if proposal := record.Unconfirmed; proposal != nil && proposal == local.Unconfirmed {
				claims = append(claims, claim{
					Claim: newClaim(key, proposal), recordIndex: len(records), proposal: proposal, isDonorAbstaining: true,
				})
			}
			claims = appendPromiseClaims(claims, key, &record, len(records), now)
			records = append(records, record)
		}
		if firstIndex < len(claims) {
			claims[firstIndex].knownBallot = knownBallot // raiseKnownBallots passes it on to the record's other claims.
		}
	})
	return records, claims, err
}

// appendPromiseClaims adds a claim for each promise of record that is too far after now.
func appendPromiseClaims(
	claims []claim, key placement.KeyID, record *register.Record, recordIndex int, now register.Timestamp,
) []claim {
	for _, promises := range [][]register.Ballot{record.Promises, {record.PinnedPromise}} {
		for _, ballot := range promises {
			if register.LimitFloor(ballot.Time, now) != ballot.Time {
				promise := Claim{Key: key, PromiseTime: ballot.Time}
				claims = append(claims, claim{Claim: promise, recordIndex: recordIndex})
			}
		}
	}
	return claims
}

// pageOrder checks that the keys of a page ascend through the part of the key space that it covers.
type pageOrder struct {
	request     *FetchRequest
	page        *FetchReply
	bucketIndex int
	position    keyscan.Position
}

func (o *pageOrder) advanceTo(key placement.KeyID) bool {
	buckets, position := o.request.Buckets[o.bucketIndex:], keyscan.GetPosition(key)
	offset := slices.IndexFunc(buckets, func(known KnownRecords) bool { return known.Bucket == replica.GetBucket(key) })
	if offset < 0 || offset == 0 && position < o.position {
		return false
	}
	o.bucketIndex, o.position = o.bucketIndex+offset, position
	return o.bucketIndex < int(o.page.BucketCount) || o.bucketIndex == int(o.page.BucketCount) && position < o.page.Next
}

// mergeRecord merges donated, without the proposals and promises that claims fail to establish.
func (p *pull) mergeRecord(donated *register.Record, claims []claim, hasRefuters bool) error {
	proved, promiseLimit := register.Record{Path: donated.Path}, register.Timestamp(math.MaxUint64)
	isSettled := donated.IsSettled()
	for _, c := range claims {
		proposal := c.proposal
		isSettled = isSettled && c.isConfirmed()
		switch {
		case c.PromiseTime != 0 && c.isConfirmed():
		case c.PromiseTime != 0 && !hasRefuters:
			return errTooFewWitnesses
		case c.PromiseTime != 0:
			promiseLimit = min(promiseLimit, c.PromiseTime-1)
		case c.isCommitted && c.isConfirmed():
			proved.Committed = *proposal
		case p.isLeftToVoters(&c):
		case c.isRefuted:
			// As a promise it has no effect on the value, but a ballot still resolves the key.
			if register.LimitFloor(proposal.Ballot.Time, p.getWallTime()) != 0 {
				donated.Promises = append(donated.Promises, proposal.Ballot)
			}
		case c.isUnconfirmed:
			proved.MergeUnconfirmed(proposal)
		case c.support != SupportNone || c.isSigned:
			proved.MergeProposal(proposal)
		case !hasRefuters && p.scope == replica.ScopeAll && !c.isDonorAbstaining:
			return errTooFewWitnesses
		}
	}
	isRefuted := func(ballot register.Ballot) bool { return ballot.Time > promiseLimit }
	proved.Promises = slices.DeleteFunc(donated.Promises, isRefuted)
	if !isRefuted(donated.PinnedPromise) {
		proved.PinnedPromise = donated.PinnedPromise
	}
	if !isSettled {
		if err := p.countUnsettledRecord(&proved); err != nil {
			return err
		}
	}
	return p.Replica.MergeRecord(&proved)
}

// countUnsettledRecord counts proved only if it changes this node's record. A commit without a witness
// is a claim again in every pull, which would otherwise end at the same record each time.
func (p *pull) countUnsettledRecord(proved *register.Record) error {
	local, err := p.Replica.GetRecord(p.Map.HashPath(proved.Path))
	if err != nil || !local.Merge(proved) {
		return err
	}
	if p.unsettledCount++; p.unsettledCount > maxUnsettledCount {
		return errTooManyUnsettled
	}
	return nil
}

func (p *pull) getWallTime() register.Timestamp {
	return register.Timestamp(p.GetGenerationHint() * 1_000_000)
}

// isLeftToVoters reports whether this node can ignore c if it is unconfirmed, because the voters that
// accepted it will have it resolved. Any other node must do that itself.
func (p *pull) isLeftToVoters(c *claim) bool {
	return p.scope == replica.ScopeCommitted && p.Replica.IsVoter(c.Key.GetRange())
}

// verifySignatures sets isSigned, isRefuted and isUnconfirmed in those of claims that no witness supports.
func (p *pull) verifySignatures(ctx context.Context, records []register.Record, claims []claim) {
	var doubtful []*claim
	p.Gate.RunEach(len(claims), func(index int) {
		c := &claims[index]
		if c.proposal == nil || c.support != SupportNone || p.isLeftToVoters(c) {
			return
		}
		switch err := c.proposal.VerifySignature(p.Verifier, records[c.recordIndex].Path, p.Replica.GetCertificate(c.proposal)); {
		case err == nil:
			c.isSigned = true
		case errors.Is(err, register.ErrFalseSignature):
			p.OnFalseEvidence(p.donor)
		case !errors.Is(err, register.ErrInvalidSigner):
		case p.scope == replica.ScopeAll && p.Map.Get().KeepsRange(p.Self.Group, c.Key.GetRange()):
			c.isSigned, doubtful = true, append(doubtful, c)
		default:
			c.isRefuted = true // No vote depends on this pull.
		}
	})
	if len(doubtful) > 0 {
		raiseKnownBallots(claims)
		p.refuteClaims(ctx, doubtful)
	}
}
