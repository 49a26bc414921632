package msglog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const checkpointLabel = "sharevault message log checkpoint v1"

// ChainID names one life of one process. It is the start time in Unix
// nanoseconds, big endian, and 8 random bytes.
type ChainID [16]byte

func (id ChainID) String() string { return hex.EncodeToString(id[:]) }

// GetStartUnixMicroseconds returns the time at which the process has opened the chain.
func (id ChainID) GetStartUnixMicroseconds() uint64 { return binary.BigEndian.Uint64(id[:]) / 1000 }

// Code implements [codec.Message].
func (id *ChainID) Code(c *codec.Codec) { c.Array(id[:]) }

// Hash covers a block and everything before it in its chain.
type Hash [sha256.Size]byte

// Position is the state of a chain after BlockCount blocks.
type Position struct {
	Chain      ChainID
	BlockCount uint64
	Hash       Hash
}

// Code implements [codec.Message].
func (p *Position) Code(c *codec.Codec) {
	c.Array(p.Chain[:])
	codec.Uint(c, &p.BlockCount)
	c.Array(p.Hash[:])
}

// Seal states why a checkpoint is the last record of its segment.
type Seal uint8

// Seals. The numbers are part of the format.
const (
	// SealNone means that the segment continues, or ended in a crash.
	SealNone Seal = iota
	// SealRotated means that the chain continues in the next segment.
	SealRotated
	// SealClosed means that the process closed the chain.
	SealClosed
	sealCount
)

// Checkpoint is a position signed with the key of the chain's certificate. The
// writer's own checkpoint is the only record of the block after Position. A node
// replicates a checkpoint to group peers only when Position is durable, so a chain
// that lacks a replicated position was truncated or rolled back.
type Checkpoint struct {
	Position
	Seal      Seal
	Signature [ed25519.SignatureSize]byte
}

// GetType implements [protocol.Request].
func (*Checkpoint) GetType() protocol.Type { return protocol.TypeReplicateCheckpoint }

// Code implements [codec.Message].
func (p *Checkpoint) Code(c *codec.Codec) {
	p.Position.Code(c)
	codec.Index(c, &p.Seal, sealCount)
	c.Array(p.Signature[:])
}

func (p *Checkpoint) getSignedBytes() []byte {
	return append(codec.Append([]byte(checkpointLabel), &p.Position), byte(p.Seal))
}

// VerifySignature reports whether the holder of key signed p.
func (p *Checkpoint) VerifySignature(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, p.getSignedBytes(), p.Signature[:])
}

// Header starts each segment. Its signature is verified against Certificate; the
// caller must verify Certificate against the cluster's authority.
type Header struct {
	// Start equals [Summary.End] of the previous segment. In segment 0, its block
	// count and hash are zero.
	Start        Position
	SegmentIndex uint64
	// UnixMicroseconds is the time at which the segment was created.
	UnixMicroseconds uint64
	// Predecessor is the end of the latest chain that a node found in its directory
	// when this life began. It is nil after a wipe, and for a client.
	Predecessor *Position
	// Certificate, and Owner and PublicKey from it, identify the writer.
	Certificate *x509.Certificate
	Owner       identity.Peer
	PublicKey   ed25519.PublicKey

	certificateDER []byte
}

// Code implements [codec.Message].
func (h *Header) Code(c *codec.Codec) {
	h.Start.Code(c)
	codec.Uint(c, &h.SegmentIndex)
	codec.Uint(c, &h.UnixMicroseconds)
	codec.Optional(c, &h.Predecessor, (*Position).Code)
	c.Bytes(&h.certificateDER)
}
