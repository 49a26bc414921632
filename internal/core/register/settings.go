package register

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const (
	// MaxVersionCount is the highest version limit. It includes the latest version.
	MaxVersionCount = 10
	// DefaultVersionCount is the version limit of a new cluster.
	DefaultVersionCount = 3
	// DefaultRetention is the default of [Policy.Retention], 7 days.
	DefaultRetention Timestamp = 7 * 24 * 3600 * 1_000_000
	// MaxRetention bounds [Policy.Retention] to 100 years.
	MaxRetention Timestamp = 100 * 365 * 24 * 3600 * 1_000_000
	// MaxImportedVersion keeps every later version exact as a JSON number.
	MaxImportedVersion = 1 << 48
	// MaxListedVersionCount bounds [Command.Versions].
	MaxListedVersionCount = 1024
)

// Policy holds the settings of the mount, which apply to all paths.
type Policy struct {
	// MaxVersions is the version limit of a path without its own. In a command, 0 counts as 1.
	MaxVersions uint8
	// RequiresCAS makes each put without a condition conflict.
	RequiresCAS bool
	// Retention is the time in microseconds for which a replaced version is kept, or 0 for [DefaultRetention].
	Retention Timestamp
	// Version rises with each change of the policy, and is 0 before the first. See [PutHistory.Policy].
	Version uint64
}

// Code implements [codec.Message].
func (p *Policy) Code(c *codec.Codec) {
	codec.Index(c, &p.MaxVersions, MaxVersionCount+1)
	c.Bool(&p.RequiresCAS)
	codec.Index(c, &p.Retention, MaxRetention+1)
	codec.Uint(c, &p.Version)
}

// Settings holds the settings of one path.
type Settings struct {
	// MaxVersions, unless 0, overrides that of the [Policy]. The next put applies it.
	MaxVersions uint8
	RequiresCAS bool
	// Revision counts the applied commands of kind [CommandConfigure] since the last purge. It is no condition.
	Revision  uint64
	UpdatedAt Timestamp
}

// Code implements [codec.Message].
func (s *Settings) Code(c *codec.Codec) {
	codec.Index(c, &s.MaxVersions, MaxVersionCount+1)
	c.Bool(&s.RequiresCAS)
	codec.Uint(c, &s.Revision)
	codec.Uint(c, &s.UpdatedAt)
}

// GetVersionLimit returns the number of versions that a put under policy keeps, without a stable one.
func (s *Settings) GetVersionLimit(policy Policy) uint8 {
	return min(cmp.Or(s.MaxVersions, policy.MaxVersions, 1), MaxVersionCount)
}

// SettingsChange is the argument of a [CommandConfigure]. A nil field changes nothing.
type SettingsChange struct {
	MaxVersions    *uint8
	RequiresCAS    *bool
	CustomMetadata *CustomMetadata
	// MayLowerLimit needs the right to delete. Without it, a change that lowers the version limit conflicts.
	MayLowerLimit bool
}

// Code implements [codec.Message].
func (m *SettingsChange) Code(c *codec.Codec) {
	codec.Optional(c, &m.MaxVersions, func(count *uint8, c *codec.Codec) { codec.Index(c, count, MaxVersionCount+1) })
	codec.Optional(c, &m.RequiresCAS, func(isRequired *bool, c *codec.Codec) { c.Bool(isRequired) })
	codec.Optional(c, &m.CustomMetadata, (*CustomMetadata).Code)
	c.Bool(&m.MayLowerLimit)
}

// hasConflict reports whether s forbids command, a [CommandConfigure].
func (s *Settings) hasConflict(command *Command) bool {
	change := &command.Change
	if change.MaxVersions == nil || change.MayLowerLimit {
		return false
	}
	changed := Settings{MaxVersions: *change.MaxVersions}
	return changed.GetVersionLimit(command.Policy) < s.GetVersionLimit(command.Policy)
}

func (s *State) applyConfiguration(command *Command) {
	change, settings := &command.Change, &s.Settings
	settings.MaxVersions = min(*cmp.Or(change.MaxVersions, &settings.MaxVersions), MaxVersionCount)
	settings.RequiresCAS = *cmp.Or(change.RequiresCAS, &settings.RequiresCAS)
	settings.Revision, settings.UpdatedAt = settings.Revision+1, command.IssuedAt
	s.CustomMetadata = *cmp.Or(change.CustomMetadata, &s.CustomMetadata)
}

// The first three limits of [CustomMetadata] are those of Vault.
const (
	maxMetadataKeyCount  = 64
	maxMetadataKeySize   = 128
	maxMetadataValueSize = 512
	// MaxCustomMetadataSize bounds the encoding, which every read reply and proposal of the path carries.
	MaxCustomMetadataSize = 4096
)

// CustomMetadata is the encoding of a map of labels, or empty. The voters of the path can read it.
type CustomMetadata string

type metadataEntry struct{ key, value string }

type metadataEntries []metadataEntry

func (e *metadataEntries) Code(c *codec.Codec) {
	codec.List(c, (*[]metadataEntry)(e), func(entry *metadataEntry, c *codec.Codec) {
		c.String(&entry.key)
		c.String(&entry.value)
	})
}

// NewCustomMetadata returns an error if labels exceeds a limit.
func NewCustomMetadata(labels map[string]string) (CustomMetadata, error) {
	if len(labels) == 0 {
		return "", nil
	}
	if len(labels) > maxMetadataKeyCount {
		return "", fmt.Errorf("custom metadata has %d keys, expected at most %d", len(labels), maxMetadataKeyCount)
	}
	var entries metadataEntries
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		switch value := labels[key]; {
		case key == "":
			return "", errors.New("custom metadata has an empty key")
		case len(key) > maxMetadataKeySize:
			return "", fmt.Errorf("custom metadata has a key of %d bytes, expected at most %d", len(key), maxMetadataKeySize)
		case len(value) > maxMetadataValueSize:
			return "", fmt.Errorf("custom metadata %q has %d bytes, expected at most %d", key, len(value), maxMetadataValueSize)
		default:
			entries = append(entries, metadataEntry{key, value})
		}
	}
	encoding := codec.Encode(&entries)
	if len(encoding) > MaxCustomMetadataSize {
		return "", fmt.Errorf("custom metadata has %d bytes, expected at most %d", len(encoding), MaxCustomMetadataSize)
	}
	return CustomMetadata(encoding), nil
}

// GetEntries returns nil if m is empty or malformed.
func (m CustomMetadata) GetEntries() map[string]string {
	var entries metadataEntries
	if m == "" || codec.Decode([]byte(m), &entries) != nil {
		return nil
	}
	labels := make(map[string]string, len(entries))
	for _, entry := range entries {
		labels[entry.key] = entry.value
	}
	return labels
}

// Code implements [codec.Message].
func (m *CustomMetadata) Code(c *codec.Codec) {
	c.String((*string)(m))
	c.Require(len(*m) <= MaxCustomMetadataSize)
}
