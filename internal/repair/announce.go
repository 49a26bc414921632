package repair

import (
	"context"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
)

// announcementBatchSize bounds the concurrent ballots of the announcements.
const announcementBatchSize = 128

// announcement is a key whose record a handoff group may have lost.
type announcement struct {
	path  string
	group placement.GroupID
}

// runAnnouncements restores the records of handoff groups. Catch-up restores a
// record only to its primary groups, so a handoff group that lost its disks would
// never report the stripes that it lost. Every such loss raises the group's
// recovery generation.
func (s *Scheduler) runAnnouncements(ctx context.Context) {
	for ; ctx.Err() == nil; _ = s.runtime.SleepFor(ctx, idleInterval) {
		view, generations := s.agent.GetView(), s.agent.Replica.GetGenerations()
		if view == nil || !s.agent.Replica.IsReady() || s.hasAnnounced(generations) {
			continue
		}
		pending := s.listAnnouncements(view, generations)
		for len(pending) > 0 && ctx.Err() == nil {
			var failed []announcement
			for batch := range slices.Chunk(pending, announcementBatchSize) {
				failed = append(failed, s.sendAnnouncements(ctx, batch)...)
			}
			if pending = failed; len(pending) > 0 {
				_ = s.runtime.SleepFor(ctx, minRetryDelay<<maxRetryShift)
			}
		}
		s.announcedGenerations.Store(&generations)
	}
}

// getGeneration returns 0 for a group that was added after generations was read.
func getGeneration(generations []uint64, group placement.GroupID) uint64 {
	if int(group) >= len(generations) {
		return 0
	}
	return generations[group]
}

func (s *Scheduler) hasAnnounced(generations []uint64) bool {
	return slices.Equal(generations, *s.announcedGenerations.Load())
}

// listAnnouncements returns the owned keys with a stripe in a group that has recovered
// since the last announcements. Of a key's primary groups, the first that holds its own
// stripe announces it.
func (s *Scheduler) listAnnouncements(view *View, generations []uint64) (announcements []announcement) {
	announced := *s.announcedGenerations.Load()
	for bucket := range s.agent.countBuckets() {
		for _, key := range s.agent.ListOwnedKeys(view, replica.Bucket(bucket)) {
			record, err := s.agent.Replica.GetRecord(key)
			value := &record.Committed.State.Value
			stripe := max(slices.IndexFunc(value.Locations[:], func(location register.StripeLocation) bool { return !location.IsHandedOff }), 0)
			if err != nil || !value.HasSecret() || s.agent.Map.GetPrimaries(key)[stripe] != s.agent.Self.Group {
				continue
			}
			for _, location := range value.Locations {
				if group := location.HandoffGroup; location.IsHandedOff && getGeneration(generations, group) != getGeneration(announced, group) && !s.agent.Map.Get().IsRemoved(group) {
					announcements = append(announcements, announcement{path: record.Path, group: group})
				}
			}
		}
	}
	return announcements
}

// sendAnnouncements runs a ballot without effect for each of batch. Its commit notice
// carries the current state to the handoff group; this node's record may be older.
func (s *Scheduler) sendAnnouncements(ctx context.Context, batch []announcement) (failed []announcement) {
	isSent := make([]bool, len(batch))
	s.agent.RunAll(len(batch), func(index int) {
		reachableCount := 0
		for member := range placement.AllMembers.All() {
			if s.agent.IsReachable(placement.NodeID{Group: batch[index].group, Member: member}) {
				reachableCount++
			}
		}
		isSent[index] = reachableCount >= placement.MinActiveMemberCount &&
			s.agent.Submit(ctx, batch[index].path, register.Command{Kind: register.CommandFence})
	})
	for index := range batch {
		if !isSent[index] {
			failed = append(failed, batch[index])
		}
	}
	return failed
}
