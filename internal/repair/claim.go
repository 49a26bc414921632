package repair

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
)

// A spare receives a slot only after [replica.GrantQuorum] other members have granted its claim:
// each has stored the binding durably, and knows no other for that spare. The spare passes the
// grants on to the helpers, so each member attests them under the key that it shares with each
// helper: one tag for each batch.
const attestationLabel = "sharevault claim attestation v1"

// claim asks a member to bind the requester to a slot.
type claim struct {
	sharing.WriteName
	slot sharing.Slot
	// helpers holds the members for which the grant is to be attested.
	helpers placement.MemberSet
	// isOwnPlan is true if the requester has planned the claim itself. It is not encoded.
	isOwnPlan bool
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
	s.runEachChange(len(claims), getName, holdingTables, func(index int) {
		claim, positions := &claims[index], placement.GetPositions(claims[index].Key, s.Self.Group)
		spare := positions.FindPosition(requester) - placement.SlotsPerStripe
		if spare < 0 {
			return
		}
		incarnations := replica.GetSpareIncarnations(&positions, &s.view.Incarnations)
		isBound := s.Replica.BindSpare(claim.WriteName, spare, claim.slot, incarnations)
		reply.isGranted[index] = isBound && mayGrant
		// The margin of an owner's own plan already counts the binding.
		isCounted := claim.isOwnPlan && isBound
		if !isCounted && GetOwner(&positions, s.view.Members) == s.Self.Member && s.Replica.OnStripeChange != nil {
			s.Replica.OnStripeChange(claim.Key)
		}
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

// verifyAttestations returns the members, other than target, whose grants in request are authentic.
func (s session) verifyAttestations(
	target placement.MemberIndex,
	request *contributeRequest,
) (attesters placement.MemberSet) {
	if request.attestations == nil {
		return 0
	}
	buffer := acquireBatchBuffer()
	defer buffer.releaseBuffer()
	transcript := claimTranscript{claims: buffer.allocateBytes(claimSize * len(request.orders))[:0]}
	memory, granters := buffer.allocateBytes(len(request.orders)), make([]placement.MemberSet, 0, len(request.orders))
	for index := range request.orders {
		if order := &request.orders[index]; order.isClaimed {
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
		if isValid && hmac.Equal(expected[:], request.attestations[attester][:]) {
			attesters = attesters.Add(attester)
		}
	}
	return attesters
}

// chooseGranters omits slow members, as long as one more than the quorum remains. The next scan
// copies the bindings to them.
func (s session) chooseGranters() placement.MemberSet {
	granters := s.getReachableMembers()
	for member := range s.speedTracker.getSlowMembers().Remove(s.Self.Member).All() {
		if granters.Remove(s.Self.Member).Count() > replica.GrantQuorum+1 {
			granters = granters.Remove(member)
		}
	}
	return granters
}

// claimResults is what a target has obtained for one batch of orders.
type claimResults struct {
	// tags is indexed by helper.
	tags [placement.GroupSize]attestations
}

// claimSlots claims the slot of each requested order for which this member is a spare. It sets
// the grants of those orders, and clears isRequested of each that has too few.
func (s session) claimSlots(ctx context.Context, orders []Order, isRequested []bool, isOwnPlan bool) *claimResults {
	results := new(claimResults)
	var request claimRequest
	var orderIndexes []int
	s.runEach(len(orders), func(index int) {
		if order := &orders[index]; isRequested[index] && s.getPosition(order.Key) >= placement.SlotsPerStripe {
			order.isClaimed, order.grants = true, 0
			if request.claims == nil {
				request.claims, orderIndexes = make([]claim, 0, len(orders)), make([]int, 0, len(orders))
			}
			request.claims = append(
				request.claims,
				claim{order.getWriteName(), order.Target.Slot, order.getHelperMembers(), isOwnPlan},
			)
			orderIndexes = append(orderIndexes, index)
		}
	})
	if len(orderIndexes) == 0 {
		return results
	}
	getRequest := func(placement.MemberIndex) []claimRequest { return []claimRequest{request} }
	s.durations = new(callDurations)
	granters := s.chooseGranters()
	replies, answered := callMembers[claimReply](ctx, s, protocol.TypeClaim, granters, getRequest)
	s.speedTracker.recordRound(s.durations.compareSpeeds(s.view.Members.Remove(s.Self.Member)))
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
	omitted := s.getReachableMembers() &^ granters
	for _, index := range orderIndexes {
		isRequested[index] = orders[index].grants.Count() >= replica.GrantQuorum
		// The retry must ask a slow member whose grant would have sufficed.
		if !isRequested[index] && (orders[index].grants|omitted).Count() >= replica.GrantQuorum {
			s.speedTracker.recordRound(roundSpeeds{measured: omitted})
		}
	}
	return results
}

// helperRequests holds the request to each helper of one batch of orders.
type helperRequests struct {
	members  placement.MemberSet
	requests [placement.GroupSize]contributeRequest
	// indexes holds, for each order, 1 plus its index in the request to each of its helpers, or else 0.
	indexes [][placement.SharesPerStripe]int32
}

// createRequests returns a request for each helper of a requested order. A helper also gets the
// other orders that its tags cover.
func (r *claimResults) createRequests(repairID [16]byte, orders []Order, isRequested []bool) *helperRequests {
	helpers := &helperRequests{indexes: make([][placement.SharesPerStripe]int32, len(orders))}
	var orderCounts [placement.GroupSize]int
	for index := range orders {
		if isRequested[index] {
			for _, helper := range orders[index].Helpers {
				helpers.members = helpers.members.Add(helper.Member)
				orderCounts[helper.Member]++
			}
		}
	}
	for member := range helpers.members.All() {
		helpers.requests[member] = contributeRequest{repairID: repairID, orders: make([]Order, 0, orderCounts[member])}
	}
	for index := range orders {
		order := &orders[index]
		if !isRequested[index] && !order.isClaimed {
			continue
		}
		for helperIndex, helper := range order.Helpers {
			if request := &helpers.requests[helper.Member]; helpers.members.Contains(helper.Member) {
				helpers.indexes[index][helperIndex] = int32(len(request.orders)) + 1
				if request.orders = append(request.orders, *order); order.isClaimed {
					request.attestations = &r.tags[helper.Member]
				}
			}
		}
	}
	return helpers
}

// findTerm returns the term that member, the helper at helperIndex, sent for the order at index, or nil.
func (r *helperRequests) findTerm(
	replies *[placement.GroupSize][]contribution,
	index, helperIndex int,
	member placement.MemberIndex,
) *contribution {
	// An order from another member may name any number of helpers.
	if helperIndex >= placement.SharesPerStripe || r.indexes[index][helperIndex] == 0 || replies[member] == nil {
		return nil
	}
	if term := &replies[member][r.indexes[index][helperIndex]-1]; len(term.data) > 0 {
		return term
	}
	return nil
}
