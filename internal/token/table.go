// Package token manages the bearer tokens of gateways.
//
// The vault itself stores one table of token digests at [TablePath]. Operators
// sign it and change it by check-and-set, and each gateway keeps a copy in a [Verifier].
package token

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strings"
	"time"

	"sharevault/internal/access"
	"sharevault/internal/codec"
)

// TablePath is the path of the token table. No token has rights on it.
const TablePath = access.TokenTablePath

const (
	// textPrefix versions the token format, and lets scanners recognize a leaked token.
	textPrefix   = "svt1."
	randomSize   = 32
	textSize     = len(textPrefix) + 2*randomSize
	accessorSize = 8
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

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
	return sha256.Sum256([]byte(text)), true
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

	digest digest
}

// IsExpired reports whether the token has expired at now.
func (r *Record) IsExpired(now time.Time) bool {
	return !r.ExpiresAt.IsZero() && !now.Before(r.ExpiresAt)
}

func (r *Record) codeFields(c *codec.Codec) {
	c.Array(r.digest[:])
	r.Accessor = r.digest.formatAccessor()
	c.String(&r.Name)
	c.Require(namePattern.MatchString(r.Name))
	r.Rights.Code(c)
	codeTime(c, &r.CreatedAt)
	codeTime(c, &r.ExpiresAt)
}

// codeTime codes Unix milliseconds, with 0 for the zero time.
func codeTime(c *codec.Codec, value *time.Time) {
	const yearTenThousand = 253_402_300_800_000 // JSON has no later time.
	var milliseconds uint64
	if !value.IsZero() {
		milliseconds = uint64(value.UnixMilli())
	}
	if codec.Index(c, &milliseconds, yearTenThousand); milliseconds != 0 {
		*value = time.UnixMilli(int64(milliseconds)).UTC()
	}
}

type table struct{ records []Record }

func (t *table) Code(c *codec.Codec) { codec.List(c, &t.records, (*Record).codeFields) }
