// Package token manages the bearer tokens of gateways.
//
// Each token is one entry of the [signedset], which holds its digest. An operator signs the entry, and revokes
// the token by replacing it for good. Each gateway keeps a copy of all entries in a [Verifier].
package token

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const (
	// textPrefix versions the token format, and lets scanners recognize a leaked token.
	textPrefix   = "svt1."
	randomSize   = 32
	textSize     = len(textPrefix) + 2*randomSize
	accessorSize = 8
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// ValidateName returns an error unless name can name a token or a role.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return errors.New(`name must have 1 to 64 letters, digits, "_", ".", "@" or "-", ` +
			"and start with a letter or digit")
	}
	return nil
}

// digest is the SHA-256 of a token's text.
type digest [sha256.Size]byte

func (d digest) formatAccessor() string { return hex.EncodeToString(d[:accessorSize]) }

func generateText() string {
	var random [randomSize]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return textPrefix + hex.EncodeToString(random[:])
}

// hashText rejects other formats, so that the digest of a password that was sent
// by mistake reaches no log.
func hashText(text string) (result digest, isToken bool) {
	if len(text) != textSize || !strings.HasPrefix(text, textPrefix) {
		return digest{}, false
	}
	var buffer [textSize]byte
	return sha256.Sum256(append(buffer[:0], text...)), true
}

// Record describes a token. It does not suffice to use the token.
type Record struct {
	// Accessor names the token in logs and in a revocation.
	Accessor  string        `json:"accessor"`
	Name      string        `json:"name"`
	Rights    access.Rights `json:"rights"`
	CreatedAt time.Time     `json:"created_time"`
	// ExpiresAt is zero for a token that does not expire.
	ExpiresAt time.Time `json:"expire_time,omitzero"`
	Limits
	// IsFromLogin is true if Name is that of a role, at which the token has logged in.
	IsFromLogin bool `json:"-"`

	digest digest
	// isMigrated marks a token from the table of an earlier release.
	isMigrated bool
}

// IsExpired reports whether the token has expired at now.
func (r *Record) IsExpired(now time.Time) bool {
	return !r.ExpiresAt.IsZero() && !now.Before(r.ExpiresAt)
}

// CheckExpiry returns [ErrExpired] if the token has expired by all clocks, and [ErrUncertainTime] if by some.
func (r *Record) CheckExpiry(now signedset.TimeRange) error {
	switch {
	case r.IsExpired(now.Earliest):
		return ErrExpired
	case r.IsExpired(now.Latest):
		return ErrUncertainTime
	default:
		return nil
	}
}

// setTimes takes a lifetime of 0 for no expiry.
func (r *Record) setTimes(createdAt time.Time, lifetime time.Duration) {
	r.CreatedAt = createdAt.UTC().Truncate(time.Millisecond)
	if lifetime > 0 {
		r.ExpiresAt = r.CreatedAt.Add(lifetime).Truncate(time.Millisecond)
	}
}

func (r *Record) codeFields(c *codec.Codec) {
	c.Array(r.digest[:])
	r.Accessor = r.digest.formatAccessor()
	c.String(&r.Name)
	c.Require(namePattern.MatchString(r.Name))
	r.Rights.Code(c)
	CodeTime(c, &r.CreatedAt)
	CodeTime(c, &r.ExpiresAt)
}

// CodeTime codes Unix milliseconds, with 0 for the zero time.
func CodeTime(c *codec.Codec, value *time.Time) {
	const yearTenThousand = 253_402_300_800_000 // JSON has no later time.
	var milliseconds uint64
	if !value.IsZero() {
		milliseconds = uint64(value.UnixMilli())
	}
	original := milliseconds
	if codec.Index(c, &milliseconds, yearTenThousand); milliseconds != original {
		*value = time.UnixMilli(int64(milliseconds)).UTC()
	}
}

// tokenVersion is the version of a token's entry until its revocation. Entries of version 1 have no limits.
const tokenVersion = 2

// payload is the payload of an entry of the given version.
type payload struct {
	*Record
	version uint64
}

// Code implements [codec.Message].
func (p payload) Code(c *codec.Codec) {
	p.codeFields(c)
	c.Bool(&p.isMigrated)
	if p.version > 1 {
		p.Limits.Code(c)
	}
}

func (d digest) getKey() signedset.Key {
	return signedset.Key{Kind: signedset.KindToken, Subject: signedset.Subject(d)}
}

func (r *Record) createContent() signedset.Content {
	content := signedset.Content{Key: r.digest.getKey(), Version: tokenVersion}
	content.Payload = codec.Encode(payload{r, tokenVersion})
	if !r.ExpiresAt.IsZero() {
		content.ExpiryUnixMilliseconds = uint64(r.ExpiresAt.UnixMilli())
	}
	return content
}

// createRevocation returns the content that replaces the content of a token, or repeats its revocation.
func createRevocation(content signedset.Content) signedset.Content {
	content.Version, content.Payload = signedset.RevokedVersion, nil
	return content
}
