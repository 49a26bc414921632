package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const (
	// MaxPolicyAge is the time within which every writer applies a change of the [Policy].
	MaxPolicyAge = writerkey.MaxReferenceAge
	// DefaultVersionRetention is the time for which a replaced version is kept, unless the [Policy] sets another.
	DefaultVersionRetention = time.Duration(register.DefaultRetention) * time.Microsecond

	minVersionRetention = time.Second
	maxVersionRetention = time.Duration(register.MaxRetention) * time.Microsecond
)

var errPolicyChanged = errors.New("the policy has changed during the put")

// Policy holds the settings that apply to all paths. The HTTP API calls it the configuration of the mount.
type Policy struct {
	// MaxVersions is the number of versions that a put keeps, with the latest. 0 selects DefaultMaxVersions.
	MaxVersions int
	// DefaultMaxVersions is 3, or 1 in a cluster from a release without retained versions.
	DefaultMaxVersions int
	// RequiresCAS makes each put without a condition fail with [ErrCASRequired].
	RequiresCAS bool
	// VersionRetention is the time for which a put keeps the version that it replaces.
	VersionRetention time.Duration
}

// GetVersionLimit returns the number of versions that a put keeps in a path with settings.
func (p Policy) GetVersionLimit(settings Settings) int {
	return cmp.Or(settings.MaxVersions, p.MaxVersions, p.DefaultMaxVersions)
}

// PolicyChange holds new values for a [Policy]. A nil field changes nothing, and 0 selects the default.
type PolicyChange struct {
	MaxVersions      *int
	RequiresCAS      *bool
	VersionRetention *time.Duration
}

// policyField is the subject of an entry. Each field has its own, so concurrent changes of two fields both apply.
// The values are part of the format.
type policyField uint8

const (
	fieldMaxVersions policyField = iota
	fieldRequiresCAS
	fieldRetentionMicroseconds
	policyFieldCount
)

// policyClock is the second byte of a subject, and names the source of its versions. The values are part of the format.
//
// Invariant: no entry of an earlier release outranks a change of this one. It may be dated in the future, so that a
// change whose read has missed it could not exceed its version.
type policyClock uint8

const (
	// clockOfWriter is that of earlier releases. Such an entry applies until the field has one of clockOfSites.
	clockOfWriter policyClock = iota
	clockOfSites
	policyClockCount
)

func (f policyField) getKey(clock policyClock) signedset.Key {
	return signedset.Key{Kind: signedset.KindPolicy, Subject: signedset.Subject{byte(f), byte(clock)}}
}

// readValue returns 0 if set lacks f, and at most limit.
func (f policyField) readValue(set *signedset.Replica, limit uint64) (value uint64) {
	if entry := cmp.Or(set.GetEntry(f.getKey(clockOfSites)), set.GetEntry(f.getKey(clockOfWriter))); entry != nil {
		payload := entry.Payload
		if len(payload) > len(policyChangeID{}) {
			payload = payload[len(policyChangeID{}):]
		}
		value, _ = binary.Uvarint(payload)
	}
	return min(value, limit)
}

// policyChangeID is random, and precedes the value in a payload. It is longer than a payload of an earlier release,
// which has only the value.
//
// Invariant: all fields order two changes alike. The entries of a change share their version, and the set compares the
// payloads of equal versions, which the ID then decides.
type policyChangeID [16]byte

func (c *Client) decodePolicy(set *signedset.Replica) Policy {
	retention := time.Duration(fieldRetentionMicroseconds.readValue(set, uint64(register.MaxRetention))) * time.Microsecond
	return Policy{
		MaxVersions:        int(fieldMaxVersions.readValue(set, MaxVersionLimit)),
		DefaultMaxVersions: min(max(int(c.clusterMap.Get().DefaultMaxVersions), 1), MaxVersionLimit),
		RequiresCAS:        fieldRequiresCAS.readValue(set, 1) == 1,
		VersionRetention:   cmp.Or(retention, DefaultVersionRetention),
	}
}

// GetPolicy returns a policy that has every change that was acknowledged over maxAge before the call. It needs half
// of the sites, unless the client has read the policy within maxAge.
func (c *Client) GetPolicy(ctx context.Context, maxAge time.Duration) (Policy, error) {
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	state, err := c.getReference(ctx, time.Now().Add(-maxAge))
	if err != nil {
		return Policy{}, err
	}
	return state.policy, nil
}

// getPolicyVersion returns the highest version of the fields in set. Each change exceeds the one that it has read.
func getPolicyVersion(set *signedset.Replica) (version uint64) {
	for field := range policyFieldCount {
		for clock := range policyClockCount {
			if entry := set.GetEntry(field.getKey(clock)); entry != nil {
				version = max(version, entry.Version)
			}
		}
	}
	return version
}

// getCommandPolicy returns the policy of a command that starts now.
func (c *Client) getCommandPolicy(ctx context.Context) (register.Policy, error) {
	state, err := c.getReference(ctx, time.Now().Add(-MaxPolicyAge))
	if err != nil {
		return register.Policy{}, err
	}
	policy := &state.policy
	return register.Policy{
		MaxVersions: uint8(policy.GetVersionLimit(Settings{})), RequiresCAS: policy.RequiresCAS,
		Retention: register.Timestamp(policy.VersionRetention.Microseconds()), Version: state.policyVersion,
	}, nil
}

// UpdatePolicy applies change to this client's later writes, and within [MaxPolicyAge] to those of all others. It
// needs an operator, or the rights to read, write and delete all paths. After [ErrIndeterminate], repeat it.
func (c *Client) UpdatePolicy(ctx context.Context, change PolicyChange) error {
	if err := validateVersionLimit(change.MaxVersions); err != nil {
		return err
	}
	if retention := change.VersionRetention; retention != nil && *retention != 0 &&
		(*retention < minVersionRetention || *retention > maxVersionRetention) {
		return fmt.Errorf("%w: the version retention is %v, expected %v to %v",
			ErrInvalidSetting, *retention, minVersionRetention, maxVersionRetention)
	}
	if peer := c.pool.GetCredentials().GetPeer(); !signedset.MayChangePolicy(&peer) {
		return fmt.Errorf("%w: the certificate of %v lacks the rights %v on all paths",
			ErrPermissionDenied, peer, access.WorkerPermissions)
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	if _, err := c.getReference(ctx, time.Now()); err != nil {
		return err
	}
	set := c.keyReference.signedSet
	clock, err := set.ReadEntriesAndClocks(ctx)
	if err != nil {
		return fmt.Errorf("%w: the policy is unchanged: %w", ErrUnavailable, err)
	}
	contents := change.planEntries(set, clock.GetRange(time.Now()).SiteTime)
	if len(contents) == 0 {
		return nil
	}
	// The versions of contents precede the check, so each change that starts after the caller has left outranks them.
	if err := coordinator.CheckCaller(ctx); err != nil {
		return fmt.Errorf("%w: the policy is unchanged: %w", ErrUnavailable, err)
	}
	err = set.WriteEntries(ctx, set.SignEntries(contents...)...)
	if err == nil {
		_, err = c.getReference(ctx, time.Now())
	}
	if err != nil {
		return fmt.Errorf("%w: the change of the policy may take effect: %v", ErrIndeterminate, err.Error())
	}
	return nil
}

func (p PolicyChange) planEntries(set *signedset.Replica, siteTime time.Time) (contents []signedset.Content) {
	// The read may have missed an interrupted change, but the sites' time exceeds its version. A version from
	// one fast clock would outrank the later changes.
	version := max(getPolicyVersion(set)+1, uint64(max(siteTime.UnixMilli(), 0)))
	var id policyChangeID
	rand.Read(id[:])
	addEntry := func(field policyField, value uint64) {
		contents = append(contents, signedset.Content{
			Key: field.getKey(clockOfSites), Version: version, Payload: binary.AppendUvarint(id[:], value),
		})
	}
	if p.MaxVersions != nil {
		addEntry(fieldMaxVersions, uint64(*p.MaxVersions))
	}
	if p.RequiresCAS != nil {
		var value uint64
		if *p.RequiresCAS {
			value = 1
		}
		addEntry(fieldRequiresCAS, value)
	}
	if p.VersionRetention != nil {
		addEntry(fieldRetentionMicroseconds, uint64(p.VersionRetention.Microseconds()))
	}
	return contents
}
