package login

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const (
	secretIDPrefix = "svs1."
	secretIDLabel  = "sharevault secret ID v1\x00"
)

// secretIDAccessor is the start of the digest of a secret ID.
type secretIDAccessor [8]byte

// getRevocation never expires, because the tokens of a secret ID outlive it.
func (a secretIDAccessor) getRevocation() signedset.Revocation {
	return signedset.Revocation{Target: signedset.CreateTarget(secretIDLabel, a[:])}
}

// SecretID describes an AppRole secret ID. It does not suffice to log in.
type SecretID struct {
	Accessor  string    `json:"secret_id_accessor"`
	RoleName  string    `json:"role"`
	CreatedAt time.Time `json:"created_time"`
	// ExpiresAt is zero for a secret ID that does not expire.
	ExpiresAt time.Time `json:"expire_time,omitzero"`

	roleID   RoleID
	accessor secretIDAccessor
}

// Code implements [codec.Message] for the payload of an entry.
func (s *SecretID) Code(c *codec.Codec) {
	c.String(&s.RoleName)
	c.Array(s.roleID[:])
	token.CodeTime(c, &s.CreatedAt)
	token.CodeTime(c, &s.ExpiresAt)
}

func (s *SecretID) isExpired(now time.Time) bool {
	return !s.ExpiresAt.IsZero() && !now.Before(s.ExpiresAt)
}

func generateSecretID() string {
	var random [32]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return secretIDPrefix + hex.EncodeToString(random[:])
}

func getSecretIDKey(text string) signedset.Key {
	return signedset.Key{Kind: signedset.KindSecretID, Subject: sha256.Sum256([]byte(text))}
}

// decodeSecretID returns nil if entry is nil or malformed.
func decodeSecretID(entry *signedset.Entry) *SecretID {
	decoded := new(SecretID)
	if entry == nil || codec.Decode(entry.Payload, decoded) != nil {
		return nil
	}
	decoded.accessor = secretIDAccessor(entry.Subject[:])
	decoded.Accessor = hex.EncodeToString(decoded.accessor[:])
	return decoded
}

// findRole returns the role at which s can log in, or nil if s is revoked or has outlived that role.
func (s *SecretID) findRole(set *signedset.Set) *Role {
	role := findRole(set, getRoleKey(s.RoleName))
	if role == nil || role.ID != s.roleID || role.Method != MethodAppRole || set.IsRevoked(s.accessor.getRevocation()) {
		return nil
	}
	return role
}

// AppRole is the [Credential] of [MethodAppRole].
type AppRole struct{ RoleID, SecretID string }

func (a AppRole) authenticate(attempt *attempt) (*proof, error) {
	if secretID := decodeSecretID(attempt.set.GetEntry(getSecretIDKey(a.SecretID))); secretID != nil {
		role := secretID.findRole(attempt.set)
		if role != nil && role.ID.matchesText(a.RoleID) && !secretID.isExpired(attempt.now) {
			return &proof{role: role, subject: secretID.Accessor, secretID: secretID.accessor}, nil
		}
	}
	return nil, newDenial("invalid role ID, or invalid, expired or revoked secret ID")
}
