package login

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

// Errors of [Admin]. None quotes an argument, which may be a secret that was passed by mistake.
var (
	ErrNoRole     = errors.New("no role has this name")
	ErrNoSecretID = errors.New("no secret ID has this accessor")
)

// Admin changes roles, and revokes what they have issued. A change needs the certificate of an operator. Each
// revocation may be repeated, which completes an interrupted one.
type Admin struct{ Registry token.Registry }

// SetRole creates role, or replaces all settings of the role with its name. It returns the role with its ID.
func (a Admin) SetRole(ctx context.Context, role Role) (Role, error) {
	if err := role.ValidateFields(); err != nil {
		return Role{}, err
	}
	content := signedset.Content{Key: getRoleKey(role.Name)}
	set, err := a.Registry.ChangeEntries(ctx, func(set token.Copy) ([]signedset.Content, error) {
		var contents []signedset.Content
		// The read can miss an interrupted change, which would outrank this one with an equal version.
		content.Version = uint64(max(set.Time.SiteTime.UnixMilli(), 1))
		role.ID, role.creationNonce, role.endedBefore = deriveRoleID(set.Set, role.Name), generateCreationNonce(), time.Time{}
		if entry := set.GetEntry(content.Key); entry != nil {
			content.Version = max(content.Version, entry.Version+1)
			if previous := decodeRole(entry); previous != nil && set.IsRevoked(previous.ID.getRevocation()) {
				contents = append(contents, previous.ID.getRevocation().CreateContent())
			} else if previous != nil {
				role.ID, role.creationNonce = previous.ID, previous.creationNonce
				role.endedBefore = previous.getEndedBefore(role.MaxTTL, set.Time.Earliest)
			}
		}
		content.Payload = codec.Encode(&role)
		marker := signedset.Content{Key: role.creationNonce.getMarkerKey(role.ID), Version: 1}
		return append(contents, marker, content), nil
	})
	if err != nil {
		return Role{}, err
	}
	entry := set.GetEntry(content.Key)
	if current := decodeRole(entry); current != nil {
		// A concurrent change with equal settings is no conflict.
		role.creationNonce, role.endedBefore = current.creationNonce, current.endedBefore
	}
	if entry == nil || !bytes.Equal(entry.Payload, codec.Encode(&role)) {
		return Role{}, fmt.Errorf("%w: a concurrent change has replaced the role", client.ErrConflict)
	}
	return role, nil
}

// DeleteRole ends the role, its tokens and its secret IDs for good. A later role with its name has another ID.
func (a Admin) DeleteRole(ctx context.Context, name string) error {
	var wasDeleted bool
	_, err := a.Registry.ChangeEntries(ctx, func(set token.Copy) ([]signedset.Content, error) {
		role := decodeRole(set.GetEntry(getRoleKey(name)))
		if role == nil {
			return nil, ErrNoRole
		}
		wasDeleted = set.IsRevoked(role.ID.getRevocation())
		return []signedset.Content{role.ID.getRevocation().CreateContent()}, nil
	})
	if err == nil && wasDeleted {
		return ErrNoRole
	}
	return err
}

// RevokeRoleTokens revokes every token of the role that was issued before the call.
func (a Admin) RevokeRoleTokens(ctx context.Context, name string) error {
	_, err := a.Registry.ChangeEntriesInOrder(ctx, func(set token.Copy) ([][]signedset.Content, error) {
		key := getRoleKey(name)
		if findRole(set.Set, key) == nil {
			return nil, ErrNoRole
		}
		intents, revocations := set.PlanGenerationRevocations(key.Subject)
		return [][]signedset.Content{intents, revocations}, nil
	})
	return err
}

// RevokeToken revokes the login token of accessor.
func (a Admin) RevokeToken(ctx context.Context, accessor string) error {
	id, isValid := parseAccessor(accessor)
	if !isValid {
		return token.ErrNoAccessor
	}
	_, err := a.Registry.ChangeEntries(ctx, func(token.Copy) ([]signedset.Content, error) {
		return []signedset.Content{id.getRevocation().CreateContent()}, nil
	})
	return err
}

// ListRoles returns the roles, ordered by name.
func (a Admin) ListRoles(ctx context.Context) ([]*Role, error) {
	set, err := a.Registry.ReadEntries(ctx)
	if err != nil {
		return nil, err
	}
	return listRoles(set.Set), nil
}

// CreateSecretID returns the text of a new secret ID, which is stored nowhere. A lifetime of 0 means no expiry.
func (a Admin) CreateSecretID(
	ctx context.Context, roleName string, lifetime time.Duration,
) (text string, created SecretID, err error) {
	if lifetime < 0 {
		return "", SecretID{}, fmt.Errorf("secret ID lifetime is %v, expected 0 or more", lifetime)
	}
	text, created = generateSecretID(), SecretID{RoleName: roleName}
	content := signedset.Content{Key: getSecretIDKey(text), Version: 1}
	_, err = a.Registry.ChangeEntries(ctx, func(set token.Copy) ([]signedset.Content, error) {
		role := findRole(set.Set, getRoleKey(roleName))
		if role == nil {
			return nil, ErrNoRole
		} else if role.Method != MethodAppRole {
			return nil, fmt.Errorf("role %s has method %s, expected approle", role.Name, role.Method)
		}
		created.roleID, created.CreatedAt = role.ID, set.Time.Earliest
		if lifetime > 0 {
			created.ExpiresAt = created.CreatedAt.Add(lifetime)
			// The entry outlasts the secret ID, so that its tokens can still be revoked by its accessor.
			content.ExpiryUnixMilliseconds = uint64(created.ExpiresAt.Add(MaxLifetime).UnixMilli())
		}
		content.Payload = codec.Encode(&created)
		content.HorizonIndex = set.SelectHorizonIndex(content.ExpiryUnixMilliseconds)
		return []signedset.Content{content}, nil
	})
	if err != nil {
		return "", SecretID{}, err
	}
	return text, *decodeSecretID(&signedset.Entry{Content: content}), nil
}

// RevokeSecretID revokes the secret ID of accessor, and the tokens that it has obtained.
func (a Admin) RevokeSecretID(ctx context.Context, accessor string) error {
	_, err := a.Registry.ChangeEntries(ctx, func(set token.Copy) ([]signedset.Content, error) {
		for _, entry := range set.ListEntries(signedset.KindSecretID) {
			if secretID := decodeSecretID(&entry); secretID != nil && secretID.Accessor == accessor {
				return []signedset.Content{secretID.accessor.getRevocation().CreateContent()}, nil
			}
		}
		return nil, ErrNoSecretID
	})
	return err
}

// ListSecretIDs returns the secret IDs that can log in at the role, oldest first.
func (a Admin) ListSecretIDs(ctx context.Context, roleName string) (secretIDs []SecretID, err error) {
	set, err := a.Registry.ReadEntries(ctx)
	if err != nil {
		return nil, err
	}
	if findRole(set.Set, getRoleKey(roleName)) == nil {
		return nil, ErrNoRole
	}
	for _, entry := range set.ListEntries(signedset.KindSecretID) {
		secretID := decodeSecretID(&entry)
		if secretID != nil && secretID.RoleName == roleName && !secretID.isExpired(set.Time.Earliest) &&
			secretID.findRole(set.Set) != nil {
			secretIDs = append(secretIDs, *secretID)
		}
	}
	slices.SortFunc(secretIDs, func(a, b SecretID) int {
		return cmp.Or(a.CreatedAt.Compare(b.CreatedAt), cmp.Compare(a.Accessor, b.Accessor))
	})
	return secretIDs, nil
}
