package catchup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// maxClaimCount exceeds twice the records of a page.
const maxClaimCount = 1 << 17

// Claim names one proposal, with its signature, of one key, or else one promise.
type Claim struct {
	Key    placement.KeyID
	Digest [16]byte
	// PromiseTime is 0 for a proposal. A witness whose floor has reached it answers [SupportAccepted].
	PromiseTime register.Timestamp
	// KnownBallot, unless it is nil, permits the answer [SupportUnknown]. The requester has a proposal with it.
	KnownBallot *register.Ballot
}

func newClaim(key placement.KeyID, proposal *register.Proposal) Claim {
	c := Claim{Key: key}
	codec.UseEncoding(proposal, func(encoding []byte) {
		digest := sha256.Sum256(encoding)
		copy(c.Digest[:], digest[:])
	})
	return c
}

// Code implements [codec.Message].
func (m *Claim) Code(c *codec.Codec) {
	m.Key.Code(c)
	c.Array(m.Digest[:])
	codec.Uint(c, &m.PromiseTime)
	codec.Optional(c, &m.KnownBallot, (*register.Ballot).Code)
}

// Support is what a witness knows of a claimed proposal.
type Support uint8

// The degrees of support, ascending.
const (
	SupportNone Support = iota
	SupportAccepted
	SupportCommitted
	// SupportUnknown is no degree. The witness may have voted for some proposal above [Claim.KnownBallot].
	SupportUnknown
	supportCount
)

// ConfirmRequest asks a member whether it holds the proposals that another member claims.
type ConfirmRequest struct{ Claims []Claim }

// GetType implements [protocol.Request].
func (*ConfirmRequest) GetType() protocol.Type { return protocol.TypeConfirmRecords }

// Code implements [codec.Message].
func (m *ConfirmRequest) Code(c *codec.Codec) {
	codec.List(c, &m.Claims, (*Claim).Code)
	c.Require(len(m.Claims) <= maxClaimCount)
}

// ConfirmReply has one element for each claim.
type ConfirmReply struct{ Supports []Support }

// Code implements [codec.Message].
func (m *ConfirmReply) Code(c *codec.Codec) {
	codec.List(c, &m.Supports, func(support *Support, c *codec.Codec) { codec.Index(c, support, supportCount) })
}

// HandleConfirm answers request from the node's records.
func (s *Service) HandleConfirm(request *ConfirmRequest) (*ConfirmReply, error) {
	reply := &ConfirmReply{Supports: make([]Support, len(request.Claims))}
	var err error
	s.Gate.RunEach(len(request.Claims), func(index int) {
		claimed := request.Claims[index]
		record, readError := s.Replica.GetRecord(claimed.Key)
		err = cmp.Or(err, readError)
		switch {
		case newClaim(claimed.Key, &record.Committed).Digest == claimed.Digest:
			reply.Supports[index] = SupportCommitted
		case record.Accepted != nil && newClaim(claimed.Key, record.Accepted).Digest == claimed.Digest ||
			claimed.PromiseTime != 0 && record.GetFloor().Time >= claimed.PromiseTime:
			reply.Supports[index] = SupportAccepted
		case claimed.KnownBallot != nil &&
			(record.GetLatest().Ballot.IsAbove(*claimed.KnownBallot) || record.IsAbstaining() || !s.Replica.IsComplete()):
			reply.Supports[index] = SupportUnknown
		}
	})
	return reply, err
}

// listWitnesses returns the other members of the group of donor that can answer, in an order
// that differs between calls. For another group it starts with the same member, which keeps the
// connections between sites few.
func (s *Service) listWitnesses(donor placement.NodeID) (witnesses []placement.NodeID) {
	members, first := placement.AllMembers, int(donor.Member)+1
	if donor.Group == s.Self.Group {
		first += int(s.witnessRotation.Add(1) % placement.GroupSize)
		if view := s.GetView(); view != nil {
			members = view.Members
		}
	}
	for offset := range placement.GroupSize {
		node := placement.NodeID{Group: donor.Group, Member: placement.MemberIndex((first + offset) % placement.GroupSize)}
		if members.Contains(node.Member) && node != donor && node != s.Self {
			witnesses = append(witnesses, node)
		}
	}
	return witnesses
}

// askWitnesses sets the support of claims. A background synchronization takes one answer. Any
// other pull asks until all are confirmed, and reports whether 7 members have then had their say.
func (p *pull) askWitnesses(ctx context.Context, claims []claim) (hasRefuters bool) {
	var open []*claim
	for index := range claims {
		if !claims[index].isDonorAbstaining {
			open = append(open, &claims[index])
		}
	}
	memberCount := 1
	if p.donor.Group == p.Self.Group {
		memberCount++
	}
	for _, witness := range p.listWitnesses(p.donor) {
		open = slices.DeleteFunc(open, (*claim).isConfirmed)
		if len(open) == 0 {
			break
		}
		request := &ConfirmRequest{Claims: make([]Claim, len(open))}
		for index, c := range open {
			request.Claims[index] = c.Claim
		}
		var reply ConfirmReply
		if p.Call(ctx, witness, request, &reply) != nil || len(reply.Supports) != len(open) || slices.Contains(reply.Supports, SupportUnknown) {
			continue
		}
		for index, c := range open {
			c.support = max(c.support, reply.Supports[index])
		}
		memberCount++
		if p.scope == replica.ScopeCommitted {
			break
		}
	}
	return memberCount >= placement.MinActiveMemberCount
}
