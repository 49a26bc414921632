package placement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

// Versions of the serialized [Map]. Version 2 adds [Map.Distance] and [Map.ProposedRoundTrips],
// version 3 [Group.CertificateName], version 4 [Map.SurvivalGoal], version 5 [Map.DefaultMaxVersions], and
// version 6 [Map.Substitutes].
const (
	MapFormatVersion             = 1
	distanceFormatVersion        = 2
	certificateNameFormatVersion = 3
	survivalGoalFormatVersion    = 4
	maxVersionsFormatVersion     = 5
	substitutesFormatVersion     = 6
)

// RangeCount is the number of key ranges.
const RangeCount = 1 << rangeBitCount

// Limits on the groups and sites that a cluster has had, removed ones included.
const (
	MaxGroupCount = 1024
	MaxSiteCount  = 64
)

const (
	rangeBitCount         = 10
	maxPrimariesPerRegion = 2
)

// Site is a failure domain with its own network.
type Site struct {
	Name   string `json:"name"`
	Region string `json:"region"`
}

// Group is a repair group: one node in each rack of one site.
type Group struct {
	// Site is an index into [Map.Sites].
	Site int `json:"site"`
	// Addresses holds the host:port of each member.
	Addresses [GroupSize]string `json:"addresses"`
	State     GroupState        `json:"state,omitempty"`
	// CertificateName is the name in the certificates of an added group. It distinguishes the groups to
	// which two copies of a cluster directory gave one index. It is empty in older groups.
	CertificateName string `json:"certificate_name,omitempty"`
}

// AcceptsCertificateName reports whether a node certificate with name can belong to g.
func (g *Group) AcceptsCertificateName(name string) bool {
	return g.CertificateName == "" || g.CertificateName == name
}

// Map is the cluster map. It is immutable after [NewMap] or [Map.Validate].
type Map struct {
	FormatVersion int `json:"format_version"`
	// Version is 0 in a new cluster, and rises with each change. See [Generation].
	Version uint64 `json:"version"`
	// Salt keys the hash from paths to key identifiers.
	Salt   []byte  `json:"salt"`
	Sites  []Site  `json:"sites"`
	Groups []Group `json:"groups"`
	// DefaultMaxVersions is the version limit while the mount sets none. It never changes, and is 0, which
	// counts as 1, in a cluster from a release without retained versions.
	DefaultMaxVersions uint8 `json:"default_max_versions,omitempty"`
	// Ranges holds the primary group of each stripe for each key range.
	Ranges [][StripeCount]GroupID `json:"ranges"`
	// JoinVersions holds the version at which each element of Ranges last changed.
	// It is nil before the first move.
	JoinVersions [][StripeCount]uint64 `json:"join_versions,omitempty"`
	// Moves is ordered by key range, and has at most one element for each.
	Moves []Move `json:"moves,omitempty"`
	// Substitutes has an element for each source and target of the Moves from groups that were not removed.
	Substitutes []Substitutes `json:"substitutes,omitempty"`
	// Distance is nil in a map with the uniform placement.
	Distance *DistancePlan `json:"distance,omitempty"`
	// ProposedRoundTrips is set in a map file whose inventory has round trips that the cluster lacks.
	ProposedRoundTrips RoundTrips `json:"proposed_round_trip_microseconds,omitempty"`
	// SurvivalGoal is empty unless it is or has been [GoalRegion].
	SurvivalGoal SurvivalGoal `json:"survival_goal,omitempty"`
	// Published is set in a map file to which sites or groups were appended that the
	// cluster does not have yet.
	Published *Extent `json:"published,omitempty"`
	// Signature is nil at version 0.
	Signature *Signature `json:"signature,omitempty"`
	// Suspension is nil except in a result of [Map.WithSuspension].
	Suspension *ActiveSuspension `json:"-"`
}

// Extent is a prefix of the sites and groups of a [Map].
type Extent struct {
	SiteCount  int `json:"site_count"`
	GroupCount int `json:"group_count"`
}

// Signature is an operator's signature of the other fields of a [Map].
type Signature struct {
	// Certificate is in DER form.
	Certificate []byte `json:"certificate"`
	Value       []byte `json:"value"`
}

// GetFingerprint distinguishes the signed maps of one version. It is 0 without a signature.
func (m *Map) GetFingerprint() uint64 {
	if m.Signature == nil || len(m.Signature.Value) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(m.Signature.Value)
}

// IsForkedFrom reports whether version and fingerprint name another map with the version of m.
func (m *Map) IsForkedFrom(version, fingerprint uint64) bool {
	return version == m.Version && fingerprint != m.GetFingerprint()
}

// SaltSize is the length of [Map.Salt] in bytes.
const SaltSize = 32

// NewMap assigns each key range to 4 groups in 4 sites with even load. At most
// 2 of them are in one region if the regions of sites permit that. The result
// is a deterministic function of the arguments.
func NewMap(salt []byte, sites []Site, groups []Group) (*Map, error) {
	m := &Map{FormatVersion: MapFormatVersion, Salt: salt, Sites: sites, Groups: groups}
	if err := m.validateTopology(); err != nil {
		return nil, err
	}
	m.Ranges = assignRanges(m)
	return m, m.Validate()
}

// Validate returns an error that names the first inconsistency in m.
func (m *Map) Validate() error {
	if m.FormatVersion != m.getFormatVersion() {
		return fmt.Errorf("cluster map has format version %d, expected %d", m.FormatVersion, m.getFormatVersion())
	}
	if err := m.validateTopology(); err != nil {
		return err
	}
	if err := m.SurvivalGoal.Validate(); err != nil {
		return fmt.Errorf("survival_goal of the cluster map %w", err)
	}
	if err := errors.Join(m.validateRanges(m.Ranges), m.validateDistancePlan()); err != nil {
		return err
	}
	if p := m.Published; p != nil && (uint(p.SiteCount) > uint(len(m.Sites)) || uint(p.GroupCount) > uint(len(m.Groups))) {
		return fmt.Errorf("cluster map has published %d sites and %d groups, expected at most %d and %d", p.SiteCount, p.GroupCount, len(m.Sites), len(m.Groups))
	}
	return errors.Join(m.validateMoves(), m.validateSubstitutes())
}

func (m *Map) validateRanges(ranges [][StripeCount]GroupID) error {
	if len(ranges) != RangeCount {
		return fmt.Errorf("cluster map has %d key ranges, expected %d", len(ranges), RangeCount)
	}
	for rangeIndex, primaries := range ranges {
		usedSites := map[int]bool{}
		for _, group := range primaries {
			if !m.HasGroup(group) {
				return fmt.Errorf("key range %d names group %d, but the map has %d groups", rangeIndex, group, len(m.Groups))
			}
			usedSites[m.GetSite(group)] = true
		}
		if len(usedSites) != StripeCount {
			return fmt.Errorf("key range %d has two primary groups in one site", rangeIndex)
		}
	}
	return nil
}

func (m *Map) validateTopology() error {
	if len(m.Salt) != SaltSize {
		return fmt.Errorf("cluster map salt has %d bytes, expected %d", len(m.Salt), SaltSize)
	}
	if len(m.Groups) > MaxGroupCount || len(m.Sites) > MaxSiteCount {
		return fmt.Errorf("cluster map has %d groups and %d sites, expected at most %d and %d", len(m.Groups), len(m.Sites), MaxGroupCount, MaxSiteCount)
	}
	usedSites := map[int]bool{}
	for index, group := range m.Groups {
		if group.Site < 0 || group.Site >= len(m.Sites) {
			return fmt.Errorf("group %d names site %d, but the map has %d sites", index, group.Site, len(m.Sites))
		}
		switch group.State {
		case GroupActive:
			usedSites[group.Site] = true
		case GroupDraining, GroupRemoved:
		default:
			return fmt.Errorf("group %d has the state %q, expected none, %q or %q", index, group.State, GroupDraining, GroupRemoved)
		}
	}
	if len(usedSites) < StripeCount {
		return fmt.Errorf("cluster map has active groups in %d sites, expected at least %d", len(usedSites), StripeCount)
	}
	return nil
}

// HasGroup reports whether group is an index into m.Groups.
func (m *Map) HasGroup(group GroupID) bool { return int(group) < len(m.Groups) }

// GetSite returns the site index of group.
func (m *Map) GetSite(group GroupID) int { return m.Groups[group].Site }

// GetAddress returns the host:port of node.
func (m *Map) GetAddress(node NodeID) string { return m.Groups[node.Group].Addresses[node.Member] }

// ListSiteGroups returns the groups of site in ascending order, removed ones included.
func (m *Map) ListSiteGroups(site int) []GroupID {
	var groups []GroupID
	for index, group := range m.Groups {
		if group.Site == site {
			groups = append(groups, GroupID(index))
		}
	}
	return groups
}

// CountActiveGroups returns the number of groups of site that are neither draining nor removed.
func (m *Map) CountActiveGroups(site int) (count int) {
	for _, group := range m.Groups {
		if group.Site == site && group.State == GroupActive {
			count++
		}
	}
	return count
}

// AllNodes iterates over the nodes of the groups that are not removed, by group and
// then by member.
func (m *Map) AllNodes() iter.Seq[NodeID] { return m.iterateNodes(false) }

// AllNodesWithRemoved is [Map.AllNodes] with the nodes of removed groups.
func (m *Map) AllNodesWithRemoved() iter.Seq[NodeID] { return m.iterateNodes(true) }

func (m *Map) iterateNodes(includesRemoved bool) iter.Seq[NodeID] {
	return func(yield func(NodeID) bool) {
		for group := range m.Groups {
			for member := range AllMembers.All() {
				if (includesRemoved || !m.IsRemoved(GroupID(group))) && !yield(NodeID{Group: GroupID(group), Member: member}) {
					return
				}
			}
		}
	}
}
