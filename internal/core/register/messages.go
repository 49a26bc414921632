package register

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// Call is a request that has a reply.
type Call interface {
	protocol.Request
	// NewReply returns the zero value of the reply type.
	NewReply() codec.Message
}

// Generations holds, by stripe, how often each primary group of a key is known
// to have recovered from the other groups. A vote from an earlier generation of
// its group may be lost, so it does not count.
type Generations [placement.StripeCount]uint64

// Voter identifies the life of the group in which a vote was cast.
type Voter struct {
	// Epoch is zero if the reply carries no vote.
	Epoch       placement.Epoch
	Generations Generations
}

// Code implements [codec.Message].
func (v *Voter) Code(c *codec.Codec) {
	v.Epoch.Code(c)
	for stripe := range v.Generations {
		codec.Uint(c, &v.Generations[stripe])
	}
}

// Role is a node's part in the quorums of one key range, by its own cluster map.
// Every vote and read reply carries it, refusals included.
type Role struct {
	MapVersion, RangeVersion uint64
	// IsJoining is true in a new primary group until the node has inherited the votes
	// of the previous ones.
	IsJoining bool
	// IsAbstaining is true in the reply to a read if the node's record [Record.IsAbstaining].
	IsAbstaining bool
	// IsSubstitute is true in the reply to a read if the node is no voter, but among the [placement.Substitutes].
	IsSubstitute bool
	Suspension   suspension.Report
}

// IsVoterOf reports whether a reply from a primary group of layout counts toward a quorum.
func (r Role) IsVoterOf(layout *placement.Layout) bool {
	return r.RangeVersion == layout.RangeVersion && !r.IsJoining && !r.IsAbstaining
}

// IsSubstituteOf reports whether a reply counts toward a read in place of the target of the move of layout.
func (r Role) IsSubstituteOf(layout *placement.Layout) bool {
	return r.IsSubstitute && !r.IsAbstaining && r.RangeVersion == layout.RangeVersion
}

// CanVoteIn reports whether a vote from a primary group of layout counts toward a write or promise quorum.
func (r Role) CanVoteIn(layout *placement.Layout) bool {
	return r.IsVoterOf(layout) && r.Suspension.CanVoteIn(layout)
}

// Code implements [codec.Message].
func (r *Role) Code(c *codec.Codec) {
	codec.Uint(c, &r.MapVersion)
	codec.Uint(c, &r.RangeVersion)
	isArmed := r.Suspension.IsArmed()
	if c.Flags(&r.IsJoining, &r.IsAbstaining, &isArmed, &r.IsSubstitute); isArmed {
		r.Suspension.Code(c)
		c.Require(r.Suspension.IsArmed())
	}
}

// Vote is the reply to a store, prepare or accept.
type Vote struct {
	Voter
	Role Role
	// IsReady is false if the node is catching up, has no usable epoch or cannot
	// write. If it is true in the reply to a store, the item is durable.
	IsReady   bool
	IsGranted bool
	Floor     Ballot
	// IsAbstention is true in a granted promise that reports no proposal. See [Record.IsAbstaining].
	IsAbstention bool
	// Latest is set in any other granted promise.
	Latest *Proposal
	// Certificate is that of the signer of Latest, unless Latest is committed. A write quorum
	// has accepted a committed proposal, so other promises witness it.
	Certificate []byte
	// Origin is the one with which Latest was accepted, if any.
	Origin *Origin
	// Committed is set if Latest is uncommitted. It has only the ballot, the value and the history.
	Committed *Proposal
	// HeldWrites is set with Latest. It selects the unproven writes of Latest of which the voter has an item.
	HeldWrites NamedVersionSet
	// RevokesWrite is true in the reply to a chosen accept if the voter's committed state [State.RevokesWriteOf] it.
	RevokesWrite bool
	Progress     Progress
	// WallTime is the voter's wall clock in a granted promise.
	WallTime Timestamp
}

// Code implements [codec.Message].
func (v *Vote) Code(c *codec.Codec) {
	v.Voter.Code(c)
	v.Role.Code(c)
	c.Bool(&v.IsReady)
	c.Flags(&v.IsGranted, &v.IsAbstention, &v.RevokesWrite)
	v.Floor.Code(c)
	codec.Optional(c, &v.Latest, (*Proposal).Code)
	c.Bytes(&v.Certificate)
	codec.Optional(c, &v.Origin, (*Origin).Code)
	codec.Optional(c, &v.Committed, (*Proposal).Code)
	if v.Latest != nil {
		codec.Uint(c, &v.HeldWrites)
	}
	v.Progress.Code(c)
	codec.Uint(c, &v.WallTime)
}

// getCommitted returns the committed proposal of the sender of the promise v.
func (v *Vote) getCommitted() *Proposal { return cmp.Or(v.Committed, v.Latest) }

// PrepareRequest asks for a promise.
type PrepareRequest struct {
	Path   string
	Ballot Ballot
	// IsLowPriority makes the acceptor reject the request while another proposer
	// is at work, so that contending writers do not preempt each other.
	IsLowPriority bool
	// Ticket orders the other prepares. See [Reservation].
	Ticket Ticket
	// SyncSlack is the time for which the vote may wait to share a sync. The receiver sets it.
	SyncSlack time.Duration
}

// GetType implements [protocol.Request].
func (*PrepareRequest) GetType() protocol.Type { return protocol.TypePrepare }

// NewReply implements [Call].
func (*PrepareRequest) NewReply() codec.Message { return new(Vote) }

// Code implements [codec.Message].
func (m *PrepareRequest) Code(c *codec.Codec) {
	c.String(&m.Path)
	m.Ballot.Code(c)
	if c.Bool(&m.IsLowPriority); !m.IsLowPriority {
		m.Ticket.Code(c)
	}
}

// StoreRequest stores an item. Unless its ballot is zero, it is also a prepare.
type StoreRequest struct {
	PrepareRequest
	Item Item
}

// GetType implements [protocol.Request].
func (*StoreRequest) GetType() protocol.Type { return protocol.TypeStore }

// Code implements [codec.Message].
func (m *StoreRequest) Code(c *codec.Codec) {
	m.PrepareRequest.Code(c)
	m.Item.Code(c)
}

// AcceptRequest asks for a vote for Proposal.
type AcceptRequest struct {
	Path     string
	Proposal Proposal
	// Origin is set if the proposer has adopted a value that it has no right to create.
	Origin *Origin
	// Certificate is set in a write-back, whose sender did not make the proposal. The node must
	// then verify the proposal's signature.
	Certificate []byte
	ItemEpochs  ItemEpochs
	// IsChosen makes the request a [CommitNotice] too. A write-back must not set it.
	IsChosen bool
	// SyncSlack is as in a [PrepareRequest].
	SyncSlack time.Duration
}

// GetType implements [protocol.Request].
func (*AcceptRequest) GetType() protocol.Type { return protocol.TypeAccept }

// NewReply implements [Call].
func (*AcceptRequest) NewReply() codec.Message { return new(Vote) }

// Code implements [codec.Message].
func (m *AcceptRequest) Code(c *codec.Codec) {
	c.String(&m.Path)
	m.Proposal.Code(c)
	codec.Optional(c, &m.Origin, (*Origin).Code)
	c.Bytes(&m.Certificate)
	m.ItemEpochs.Code(c)
	c.Bool(&m.IsChosen)
	c.Require(!m.IsChosen || len(m.Certificate) == 0)
}

// CommitNotice announces that the proposal of Ballot is chosen.
type CommitNotice struct {
	Path   string
	Ballot Ballot
	// Proposal is nil for a node that accepted it.
	Proposal *Proposal
}

// NewCommitNotice returns the notice of proposal for a node that may lack it.
func NewCommitNotice(path string, proposal *Proposal) *CommitNotice {
	return &CommitNotice{Path: path, Ballot: proposal.Ballot, Proposal: proposal}
}

// GetType implements [protocol.Request].
func (*CommitNotice) GetType() protocol.Type { return protocol.TypeCommit }

// Code implements [codec.Message].
func (m *CommitNotice) Code(c *codec.Codec) {
	c.String(&m.Path)
	m.Ballot.Code(c)
	codec.Optional(c, &m.Proposal, (*Proposal).Code)
	c.Require(m.Proposal == nil || m.Proposal.Ballot == m.Ballot)
}

// WithdrawNotice announces that no accept is ever sent for Ballot.
type WithdrawNotice struct {
	Path   string
	Ballot Ballot
	// IsRetraction is true if the accept was sent, and announces only that no commit is. See [Retraction].
	IsRetraction bool
	// IsPreempted is true if the proposer may try a higher ballot, and so keeps its [Reservation].
	IsPreempted bool
}

// GetType implements [protocol.Request].
func (*WithdrawNotice) GetType() protocol.Type { return protocol.TypeWithdraw }

// Code implements [codec.Message].
func (m *WithdrawNotice) Code(c *codec.Codec) {
	c.String(&m.Path)
	m.Ballot.Code(c)
	c.Flags(&m.IsRetraction, &m.IsPreempted)
}

// ReadSelection is what a read returns. The zero value is a plain read of the latest version.
type ReadSelection struct {
	// Version, unless 0, is the version to read. It implies NeedsHistory.
	Version uint64
	// NeedsHistory asks for the [History].
	NeedsHistory bool
	// OmitsSecret asks for no share.
	OmitsSecret bool
}

func (s *ReadSelection) includesHistory() bool { return s.NeedsHistory || s.Version != 0 }

// ReadRequest asks for a node's record and shares.
type ReadRequest struct {
	Key placement.KeyID
	// Path is the preimage of Key, by which the node checks the reader's rights.
	Path string
	ReadSelection
	// WriteID selects the share to return. If it is zero, the node returns its
	// shares of the selected version in the committed and the accepted proposal.
	WriteID sharing.WriteID
	// MayReadHistory is set by the node if the sender may have shares of replaced versions. It is not sent.
	MayReadHistory bool
	// MayReadDeleted is the same for soft-deleted versions.
	MayReadDeleted bool
	// Degraded is nil unless the node is to help compute the share of another home.
	Degraded *DegradedOrder
	// combination is the reader's state, in its request to a combiner. It is not sent.
	combination *degradedRead
	// NeedsState asks for the whole state of the accepted proposal.
	NeedsState bool
	// NeedsVote asks for the node's vote for the accepted proposal, which then cannot be retracted.
	NeedsVote bool
}

// GetType implements [protocol.Request].
func (*ReadRequest) GetType() protocol.Type { return protocol.TypeRead }

// NewReply implements [Call].
func (*ReadRequest) NewReply() codec.Message { return new(ReadReply) }

// Code implements [codec.Message].
func (m *ReadRequest) Code(c *codec.Codec) {
	m.Key.Code(c)
	c.String(&m.Path)
	c.Array(m.WriteID[:])
	codec.Optional(c, &m.Degraded, (*DegradedOrder).Code)
	hasVersion := m.Version != 0
	if c.Flags(&m.NeedsState, &m.NeedsVote, &m.NeedsHistory, &m.OmitsSecret, &hasVersion); hasVersion {
		codec.Uint(c, &m.Version)
	}
}

// Share is one share of one write.
type Share struct {
	WriteID sharing.WriteID
	Stripe  uint8
	Slot    sharing.Slot
	Data    []byte
	// Digest is the stored digest of Data, for the sender's log. It is not sent.
	Digest *sharing.Digest
}

// Code implements [codec.Message].
func (s *Share) Code(c *codec.Codec) {
	c.Array(s.WriteID[:])
	codec.Index(c, &s.Stripe, placement.StripeCount)
	codec.Index(c, &s.Slot, placement.SharesPerStripe)
	c.Bytes(&s.Data)
}

// maxCertificateSize exceeds a certificate with the longest rights, and keeps a write-back below the
// request size at which nodes close the reader's connection.
const maxCertificateSize = 32 << 10

// ReadReply is a node's record and shares.
type ReadReply struct {
	// Voter has a nonzero epoch only if Accepted is the node's own durable vote, and cannot be retracted.
	Voter
	Role Role
	// IsReady is false while the node is catching up. All else is then zero.
	IsReady         bool
	Floor           Ballot
	CommittedBallot Ballot
	Committed       Value
	// History is that of the committed state, if the request needs it.
	History *History
	// Accepted holds only the value of its state, unless the request needs more.
	Accepted *Proposal
	// CanOmitAccepted is true if Accepted is retracted, or gives a read the same result as Committed.
	CanOmitAccepted bool
	// Certificate is that of the signer of Accepted, if the request needs the state.
	Certificate []byte
	// Origin is the one with which Accepted was accepted, if any, and if the request needs the state.
	Origin *Origin
	Shares []Share
	// Sums is the result of a degraded read, from its combiner.
	Sums []PaddedShare
	// LacksItem is true if the node is the home of an item that the request needs, and lacks it.
	LacksItem bool
	// HelperItems holds the node's items for a degraded read. It is not sent.
	HelperItems []*Item
}

// NewReadReply returns the reply of record to request, without shares. voter
// must be zero unless the record is durable. If request takes the vote, it updates retraction.
func NewReadReply(record *Record, retraction *Retraction, request *ReadRequest, voter Voter) *ReadReply {
	reply := new(ReadReply)
	reply.SetRecord(record, retraction, request, voter)
	return reply
}

// SetRecord makes m the result of [NewReadReply].
func (m *ReadReply) SetRecord(record *Record, retraction *Retraction, request *ReadRequest, voter Voter) {
	*m = ReadReply{
		IsReady: true, Floor: record.GetFloor(), Accepted: record.Accepted,
		CommittedBallot: record.Committed.Ballot, Committed: record.Committed.State.Value,
	}
	m.CanOmitAccepted = record.Accepted != nil && retraction.canOmitAccepted(record)
	if request.NeedsVote && retraction.TakeVote(record) || retraction.hasIrrevocableVote(record) {
		m.Voter = voter
	}
	if record.Accepted != nil && !request.NeedsState {
		m.Accepted = &Proposal{Ballot: record.Accepted.Ballot, State: State{Value: record.Accepted.State.Value}}
		if request.includesHistory() {
			m.Accepted.State.History = record.Accepted.State.History
		}
	}
	if request.includesHistory() {
		m.History = new(record.Committed.State.History)
	}
}

// GetReadFloor returns the lowest ballot whose value the node permits a read to return.
func (m *ReadReply) GetReadFloor() Ballot {
	if m.Accepted == nil || m.CanOmitAccepted {
		return m.CommittedBallot
	}
	return getMaxBallot(m.Accepted.Ballot, m.CommittedBallot)
}

// ListWriteIDs returns the writes whose shares answer request.
func (m *ReadReply) ListWriteIDs(request *ReadRequest) []sharing.WriteID {
	return m.AppendWriteIDs(make([]sharing.WriteID, 0, 2), request)
}

// AppendWriteIDs appends the result of [ReadReply.ListWriteIDs] to the empty slice writeIDs.
func (m *ReadReply) AppendWriteIDs(writeIDs []sharing.WriteID, request *ReadRequest) []sharing.WriteID {
	if request.WriteID != (sharing.WriteID{}) {
		return append(writeIDs, request.WriteID)
	}
	for _, value := range m.SelectValues(request) {
		if value != nil && value.IsReadable() && !value.IsLost && !request.OmitsSecret && !slices.Contains(writeIDs, value.WriteID) {
			writeIDs = append(writeIDs, value.WriteID)
		}
	}
	return writeIDs
}

// SelectValues returns the version of request in the committed and in the accepted state. Each may be nil.
func (m *ReadReply) SelectValues(request *ReadRequest) (values [2]*Value) {
	values[0] = selectVersion(&m.Committed, m.History, request.Version)
	if m.Accepted != nil {
		values[1] = selectVersion(&m.Accepted.State.Value, &m.Accepted.State.History, request.Version)
	}
	return values
}

// Code implements [codec.Message].
func (m *ReadReply) Code(c *codec.Codec) {
	m.Voter.Code(c)
	m.Role.Code(c)
	hasHistory := m.History != nil
	if c.Flags(&m.IsReady, &m.LacksItem, &m.CanOmitAccepted, &hasHistory); hasHistory {
		codec.Optional(c, &m.History, (*History).Code)
	}
	codec.List(c, &m.Sums, (*PaddedShare).Code)
	c.Require(len(m.Sums) <= 2) // One for each write that the reply lists.
	m.Floor.Code(c)
	m.CommittedBallot.Code(c)
	m.Committed.Code(c)
	codec.Optional(c, &m.Accepted, (*Proposal).Code)
	c.Bytes(&m.Certificate)
	c.Require(len(m.Certificate) <= maxCertificateSize)
	codec.Optional(c, &m.Origin, (*Origin).Code)
	codec.List(c, &m.Shares, (*Share).Code)
	c.Require(len(m.Shares) <= 2) // Those of the committed and the accepted proposal.
}
