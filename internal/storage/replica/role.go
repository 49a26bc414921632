package replica

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// getRole needs a clusterMap that was read with the range locked. A donor installs a new map
// before it locks a range, so a vote under the old one is part of what it donates.
func (r *Replica) getRole(clusterMap *placement.Map, index placement.RangeIndex) (role register.Role, isVoter bool) {
	stripe := slices.Index(clusterMap.Ranges[index][:], r.Self.Group)
	role.MapVersion, role.RangeVersion = clusterMap.Version, clusterMap.GetRangeVersion(index)
	// Invariant: a node that holds the map that removes its group counts in no quorum, and confirms no suspension
	// state. The other groups write without it, although its key ranges may still name it. The role's map version
	// makes the requester fetch that map.
	if clusterMap.HasGroup(r.Self.Group) && clusterMap.IsRemoved(r.Self.Group) {
		role.IsJoining = stripe >= 0
		return role, false
	}
	role.IsJoining = stripe >= 0 && r.needsInheritance(index, clusterMap.GetJoinVersion(index, stripe))
	if r.GetSuspension != nil {
		role.Suspension = r.GetSuspension().CreateRangeReport(clusterMap, r.Self.Group, index)
	}
	return role, stripe >= 0 && !role.IsJoining
}

// needsInheritance reports whether the node lacks the votes of a key range that its group joined at joinVersion.
func (r *Replica) needsInheritance(index placement.RangeIndex, joinVersion uint64) bool {
	return joinVersion > r.ranges[index].inheritedVersion.Load() && joinVersion > r.inheritedVersion.Load()
}

// getReadRole returns the role in which the node reports record, that of key, to a reader.
func (r *Replica) getReadRole(clusterMap *placement.Map, key placement.KeyID, record *register.Record) register.Role {
	role, isVoter := r.getRole(clusterMap, key.GetRange())
	role.IsAbstaining = record.IsAbstaining()
	role.IsSubstitute = !isVoter && clusterMap.IsSubstitute(key.GetRange(), r.Self, r.Life)
	return role
}

// IsVoter reports whether the node's group is a primary group of a key range, and the
// node has inherited its votes.
func (r *Replica) IsVoter(index placement.RangeIndex) bool {
	_, isVoter := r.getRole(r.Map.Get(), index)
	return isVoter
}

// GetRecordWithRole returns the record of key, and the node's role at that moment.
func (r *Replica) GetRecordWithRole(key placement.KeyID) (register.Record, register.Role, error) {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	state, err := r.loadKey(keys, key)
	if err != nil {
		return register.Record{}, register.Role{}, err
	}
	return state.record, r.getReadRole(r.Map.Get(), key, &state.record), nil
}

// IsJoining reports whether the node has yet to inherit a key range of its group.
func (r *Replica) IsJoining() bool {
	clusterMap := r.Map.Get()
	for index := range placement.RangeIndex(len(clusterMap.JoinVersions)) {
		if role, _ := r.getRole(clusterMap, index); role.IsJoining {
			return true
		}
	}
	return false
}

// GetInheritedVersion returns the highest argument of [Replica.MarkInherited] in this life.
func (r *Replica) GetInheritedVersion() uint64 { return r.inheritedVersion.Load() }

// MarkInherited lets the replica vote on each key range that its group joined at or
// before version. The inherited records must be durable. Calls must not be concurrent.
func (r *Replica) MarkInherited(version uint64) {
	clusterMap, previous := r.Map.Get(), r.inheritedVersion.Load()
	for index, primaries := range clusterMap.Ranges {
		for stripe, group := range primaries {
			if group == r.Self.Group && r.needsInheritance(placement.RangeIndex(index), clusterMap.GetJoinVersion(placement.RangeIndex(index), stripe)) {
				r.ranges[index].discardVotes()
			}
		}
	}
	r.inheritedVersion.Store(max(previous, version))
}

// MarkRangeInherited is [Replica.MarkInherited] for one key range that the group joined at joinVersion. It does not
// raise [Replica.GetInheritedVersion], so no other node relies on this one for the inheritance.
func (r *Replica) MarkRangeInherited(index placement.RangeIndex, joinVersion uint64) {
	if r.needsInheritance(index, joinVersion) {
		r.ranges[index].discardVotes()
		r.ranges[index].inheritedVersion.Store(joinVersion)
	}
}

// ListInheritedRanges returns, in order, the moving key ranges of clusterMap that [Replica.MarkRangeInherited] has marked.
func (r *Replica) ListInheritedRanges(clusterMap *placement.Map) (ranges []placement.RangeIndex) {
	for _, move := range clusterMap.Moves {
		if r.ranges[move.Range].inheritedVersion.Load() >= clusterMap.GetJoinVersion(move.Range, int(move.Stripe)) {
			ranges = append(ranges, move.Range)
		}
	}
	return ranges
}

// DiscardVotes keeps the accepted proposals of ranges, but not as votes.
func (r *Replica) DiscardVotes(ranges []placement.RangeIndex) {
	for _, index := range ranges {
		r.ranges[index].discardVotes()
	}
}

// discardVotes keeps the accepted proposals, but not as votes. A group that returns to a
// range may have accepted them after it left, unaware of a higher ballot.
func (k *keyRange) discardVotes() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, state := range k.active {
		state.record.IsInherited = state.record.Accepted != nil
	}
}
