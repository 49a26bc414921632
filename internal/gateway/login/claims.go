package login

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// textPrefix versions the format, and lets scanners recognize a leaked token.
	textPrefix     = "svt2."
	signatureLabel = "sharevault login token v2\x00"
	checksumSize   = 2
	// usualTextSize bounds the tokens that are verified without an allocation.
	usualTextSize = 3 << 10
)

var textEncoding = base64.RawURLEncoding.Strict()

// roleTag is the start of a [RoleID]. It attributes the renewals and revocations in the signed set to a role.
type roleTag [4]byte

// credentialTag is a roleTag and one byte of the digest of a login's subject.
type credentialTag [len(roleTag{}) + 1]byte

// tokenID names a login token. It suffices to write the token's revocation.
type tokenID struct {
	// tagAndNonce holds a credentialTag and 7 random bytes.
	tagAndNonce [signedset.LoginTokenIDSize]byte
	// maxExpiryUnixMilliseconds is the time beyond which no renewal extends the token.
	maxExpiryUnixMilliseconds uint64
	horizonIndex              signedset.HorizonIndex
}

// Code implements [codec.Message].
func (id *tokenID) Code(c *codec.Codec) {
	c.Array(id.tagAndNonce[:])
	codec.Index(c, &id.maxExpiryUnixMilliseconds, 1<<48)
	c.Require(id.maxExpiryUnixMilliseconds != 0)
	codec.Uint(c, &id.horizonIndex)
}

func (id *tokenID) getRoleTag() roleTag { return roleTag(id.tagAndNonce[:]) }

func (id *tokenID) getCredentialTag() credentialTag { return credentialTag(id.tagAndNonce[:]) }

func (id *tokenID) getRevocation() signedset.Revocation {
	revocation := signedset.Revocation{
		ExpiryUnixMilliseconds: id.maxExpiryUnixMilliseconds, HorizonIndex: id.horizonIndex,
	}
	copy(revocation.Target[:], id.tagAndNonce[:])
	return revocation
}

// formatAccessor appends a checksum, because nothing else could tell that a revocation names no token.
func (id *tokenID) formatAccessor() string {
	encoded := codec.Encode(id)
	checksum := sha256.Sum256(encoded)
	return hex.EncodeToString(append(encoded, checksum[:checksumSize]...))
}

func parseAccessor(accessor string) (id tokenID, isValid bool) {
	decoded, err := hex.DecodeString(accessor)
	if err != nil || len(decoded) < checksumSize || codec.Decode(decoded[:len(decoded)-checksumSize], &id) != nil {
		return tokenID{}, false
	}
	return id, id.formatAccessor() == accessor
}

// IsAccessor reports whether text is the accessor of a login token.
func IsAccessor(text string) bool {
	_, isValid := parseAccessor(text)
	return isValid
}

// IsLoginToken reports whether text has the prefix of a token from a login.
func IsLoginToken(text string) bool { return strings.HasPrefix(text, textPrefix) }

// claims are the signed part of a token.
type claims struct {
	id         tokenID
	roleName   string
	roleID     RoleID
	generation uint64
	// creationNonce is that of the role at the login.
	creationNonce creationNonce
	// secretID is zero unless the login has used an AppRole secret ID.
	secretID            secretIDAccessor
	issuedAt, expiresAt time.Time
	// certificate is that of the signing gateway, in DER form.
	certificate []byte
}

// Code implements [codec.Message].
func (m *claims) Code(c *codec.Codec) {
	m.id.Code(c)
	c.String(&m.roleName)
	c.Array(m.roleID[:])
	c.Require(m.id.getRoleTag() == roleTag(m.roleID[:]))
	m.codeGeneration(c)
	c.Array(m.secretID[:])
	token.CodeTime(c, &m.issuedAt)
	token.CodeTime(c, &m.expiresAt)
	c.Require(!m.issuedAt.IsZero() && !m.expiresAt.IsZero())
	c.Bytes(&m.certificate)
}

// codeGeneration puts the creation nonce above the generation, where the tokens of earlier releases have 0.
func (m *claims) codeGeneration(c *codec.Codec) {
	const generationBitCount = 32
	combined := uint64(m.creationNonce)<<generationBitCount | m.generation
	codec.Uint(c, &combined)
	m.creationNonce, m.generation = creationNonce(combined>>generationBitCount), combined%(1<<generationBitCount)
}

// getSignedMessage includes the salt of the cluster map, because clusters can share an authority.
func getSignedMessage(salt, encodedClaims []byte) []byte {
	saltDigest := sha256.Sum256(salt)
	return slices.Concat([]byte(signatureLabel), saltDigest[:], encodedClaims)
}

// signText returns the token of m, with the certificate and the signature of signer.
func (m claims) signText(signer *identity.Snapshot, salt []byte) string {
	m.certificate = signer.Certificate.Raw
	encoded := codec.Encode(&m)
	signature := signer.SignMessage(getSignedMessage(salt, encoded))
	return textPrefix + textEncoding.EncodeToString(append(encoded, signature...))
}

// parseText splits a token without verifying it.
func parseText(text string, salt []byte) (parsed claims, message, signature []byte, isValid bool) {
	decoded, err := textEncoding.DecodeString(strings.TrimPrefix(text, textPrefix))
	claimsSize := len(decoded) - ed25519.SignatureSize
	if err != nil || claimsSize < 0 || codec.Decode(decoded[:claimsSize], &parsed) != nil {
		return claims{}, nil, nil, false
	}
	return parsed, getSignedMessage(salt, decoded[:claimsSize]), decoded[claimsSize:], true
}
