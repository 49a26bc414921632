package membership

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/tgdh"
)

// The first byte of a payload names its type and format version.
const (
	formatHeartbeat    = 1
	formatRoundMessage = 2
)

// maxEpochNumber leaves room for increments after any accepted number.
const maxEpochNumber = math.MaxInt64

// maxEpochLead is how far the epoch number of a peer may exceed the wall clock in milliseconds.
// The bound grows with time, so a number above that of a lying member always becomes valid.
const maxEpochLead = maxEpochNumber / 2

// LifeID names one process start of a member. It is random and nonzero.
type LifeID uint64

// Incarnations has one incarnation per member index.
type Incarnations [placement.GroupSize]placement.Incarnation

// Code implements [codec.Message].
func (i *Incarnations) Code(c *codec.Codec) {
	for member := range i {
		codec.Uint(c, &i[member])
	}
}

func (i *Incarnations) raiseTo(other *Incarnations) {
	for member := range i {
		i[member] = max(i[member], other[member])
	}
}

// Proposal is an epoch with its members. Entries of non-members are zero.
type Proposal struct {
	Epoch        placement.Epoch
	Members      placement.MemberSet
	Incarnations Incarnations
	Lives        [placement.GroupSize]LifeID
}

// IsActive reports whether the epoch has enough members to write and repair.
func (p *Proposal) IsActive() bool { return p.Members.Count() >= placement.MinActiveMemberCount }

// Code implements [codec.Message].
func (p *Proposal) Code(c *codec.Codec) {
	codeEpoch(c, &p.Epoch)
	codeMemberSet(c, &p.Members)
	for member := range p.Members.All() {
		codec.Uint(c, &p.Incarnations[member])
		codec.Uint(c, &p.Lives[member])
	}
}

func codeEpoch(c *codec.Codec, epoch *placement.Epoch) {
	epoch.Code(c)
	c.Require(epoch.Number <= maxEpochNumber)
}

func codeMemberSet(c *codec.Codec, members *placement.MemberSet) {
	codec.Index(c, members, placement.AllMembers+1)
	if *members > placement.AllMembers {
		*members = 0
	}
}

// diskStatus is what the cost of a member list needs of each member.
type diskStatus struct {
	saveLevel     saveLevel
	hasActiveView bool
}

// status is the part of a heartbeat that is broadcast whenever it changes.
type status struct {
	// accepted are the members that the sender hears and does not exclude.
	accepted placement.MemberSet
	// choice is the member list that the sender would promise.
	choice
	diskStatus
	promised placement.Epoch
	// isConfirmed and hasFailed describe the round of the promised epoch.
	isConfirmed, hasFailed bool
	// attemptVote is the attempt that the sender is in, or a later one that it requests.
	attemptVote attemptNumber
}

// heartbeat is unsigned: it affects only liveness, and the transport
// authenticates its sender.
type heartbeat struct {
	status
	life     LifeID
	sequence uint64
	// delayMilliseconds is the sender's estimate of its own scheduling delay.
	delayMilliseconds uint16
	// suspects have left a probe of the sender unanswered.
	suspects placement.MemberSet
	// isProbe asks for an immediate heartbeat.
	isProbe bool
	// isFrequent announces the next heartbeat within frequentInterval.
	isFrequent bool
}

// Code implements [codec.Message].
func (h *heartbeat) Code(c *codec.Codec) {
	codec.Uint(c, &h.life)
	codec.Uint(c, &h.sequence)
	codec.Index(c, &h.delayMilliseconds, uint16(maxDelay.Milliseconds())+1)
	codec.Index(c, &h.saveLevel, maxSaveLevel+1)
	codec.Index(c, &h.componentCost, inactiveCost+1)
	codec.Uint(c, &h.attemptVote)
	codeEpoch(c, &h.promised)
	for _, members := range []*placement.MemberSet{&h.accepted, &h.component, &h.suspects} {
		codeMemberSet(c, members)
	}
	for _, flag := range []*bool{&h.isConfirmed, &h.hasFailed, &h.hasActiveView, &h.isProbe, &h.isFrequent} {
		c.Bool(flag)
	}
}

// roundMessage is all that its sender has to say in one round. With a
// contribution it is also the sender's promise.
type roundMessage struct {
	proposal     Proposal
	floors       Incarnations
	contribution *tgdh.Contribution
}

// Code implements [codec.Message].
func (r *roundMessage) Code(c *codec.Codec) {
	r.proposal.Code(c)
	r.floors.Code(c)
	codec.Optional(c, &r.contribution, (*tgdh.Contribution).Code)
}

// getSignedBytes separates a signature from those of other groups, other
// senders and other uses of the certificate's key.
func getSignedBytes(sender placement.NodeID, body []byte) []byte {
	return slices.Concat([]byte("sharevault v1 round message "+sender.String()+"\x00"), body)
}

func signRoundMessage(sender placement.NodeID, key ed25519.PrivateKey, message *roundMessage) []byte {
	body := codec.Encode(message)
	return slices.Concat([]byte{formatRoundMessage}, ed25519.Sign(key, getSignedBytes(sender, body)), body)
}
