package audit

import (
	"cmp"
	"crypto/sha256"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// factKey selects the shard of a fact. Facts with one key are evaluated together.
type factKey [16]byte

// factKind is the type of a fact. The numbers are part of the state format.
type factKind uint8

const (
	// These have the write ID as their key.
	kindTransfer factKind = iota
	kindCommit
	kindSettledItems

	kindMaskUse
	kindEpochKey
	kindCheckpoint

	// These have the write ID as their key too. A kindRevisit has no body.
	kindErasure
	kindRevisit
	// These occur only in [writeRecord.facts]. A kindInferredSend has no body.
	kindDropHorizon
	kindInferredSend
	// kindTerm is a contribution, which is a kindTransfer before format 6. It has the write ID as its key.
	kindTerm
)

// getFamily is equal for the kinds that share a key space.
func (k factKind) getFamily() factKind {
	if k <= kindSettledItems || k >= kindErasure {
		return kindTransfer
	}
	return k
}

func hashMessage(message codec.Message) (key factKey) {
	codec.UseEncoding(message, func(encoding []byte) { key = hashEncoding(encoding) })
	return key
}

func hashEncoding(encoding []byte) factKey {
	digest := sha256.Sum256(encoding)
	return factKey(digest[:])
}

// party is one incarnation of a node, or all processes of a client with one name.
type party struct {
	Role        identity.Role
	Node        placement.NodeID
	Incarnation placement.Incarnation
	Name        string
}

func getParty(peer identity.Peer) party {
	if peer.Role == identity.RoleNode {
		return getNodeParty(peer.Node, peer.Incarnation)
	}
	return party{Role: peer.Role, Name: peer.Name}
}

func getNodeParty(node placement.NodeID, incarnation placement.Incarnation) party {
	return party{Role: identity.RoleNode, Node: node, Incarnation: incarnation}
}

func (p party) isNode() bool { return p.Role == identity.RoleNode }

// getSubject returns the name that all incarnations of p share.
func (p party) getSubject() party {
	p.Incarnation = 0
	return p
}

func (p party) String() string {
	if p.isNode() && p.Incarnation == 0 {
		return "node " + p.Node.String()
	}
	return identity.Peer{Role: p.Role, Node: p.Node, Incarnation: p.Incarnation, Name: p.Name}.String()
}

func (p *party) Code(c *codec.Codec) {
	if codec.Uint(c, &p.Role); !p.isNode() {
		c.String(&p.Name)
		return
	}
	codec.Uint(c, &p.Node.Group)
	codec.Index(c, &p.Node.Member, placement.GroupSize)
	codec.Uint(c, &p.Incarnation)
}

func compareParties(a, b *party) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Node.Group, b.Node.Group), cmp.Compare(a.Node.Member, b.Node.Member),
		cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Name, b.Name))
}

// evidence is a set of statements that the logs make about one transfer.
type evidence uint16

const (
	evidenceSent evidence = 1 << iota
	evidenceReceived
	_ // The state of format 1 may have this bit.
	// evidenceRepeated marks a transfer of an item that its receiver holds by the saved record.
	evidenceRepeated
	// evidenceRecovered marks a receipt that a later life of the receiver logged.
	evidenceRecovered
	// evidenceAssumed marks a recovered receipt that may be of a dropped write. No fact shows its send.
	evidenceAssumed
	// evidenceContinued marks a client's send that follows the first batch of its write. It is never saved.
	evidenceContinued
	// evidenceFirstRead marks a send in the first batch of a write that no earlier round has read. It is never saved.
	evidenceFirstRead
	// evidenceWitnessed marks a send that only the log of a witness has.
	evidenceWitnessed
)

func (e evidence) containsAll(other evidence) bool { return e&other == other }

// item names one of the 28 items of a write.
type item struct {
	stripe uint8
	slot   sharing.Slot
}

const itemCount = placement.StripeCount * placement.SlotsPerStripe

func getItem(index uint8) item {
	return item{index / placement.SlotsPerStripe, sharing.Slot(index % placement.SlotsPerStripe)}
}

func (i item) getIndex() int { return int(i.stripe)*placement.SlotsPerStripe + int(i.slot) }

func (i *item) Code(c *codec.Codec) {
	codec.Index(c, &i.stripe, placement.StripeCount)
	codec.Index(c, &i.slot, placement.SlotsPerStripe)
}

// transfer is one payload: coefficient times item, plus masks.
type transfer struct {
	item
	key              placement.KeyID
	sender, receiver party
	purpose          msglog.Purpose
	evidence         evidence
	digest           msglog.Digest
	unixMicroseconds uint64
	// The remaining fields are zero unless the purpose is a contribution.
	termForm
	termRole
}

// Code does not encode a contribution: see [transfer.getFact].
func (t *transfer) Code(c *codec.Codec) {
	t.item.Code(c)
	t.key.Code(c)
	if t.codeExchange(c); t.purpose.IsContribution() {
		t.decodeListedMasks(c)
	}
}

func (t *transfer) codeExchange(c *codec.Codec) {
	t.sender.Code(c)
	t.receiver.Code(c)
	codec.Index(c, &t.purpose, purposeNextRefresh+1)
	codec.Uint(c, &t.evidence)
	c.Array(t.digest[:])
	codec.Uint(c, &t.unixMicroseconds)
}

// isSamePayload reports whether t and other can be the two ends, or two
// transmissions, of one payload. The sender of an item does not know the
// receiver's incarnation.
func (t *transfer) isSamePayload(other *transfer) bool {
	if t.item != other.item || t.receiver.Node != other.receiver.Node || t.specDigest != other.specDigest {
		return false
	}
	if t.purpose.IsContribution() {
		return t.sender == other.sender && t.receiver == other.receiver && t.digest == other.digest && t.termForm == other.termForm
	}
	return t.sender == other.sender && t.digest == other.digest
}

// commit is the decision of a repair's target to store its sum.
type commit struct {
	item
	target           party
	specDigest       factKey
	helpers          placement.MemberSet
	digest           msglog.Digest
	unixMicroseconds uint64
}

func (m *commit) Code(c *codec.Codec) {
	m.item.Code(c)
	m.target.Code(c)
	c.Array(m.specDigest[:])
	codec.Uint(c, &m.helpers)
	c.Array(m.digest[:])
	codec.Uint(c, &m.unixMicroseconds)
}

// erasure states that holder deleted its item of the write.
type erasure struct {
	holder           party
	unixMicroseconds uint64
}

func (m *erasure) Code(c *codec.Codec) {
	m.holder.Code(c)
	codec.Uint(c, &m.unixMicroseconds)
}

// emptyBody is the body of a fact whose key is all its content.
type emptyBody struct{}

func (emptyBody) Code(*codec.Codec) {}

// maskUse is one occurrence of the pad that is its key, whose partner is its sender. A state of format 1
// also has those of masks.
type maskUse struct {
	writeID         sharing.WriteID
	specDigest      factKey
	sender, partner party
	digest          msglog.Digest
}

func (u *maskUse) Code(c *codec.Codec) {
	c.Array(u.writeID[:])
	c.Array(u.specDigest[:])
	u.sender.Code(c)
	u.partner.Code(c)
	c.Array(u.digest[:])
}

// epochName identifies an epoch in the whole cluster.
type epochName struct {
	group placement.GroupID
	epoch placement.Epoch
}

func (n *epochName) Code(c *codec.Codec) {
	codec.Uint(c, &n.group)
	n.epoch.Code(c)
}

// epochKey is the key that one member derived or installed in one epoch.
type epochKey struct {
	group                placement.GroupID
	event                msglog.EpochEvent
	isInstalled, isMerge bool
	// isCounted is true if an earlier round has counted the installation.
	isCounted bool
}

func (k *epochKey) Code(c *codec.Codec) {
	codec.Uint(c, &k.group)
	k.event.Code(c)
	c.Bool(&k.isInstalled)
	c.Flags(&k.isMerge, &k.isCounted)
}

// checkpoint is a signed position, from its own chain or from a peer's.
type checkpoint struct {
	owner    party
	position msglog.Position
	// replicatedAt is in Unix microseconds, and zero in the owner's chain.
	replicatedAt uint64
}

func (p *checkpoint) Code(c *codec.Codec) {
	p.owner.Code(c)
	p.position.Code(c)
	codec.Uint(c, &p.replicatedAt)
}
