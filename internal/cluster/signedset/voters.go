package signedset

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// WriteMemberCount members of a group store a write.
	WriteMemberCount = 7
	// ReadMemberCount members of a group answer a read.
	ReadMemberCount = 5
	// toleratedSiteCount sites may be down without stopping reads, or be restored while all nodes restart.
	toleratedSiteCount = 2

	// Versions of an entry of kindVoters.
	versionProposed = 0
	versionComplete = 1
)

// Invariant: a read and a write have 2 members of a group in common, so one is honest.
// A violation fails compilation.
const _ = uint(WriteMemberCount + ReadMemberCount - placement.GroupSize - 2)

// Voter is the group that votes for one site.
type Voter struct {
	Group  placement.GroupID
	Weight uint32
}

// Voters defines the quorums: a write needs more than half of the weight, and a read at least half.
type Voters []Voter

// Code implements [codec.Message].
func (v *Voters) Code(c *codec.Codec) {
	codec.List(c, (*[]Voter)(v), func(voter *Voter, c *codec.Codec) {
		codec.Index(c, &voter.Group, placement.MaxGroupCount)
		codec.Uint(c, &voter.Weight)
		c.Require(voter.Weight > 0)
	})
	c.Require(len(*v) > 0 && len(*v) <= placement.MaxSiteCount)
}

// PlanVoters returns the first active group of each site. All have the same weight, unless one of 3 or more
// regions has half of the sites. That region then gets just under half of the weight, if the other
// regions have enough sites to keep reading without toleratedSiteCount of them.
func PlanVoters(clusterMap *placement.Map) (voters Voters) {
	siteCounts, isVoting := map[string]int{}, map[int]bool{}
	for index, group := range clusterMap.Groups {
		if group.State == placement.GroupActive && !isVoting[group.Site] {
			isVoting[group.Site] = true
			voters = append(voters, Voter{Group: placement.GroupID(index), Weight: 1})
			siteCounts[clusterMap.GetRegion(placement.GroupID(index))]++
		}
	}
	for region, siteCount := range siteCounts {
		otherCount := len(voters) - siteCount
		if len(siteCounts) < 3 || siteCount < otherCount || otherCount <= toleratedSiteCount {
			continue
		}
		for index, voter := range voters {
			if voters[index].Weight = uint32(2 * siteCount); clusterMap.GetRegion(voter.Group) == region {
				voters[index].Weight = uint32(2*otherCount - 1)
			}
		}
	}
	return voters
}

// MemberCounter returns how many members of group have a property.
type MemberCounter func(group placement.GroupID) int

func (v Voters) sumWeights(isIncluded func(placement.GroupID) bool) (weight int) {
	for _, voter := range v {
		if isIncluded(voter.Group) {
			weight += int(voter.Weight)
		}
	}
	return weight
}

func (v Voters) getWriteWeight() int {
	return v.sumWeights(func(placement.GroupID) bool { return true })/2 + 1
}

// IsWriteQuorum reports whether the members that countMembers counts can store a write.
func (v Voters) IsWriteQuorum(countMembers MemberCounter) bool {
	isStoring := func(group placement.GroupID) bool { return countMembers(group) >= WriteMemberCount }
	return v.sumWeights(isStoring) >= v.getWriteWeight()
}

// IsReadQuorum reports whether the members that countMembers counts intersect every write quorum.
func (v Voters) IsReadQuorum(countMembers MemberCounter) bool {
	isAbsent := func(group placement.GroupID) bool { return countMembers(group) < ReadMemberCount }
	return v.sumWeights(isAbsent) < v.getWriteWeight()
}

// isRecoveryQuorum reports whether the answers include each write, although up to restoredCount groups that
// have not caught up were restored from earlier disks. It waits for no group that clusterMap has removed.
func (v Voters) isRecoveryQuorum(
	clusterMap *placement.Map, countAll, countCurrent MemberCounter, restoredCount int,
) bool {
	isAbsent := func(group placement.GroupID) bool { return countAll(group) < ReadMemberCount }
	isAwaited := func(group placement.GroupID) bool { return isAbsent(group) && !isRemoved(clusterMap, group) }
	if v.sumWeights(isAwaited) == 0 {
		return true
	}
	uncertainWeight := v.sumWeights(isAbsent)
	heaviestFirst := func(a, b Voter) int { return cmp.Compare(b.Weight, a.Weight) }
	for _, voter := range slices.SortedFunc(slices.Values(v), heaviestFirst) {
		if restoredCount > 0 && !isAbsent(voter.Group) && countCurrent(voter.Group) < ReadMemberCount {
			uncertainWeight, restoredCount = uncertainWeight+int(voter.Weight), restoredCount-1
		}
	}
	return uncertainWeight < v.getWriteWeight()
}

func isRemoved(clusterMap *placement.Map, group placement.GroupID) bool {
	return clusterMap.HasGroup(group) && clusterMap.IsRemoved(group)
}

// configuration is a [Voters] with the map version for which it was planned.
type configuration struct {
	voters     Voters
	mapVersion uint64
	// isComplete is true once a write quorum of voters holds the entries of all earlier configurations.
	isComplete bool
}

func planConfiguration(clusterMap *placement.Map) configuration {
	return configuration{voters: PlanVoters(clusterMap.GetPublished()), mapVersion: clusterMap.Version}
}

func (c *configuration) createContent(version uint64) Content {
	content := Content{Key: Key{Kind: kindVoters}, Version: version, Payload: codec.Encode(&c.voters)}
	binary.BigEndian.PutUint64(content.Subject[:], c.mapVersion)
	return content
}

func decodeConfiguration(content *Content) (stored configuration, err error) {
	stored.mapVersion = binary.BigEndian.Uint64(content.Subject[:])
	stored.isComplete = content.Version >= versionComplete
	err = codec.Decode(content.Payload, &stored.voters)
	return stored, err
}

// checkVoters refuses voters that no later map could replace: those of a later version than clusterMap, or with
// a group that it lacks. An honest maintainer retries until the node has its map.
func checkVoters(content *Content, clusterMap *placement.Map) error {
	if content.Kind != kindVoters {
		return nil
	}
	stored, err := decodeConfiguration(content)
	isUnknown := func(voter Voter) bool { return !clusterMap.HasGroup(voter.Group) }
	if err == nil && (stored.mapVersion > clusterMap.Version || slices.ContainsFunc(stored.voters, isUnknown)) {
		return fmt.Errorf("the node has cluster map version %d with %d groups, and cannot check the voters of version %d",
			clusterMap.Version, len(clusterMap.Groups), stored.mapVersion)
	}
	return err
}

// listConfigurations returns the stored configurations that are in effect.
func (s *Set) listConfigurations(clusterMap *placement.Map) (configurations []configuration) {
	for _, entry := range s.ListEntries(kindVoters) {
		if stored, err := decodeConfiguration(&entry.Content); err == nil {
			configurations = append(configurations, stored)
		}
	}
	return selectConfigurations(clusterMap, configurations)
}

// selectConfigurations returns the latest complete configuration and its successors, oldest first. It omits
// one whose write quorums all include a group that clusterMap has removed.
func selectConfigurations(clusterMap *placement.Map, configurations []configuration) []configuration {
	slices.SortFunc(configurations, func(a, b configuration) int { return cmp.Compare(a.mapVersion, b.mapVersion) })
	for index, stored := range slices.Backward(configurations) {
		if stored.isComplete {
			configurations = configurations[index:]
			break
		}
	}
	return slices.DeleteFunc(configurations, func(stored configuration) bool {
		isPresent := func(group placement.GroupID) bool { return !isRemoved(clusterMap, group) }
		return stored.voters.sumWeights(isPresent) < stored.voters.getWriteWeight()
	})
}

// jointVoters needs a quorum of each element.
type jointVoters []Voters

func (j jointVoters) isQuorum(isQuorumOf func(Voters, MemberCounter) bool, countMembers MemberCounter) bool {
	return !slices.ContainsFunc(j, func(voters Voters) bool { return !isQuorumOf(voters, countMembers) })
}

// getJointVoters returns the voters of each operation. Before the first write, they follow from clusterMap.
func (s *Set) getJointVoters(clusterMap *placement.Map) jointVoters {
	return joinVoters(clusterMap, s.listConfigurations(clusterMap))
}

func joinVoters(clusterMap *placement.Map, configurations []configuration) (joint jointVoters) {
	for _, stored := range configurations {
		joint = append(joint, stored.voters)
	}
	if joint == nil {
		return jointVoters{planConfiguration(clusterMap).voters}
	}
	return joint
}
