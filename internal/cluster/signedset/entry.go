// Package signedset replicates a small map of signed entries on every node: gateway tokens, login
// roles, revocations and the ID of the writer key. It depends on no key range.
//
// Copies merge in any order, because each key keeps its highest entry. A write reaches 7 members of one
// group in more than half of the sites, and a read 5 members in at least half, so each read includes an
// honest node of each earlier write. A reader transfers only what has changed since its previous read.
// docs/reference/signed-set.md specifies the protocol, and model/signed_set.pml checks it.
package signedset

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// formatVersion adds kinds and horizon indexes to minFormatVersion, whose entries keep their encoding.
	// Versions 1 and 2 are those of the token table.
	formatVersion    = 5
	minFormatVersion = 3
	// signatureLabel separates entries from every other use of the signer's key.
	signatureLabel = "sharevault signed set entry v3\x00"
	// MaxPayloadSize exceeds the largest token table of an earlier release.
	MaxPayloadSize     = 80 << 10
	maxCertificateSize = 16 << 10
	// entryOverhead bounds the encoding of an entry without its payload and certificate.
	entryOverhead = 128

	// RevokedVersion is the version of a token's revocation, which no other entry replaces.
	RevokedVersion = math.MaxUint64
	// kindBitCount is the number of low bits that hold the kind, in the number that starts an entry.
	kindBitCount = 7
)

// Kind is a namespace of subjects. The values are part of the format.
type Kind uint8

const (
	// kindVoters has one entry for each [Voters].
	kindVoters Kind = iota
	// kindHorizon has one entry for each [HorizonIndex], whose version is a time.
	kindHorizon
	// KindWriterKey has one entry, which names the writer key that all readers have.
	KindWriterKey
	// KindMigration has one entry, which holds the token table of an earlier release, or replaces it.
	KindMigration
	// KindToken has one entry for each token, whose digest is the subject.
	KindToken
	// KindRole has one entry for each name of a login role, and one without a payload for each creation of a role.
	KindRole
	// KindSecretID has one entry for each AppRole secret ID, whose digest is the subject.
	KindSecretID
	// KindRenewals has entries that each extend the lifetimes of several login tokens.
	KindRenewals
	// KindRevocation has one entry for each [Revocation].
	KindRevocation
	// KindPolicy has one entry for each setting of the mount.
	KindPolicy
	kindCount
)

// concernsTokens reports whether a replica with [Options.OmitsTokens] lacks k.
func (k Kind) concernsTokens() bool { return k >= KindToken && k != KindPolicy }

// scope selects the entries that a replica receives. The values are part of the protocol.
type scope uint8

const (
	scopeAll scope = iota
	scopeWithoutTokens
	scopeWithoutLoginChanges
	scopeCount
)

func (s scope) includesContent(content *Content) bool {
	switch s {
	case scopeWithoutTokens:
		return !content.Kind.concernsTokens()
	case scopeWithoutLoginChanges:
		return content.Kind != KindRenewals && !content.isLoginTokenRevocation()
	default:
		return true
	}
}

// Subject names an entry within its kind. It is zero for a kind with one entry.
type Subject [sha256.Size]byte

// Key names a sequence of entries, of which a set keeps the highest.
type Key struct {
	Kind    Kind
	Subject Subject
}

// Content is the signed part of an entry.
type Content struct {
	Key
	Version uint64
	// ExpiryUnixMilliseconds is 0 if the entry does not expire. No higher entry of a key may expire earlier.
	ExpiryUnixMilliseconds uint64
	// HorizonIndex is the same in all entries of a key.
	HorizonIndex HorizonIndex
	Payload      []byte
}

// Code implements [codec.Message].
func (m *Content) Code(c *codec.Codec) {
	original := uint64(m.HorizonIndex)<<kindBitCount | uint64(m.Kind)
	header := original
	if codec.Index(c, &header, (math.MaxUint32+1)<<kindBitCount); header != original {
		m.HorizonIndex, m.Kind = HorizonIndex(header>>kindBitCount), Kind(header%(1<<kindBitCount))
	}
	c.Require(m.Kind < kindCount)
	c.Array(m.Subject[:])
	codec.Uint(c, &m.Version)
	codec.Uint(c, &m.ExpiryUnixMilliseconds)
	c.Bytes(&m.Payload)
	c.Require(len(m.Payload) <= MaxPayloadSize && (!m.IsRevocation() || len(m.Payload) == 0))
	c.Require(m.Kind != KindRevocation || m.isCanonicalRevocation())
	c.Require(m.Kind.concernsTokens() || m.ExpiryUnixMilliseconds == 0)
}

// IsRevocation reports whether m replaces the entry of a token, or is a [Revocation].
func (m *Content) IsRevocation() bool {
	return m.Kind == KindRevocation || m.Kind == KindToken && m.Version == RevokedVersion
}

func (m *Content) compareTo(other *Content) int {
	// The subtraction orders 0, which never expires, last.
	return cmp.Or(cmp.Compare(m.Version, other.Version),
		cmp.Compare(m.ExpiryUnixMilliseconds-1, other.ExpiryUnixMilliseconds-1),
		bytes.Compare(m.Payload, other.Payload))
}

// getSignedMessage includes the salt of the cluster map, because clusters can share an authority.
func (m *Content) getSignedMessage(salt []byte) []byte {
	saltDigest := sha256.Sum256(salt)
	return codec.Append(slices.Concat([]byte(signatureLabel), saltDigest[:]), m)
}

// isSignableBy lets a maintainer choose the voters, copy what the token table of an earlier release says, renew
// and revoke tokens, and drop what has expired. Only an operator grants a right.
func (m *Content) isSignableBy(peer *identity.Peer) bool {
	isCopy := m.Version == 0 && (m.Kind == KindWriterKey || m.Kind == KindMigration)
	isMaintenance := m.Kind == kindVoters || m.Kind == kindHorizon || m.Kind == KindRenewals || m.Kind == KindRevocation
	return peer.Role == identity.RoleOperator || IsMaintainer(peer) && (isMaintenance || isCopy) ||
		m.Kind == KindPolicy && MayChangePolicy(peer)
}

// MayChangePolicy reports whether peer may sign a [KindPolicy]. A lower version limit erases, like a delete.
func MayChangePolicy(peer *identity.Peer) bool {
	return peer.Role == identity.RoleOperator || peer.Rights.AllowsEverywhere(access.WorkerPermissions)
}

// getMaxCounterVersion bounds the version of a writer key, a role or a setting. The bound rises by 1 each
// millisecond, so no signer can write a version that has no successor.
func getMaxCounterVersion() uint64 { return math.MaxUint32 + uint64(max(time.Now().UnixMilli(), 0)) }

// IsMaintainer reports whether peer may deliver entries to nodes: an operator, or a client that may read
// and write all paths.
func IsMaintainer(peer *identity.Peer) bool {
	return peer.Role == identity.RoleOperator ||
		peer.Rights.AllowsEverywhere(access.Read) && peer.Rights.AllowsEverywhere(access.Write)
}

// ID is a hash of an entry's content, signature and certificate.
type ID [16]byte

func codeID(id *ID, c *codec.Codec) { c.Array(id[:]) }

// Entry is a [Content] with its signature. It is immutable.
type Entry struct {
	Content
	// certificate is in DER form.
	certificate []byte
	signature   [64]byte
}

func (e *Entry) computeID() ID {
	digest := sha256.Sum256(slices.Concat(codec.Encode(&e.Content), e.signature[:], e.certificate))
	return ID(digest[:])
}

func (e *Entry) getMaxSize() int { return entryOverhead + len(e.Payload) + len(e.certificate) }

// batch codes entries with one copy of each certificate. Decoded entries alias the input.
type batch []Entry

// Code implements [codec.Message].
func (b *batch) Code(c *codec.Codec) {
	version := uint8(formatVersion)
	codec.Uint(c, &version)
	c.Require(version >= minFormatVersion && version <= formatVersion)
	var certificates [][]byte
	indexes := map[string]uint32{}
	for _, entry := range *b {
		if _, isListed := indexes[string(entry.certificate)]; !isListed {
			indexes[string(entry.certificate)] = uint32(len(certificates))
			certificates = append(certificates, entry.certificate)
		}
	}
	codec.List(c, &certificates, func(certificate *[]byte, c *codec.Codec) {
		c.Bytes(certificate)
		c.Require(len(*certificate) <= maxCertificateSize)
	})
	codec.List(c, (*[]Entry)(b), func(entry *Entry, c *codec.Codec) {
		entry.Code(c)
		c.Array(entry.signature[:])
		index := indexes[string(entry.certificate)]
		codec.Index(c, &index, uint32(len(certificates)))
		if entry.certificate == nil && int(index) < len(certificates) {
			entry.certificate = certificates[index]
		}
	})
}

// signer is a parsed certificate.
type signer struct {
	certificate *x509.Certificate
	peer        identity.Peer
	// authorityRank is 0 if no trusted authority issued certificate, and highest for the newest.
	authorityRank int
}

func parseSigner(encoded []byte, authorities []*x509.Certificate) (*signer, error) {
	certificate, err := x509.ParseCertificate(bytes.Clone(encoded))
	if err != nil {
		return nil, fmt.Errorf("certificate of an entry: %w", err)
	}
	parsed := &signer{certificate: certificate}
	if parsed.peer, err = identity.ParsePeer(certificate); err != nil {
		return nil, err
	}
	for index, authority := range slices.Backward(authorities) {
		pool := x509.NewCertPool()
		pool.AddCert(authority)
		if _, err := identity.VerifyIssuer(pool, certificate); err == nil {
			parsed.authorityRank = len(authorities) - index
		}
	}
	return parsed, nil
}

// parsedEntry is an entry that aliases no message.
type parsedEntry struct {
	Entry
	id     ID
	signer *signer
}

// isInEffect ends an entry with its authority, unless its end would remove a protection: a revocation, or a policy,
// without which puts would evict more versions and need no condition.
func (e *parsedEntry) isInEffect() bool {
	return e.signer.authorityRank > 0 || e.IsRevocation() || e.Kind == KindPolicy
}

// isHigherThan orders all entries of a key, so that all nodes converge on the same signature.
func (e *parsedEntry) isHigherThan(other *parsedEntry) bool {
	return cmp.Or(e.compareTo(&other.Content), cmp.Compare(e.signer.authorityRank, other.signer.authorityRank),
		bytes.Compare(e.id[:], other.id[:])) > 0
}

func (e *parsedEntry) verifySignature(salt []byte) error {
	isCounter := e.Kind == KindWriterKey || e.Kind == KindRole || e.Kind == KindPolicy
	switch {
	case !e.isInEffect():
		return fmt.Errorf("%w: its signer is %v", ErrUntrusted, e.signer.peer)
	case isCounter && e.Version > getMaxCounterVersion(), e.signer.authorityRank > 0 && !e.isSignableBy(&e.signer.peer):
		return fmt.Errorf("%v may not sign version %d of an entry of kind %d", e.signer.peer, e.Version, e.Kind)
	case e.signer.authorityRank == 0:
		return nil // Anyone can make such a signature, so only two witnesses or a maintainer confirm this entry.
	}
	return e.signer.certificate.CheckSignature(x509.PureEd25519, e.getSignedMessage(salt), e.signature[:])
}
