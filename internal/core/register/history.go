package register

import (
	"cmp"
	"iter"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// minStableTime, in microseconds, is the time for which a version must have been the latest to survive a
// series of puts, such as those of a retry loop.
const minStableTime Timestamp = 60_000_000

// RetainedVersion is a version that a put has replaced. Its CheckedVersion, CustomMetadata, Revision
// and Rollback are zero.
type RetainedVersion struct {
	Value
	// ReplacedAt is the voters' time of the put that followed, less its [Value.TimeError], which may be evicted first.
	ReplacedAt Timestamp
	// ExpiresAt is the time from which a [CommandExpire] removes the version.
	ExpiresAt Timestamp
	// IsStable is true if the version was the latest for over minStableTime, or may have been by the error of its times.
	IsStable bool
}

// Code implements [codec.Message].
func (v *RetainedVersion) Code(c *codec.Codec) {
	v.codeWithFlag(c, &v.IsStable)
	codec.Uint(c, &v.ReplacedAt)
	codec.Uint(c, &v.ExpiresAt)
}

// History is the part of a register's state that a plain read does not return. Copies share Retained,
// which is never modified in place.
type History struct {
	// Retained is in descending order of version.
	Retained []RetainedVersion
	// LatestSince is the voters' time of the last put, if that has record format 8 and a limit above 1. It is
	// otherwise 0. See [State.GetLastPutTime].
	LatestSince Timestamp
	// DestroyedVersion is the highest version that a destroy or a purge has named. It never falls.
	DestroyedVersion uint64
	// ClearedVersion is the latest version at the last purge or destroy of all versions under record format 9 and
	// above, or 0. No later state has a secret of it or of a lower one.
	ClearedVersion uint64
	// DestroyedAt is the voters' time of the last destroy or purge under record format 9 and above, or 0.
	DestroyedAt  Timestamp
	Settings     Settings
	Puts         PutHistory
	Predecessors Predecessors
}

// Code implements [codec.Message].
func (h *History) Code(c *codec.Codec) {
	hasDestroyedVersion, hasSettings := h.DestroyedVersion != 0, h.Settings != Settings{}
	hasDestroyTime := h.DestroyedAt != 0 // Format 8 has no third flag.
	hasPuts, hasClearedVersion := h.Puts != PutHistory{}, h.ClearedVersion != 0
	c.Flags(&hasDestroyedVersion, &hasSettings, &hasDestroyTime, &hasPuts, &h.Predecessors.IsRecorded, &hasClearedVersion)
	codec.List(c, &h.Retained, (*RetainedVersion).Code)
	c.Require(len(h.Retained) <= MaxVersionCount)
	codec.Uint(c, &h.LatestSince)
	if hasDestroyedVersion {
		codec.Uint(c, &h.DestroyedVersion)
	}
	if hasSettings {
		h.Settings.Code(c)
	}
	if hasDestroyTime {
		codec.Uint(c, &h.DestroyedAt)
	}
	if hasPuts {
		h.Puts.Code(c)
	}
	if h.Predecessors.IsRecorded {
		h.Predecessors.Code(c)
	}
	if hasClearedVersion {
		codec.Uint(c, &h.ClearedVersion)
	}
}

func (h *History) isEqual(other *History) bool {
	return h.hasEqualScalars(other) && slices.Equal(h.Retained, other.Retained) &&
		h.Predecessors.isEqual(&other.Predecessors)
}

// isLogicallyEqual reports whether h and other differ at most by refreshes and changes of locations.
func (h *History) isLogicallyEqual(other *History) bool {
	return h.hasEqualScalars(other) && slices.EqualFunc(h.Retained, other.Retained, func(a, b RetainedVersion) bool {
		return a.IsLogicallyEqual(&b.Value) && a.ExpiresAt == b.ExpiresAt
	})
}

func (h *History) hasEqualScalars(other *History) bool {
	return h.LatestSince == other.LatestSince && h.DestroyedVersion == other.DestroyedVersion &&
		h.DestroyedAt == other.DestroyedAt && h.Settings == other.Settings && h.Puts == other.Puts &&
		h.ClearedVersion == other.ClearedVersion
}

// selectVersion returns version among latest and history, which may be nil. Version 0 selects latest. The
// result is nil if the version is absent.
func selectVersion(latest *Value, history *History, version uint64) *Value {
	if version == 0 || version == latest.Version {
		return latest
	}
	for index := 0; history != nil && index < len(history.Retained); index++ {
		if value := &history.Retained[index].Value; value.Version == version {
			return value
		}
	}
	return nil
}

// AllVersions iterates over the versions of s, from the latest. The caller must not modify them.
func (s *State) AllVersions() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		isActive := s.Version == 0 || yield(&s.Value)
		for index := 0; isActive && index < len(s.Retained); index++ {
			isActive = yield(&s.Retained[index].Value)
		}
	}
}

// AllWrites iterates over the versions of s whose items must be kept, from the latest. A chosen state needs
// no other write. It has one for each version.
func (s *State) AllWrites() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for value := range s.AllVersions() {
			if value.HasSecret() && !yield(value) {
				return
			}
		}
	}
}

// FindWrite returns the version whose secret writeID holds, or nil.
func (s *State) FindWrite(writeID sharing.WriteID) *Value {
	for value := range s.AllWrites() {
		if value.WriteID == writeID {
			return value
		}
	}
	return nil
}

// HasWrite reports whether writeID holds the secret of a version of s.
func (s *State) HasWrite(writeID sharing.WriteID) bool { return s.FindWrite(writeID) != nil }

// HasWrites reports whether any version of s has items.
func (s *State) HasWrites() bool {
	for range s.AllWrites() {
		return true
	}
	return false
}

// FindVersion returns nil if version was evicted, has expired or was never written.
func (s *State) FindVersion(version uint64) *Value {
	if version == 0 {
		return nil
	}
	return selectVersion(&s.Value, &s.History, version)
}

// AllSuccessors iterates over the writes that must be verified before an obsolete item of writeID is erased.
// That is the refresh of its version, or the latest write if s lacks the version. version is 0 if unknown.
// Unless s names writeID, each refreshed version may then be that of the item. A destroyed version has no successor.
func (s *State) AllSuccessors(writeID sharing.WriteID, version uint64) iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for value := range s.AllVersions() {
			if value.Version == version || value.WriteID == writeID || value.GetPayloadWriteID() == writeID {
				if value.HasSecret() {
					yield(value)
				}
				return
			}
		}
		if version != 0 && (version <= s.ClearedVersion || version == s.DestroyedVersion) {
			return
		}
		for value := range s.AllWrites() {
			if (value == &s.Value || version == 0 && value.RefreshedAt != 0) && !yield(value) {
				return
			}
		}
	}
}

// updateVersions calls update with each of [State.AllNamedVersions], and leaves the copies of s unchanged.
func (s *State) updateVersions(update func(*Value)) {
	s.Retained, s.Predecessors.Evicted = slices.Clone(s.Retained), slices.Clone(s.Predecessors.Evicted)
	for value := range s.AllNamedVersions() {
		update(value)
	}
}

// updateWrite is updateVersions for the version that has or last had writeID.
func (s *State) updateWrite(writeID sharing.WriteID, update func(*Value)) {
	s.updateVersions(func(value *Value) {
		if value.WriteID == writeID {
			update(value)
		}
	})
}

// GetLastPutTime returns the voters' time of the last put, or 0 if an earlier release has not recorded it.
func (s *State) GetLastPutTime() Timestamp { return cmp.Or(s.PutAt, s.LatestSince) }

// applyPut adds the next version. Unless the limit is 1, it keeps the versions within the limit, and the
// result of [findStableVersions].
func (s *State) applyPut(command *Command) {
	previous, now := s.Value, cmp.Or(command.voterTime, command.IssuedAt)
	previous.PutAt, s.LatestSince = s.GetLastPutTime(), 0
	s.Value = Value{
		Version: max(s.Version+1, command.ImportedVersion), WriteID: command.WriteID,
		CreatedAt: cmp.Or(command.ImportedAt, command.IssuedAt), PutAt: now, TimeError: command.timeError,
		Locations: command.Locations, CheckedVersion: s.CheckedVersion, CustomMetadata: s.CustomMetadata,
	}
	if command.ImportedAt != 0 {
		s.SplitAt = command.IssuedAt
	}
	if command.isConditional() {
		s.CheckedVersion = s.Version
	}
	s.restartPinnedRetention(command.getRetentionStart())
	s.Predecessors.startPut(previous.Version)
	candidates := make([]RetainedVersion, 0, len(s.Retained)+1)
	if previous.Version != 0 && previous.Deletion != DeletionPurged {
		expiresAt := command.getRetentionStart() + cmp.Or(command.Policy.Retention, DefaultRetention)
		candidates = append(candidates, previous.newRetainedVersion(now+command.timeError, expiresAt))
		candidates[0].ReplacedAt = s.getEarliestPutTime()
	}
	candidates = append(candidates, s.Retained...)
	limit := uint64(s.Settings.GetVersionLimit(command.Policy))
	stableIndex, uncertainIndex := findStableVersions(candidates, limit)
	kept := candidates[:0]
	for index, candidate := range candidates {
		switch {
		// The length matters only for a state with repeated versions, which no honest client proposes.
		case (s.Version-candidate.Version < limit || index == stableIndex || index == uncertainIndex) &&
			len(kept) < MaxVersionCount:
			kept = append(kept, candidate)
		// A put of the same ballot is acknowledged only together with this one, so it is no fallback.
		case command.firstBatchVersion == 0 || candidate.Version < command.firstBatchVersion:
			s.Predecessors.addEvicted(&candidate)
		}
	}
	s.setRetained(kept)
}

// findStableVersions returns the indexes of the versions with items that outlast limit, or -1: the newest one that
// was certainly stable, and the oldest later one that may have been.
//
// Invariant: clocks that disagree let no version displace one that was certainly stable. In a series of puts, the
// oldest uncertain version is the one that the series has replaced.
func findStableVersions(versions []RetainedVersion, limit uint64) (stableIndex, uncertainIndex int) {
	uncertainIndex = -1
	for index := 0; index < len(versions) && limit > 1; index++ {
		switch version := &versions[index]; {
		case !version.IsStable || !version.HasSecret():
		case version.ReplacedAt <= version.PutAt+version.TimeError+minStableTime:
			uncertainIndex = index
		case limit == MaxVersionCount: // The state has room for only one.
			return index, -1
		default:
			return index, uncertainIndex
		}
	}
	return -1, uncertainIndex
}

// newRetainedVersion returns v, the latest version, as one that a put has replaced by replacedAt.
func (v *Value) newRetainedVersion(replacedAt, expiresAt Timestamp) RetainedVersion {
	// A version without PutAt precedes the upgrade, and counts as stable.
	version := RetainedVersion{
		Value: *v, ReplacedAt: replacedAt, ExpiresAt: expiresAt, IsStable: replacedAt > v.getEarliestPutTime()+minStableTime,
	}
	version.CheckedVersion, version.CustomMetadata, version.Revision, version.Rollback = 0, "", Revision{}, Rollback{}
	return version
}

// setRetained stores nil for no versions, as a decoding does.
func (h *History) setRetained(versions []RetainedVersion) {
	if h.Retained = versions; len(versions) == 0 {
		h.Retained = nil
	}
}
