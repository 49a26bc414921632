// Package login gives tokens to services that prove an identity: by an AppRole secret ID, a JWT or a certificate.
//
// An operator writes a [Role] to the signed set. A gateway signs a token that names the role and carries no
// rights, so a login writes nothing, and every gateway verifies the token against its own copy of the set. Only
// renewals and revocations are entries. docs/reference/formats.md specifies the formats.
package login

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const (
	// MaxLifetime bounds [Role.MaxTTL], and thus the time for which the nodes keep a revocation.
	MaxLifetime = 32 * 24 * time.Hour

	// roleFormatVersion adds the creation nonce and [Role.endedBefore] to minRoleFormatVersion.
	roleFormatVersion    = 2
	minRoleFormatVersion = 1
	roleLabel            = "sharevault role v1\x00"
	creationLabel        = "sharevault role creation v1\x00"
)

// Method is a way to log in. The values are part of the format.
type Method string

// The methods have the names of their default mounts in Vault.
const (
	MethodAppRole     Method = "approle"
	MethodJWT         Method = "jwt"
	MethodCertificate Method = "cert"
)

// RoleID stays the same until the role is deleted. Only a holder of the cluster map can predict it.
type RoleID [16]byte

// deriveRoleID returns the first ID for name that no deletion has revoked, so concurrent creations choose the same.
func deriveRoleID(set *signedset.Set, name string) RoleID {
	for index := 0; ; index++ {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s%x %d %s", roleLabel, set.GetSalt(), index, name))
		if id := RoleID(digest[:]); !set.IsRevoked(id.getRevocation()) {
			return id
		}
	}
}

// String returns id in the layout of a UUID, as Vault's role_id has it.
func (id RoleID) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

func (id RoleID) matchesText(text string) bool {
	return strings.EqualFold(strings.ReplaceAll(text, "-", ""), hex.EncodeToString(id[:]))
}

func (id RoleID) getRevocation() signedset.Revocation {
	return signedset.Revocation{Target: signedset.CreateTarget(roleLabel, id[:])}
}

// creationNonce distinguishes the creations of roles that have one ID. It is 0 for a role of an earlier release.
//
// Invariant: a token is valid only if the signed set holds the creation of the role that has issued it. A set that has
// lost a creation has also lost the later revocations, and derives the same ID for the next role with that name.
type creationNonce uint32

func generateCreationNonce() creationNonce { return 1 + rand.N[creationNonce](math.MaxUint32) }

// getMarkerKey names an entry without a payload. It outlasts the entry of its role, which a concurrent creation can
// replace.
func (n creationNonce) getMarkerKey(id RoleID) signedset.Key {
	subject := sha256.Sum256(fmt.Appendf(nil, "%s%v %d", creationLabel, id, n))
	return signedset.Key{Kind: signedset.KindRole, Subject: subject}
}

// Role says who may log in, and what the tokens may do. A change also applies to the existing tokens.
type Role struct {
	Name   string
	ID     RoleID
	Method Method
	Rights access.Rights
	// TTL is the lifetime of a new token. No renewal extends it beyond MaxTTL after the login.
	TTL, MaxTTL time.Duration
	Limits      token.Limits

	// Subjects holds patterns, of which one must match the "sub" of a JWT, or a name in a certificate.
	Subjects []string
	// Authorities holds the PEM certificates that sign client certificates, or the HTTPS certificate of KeySetURL.
	Authorities []byte

	// The remaining fields serve MethodJWT. Each JWT must have Issuer, and one of Audiences.
	Issuer    string
	Audiences []string
	// Claims holds elements of the form NAME=PATTERN. For each name, one pattern must match.
	Claims []string
	// Exactly one of KeySet, which is a JSON Web Key Set, and KeySetURL is set.
	KeySet    []byte
	KeySetURL string

	creationNonce creationNonce
	// endedBefore is the login time up to which tokens had exceeded a lower MaxTTL, or zero. They stay expired.
	endedBefore time.Time
}

// getEndedBefore returns [Role.endedBefore] for the role that replaces r at now with maxTTL.
func (r *Role) getEndedBefore(maxTTL time.Duration, now time.Time) time.Time {
	if ended := now.Add(-r.MaxTTL).Truncate(time.Millisecond).UTC(); maxTTL > r.MaxTTL && ended.After(r.endedBefore) {
		return ended
	}
	return r.endedBefore
}

func getRoleKey(name string) signedset.Key {
	return signedset.Key{Kind: signedset.KindRole, Subject: sha256.Sum256([]byte(roleLabel + name))}
}

// ValidateFields returns an error if r is incomplete, or has a field that its method would ignore.
func (r *Role) ValidateFields() error {
	switch err := cmp.Or(token.ValidateName(r.Name), r.Limits.ValidateFields()); {
	case err != nil:
		return fmt.Errorf("role %w", err)
	case r.Rights.IsZero():
		return errors.New("role has no rights, expected at least one grant")
	case r.TTL < time.Second || r.TTL > r.MaxTTL || r.MaxTTL > MaxLifetime:
		return fmt.Errorf("role has TTL %v and maximum TTL %v, expected 1s <= TTL <= maximum TTL <= %v",
			r.TTL, r.MaxTTL, MaxLifetime)
	case r.TTL%time.Second != 0 || r.MaxTTL%time.Second != 0:
		return fmt.Errorf("role has TTL %v and maximum TTL %v, expected whole seconds", r.TTL, r.MaxTTL)
	case slices.Contains(r.Subjects, "") || slices.Contains(r.Audiences, ""):
		return errors.New("role has an empty subject or audience")
	case len(r.Authorities) > 0 && !x509.NewCertPool().AppendCertsFromPEM(r.Authorities):
		return errors.New("the authorities of the role contain no PEM certificate")
	}
	largest := *r
	largest.creationNonce, largest.endedBefore = math.MaxUint32, time.Now()
	if size := len(codec.Encode(&largest)); size > signedset.MaxPayloadSize {
		return fmt.Errorf("role has %d bytes, the limit is %d bytes", size, signedset.MaxPayloadSize)
	}
	return r.validateMethodFields()
}

func (r *Role) validateMethodFields() error {
	hasJWTFields := len(r.Issuer)+len(r.Audiences)+len(r.Claims)+len(r.KeySet)+len(r.KeySetURL) > 0
	switch r.Method {
	case MethodJWT:
		return r.validateJWTFields()
	case MethodAppRole:
		if hasJWTFields || len(r.Subjects)+len(r.Authorities) > 0 {
			return errors.New("method approle takes no subject, authority, issuer, audience, claim or key")
		}
	case MethodCertificate:
		if hasJWTFields || len(r.Subjects) == 0 || len(r.Authorities) == 0 {
			return errors.New("method cert needs an authority and a subject, " +
				"and takes no issuer, audience, claim or key")
		}
	default:
		return fmt.Errorf("role has method %.20q, expected approle, jwt or cert", r.Method)
	}
	return nil
}

// Code implements [codec.Message].
func (r *Role) Code(c *codec.Codec) {
	version := uint8(roleFormatVersion)
	if r.creationNonce == 0 && r.endedBefore.IsZero() {
		version = minRoleFormatVersion
	}
	codec.Uint(c, &version)
	if version == roleFormatVersion {
		codec.Uint(c, &r.creationNonce)
		token.CodeTime(c, &r.endedBefore)
	}
	c.Require(version == minRoleFormatVersion || r.creationNonce != 0 || !r.endedBefore.IsZero())
	c.String(&r.Name)
	c.Array(r.ID[:])
	c.String((*string)(&r.Method))
	r.Rights.Code(c)
	codeLifetime(c, &r.TTL)
	codeLifetime(c, &r.MaxTTL)
	r.Limits.Code(c)
	for _, texts := range []*[]string{&r.Subjects, &r.Audiences, &r.Claims} {
		codec.List(c, texts, func(text *string, c *codec.Codec) { c.String(text) })
	}
	c.Bytes(&r.Authorities)
	c.String(&r.Issuer)
	c.Bytes(&r.KeySet)
	c.String(&r.KeySetURL)
}

// codeLifetime codes seconds.
func codeLifetime(c *codec.Codec, lifetime *time.Duration) {
	original := uint64(*lifetime / time.Second)
	seconds := original
	if codec.Index(c, &seconds, uint64(MaxLifetime/time.Second)+1); seconds != original {
		*lifetime = time.Duration(seconds) * time.Second
	}
}

// decodeRole returns nil if entry is nil or has an unknown format.
func decodeRole(entry *signedset.Entry) *Role {
	role := new(Role)
	if entry == nil || codec.Decode(entry.Payload, role) != nil || getRoleKey(role.Name) != entry.Key {
		return nil
	}
	return role
}

// findRole returns nil for a role that is unknown or deleted.
func findRole(set *signedset.Set, key signedset.Key) *Role {
	if role := decodeRole(set.GetEntry(key)); role != nil && !set.IsRevoked(role.ID.getRevocation()) {
		return role
	}
	return nil
}

// listRoles returns the roles that are not deleted, ordered by name.
func listRoles(set *signedset.Set) (roles []*Role) {
	for _, entry := range set.ListEntries(signedset.KindRole) {
		if role := findRole(set, entry.Key); role != nil {
			roles = append(roles, role)
		}
	}
	slices.SortFunc(roles, func(a, b *Role) int { return cmp.Compare(a.Name, b.Name) })
	return roles
}

func matchesAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matchesPattern(pattern, text) })
}

// matchesPattern reports whether text equals pattern, in which "*" stands for any characters.
func matchesPattern(pattern, text string) bool {
	parts := strings.Split(pattern, "*")
	rest, isMatch := strings.CutPrefix(text, parts[0])
	if len(parts) == 1 {
		return isMatch && rest == ""
	}
	for _, part := range parts[1 : len(parts)-1] {
		if isMatch {
			_, rest, isMatch = strings.Cut(rest, part)
		}
	}
	return isMatch && strings.HasSuffix(rest, parts[len(parts)-1])
}
