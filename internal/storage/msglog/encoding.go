package msglog

import (
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// The first byte of a record is its kind, or else messageTag or materialTag with flags.
const (
	messageTag      = 0x80
	messageSent     = 0x01
	messageReply    = 0x02
	messageFailure  = 0x04
	messageNewEpoch = 0x08 // The epoch follows.
	messageOldEpoch = 0x10 // The epoch is that of the block's last messageNewEpoch.
	messageCounted  = 0x20 // A count follows the size, which is then a total. Since format 2.
	messageFlags    = 0x3f

	materialTag       = 0x40
	materialPurpose   = 0x07
	materialSent      = 0x08
	materialRecovered = 0x10
	materialSameWrite = 0x20 // Key and write ID are those of the block's last material.

	// shareTag starts an abbreviated share, and its low bits are stripe and slot. Since format 2.
	shareTag = 0x20

	slotBitCount = 3
	// These are above the stripe and the slot of a material record. Since format 3.
	positionSequence = 0x20 // A sequence number follows the digest.
	keyClassShift    = 6
	maxPeerCount     = 1 << 20
)

// PeerReference is the short name of a peer in one chain. An even value is twice
// the number of a node of unknown incarnation, and an odd one indexes the peer table.
type PeerReference uint32

// ReferenceNode returns the reference to node with an unknown incarnation.
func ReferenceNode(node placement.NodeID) PeerReference {
	return (PeerReference(node.Group)*placement.GroupSize + PeerReference(node.Member)) << 1
}

func referenceIndex(index uint32) PeerReference { return PeerReference(index<<1 | 1) }

// peerDefinition adds an entry to the peer table of a segment.
type peerDefinition struct {
	index uint32
	peer  identity.Peer
}

func (d *peerDefinition) Code(c *codec.Codec) {
	codec.Index(c, &d.index, maxPeerCount)
	codePeer(c, &d.peer)
}

func codePeer(c *codec.Codec, peer *identity.Peer) {
	codec.Uint(c, &peer.Role)
	c.String(&peer.Name)
	codec.Uint(c, &peer.Node.Group)
	codec.Index(c, &peer.Node.Member, placement.GroupSize)
	codec.Uint(c, &peer.Incarnation)
}

func (p Purpose) hasDetails() bool { return p.IsContribution() || p == PurposeReadTerm }

type replicatedCheckpoint struct {
	owner      *identity.Peer
	checkpoint *Checkpoint
}

func (l replicatedCheckpoint) Code(c *codec.Codec) {
	codePeer(c, l.owner)
	l.checkpoint.Code(c)
}

type omission uint64

func (o *omission) Code(c *codec.Codec) { codec.Uint(c, o) }

// blockContext is what a record may inherit from earlier records of its block.
type blockContext struct {
	epoch   placement.Epoch
	key     placement.KeyID
	writeID sharing.WriteID
	sum     sumContext
}

// blockEncoder builds the payload of one block. Messages and items, which are
// nearly all records, are coded without reflection or allocation.
type blockEncoder struct {
	blockContext
	data []byte
	// details is a copy of the last term of a degraded read, which keeps each material off the heap.
	details materialDetails
	// nextSpec is reused memory.
	nextSpec sumSpec
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// appendMessage ignores message.Peer.
func (e *blockEncoder) appendMessage(peer PeerReference, message *Message) {
	isCounted := message.Count > 1
	hasEpoch := !message.Epoch.IsZero()
	isNewEpoch := hasEpoch && message.Epoch != e.epoch
	tag := messageTag | getFlag(message.IsSent, messageSent) | getFlag(message.IsReply, messageReply) | getFlag(message.IsFailure, messageFailure) |
		getFlag(isNewEpoch, messageNewEpoch) | getFlag(hasEpoch && !isNewEpoch, messageOldEpoch) |
		getFlag(isCounted, messageCounted)
	data := binary.AppendUvarint(binary.AppendUvarint(append(e.data, tag, byte(message.Type)), uint64(peer)), message.Size)
	if isCounted {
		data = binary.AppendUvarint(data, message.Count)
	}
	if isNewEpoch {
		e.epoch = message.Epoch
		data = binary.AppendUvarint(binary.AppendUvarint(data, e.epoch.Number), e.epoch.Nonce)
	}
	e.data = data
}

// appendMaterial ignores material.Peer.
func (e *blockEncoder) appendMaterial(peer PeerReference, material *Material) {
	if material.Purpose.IsContribution() {
		e.appendContribution(peer, material)
		return
	}
	if material.IsAbbreviated {
		data := binary.AppendUvarint(append(e.data, shareTag|material.Stripe<<slotBitCount|byte(material.Slot)), uint64(peer))
		e.data = append(append(data, material.Key[:abbreviationSize]...), material.WriteID[:abbreviationSize]...)
		return
	}
	isSameWrite := material.Key == e.key && material.WriteID == e.writeID
	tag := materialTag | byte(material.Purpose) | getFlag(material.IsSent, materialSent) |
		getFlag(material.IsRecovered, materialRecovered) | getFlag(isSameWrite, materialSameWrite)
	position := byte(material.KeyClass)<<keyClassShift | getFlag(material.Sequence != 0, positionSequence) |
		material.Stripe<<slotBitCount | byte(material.Slot)
	data := binary.AppendUvarint(append(e.data, tag, position), uint64(peer))
	data = append(binary.AppendUvarint(data, uint64(material.Size)), material.Digest[:]...)
	if material.Sequence != 0 {
		data = binary.AppendUvarint(data, material.Sequence)
	}
	if !isSameWrite {
		e.key, e.writeID = material.Key, material.WriteID
		data = append(append(data, e.key[:]...), e.writeID[:]...)
	}
	if material.Purpose == PurposeRefresh {
		data = append(data, material.PreviousWriteID[:]...)
	}
	if e.data = data; material.Purpose.hasDetails() {
		e.details = materialDetails(*material)
		e.appendBody(&e.details)
	}
}

func (e *blockEncoder) appendRecord(kind Kind, body codec.Message) {
	e.data = append(e.data, byte(kind))
	e.appendBody(body)
}

func (e *blockEncoder) appendBody(body codec.Message) {
	codec.UseEncoding(body, func(encoding []byte) {
		e.data = append(binary.AppendUvarint(e.data, uint64(len(encoding))), encoding...)
	})
}

// blockDecoder reads the payload of one block. peers lasts for a segment.
type blockDecoder struct {
	blockContext
	data      []byte
	hasFailed bool
	peers     []identity.Peer
	// repairHelpers is nil, or else equivalent to the helpers of sum.spec.
	repairHelpers []sharing.Helper
}

func (d *blockDecoder) requireValid(isValid bool) {
	if !isValid {
		d.hasFailed, d.data = true, nil
	}
}

func (d *blockDecoder) readUint(limit uint64) uint64 {
	value, size := binary.Uvarint(d.data)
	if d.requireValid(size > 0 && value <= limit); d.hasFailed {
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *blockDecoder) readBytes(size int) []byte {
	if d.requireValid(size <= len(d.data)); d.hasFailed {
		return nil
	}
	value := d.data[:size]
	d.data = d.data[size:]
	return value
}

func (d *blockDecoder) readByte() byte {
	if value := d.readBytes(1); value != nil {
		return value[0]
	}
	return 0
}

func (d *blockDecoder) readBody(body codec.Message) {
	d.requireValid(codec.Decode(d.readBytes(int(d.readUint(maxBlockSize))), body) == nil)
}

// getNode returns the node with a number in the whole cluster.
func (d *blockDecoder) getNode(number uint64) placement.NodeID {
	group, member := number/placement.GroupSize, number%placement.GroupSize
	d.requireValid(group < 1<<16)
	return placement.NodeID{Group: placement.GroupID(group), Member: placement.MemberIndex(member)}
}

func (d *blockDecoder) readPeer(peer *identity.Peer) {
	reference := d.readUint(1<<32 - 1)
	if number := reference >> 1; reference&1 == 0 {
		*peer = identity.Peer{Role: identity.RoleNode, Node: d.getNode(number)}
	} else if d.requireValid(number < uint64(len(d.peers))); !d.hasFailed {
		*peer = d.peers[number]
	}
}

// readRecord decodes the next record of a nonempty payload, or sets hasFailed.
func (d *blockDecoder) readRecord(record *Record) {
	switch tag := d.readByte(); {
	case tag&messageTag != 0:
		record.Kind = KindMessage
		d.readMessage(tag, &record.Message)
	case tag&materialTag != 0:
		record.Kind = KindMaterial
		d.readMaterial(tag, &record.Material)
	case tag&shareTag != 0:
		record.Kind = KindMaterial
		d.readShare(tag&^shareTag, &record.Material)
	default:
		record.Kind = Kind(tag)
		d.readOtherRecord(record)
	}
}

func (d *blockDecoder) readMessage(tag byte, message *Message) {
	d.requireValid(tag&^messageFlags == messageTag)
	message.IsSent, message.IsReply, message.IsFailure = tag&messageSent != 0, tag&messageReply != 0, tag&messageFailure != 0
	message.Type = protocol.Type(d.readByte())
	d.readPeer(&message.Peer)
	message.Size, message.Count, message.Epoch = d.readUint(1<<64-1), 1, placement.Epoch{}
	if tag&messageCounted != 0 {
		message.Count = d.readUint(1<<64 - 1)
	}
	if tag&messageNewEpoch != 0 {
		d.epoch = placement.Epoch{Number: d.readUint(1<<64 - 1), Nonce: d.readUint(1<<64 - 1)}
	}
	if tag&(messageNewEpoch|messageOldEpoch) != 0 {
		message.Epoch = d.epoch
	}
}

func (d *blockDecoder) readShare(position byte, material *Material) {
	d.startMaterial(byte(PurposeRead)|materialSent, position, material)
	material.IsAbbreviated = true
	d.requireValid(material.Peer.Role == identity.RoleClient)
	copy(material.Key[:], d.readBytes(abbreviationSize))
	copy(material.WriteID[:], d.readBytes(abbreviationSize))
}

// startMaterial resets material to the flags of tag, position and the next peer.
func (d *blockDecoder) startMaterial(tag, position byte, material *Material) {
	*material = Material{
		Purpose: Purpose(tag & materialPurpose), IsSent: tag&materialSent != 0, IsRecovered: tag&materialRecovered != 0,
		KeyClass: KeyClass(position >> keyClassShift),
		Stripe:   position & (positionSequence - 1) >> slotBitCount, Slot: sharing.Slot(position & (1<<slotBitCount - 1)), Form: sharing.Form{Coefficient: 1},
	}
	d.requireValid(material.Purpose < purposeCount && material.Stripe < placement.StripeCount && material.Slot < placement.SlotsPerStripe)
	d.requireValid(material.KeyClass < keyClassCount)
	d.readPeer(&material.Peer)
}

func (d *blockDecoder) readMaterial(tag byte, material *Material) {
	position := d.readByte()
	d.startMaterial(tag, position, material)
	material.Size = uint32(d.readUint(1<<32 - 1))
	copy(material.Digest[:], d.readBytes(len(material.Digest)))
	if position&positionSequence != 0 {
		material.Sequence = d.readUint(1<<64 - 1)
	}
	if tag&materialSameWrite == 0 {
		copy(d.key[:], d.readBytes(len(d.key)))
		copy(d.writeID[:], d.readBytes(len(d.writeID)))
	}
	if material.Purpose == PurposeRefresh {
		copy(material.PreviousWriteID[:], d.readBytes(len(material.PreviousWriteID)))
	}
	if material.Key, material.WriteID = d.key, d.writeID; material.Purpose.hasDetails() {
		d.readBody((*materialDetails)(material))
	}
}

func (d *blockDecoder) readOtherRecord(record *Record) {
	switch record.Kind {
	case KindPromise, KindConfirmation, KindInstall:
		d.readBody(&record.Epoch)
	case KindRepairCommit:
		record.RepairCommit = RepairCommit{}
		d.readBody(&record.RepairCommit)
	case KindCheckpoint:
		d.readBody(&record.Checkpoint)
	case KindReplicatedCheckpoint:
		d.readBody(replicatedCheckpoint{&record.CheckpointOwner, &record.Checkpoint})
	case KindOmission:
		d.readBody((*omission)(&record.OmittedCount))
	case KindErasure:
		copy(record.ErasedWriteID[:], d.readBytes(len(record.ErasedWriteID)))
	case KindWitnessedSend:
		d.readPeer(&record.Sender)
		if tag := d.readByte(); Kind(tag) == kindContribution {
			d.readContribution(&record.Material)
		} else {
			d.requireValid(tag&(messageTag|materialTag) == materialTag)
			d.readMaterial(tag, &record.Material)
		}
		d.requireValid(record.Material.IsSent)
	case kindContribution:
		record.Kind = KindMaterial
		d.readContribution(&record.Material)
	case kindShortCommit:
		record.Kind = KindRepairCommit
		d.readCommit(&record.RepairCommit)
	case KindAnnouncedLife:
		d.readBody(announcedLife{&record.Sender, &record.AnnouncedChain})
	case KindAnnouncedEpoch:
		d.readBody(&record.AnnouncedEpoch)
	case KindRemoval:
	case kindPeer:
		var definition peerDefinition
		if d.readBody(&definition); int(definition.index) == len(d.peers) {
			d.peers = append(d.peers, definition.peer)
		}
		// A definition may repeat one from the start of the segment, but not change it.
		d.requireValid(int(definition.index) < len(d.peers) && d.peers[definition.index] == definition.peer)
	default:
		d.requireValid(false)
	}
}
