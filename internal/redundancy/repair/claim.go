package repair

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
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
	codeElements(c, &r.claims, func(claim *claim, c *codec.Codec) {
		claim.Code(c)
		codec.Index(c, &claim.slot, placement.SlotsPerStripe)
		codec.Index(c, &claim.helpers, placement.AllMembers+1)
	})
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
	codeElements(c, &r.isGranted, func(isGranted *bool, c *codec.Codec) { c.Bool(isGranted) })
	r.tags.Code(c)
}

// claimTranscript is the sequence of the claims for one helper.
type claimTranscript struct {
	claims []byte
	// digest is that of claims, once a tag has needed it.
	digest *[sha256.Size]byte
}

func (t *claimTranscript) addClaim(name sharing.WriteName, slot sharing.Slot) {
	t.claims = append(append(append(t.claims, name.Key[:]...), name.WriteID[:]...), byte(slot))
}

// claimSize is what addClaim appends.
const claimSize = len(placement.KeyID{}) + len(sharing.WriteID{}) + 1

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
	if err != nil || len(transcript.claims) == 0 || !s.view.Members.Contains(attester) ||
		!s.view.Members.Contains(helper) {
		return tag, false
	}
	if transcript.digest == nil {
		transcript.digest = new(sha256.Sum256(transcript.claims))
	}
	mac := hmac.New(sha256.New, key[:])
	mac.Write(codec.Append(append([]byte(attestationLabel), byte(attester), byte(helper), byte(target)), &s.view.Epoch))
	mac.Write(transcript.digest[:])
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
	getName := func(index int) sharing.WriteName { return claims[index].WriteName }
	s.runEachWrite(len(claims), getName, holdingTables, func(index int) {
		claim, positions := &claims[index], placement.GetPositions(claims[index].Key, s.Self.Group)
		spare := positions.FindPosition(requester) - placement.SlotsPerStripe
		incarnations := replica.GetSpareIncarnations(&positions, &s.view.Incarnations)
		isBound := spare >= 0 && s.Replica.BindSpare(claim.WriteName, spare, claim.slot, incarnations)
		reply.isGranted[index] = isBound && mayGrant
	})
	if mayGrant {
		s.attestGrants(requester, claims, &reply)
	}
	return reply, s.syncBindings(ctx)
}

// attestGrants sets the tags of reply.
func (s session) attestGrants(requester placement.MemberIndex, claims []claim, reply *claimReply) {
	buffer := acquireBatchBuffer()
	defer buffer.releaseBuffer()
	memory, grants := buffer.allocateBytes(claimSize*len(claims)), buffer.allocateBytes(len(claims))
	s.runEach(placement.GroupSize, func(index int) {
		helper, transcript, grants := placement.MemberIndex(index), claimTranscript{claims: memory[:0]}, grants[:0]
		for index := range claims {
			if claim := &claims[index]; claim.helpers.Contains(helper) && helper != requester {
				transcript.addClaim(claim.WriteName, claim.slot)
				grants = append(grants, encodeGrant(reply.isGranted[index]))
			}
		}
		reply.tags[helper], _ = s.computeTag(s.Self.Member, helper, requester, &transcript, grants)
	})
}

// verifyAttestations returns the members, other than target, whose grants in orders are authentic.
func (s session) verifyAttestations(target placement.MemberIndex, orders []Order) (attesters placement.MemberSet) {
	first := slices.IndexFunc(orders, func(order Order) bool { return order.isClaimed })
	if first < 0 || orders[first].attestations == nil {
		return 0
	}
	buffer := acquireBatchBuffer()
	defer buffer.releaseBuffer()
	transcript := claimTranscript{claims: buffer.allocateBytes(claimSize * len(orders))[:0]}
	memory, granters := buffer.allocateBytes(len(orders)), make([]placement.MemberSet, 0, len(orders))
	for index := range orders {
		if order := &orders[index]; order.isClaimed {
			transcript.addClaim(order.getWriteName(), order.Target.Slot)
			granters = append(granters, order.grants)
		}
	}
	for attester := range s.view.Members.Remove(target).All() {
		grants := memory[:len(granters)]
		for index, members := range granters {
			grants[index] = encodeGrant(members.Contains(attester))
		}
		expected, isValid := s.computeTag(attester, s.Self.Member, target, &transcript, grants)
		if isValid && hmac.Equal(expected[:], orders[first].attestations[attester][:]) {
			attesters = attesters.Add(attester)
		}
	}
	return attesters
}

// claimResults is what a target has obtained for one batch of orders.
type claimResults struct {
	// tags is indexed by helper.
	tags [placement.GroupSize]attestations
}

// claimSlots claims the slot of each requested order for which this member is a spare. It sets
// the grants of those orders, and clears isRequested of each that has too few.
func (s session) claimSlots(ctx context.Context, orders []Order, isRequested []bool) *claimResults {
	results, request := new(claimResults), claimRequest{claims: make([]claim, 0, len(orders))}
	orderIndexes := make([]int, 0, len(orders))
	s.runEach(len(orders), func(index int) {
		if order := &orders[index]; isRequested[index] && s.getPosition(order.Key) >= placement.SlotsPerStripe {
			order.isClaimed, order.grants = true, 0
			request.claims = append(request.claims,
				claim{order.getWriteName(), order.Target.Slot, order.getHelperMembers()})
			orderIndexes = append(orderIndexes, index)
		}
	})
	if len(orderIndexes) == 0 {
		return results
	}
	received := s.collectGrants(ctx, request)
	for attester := range received.answered.All() {
		for helper := range results.tags {
			results.tags[helper][attester] = received.replies[attester].tags[helper]
		}
	}
	for claimIndex, index := range orderIndexes {
		orders[index].grants = received.getGrants(claimIndex)
		isRequested[index] = orders[index].grants.Count() >= replica.GrantQuorum
	}
	return results
}

// createRequests returns the orders for each helper of a requested order. A helper also gets the other
// orders that its tags cover.
func (r *claimResults) createRequests(id *repairID, orders []Order, isRequested []bool) *helperExchange {
	exchange := &helperExchange{indexes: make([][placement.SharesPerStripe]int32, len(orders))}
	var orderCounts [placement.GroupSize]int
	for index := range orders {
		if isRequested[index] {
			for _, helper := range orders[index].Helpers {
				exchange.members = exchange.members.Add(helper.Member)
				orderCounts[helper.Member]++
			}
		}
	}
	for member := range exchange.members.All() {
		exchange.batches[member] = make([]Order, 0, orderCounts[member])
	}
	var attested placement.MemberSet
	for index := range orders {
		if !isRequested[index] && !orders[index].isClaimed {
			continue
		}
		for helperIndex, helper := range orders[index].Helpers {
			if !exchange.members.Contains(helper.Member) {
				continue
			}
			batchIndex := exchange.addElement(helper.Member, orders[index])
			exchange.indexes[index][helperIndex] = int32(batchIndex) + 1
			order := &exchange.batches[helper.Member][batchIndex]
			if batchIndex == 0 {
				order.repairID = id
			}
			if order.isClaimed && !attested.Contains(helper.Member) {
				order.attestations, attested = &r.tags[helper.Member], attested.Add(helper.Member)
			}
		}
	}
	return exchange
}
