package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"sharevault/internal/access"
	"sharevault/internal/background"
	"sharevault/internal/codec"
	"sharevault/internal/keyscan"
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
)

// A donor may lie, so its proposals are claims:
//
//   - A proposal is committed only if a second member of the donor's group has committed it.
//   - It is accepted if that member holds it at all, or if its signature verifies.
//   - A promise needs no proof. It can only make a proposer repeat a ballot, and dropping a true
//     one could lose a vote.
//   - A promise beyond [register.LimitFloor] is the exception: no worker exceeds it on one node's word,
//     so it would never be resolved. One that a write quorum made has a witness among any 7 members.

const (
	// maxUnsettledCount bounds the records of one pull that are news and lack a confirmed commit.
	// They stay in memory until a ballot resolves them. A later pull continues.
	maxUnsettledCount = 16384
	// maxPreallocatedCount exceeds the records of a usual page, and bounds the memory for a false one.
	maxPreallocatedCount = 2560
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
	unsettledCount int
	// records and claims are the memory of the previous page. Nothing that outlives a page may point into them.
	records []register.Record
	claims  []claim
}

// claim is a proposal of the donor that is above this node's, or a promise that needs a witness.
type claim struct {
	Claim
	recordIndex int
	isCommitted bool
	// encoding is that of the donor's record, if the record has nothing else.
	encoding []byte
	// support is the most that a witness has said.
	support Support
}

func (c *claim) isConfirmed() bool {
	return c.support == SupportCommitted || c.support == SupportAccepted && !c.isCommitted
}

// getMergeGate includes the last processor while this node serves no client.
func (p *pull) getMergeGate() *background.Gate {
	if p.Replica.IsReady() {
		return p.Gate
	}
	return p.Gate.GetUrgentGate()
}

// mergePage merges what is proved of the records in page, the reply to request.
func (p *pull) mergePage(ctx context.Context, request *FetchRequest, page *FetchReply) error {
	for _, certificate := range page.Certificates {
		// A certificate of a retired authority is of no use.
		if signer, err := p.Verifier.VerifyCertificate(certificate); err == nil {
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
	p.getMergeGate().RunEach(len(records), func(index int) {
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
	capacity := min(len(page.Records), maxPreallocatedCount)
	p.records, p.claims = slices.Grow(p.records[:0], capacity), slices.Grow(p.claims[:0], capacity)
	records, claims = p.records, p.claims
	now := register.Timestamp(p.GetGenerationHint() * 1_000_000)
	p.getMergeGate().RunEach(len(page.Records), func(index int) {
		recordIndex, encoding := len(records), page.Records[index]
		records = append(records, register.Record{})
		record := &records[recordIndex]
		records = records[:recordIndex] // Until the record proves to hold news.
		if err = cmp.Or(err, codec.Decode(encoding, record)); err != nil {
			return
		}
		key := p.Map.HashPath(record.Path)
		// No ballot could ever resolve the record of an invalid path.
		if !order.advanceTo(key) || access.ValidatePath(record.Path) != nil || record.GetFloor() == (register.Ballot{}) {
			err = errFalseRecord
			p.OnFalseEvidence(p.donor)
			return
		}
		var local register.Record
		// A record that is missed here costs only a claim: the merge reads it under its lock.
		if request.Buckets[order.bucketIndex].Digests != (replica.SectionDigests{}) && p.Replica.HasRecord(key) {
			local, err = p.Replica.GetRecord(key)
		}
		if err != nil {
			return
		}
		committed := claim{recordIndex: recordIndex, isCommitted: true}
		switch {
		case !record.Committed.Ballot.IsAbove(local.Committed.Ballot):
		case hasOnlyCommit(record):
			committed.Claim, committed.encoding = newEncodedClaim(key, encoding), encoding
			claims = append(claims, committed)
		default:
			committed.Claim = newClaim(key, record.Path, &record.Committed)
			claims = append(claims, committed)
		}
		if p.scope == replica.ScopeCommitted {
			*record = register.Record{Path: record.Path, Committed: record.Committed}
		}
		if record.Accepted != nil && record.Accepted.Ballot.IsAbove(local.GetLatest().Ballot) {
			claims = append(claims, claim{Claim: newClaim(key, record.Path, record.Accepted), recordIndex: recordIndex})
		}
		if record.Committed.Ballot.IsAbove(local.Committed.Ballot) || local.Merge(record) {
			records = records[:recordIndex+1]
			claims = appendPromiseClaims(claims, key, record, recordIndex, now)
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

// hasOnlyCommit is stricter than [register.Record.IsSettled], because a donor can send any fields.
func hasOnlyCommit(record *register.Record) bool {
	return record.Accepted == nil && !record.IsInherited && len(record.Promises) == 0 &&
		record.PinnedPromise == register.Ballot{}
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
	if len(claims) == 1 && claims[0].encoding != nil && claims[0].isConfirmed() {
		return p.Replica.MergeSettledRecord(claims[0].Key, donated, claims[0].encoding)
	}
	proved, promiseLimit := register.Record{Path: donated.Path}, register.Timestamp(math.MaxUint64)
	isSettled := donated.IsSettled()
	for _, c := range claims {
		proposal := donated.Accepted
		if c.isCommitted {
			proposal = new(donated.Committed) // The replica may keep it, and the next page overwrites donated.
		}
		isSettled = isSettled && c.isConfirmed()
		switch {
		case c.PromiseTime != 0 && c.isConfirmed():
		case c.PromiseTime != 0 && !hasRefuters:
			return errTooFewWitnesses
		case c.PromiseTime != 0:
			promiseLimit = min(promiseLimit, c.PromiseTime-1)
		case c.isCommitted && c.isConfirmed():
			proved.Committed = *proposal
		case p.scope == replica.ScopeCommitted && p.Replica.IsVoter(c.Key.GetRange()):
			// The voters that accepted it will have it resolved. Any other node must do that itself.
		case c.support != SupportNone || p.isSigned(donated.Path, proposal):
			if proposal.Ballot.IsAbove(proved.GetLatest().Ballot) {
				proved.Accepted = proposal
			}
		case !hasRefuters && p.scope == replica.ScopeAll:
			return errTooFewWitnesses
		}
	}
	isRefuted := func(ballot register.Ballot) bool { return ballot.Time > promiseLimit }
	proved.Promises = slices.DeleteFunc(donated.Promises, isRefuted)
	if !isRefuted(donated.PinnedPromise) {
		proved.PinnedPromise = donated.PinnedPromise
	}
	if !isSettled {
		p.unsettledCount++
	}
	if p.unsettledCount > maxUnsettledCount {
		return errTooManyUnsettled
	}
	return p.Replica.MergeRecord(&proved)
}

func (p *pull) isSigned(path string, proposal *register.Proposal) bool {
	err := proposal.VerifySignature(p.Verifier, path, p.Replica.GetCertificate(proposal))
	if errors.Is(err, register.ErrFalseSignature) {
		p.OnFalseEvidence(p.donor)
	}
	return err == nil
}
