package repair

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A spare receives a slot only after [replica.GrantQuorum] other members have granted its claim:
// each has stored the binding durably, and knows no other for that spare. The spare passes the
// grants on to the helpers, so each member attests them under the key that it shares with each
// helper: one tag for each batch.
const attestationLabel = "sharevault claim attestation v1"

// claimTimeout leaves time for the orders that need no grant of a stalled member, or no witness.
const claimTimeout = stepTimeout / 2

// claim asks a member to bind the requester to a slot.
type claim struct {
	sharing.WriteName
	slot sharing.Slot
	// helpers holds the members for which the grant is to be attested.
	helpers placement.MemberSet
}

type claimRequest struct{ claims []claim }

func (r *claimRequest) Code(c *codec.Codec) {
	codec.List(c, &r.claims, func(claim *claim, c *codec.Codec) {
		claim.Code(c)
		codec.Index(c, &claim.slot, placement.SlotsPerStripe)
		codec.Index(c, &claim.helpers, placement.AllMembers+1)
	})
	c.Require(len(r.claims) <= maxElementCount)
}

// attestations holds one tag for each member: the helper in a reply, the attester in an order.
type attestations [placement.GroupSize][16]byte

func (a *attestations) Code(c *codec.Codec) {
	for member := range a {
		c.Array(a[member][:])
	}
}

type claimReply struct {
	isGranted []bool
	tags      attestations
}

func (r *claimReply) Code(c *codec.Codec) {
	codec.List(c, &r.isGranted, func(isGranted *bool, c *codec.Codec) { c.Bool(isGranted) })
	r.tags.Code(c)
}

// claimTranscript is the sequence of the claims for one helper.
type claimTranscript struct {
	digest hash.Hash
	buffer []byte
}

func (t *claimTranscript) addClaim(name sharing.WriteName, slot sharing.Slot) {
	if t.digest == nil {
		t.digest = sha256.New()
	}
	t.buffer = append(append(append(t.buffer[:0], name.Key[:]...), name.WriteID[:]...), byte(slot))
	t.digest.Write(t.buffer)
}

// computeTag returns the tag with which attester tells helper which claims of target it has
// granted. This member is one of the two. grants has one byte for each claim of transcript.
func (s session) computeTag(
	attester, helper, target placement.MemberIndex,
	transcript *claimTranscript,
	grants []byte,
) (tag [16]byte, isValid bool) {
	key, err := s.getOwnKey()
	if attester != helper {
		key = s.view.Keys.GetPairwiseKey(attester + helper - s.Self.Member)
	}
	defer clear(key[:])
	// A member outside the epoch has no pairwise key.
	if err != nil || transcript.digest == nil || !s.view.Members.Contains(attester) ||
		!s.view.Members.Contains(helper) {
		return tag, false
	}
	mac := hmac.New(sha256.New, key[:])
	mac.Write(
		transcript.digest.Sum(
			codec.Append(
				append([]byte(attestationLabel), byte(attester), byte(helper), byte(target)),
				new(s.view.Epoch),
			),
		),
	)
	mac.Write(grants)
	return [16]byte(mac.Sum(nil)), true
}

func encodeGrant(isGranted bool) byte {
	if isGranted {
		return 1
	}
	return 0
}

// serveClaims binds requester, under its incarnation in the epoch, to the slots of claims.
func (s session) serveClaims(ctx context.Context, requester placement.MemberIndex, claims []claim) (claimReply, error) {
	mayGrant := requester != s.Self.Member
	if mayGrant {
		if !s.HasCompleteBindings() {
			return claimReply{}, errNotReady
		}
		defer s.releaseLease()
		if err := s.acquireLease(ctx, requester); err != nil {
			return claimReply{}, err
		}
	}
	reply := claimReply{isGranted: make([]bool, len(claims))}
	var transcripts [placement.GroupSize]claimTranscript
	var grants [placement.GroupSize][]byte
	s.runEachWrite(
		len(claims),
		func(index int) sharing.WriteName { return claims[index].WriteName },
		holdingTables,
		func(index int) {
			claim, positions := &claims[index], placement.GetPositions(claims[index].Key, s.Self.Group)
			spare := positions.FindPosition(requester) - placement.SlotsPerStripe
			isBound := spare >= 0 &&
				s.Replica.BindSpare(
					claim.WriteName,
					spare,
					claim.slot,
					replica.GetSpareIncarnations(&positions, &s.view.Incarnations),
				)
			reply.isGranted[index] = isBound && mayGrant
			for helper := range claim.helpers.All() {
				transcripts[helper].addClaim(claim.WriteName, claim.slot)
				grants[helper] = append(grants[helper], encodeGrant(reply.isGranted[index]))
			}
		},
	)
	for helper := range s.view.Members.Remove(requester).All() {
		reply.tags[helper], _ = s.computeTag(s.Self.Member, helper, requester, &transcripts[helper], grants[helper])
	}
	return reply, s.syncBindings(ctx)
}

// verifyAttestations returns the members, other than target, whose grants in orders are authentic.
func (s session) verifyAttestations(target placement.MemberIndex, orders []Order) (attesters placement.MemberSet) {
	first := slices.IndexFunc(orders, func(order Order) bool { return order.isClaimed })
	if first < 0 || orders[first].attestations == nil {
		return 0
	}
	var transcript claimTranscript
	var grants [placement.GroupSize][]byte
	for index := range orders {
		if order := &orders[index]; order.isClaimed {
			transcript.addClaim(order.getWriteName(), order.Target.Slot)
			for member := range placement.AllMembers.All() {
				grants[member] = append(grants[member], encodeGrant(order.grants.Contains(member)))
			}
		}
	}
	for attester := range s.view.Members.Remove(target).All() {
		expected, isValid := s.computeTag(attester, s.Self.Member, target, &transcript, grants[attester])
		if isValid && hmac.Equal(expected[:], orders[first].attestations[attester][:]) {
			attesters = attesters.Add(attester)
		}
	}
	return attesters
}

// claimResults is what a target has obtained for one batch of orders.
type claimResults struct {
	// helpers holds those of the claim of each order, and is empty for an order without a claim.
	helpers []placement.MemberSet
	// tags is indexed by helper.
	tags [placement.GroupSize]attestations
}

// claimSlots claims the slot of each requested order for which this member is a spare. It sets
// the grants of those orders, and clears isRequested of each that has too few.
func (s session) claimSlots(ctx context.Context, orders []Order, isRequested []bool) *claimResults {
	results := &claimResults{helpers: make([]placement.MemberSet, len(orders))}
	var request claimRequest
	var orderIndexes []int
	s.runEach(len(orders), func(index int) {
		if order := &orders[index]; isRequested[index] && s.getPosition(order.Key) >= placement.SlotsPerStripe {
			results.helpers[index], order.isClaimed, order.grants = order.getHelperMembers(), true, 0
			request.claims = append(
				request.claims,
				claim{WriteName: order.getWriteName(), slot: order.Target.Slot, helpers: results.helpers[index]},
			)
			orderIndexes = append(orderIndexes, index)
		}
	})
	if len(orderIndexes) == 0 {
		return results
	}
	getRequest := func(placement.MemberIndex) []claimRequest { return []claimRequest{request} }
	ctx, cancel := s.Runtime.WithTimeout(ctx, claimTimeout)
	defer cancel()
	replies, answered := callMembers[claimReply](ctx, s, protocol.TypeClaim, s.view.Members, getRequest)
	for attester := range answered.All() {
		reply := &replies[attester][0]
		for helper := range results.tags {
			results.tags[helper][attester] = reply.tags[helper]
		}
		for claimIndex, index := range orderIndexes[:min(len(orderIndexes), len(reply.isGranted))] {
			if reply.isGranted[claimIndex] {
				orders[index].grants = orders[index].grants.Add(attester)
			}
		}
	}
	for _, index := range orderIndexes {
		isRequested[index] = orders[index].grants.Count() >= replica.GrantQuorum
	}
	return results
}

// createRequests returns the orders for each helper of a requested order, and the index of each
// order in the batch of each of its helpers. A helper also gets the other orders that its tags cover.
func (r *claimResults) createRequests(
	orders []Order,
	isRequested []bool,
) (*memberBatches[Order], [][placement.SharesPerStripe]int) {
	requests, batchIndexes := new(memberBatches[Order]), make([][placement.SharesPerStripe]int, len(orders))
	var allHelpers, attested placement.MemberSet
	for index := range orders {
		if isRequested[index] {
			allHelpers |= orders[index].getHelperMembers()
		}
	}
	for index, order := range orders {
		recipients := r.helpers[index] & allHelpers
		if isRequested[index] {
			recipients |= order.getHelperMembers()
		}
		for recipient := range recipients.All() {
			order.attestations = nil
			if order.isClaimed && !attested.Contains(recipient) {
				order.attestations, attested = &r.tags[recipient], attested.Add(recipient)
			}
			batchIndex := requests.addElement(recipient, order)
			isRecipient := func(helper Holder) bool { return helper.Member == recipient }
			if helperIndex := slices.IndexFunc(order.Helpers, isRecipient); helperIndex >= 0 {
				batchIndexes[index][helperIndex] = batchIndex
			}
		}
	}
	return requests, batchIndexes
}
