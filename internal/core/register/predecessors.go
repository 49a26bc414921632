package register

import (
	"cmp"
	"iter"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// recheckInterval is the time in microseconds between the item checks of a put that is neither verified nor lost.
	recheckInterval Timestamp = 20_000_000
	// lostCommitRecheckInterval replaces it for a finished put that is lost, whose items only other disks can return.
	lostCommitRecheckInterval Timestamp = 3600_000_000
)

// Predecessors holds what a state needs if its writes lose their items before they are acknowledged. A write is
// unfinished until a ballot has seen witnesses of its commit, and unproven until [Proposer.isProven] holds.
//
// Invariant: a state with an unproven write names the write that it replaces, unless a client has ended that
// version. A ballot can therefore commit any state that it adopts: see [Proposer.verifyUnfinishedWrites].
//
// No node keeps an item because of Evicted or a source. [State.AllWrites] alone says which items a chosen state needs.
// Copies share the slices, which are never modified in place.
type Predecessors struct {
	// IsRecorded is false if the puts and refreshes of the state have a record format below 9.
	IsRecorded bool
	// FirstUnfinishedVersion is 0 if no put is unfinished. Otherwise it is 1 above the version of the last finished
	// put. That version, and each later one below the latest, is a predecessor.
	FirstUnfinishedVersion uint64
	// FirstUnprovenVersion is the same for the last proven put. It is at most a nonzero FirstUnfinishedVersion.
	FirstUnprovenVersion uint64
	// IsCommitLost is true if the last finished put is unproven, and has fewer than 8 shares. Only then are the
	// versions that it replaces predecessors, because nodes may have erased them.
	IsCommitLost bool
	// IsUnverified is true if a ballot has found no evidence of the items of the latest version. Its predecessors
	// are then pinned: they are retained, whatever the version limit and their ExpiresAt.
	IsUnverified bool
	// CheckedAt is the voters' time of that ballot or of the last due recheck while IsUnverified is true, or else 0.
	CheckedAt Timestamp
	// Evicted holds the versions that unproven puts replace and that at most a pin retains, in descending order.
	Evicted []RetainedVersion
	// Sources has one element for each version whose write is an unfinished refresh.
	Sources []RefreshSource
	// FinishedSources is the same for the refreshes that are finished and unproven.
	FinishedSources []RefreshSource
}

// Code implements [codec.Message]. [History] codes IsRecorded.
func (p *Predecessors) Code(c *codec.Codec) {
	hasEvicted, hasSources := len(p.Evicted) > 0, len(p.Sources) > 0
	hasFinishedPut, hasFinishedSources := p.FirstUnprovenVersion != p.FirstUnfinishedVersion, len(p.FinishedSources) > 0
	c.Flags(&p.IsUnverified, &hasEvicted, &hasSources, &hasFinishedPut, &hasFinishedSources, &p.IsCommitLost)
	if codec.Uint(c, &p.FirstUnfinishedVersion); hasFinishedPut {
		codec.Uint(c, &p.FirstUnprovenVersion)
		c.Require(p.FirstUnprovenVersion != p.FirstUnfinishedVersion)
	} else if p.FirstUnprovenVersion != p.FirstUnfinishedVersion { // An encoding must not write to p.
		p.FirstUnprovenVersion = p.FirstUnfinishedVersion
	}
	if p.IsUnverified {
		codec.Uint(c, &p.CheckedAt)
	}
	if hasEvicted {
		codec.List(c, &p.Evicted, (*RetainedVersion).Code)
		c.Require(len(p.Evicted) > 0 && len(p.Evicted) <= MaxVersionCount)
	}
	if hasSources {
		codeSources(c, &p.Sources)
	}
	if hasFinishedSources {
		codeSources(c, &p.FinishedSources)
	}
}

func codeSources(c *codec.Codec, sources *[]RefreshSource) {
	codec.List(c, sources, (*RefreshSource).Code)
	c.Require(len(*sources) > 0 && len(*sources) <= maxNamedVersionCount)
}

func (p *Predecessors) isEqual(other *Predecessors) bool {
	return p.IsRecorded == other.IsRecorded && p.FirstUnfinishedVersion == other.FirstUnfinishedVersion &&
		p.IsUnverified == other.IsUnverified && p.CheckedAt == other.CheckedAt &&
		p.FirstUnprovenVersion == other.FirstUnprovenVersion && p.IsCommitLost == other.IsCommitLost &&
		slices.Equal(p.Evicted, other.Evicted) && slices.Equal(p.Sources, other.Sources) &&
		slices.Equal(p.FinishedSources, other.FinishedSources)
}

// RefreshSource holds the fields of a [Value] that a refresh has replaced.
type RefreshSource struct {
	Version     uint64
	WriteID     sharing.WriteID
	RefreshedAt Timestamp
	Locations   Locations
}

// Code implements [codec.Message].
func (s *RefreshSource) Code(c *codec.Codec) {
	codec.Uint(c, &s.Version)
	c.Array(s.WriteID[:])
	codec.Uint(c, &s.RefreshedAt)
	s.Locations.Code(c)
}

// maxNamedVersionCount bounds [State.AllNamedVersions].
const maxNamedVersionCount = 2*MaxVersionCount + 1

// AllNamedVersions iterates over [State.AllVersions] and the evicted predecessors, which a ballot may retain again.
func (s *State) AllNamedVersions() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for value := range s.AllVersions() {
			if !yield(value) {
				return
			}
		}
		for index := range s.Predecessors.Evicted {
			if !yield(&s.Predecessors.Evicted[index].Value) {
				return
			}
		}
	}
}

func (p *Predecessors) isUnfinished(version uint64) bool {
	return p.FirstUnfinishedVersion != 0 && version >= p.FirstUnfinishedVersion
}

func (p *Predecessors) isUnproven(version uint64) bool {
	return p.FirstUnprovenVersion != 0 && version >= p.FirstUnprovenVersion
}

// mustName reports whether the state must name the replaced version, because it is or may become a predecessor.
func (p *Predecessors) mustName(version *RetainedVersion) bool {
	return version.HasSecret() && p.isUnproven(version.Version+1)
}

// awaitsProof reports whether a finished put that is still unproven has replaced version, which then does not expire.
// The ballot of an expiry proves that put if it can.
func (p *Predecessors) awaitsProof(version *RetainedVersion) bool {
	return p.mustName(version) && !p.isUnfinished(version.Version+1)
}

// isPredecessor reports whether a ballot must keep the replaced version if the latest one has lost its items.
func (p *Predecessors) isPredecessor(version *Value) bool {
	return version.HasSecret() && (p.isUnfinished(version.Version+1) || p.IsCommitLost && p.isUnproven(version.Version+1))
}

// IsPinned reports whether version, an element of h.Retained, outlasts its ExpiresAt.
func (h *History) IsPinned(version *RetainedVersion) bool {
	return h.Predecessors.IsUnverified && h.Predecessors.isPredecessor(&version.Value)
}

// IsReplaced reports whether value, a version of s, is neither the latest nor pinned.
func (s *State) IsReplaced(value *Value) bool {
	return value.Version != s.Version && (!s.Predecessors.IsUnverified || !s.Predecessors.isPredecessor(value))
}

// hasFinishedWrite reports whether the commit of s ends the predecessors of writeID.
func (s *State) hasFinishedWrite(writeID sharing.WriteID) bool {
	value := s.FindWrite(writeID)
	return value != nil && (!s.Predecessors.IsUnverified || !s.Predecessors.isUnfinished(value.Version))
}

// startPut makes previousVersion, the latest before a put, a predecessor.
func (p *Predecessors) startPut(previousVersion uint64) {
	if p.IsUnverified {
		// They are retained, and this put applies its own limit to them.
		p.Evicted = deleteFromCopy(p.Evicted, func(evicted RetainedVersion) bool { return p.isPredecessor(&evicted.Value) })
	}
	p.endPin()
	p.IsRecorded = true
	p.FirstUnfinishedVersion = cmp.Or(p.FirstUnfinishedVersion, previousVersion+1)
	p.FirstUnprovenVersion = cmp.Or(p.FirstUnprovenVersion, previousVersion+1)
}

// finishPuts ends the predecessors of version, but keeps their names. isLatest is true if no later version exists.
func (p *Predecessors) finishPuts(version uint64, isLatest bool) {
	if p.FirstUnfinishedVersion = version + 1; isLatest {
		p.endPin()
		p.FirstUnfinishedVersion = 0
	}
	p.IsCommitLost = false
}

// provePuts removes the names of the versions below version, a finished one. isLatest is as for finishPuts.
func (p *Predecessors) provePuts(version uint64, isLatest bool) {
	if p.FirstUnprovenVersion = version + 1; isLatest {
		p.FirstUnprovenVersion = 0
	}
	p.IsCommitLost = p.IsCommitLost && p.FirstUnprovenVersion != p.FirstUnfinishedVersion
	p.Evicted = deleteFromCopy(p.Evicted, func(evicted RetainedVersion) bool { return !p.mustName(&evicted) })
}

// addEvicted records version, which a put or an expiry has removed from the retained ones, if the state must name it.
func (p *Predecessors) addEvicted(version *RetainedVersion) {
	if p.mustName(version) {
		p.Evicted = p.mergeVersions(p.Evicted, []RetainedVersion{*version})
	}
}

// mergeVersions returns both lists in descending order of version. Beyond [MaxVersionCount] it omits the lowest
// versions, except for the lowest one to name and the lowest predecessor. Each may be the only acknowledged one.
func (p *Predecessors) mergeVersions(first, second []RetainedVersion) []RetainedVersion {
	merged := slices.Concat(first, second)
	slices.SortStableFunc(merged, func(a, b RetainedVersion) int { return cmp.Compare(b.Version, a.Version) })
	merged = slices.CompactFunc(merged, func(a, b RetainedVersion) bool { return a.Version == b.Version })
	for len(merged) > MaxVersionCount {
		index := len(merged) - 1
		if p.mustName(&merged[index]) {
			index--
		}
		if p.isPredecessor(&merged[index].Value) && (index == len(merged)-1 || !p.isPredecessor(&merged[index+1].Value)) {
			index--
		}
		merged = slices.Delete(merged, index, index+1)
	}
	return merged
}

// pinPredecessors retains every predecessor until a ballot verifies the latest version, or a client ends it.
func (s *State) pinPredecessors(now Timestamp) {
	evicted := deleteFromCopy(s.Predecessors.Evicted, func(v RetainedVersion) bool {
		return !s.Predecessors.isPredecessor(&v.Value)
	})
	s.setRetained(s.Predecessors.mergeVersions(s.Retained, evicted))
	// A new time would end the backoff of a node whose fast clock has asked for this ballot.
	if !s.Predecessors.IsUnverified || now >= s.getRecheckTime() {
		s.Predecessors.IsUnverified, s.Predecessors.CheckedAt = true, now
	}
}

// getRecheckTime returns the time from which a ballot is to check the unverified latest version again.
func (s *State) getRecheckTime() Timestamp {
	if s.Predecessors.isUnfinished(s.Version) {
		return s.Predecessors.CheckedAt + recheckInterval
	}
	return s.Predecessors.CheckedAt + lostCommitRecheckInterval
}

// unpinPredecessors undoes pinPredecessors, so that a verified put evicts what it would have evicted at first.
func (s *State) unpinPredecessors() {
	if s.Predecessors.IsUnverified {
		s.Retained = deleteFromCopy(s.Retained, func(retained RetainedVersion) bool {
			return slices.ContainsFunc(s.Predecessors.Evicted, func(v RetainedVersion) bool { return v.Version == retained.Version })
		})
	}
	s.Predecessors.endPin()
}

func (p *Predecessors) endPin() { p.IsUnverified, p.CheckedAt = false, 0 }

// restartPinnedRetention gives each pinned version its whole retention time from now. A put or a destroy that
// ends the pin could otherwise make the only readable version expire at once.
func (s *State) restartPinnedRetention(now Timestamp) {
	if !s.Predecessors.IsUnverified {
		return
	}
	s.Retained = slices.Clone(s.Retained)
	for index := range s.Retained {
		if version := &s.Retained[index]; s.IsPinned(version) && now > version.ReplacedAt {
			version.ExpiresAt += now - version.ReplacedAt
		}
	}
}

// removeEndedPredecessors removes the predecessors that have no secret, and all those of an erased latest version.
func (s *State) removeEndedPredecessors() {
	predecessors := &s.Predecessors
	if s.IsErased() {
		predecessors.finishPuts(s.Version, true)
		predecessors.provePuts(s.Version, true)
	}
	predecessors.Evicted = deleteFromCopy(predecessors.Evicted, func(v RetainedVersion) bool { return !v.HasSecret() })
	isEnded := func(source RefreshSource) bool { return s.findNamedWrite(source.Version) == nil }
	predecessors.Sources = deleteFromCopy(predecessors.Sources, isEnded)
	predecessors.FinishedSources = deleteFromCopy(predecessors.FinishedSources, isEnded)
}

// findNamedWrite returns nil unless [State.AllNamedVersions] has version with its secret.
func (s *State) findNamedWrite(version uint64) *Value {
	for value := range s.AllNamedVersions() {
		if value.Version == version && value.HasSecret() {
			return value
		}
	}
	return nil
}

// findSource returns nil unless the write of version is an unfinished refresh.
func (p *Predecessors) findSource(version uint64) *RefreshSource {
	return findSourceIn(p.Sources, version)
}

func findSourceIn(sources []RefreshSource, version uint64) *RefreshSource {
	index := slices.IndexFunc(sources, func(source RefreshSource) bool { return source.Version == version })
	if index < 0 {
		return nil
	}
	return &sources[index]
}

// IsUnfinishedRefresh reports whether s names the source of the write of value, one of its versions.
func (s *State) IsUnfinishedRefresh(value *Value) bool {
	return s.Predecessors.findSource(value.Version) != nil
}

// addSource records the write of value, which a refresh replaces, unless its version has a source.
func (p *Predecessors) addSource(value *Value) {
	if p.IsRecorded = true; p.findSource(value.Version) == nil {
		p.Sources = append(slices.Clip(p.Sources), RefreshSource{
			Version: value.Version, WriteID: value.WriteID, RefreshedAt: value.RefreshedAt, Locations: value.Locations,
		})
	}
}

// finishRefresh moves source, an element of p.Sources, to p.FinishedSources.
func (p *Predecessors) finishRefresh(source RefreshSource) {
	p.Sources = deleteSource(p.Sources, source.Version)
	p.FinishedSources = append(slices.Clip(deleteSource(p.FinishedSources, source.Version)), source)
}

// removeSource removes source from the list that has it.
func (p *Predecessors) removeSource(source RefreshSource) {
	isEqual := func(other RefreshSource) bool { return other == source }
	p.Sources, p.FinishedSources = deleteFromCopy(p.Sources, isEqual), deleteFromCopy(p.FinishedSources, isEqual)
}

func deleteSource(sources []RefreshSource, version uint64) []RefreshSource {
	return deleteFromCopy(sources, func(source RefreshSource) bool { return source.Version == version })
}

// applyRefresh gives the version of command.PreviousWriteID, which s must have, the write of command.
func (s *State) applyRefresh(command *Command) {
	s.Predecessors.addSource(s.FindWrite(command.PreviousWriteID))
	s.updateWrite(command.PreviousWriteID, func(value *Value) {
		value.OriginalWriteID = value.GetPayloadWriteID()
		value.WriteID, value.RefreshedAt, value.Locations = command.WriteID, max(command.IssuedAt, 1), command.Locations
	})
}

// revertRefresh replaces the unproven refresh writeID by its source. Every read keeps its result.
func (s *State) revertRefresh(writeID sharing.WriteID, source RefreshSource) {
	s.updateWrite(writeID, func(value *Value) {
		value.WriteID, value.RefreshedAt, value.Locations = source.WriteID, source.RefreshedAt, source.Locations
		if source.RefreshedAt == 0 {
			value.OriginalWriteID = sharing.WriteID{}
		}
	})
	s.Predecessors.removeSource(source)
	s.markDecision(writeID, true)
}

// markDecision sets [Decision.IsUnverified] of the command writeID, if s has its decision.
func (s *State) markDecision(writeID sharing.WriteID, isUnverified bool) {
	tag := getTag(writeID)
	index := slices.IndexFunc(s.Decisions, func(decision Decision) bool { return decision.Tag == tag })
	if index >= 0 && s.Decisions[index].IsUnverified != isUnverified {
		s.Decisions = slices.Clone(s.Decisions)
		s.Decisions[index].IsUnverified = isUnverified
	}
}

// RevokesWriteOf reports whether s, a later state, shows that a write which earlier treats as saved is not.
func (s *State) RevokesWriteOf(earlier *State) bool {
	if value := s.FindVersion(earlier.Version); value != nil && value.IsLost && !earlier.IsLost {
		return true
	}
	return slices.ContainsFunc(s.Decisions, func(decision Decision) bool {
		isRevoked := decision.IsUnverified
		decision.IsUnverified = false
		return isRevoked && slices.Contains(earlier.Decisions, decision)
	})
}

// deleteFromCopy is [slices.DeleteFunc] that leaves elements unchanged. It returns nil for no element, as a
// decoding does.
func deleteFromCopy[T any](elements []T, isDeleted func(T) bool) (kept []T) {
	if !slices.ContainsFunc(elements, isDeleted) {
		return elements
	}
	for _, element := range elements {
		if !isDeleted(element) {
			kept = append(kept, element)
		}
	}
	return kept
}
