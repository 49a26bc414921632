package msglog

import (
	"bytes"
	"crypto/sha256"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// Kind selects the field of a [Record] that is valid.
type Kind uint8

// Record kinds. The numbers are part of the format.
const (
	KindMessage      Kind = iota + 1 // Record.Message
	KindMaterial                     // Record.Material
	KindPromise                      // Record.Epoch
	KindConfirmation                 // Record.Epoch
	KindInstall                      // Record.Epoch
	KindRepairCommit                 // Record.RepairCommit
	// KindCheckpoint is the writer's own, and the [Reader] has verified it.
	KindCheckpoint // Record.Checkpoint
	// KindReplicatedCheckpoint came from Record.CheckpointOwner, and is not verified.
	KindReplicatedCheckpoint // Record.Checkpoint
	// KindOmission counts the records, just before it, that a full or stalled disk
	// forced the writer to drop. They are messages, replicated checkpoints, shares
	// sent to clients and padded terms, and never material that a node can read.
	KindOmission // Record.OmittedCount
	// kindPeer defines a peer reference. The Reader does not return it.
	kindPeer
	// KindErasure states that the node deleted its item of a write. Since format 2.
	KindErasure // Record.ErasedWriteID
	// KindWitnessedSend is the copy of a record of Record.Sender. Since format 2.
	KindWitnessedSend // Record.Material
	// KindAnnouncedLife names the chain that the node Record.Sender was writing when it
	// opened a connection to the writer. Since format 3.
	KindAnnouncedLife // Record.AnnouncedChain
	// KindAnnouncedEpoch follows the installation of an epoch in another site. Since format 3.
	KindAnnouncedEpoch // Record.AnnouncedEpoch
	// KindRemoval states that the writer's cluster map has removed its group. Since format 4.
	KindRemoval
	// The Reader returns these as KindMaterial and KindRepairCommit. Since format 5.
	kindContribution
	kindShortCommit
)

// Record is one decoded record. Only the fields that Kind names are valid.
type Record struct {
	Kind            Kind
	Message         Message
	Material        Material
	Epoch           EpochEvent
	RepairCommit    RepairCommit
	Checkpoint      Checkpoint
	CheckpointOwner identity.Peer
	OmittedCount    uint64
	ErasedWriteID   sharing.WriteID
	Sender          identity.Peer
	AnnouncedChain  ChainID
	AnnouncedEpoch  EpochAnnouncement
}

// Message describes Count transport frames, other than pings, that differ only in size.
type Message struct {
	IsSent bool
	// IsReply is true for a reply or a failure, which has the type of its request.
	IsReply, IsFailure bool
	// Peer has incarnation 0 on a connection that the writer dialed.
	Peer identity.Peer
	Type protocol.Type
	// Size is the total length of the bodies in bytes.
	Size uint64
	// Count is at least 1 in a record that was read.
	Count uint64
	// Epoch is zero if the message has none.
	Epoch placement.Epoch
}

// Purpose is the exchange that carried a payload.
type Purpose uint8

// Purposes. The numbers are part of the format.
const (
	// PurposeStore is an item from a client to a home, a spare or a handoff node.
	PurposeStore Purpose = iota
	// PurposeReturn is an item from a handoff node to its home.
	PurposeReturn
	// PurposeRepair is a contribution to a local repair.
	PurposeRepair
	// PurposeRebuild is a contribution to an operator's rebuild.
	PurposeRebuild
	// PurposeRead is a share in a reply to a client. Only the sender logs it.
	PurposeRead
	// PurposeRefresh is a delta from a dealer to a holder: the item of
	// Material.PreviousWriteID plus that of Material.WriteID. If the former is zero,
	// it is the latter under pads that the holder knows.
	PurposeRefresh
	// PurposeReadTerm is a padded term for the combiner of a degraded read. Only the sender logs it.
	// If Material.ReaderRole is that of a node, the combiner is a dealer, and the reader a holder of the new write.
	PurposeReadTerm
	purposeCount
)

// IsContribution reports whether payloads of purpose p are masked terms of a sum.
func (p Purpose) IsContribution() bool { return p == PurposeRepair || p == PurposeRebuild }

// KeyClass states whether the path of a key is below sys/. A log has no paths.
type KeyClass uint8

// Key classes. The numbers are part of the format.
const (
	// KeyClassUnknown is that of all records before format 3.
	KeyClassUnknown KeyClass = iota
	// KeyClassReserved means that the key is the hash of a path below sys/.
	KeyClassReserved
	// KeyClassOther means that the request named no such path for the key.
	KeyClassOther
	keyClassCount
)

// ClassifyKey returns the class of key in a request of peer that names path. It does not
// depend on the authorization of that request, whose defects the audit must find.
func ClassifyKey(peer *identity.Peer, clusterMap *placement.Map, path string, key placement.KeyID) KeyClass {
	switch {
	case peer.Role != identity.RoleOperator:
		return KeyClassUnknown
	case access.IsReserved(path) && clusterMap.HashPath(path) == key:
		return KeyClassReserved
	default:
		return KeyClassOther
	}
}

// Digest is the first half of a SHA-256 digest of a payload. That of a contribution is zero after
// contributionDigestSize bytes, since format 5.
type Digest [sha256.Size / 2]byte

// Material describes one payload as a linear form: Coefficient times the item at
// (Stripe, Slot) of the write, plus masks. The two ends log equal values, except
// for IsSent, IsRecovered, Peer, KeyClass and Sequence. A retransmission is logged again.
//
// A helper's record of a repair contribution precedes its promise of any later
// epoch, as does a [RepairCommit]. A target's record of a contribution may not.
type Material struct {
	Purpose Purpose
	IsSent  bool
	// IsRecovered marks the receipt of an item by an earlier life of this node. The
	// record was durable in the store, and may also be in that life's chain.
	IsRecovered bool
	// IsAbbreviated marks a share sent to a client, which no claim constrains. Key and
	// WriteID are zero after abbreviationSize bytes, and Size and Digest are zero.
	IsAbbreviated bool
	// Peer is the other end. The sender of an item does not know the receiver's
	// incarnation and logs 0. All other peers are authenticated or from the spec.
	Peer identity.Peer
	// Key is not logged for a contribution, since format 5.
	Key placement.KeyID
	// KeyClass is set by a node if the sender of an item, or a reader, is an operator.
	KeyClass KeyClass
	WriteID  sharing.WriteID
	// Stripe and Slot name the sender's item, also in a contribution.
	Stripe uint8
	Slot   sharing.Slot
	// Form has coefficient 1 and no masks unless the purpose is a contribution. A
	// helper logs what it computed, and a target logs what the helper declared.
	sharing.Form
	// Repair is valid for PurposeRepair and PurposeReadTerm, and Rebuild for PurposeRebuild.
	Repair  sharing.RepairSpec
	Rebuild sharing.RebuildSpec
	// Pad and ReaderRole are valid for PurposeReadTerm. Only the sender and the reader know the pad.
	Pad        sharing.MaskID
	ReaderRole identity.Role
	// Sequence is 0 before format 3. For PurposeReadTerm, it is the counter in the nonce of the pad,
	// which rises within a chain. For a client's item, it counts the earlier batches of the write.
	Sequence uint64
	// PreviousWriteID is valid for PurposeRefresh.
	PreviousWriteID sharing.WriteID
	// Size is the length of the payload in bytes.
	Size   uint32
	Digest Digest
}

// abbreviationSize is the length of each identifier in an abbreviated record.
const abbreviationSize = 4

// MatchesKey reports whether m, which may be abbreviated, can belong to key.
func (m *Material) MatchesKey(key placement.KeyID) bool {
	return m.Key == key || m.IsAbbreviated && bytes.HasPrefix(key[:], m.Key[:abbreviationSize])
}

// MatchesWrite reports whether m, which may be abbreviated, can belong to the write id of key.
func (m *Material) MatchesWrite(key placement.KeyID, id sharing.WriteID) bool {
	return m.MatchesKey(key) &&
		(m.WriteID == id || m.IsAbbreviated && bytes.HasPrefix(id[:], m.WriteID[:abbreviationSize]))
}

// HashPayload returns the digest that m must have if it describes payload. For an
// item, it is a prefix of the writer's digest.
func (m *Material) HashPayload(payload []byte) Digest {
	digest := sharing.HashItem(m.WriteID, int(m.Stripe), m.Slot, payload)
	if m.Purpose.IsContribution() {
		clear(digest[contributionDigestSize:])
	}
	return Digest(digest[:])
}

// SetPayload sets Size and Digest. WriteID, Stripe and Slot must be set.
func (m *Material) SetPayload(payload []byte) {
	m.Size, m.Digest = uint32(len(payload)), m.HashPayload(payload)
}

// EpochEvent is one step of the writer in one epoch of its group.
//
// It logs KindPromise when it withdraws its view for Epoch. It logs a
// KindConfirmation for itself when it has derived the key, and one for each other
// member once that member's confirmation has matched this key. It logs
// KindInstall before it uses the epoch.
type EpochEvent struct {
	Epoch   placement.Epoch
	Members placement.MemberSet
	// Incarnations is zero for non-members.
	Incarnations [placement.GroupSize]placement.Incarnation
	// Member is the member that confirmed, or else the writer.
	Member placement.MemberIndex
	// KeyFingerprint is zero in a promise.
	KeyFingerprint [8]byte
}

// Code implements [codec.Message].
func (e *EpochEvent) Code(c *codec.Codec) {
	e.Epoch.Code(c)
	codec.Index(c, &e.Members, placement.AllMembers+1)
	for member := range e.Incarnations {
		codec.Uint(c, &e.Incarnations[member])
	}
	codec.Index(c, &e.Member, placement.GroupSize)
	c.Array(e.KeyFingerprint[:])
}

// RepairCommit is logged by the target of a local repair, after its records of the
// contributions and before it stores their sum, which has matched the writer's digest.
type RepairCommit struct {
	// Key is not logged since format 5.
	Key  placement.KeyID
	Spec sharing.RepairSpec
	// Confirmed holds the members that confirmed Spec.Epoch after they contributed.
	Confirmed placement.MemberSet
	// Digest is that of the sum, as an item at the target slot.
	Digest Digest
}

// Code implements [codec.Message] for the formats before 5.
func (r *RepairCommit) Code(c *codec.Codec) {
	r.Key.Code(c)
	r.Spec.Code(c)
	codec.Index(c, &r.Confirmed, placement.AllMembers+1)
	c.Array(r.Digest[:])
}
