package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// announcementBatchSize bounds the concurrent ballots of the announcements.
const announcementBatchSize = 128

// announcement is a key whose record a handoff group may have lost.
type announcement struct {
	path  string
	group placement.GroupID
}

// announcementState holds the recovery generations and the epoch's members of one listing.
type announcementState struct {
	generations []uint64
	members     placement.MemberSet
	// hasPending is true while a handoff group has yet to confirm an announcement.
	hasPending bool
}

// coversView reports whether no group has recovered and no member has left since the listing.
func (a *announcementState) coversView(view *View, generations []uint64) bool {
	return slices.Equal(generations, a.generations) && a.members&^view.Members == 0
}

// announcementProgress is the state of [Scheduler.announceHandoffs].
type announcementProgress struct {
	state       atomic.Pointer[announcementState]
	unconfirmed []announcement
	// The backoff of retryDelay ends at retryAt.
	retryDelay time.Duration
	retryAt    time.Time
}

func (s *Scheduler) isAnnouncementDue(state *groupState) bool {
	if state.view == nil || s.runtime.GetTime().Before(s.announcements.retryAt) {
		return false
	}
	// The listing must record a member that joins, so that its departure counts.
	return !s.hasAnnounced(state.view) || s.announcements.state.Load().members != state.view.Members
}

// announceHandoffs restores the records of handoff groups. Catch-up restores a
// record only to its primary groups, so a handoff group that lost its disks would
// never report the stripes that it lost. Every such loss raises the group's
// recovery generation.
func (s *Scheduler) announceHandoffs(ctx context.Context, state *groupState) {
	p := &s.announcements
	p.retryDelay = min(2*max(p.retryDelay, idleInterval), minRetryDelay<<maxRetryShift)
	if p.unconfirmed = s.advanceAnnouncements(ctx, state.view, p.unconfirmed); len(p.unconfirmed) == 0 {
		p.retryDelay = 0
	}
	p.retryAt = s.runtime.GetTime().Add(p.retryDelay)
}

// advanceAnnouncements adds the announcements that are due to pending, sends those that are not
// confirmed, and returns them.
func (s *Scheduler) advanceAnnouncements(ctx context.Context, view *View, pending []announcement) []announcement {
	state := announcementState{generations: s.agent.Replica.GetGenerations(), members: view.Members}
	var recovered, inherited []announcement
	if !s.announcements.state.Load().coversView(view, state.generations) {
		recovered, inherited = s.listAnnouncements(view, state.generations)
	}
	isListed := map[announcement]bool{}
	pending = slices.DeleteFunc(append(s.selectUnconfirmed(ctx, append(pending, inherited...)), recovered...), func(entry announcement) bool {
		isDuplicate := isListed[entry]
		isListed[entry] = true
		return isDuplicate
	})
	state.hasPending = len(pending) > 0
	s.announcements.state.Store(&state)
	for batch := range slices.Chunk(pending, announcementBatchSize) {
		s.sendAnnouncements(ctx, batch)
	}
	return pending
}

// getGeneration returns 0 for a group that was added after generations was read.
func getGeneration(generations []uint64, group placement.GroupID) uint64 {
	if int(group) >= len(generations) {
		return 0
	}
	return generations[group]
}

func (s *Scheduler) hasAnnounced(view *View) bool {
	state := s.announcements.state.Load()
	return !state.hasPending && state.coversView(view, s.agent.Replica.GetGenerations())
}

// listAnnouncements returns the owned keys with a stripe in a group that has recovered since
// the last listing, and those inherited from an owner that may have left without announcing them.
func (s *Scheduler) listAnnouncements(view *View, generations []uint64) (recovered, inherited []announcement) {
	if !slices.ContainsFunc(generations, func(generation uint64) bool { return generation != 0 }) {
		return nil, nil
	}
	listed := s.announcements.state.Load()
	hasRecovery := !slices.Equal(generations, listed.generations)
	s.agent.runEachBucket(func(bucket replica.Bucket) {
		for _, key := range s.agent.ListOwnedKeys(view, bucket) {
			isInherited := GetOwner(new(placement.GetPositions(key, s.agent.Self.Group)), listed.members) != s.agent.Self.Member
			if !hasRecovery && !isInherited {
				continue
			}
			record, _ := s.agent.Replica.GetRecord(key) // An unreadable record has no writes.
			for _, group := range s.agent.listAnnouncedGroups(key, &record.Committed.State) {
				entry := announcement{path: record.Path, group: group}
				switch generation := getGeneration(generations, group); {
				case generation == 0:
				case generation != getGeneration(listed.generations, group):
					recovered = append(recovered, entry)
				case isInherited:
					inherited = append(inherited, entry)
				}
			}
		}
	})
	return recovered, inherited
}

// listAnnouncedGroups returns the handoff groups of those writes of state that this group announces. Of a
// write's primary groups, that is the first which holds its own stripe.
func (a *Agent) listAnnouncedGroups(key placement.KeyID, state *register.State) (groups []placement.GroupID) {
	isAtPrimary := func(location register.StripeLocation) bool { return !location.IsHandedOff }
	for value := range state.AllWrites() {
		if a.Map.GetPrimaries(key)[max(slices.IndexFunc(value.Locations[:], isAtPrimary), 0)] != a.Self.Group {
			continue
		}
		for _, location := range value.Locations {
			if location.IsHandedOff {
				groups = append(groups, location.HandoffGroup)
			}
		}
	}
	return groups
}

// sendAnnouncements runs a ballot without effect for each of batch. Its commit notice
// carries the current state to the handoff group; this node's record may be older.
func (s *Scheduler) sendAnnouncements(ctx context.Context, batch []announcement) {
	s.agent.RunAll(len(batch), func(index int) {
		if s.agent.findReachableMembers(batch[index].group).Count() >= placement.MinActiveMemberCount {
			s.agent.Submit(ctx, batch[index].path, register.Command{Kind: register.CommandFence})
		}
	})
}

// selectUnconfirmed omits each announcement whose group is removed, no longer holds a stripe of
// the key, or has the record. A commit notice has no reply, so a ballot alone proves nothing.
func (s *Scheduler) selectUnconfirmed(ctx context.Context, announcements []announcement) (unconfirmed []announcement) {
	if len(announcements) == 0 {
		return nil
	}
	clusterMap, pathsByKey := s.agent.Map.Get(), map[placement.KeyID]string{}
	namesByGroup := make([][]sharing.WriteName, len(clusterMap.Groups))
	for _, entry := range announcements {
		if !clusterMap.HasGroup(entry.group) || clusterMap.IsRemoved(entry.group) {
			continue
		}
		key := clusterMap.HashPath(entry.path)
		record, err := s.agent.Replica.GetRecord(key)
		if value := findHandedOffWrite(&record.Committed.State, entry.group); err != nil {
			unconfirmed = append(unconfirmed, entry)
		} else if value != nil {
			pathsByKey[key] = entry.path
			namesByGroup[entry.group] = append(namesByGroup[entry.group], sharing.WriteName{Key: key, WriteID: value.WriteID})
		}
	}
	for group := range placement.GroupID(len(namesByGroup)) {
		for names := range slices.Chunk(namesByGroup[group], register.MaxVoteQuerySize) {
			for index, memberCount := range s.agent.countInformedMembers(ctx, group, names) {
				if memberCount < placement.MinActiveMemberCount {
					unconfirmed = append(unconfirmed, announcement{path: pathsByKey[names[index].Key], group: group})
				}
			}
		}
	}
	return unconfirmed
}

// findHandedOffWrite returns the latest write of state that has a stripe handed off to group, or nil.
func findHandedOffWrite(state *register.State, group placement.GroupID) *register.Value {
	isInGroup := func(location register.StripeLocation) bool {
		return location.IsHandedOff && location.HandoffGroup == group
	}
	for value := range state.AllWrites() {
		if slices.ContainsFunc(value.Locations[:], isInGroup) {
			return value
		}
	}
	return nil
}

// countInformedMembers returns, for each of names, the number of members of group that have
// committed a state in which a write is handed off to group.
func (a *Agent) countInformedMembers(ctx context.Context, group placement.GroupID, names []sharing.WriteName) []int {
	ctx, cancel := a.Runtime.WithTimeout(ctx, voteQueryTimeout)
	defer cancel()
	var replies [placement.GroupSize]register.VoteQueryReply
	a.RunAll(len(replies), func(member int) {
		node := placement.NodeID{Group: group, Member: placement.MemberIndex(member)}
		if !a.IsReachable(node) || a.Call(ctx, node, &register.VoteQuery{Names: names}, &replies[member]) != nil {
			replies[member].Reports = nil
		}
	})
	memberCounts := make([]int, len(names))
	for _, reply := range replies {
		for index, report := range reply.Reports[:min(len(reply.Reports), len(names))] {
			if report.IsCommitted && report.Proposal != nil && findHandedOffWrite(&report.Proposal.State, group) != nil {
				memberCounts[index]++
			}
		}
	}
	return memberCounts
}
