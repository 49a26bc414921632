package audit

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// maxAnnouncedEpochCount bounds the epochs of one group in [chainState.AnnouncedEpochs].
const maxAnnouncedEpochCount = 4

// announcedEpoch is a record that follows the installation of an epoch in another site. It is
// part of the saved state.
type announcedEpoch struct {
	msglog.EpochAnnouncement
	// LoggedAt is on the clock of the chain.
	LoggedAt uint64
}

// visitAnnouncedEpoch keeps the announcements of the last two margins. Clocks order the earlier ones.
func (s *scanner) visitAnnouncedEpoch(announcement msglog.EpochAnnouncement) {
	// The scans of a segment's copies share the previous slice.
	kept, groupCount := []announcedEpoch{{announcement, s.state.EndedAt}}, 1
	for _, earlier := range s.state.AnnouncedEpochs {
		if earlier.EpochAnnouncement == announcement {
			return
		}
		if earlier.Group == announcement.Group {
			if groupCount++; groupCount > maxAnnouncedEpochCount {
				continue
			}
		}
		if earlier.LoggedAt+2*s.margin >= s.state.EndedAt {
			kept = append(kept, earlier)
		}
	}
	if s.options.Map.HasGroup(announcement.Group) {
		s.state.AnnouncedEpochs = kept
	}
}

// findLastUnloggedEpoch returns an upper bound on the number of each epoch in which the node of
// lost took part without a log.
func (a *auditor) findLastUnloggedEpoch(lost *gap) uint64 {
	node, lives := lost.Subject.Node, a.lives[lost.Subject]
	saved := a.getGroup(node.Group)
	number := saved.ForgottenNumber
	for _, life := range lives {
		if life.StartedAt <= lost.From {
			number = max(number, life.Epochs.Promised.Epoch.Number)
		}
	}
	for _, record := range saved.Epochs {
		isLoggedLater := slices.ContainsFunc(lives, func(life *chain) bool {
			return life.StartedAt >= lost.Until && life.Epochs.Promised.Epoch == record.Event.Epoch
		})
		if (record.Event.Members &^ record.Closed).Contains(node.Member) && !isLoggedLater &&
			a.subtractMargin(record.InstalledAt) <= lost.Until {
			number = max(number, record.Event.Epoch.Number)
		}
	}
	return number
}

// isOrderedBefore reports whether the log that precedes the gap later shows, at least tolerance
// before its end, an epoch that follows all of the gap earlier.
func (a *auditor) isOrderedBefore(earlier, later *gap, tolerance uint64) bool {
	group, lastNumber := earlier.Subject.Node.Group, a.findLastUnloggedEpoch(earlier)
	isEvidence := func(announced announcedEpoch) bool {
		return announced.Group == group && announced.Epoch.Number > lastNumber && announced.LoggedAt+tolerance <= later.From &&
			a.isInstalled(group, announced.Epoch)
	}
	return slices.ContainsFunc(a.lives[later.Subject], func(life *chain) bool {
		return life.StartedAt <= later.From && slices.ContainsFunc(life.AnnouncedEpochs, isEvidence)
	})
}

// isInstalled reports whether two logs show epoch as active. Its nonce keeps a node from announcing it in advance.
func (h *history) isInstalled(group placement.GroupID, epoch placement.Epoch) bool {
	return slices.ContainsFunc(h.listEpochs(group), func(record *epochRecord) bool {
		return record.Event.Epoch == epoch && record.isWitnessedActive()
	})
}

// mayBeConcurrent reports whether one exchange can be in both own, the gap of one of two members of
// a group, and other, a gap of a client or in another site. The sender and its witness log before the receiver. So only
// if own ended first can a payload still have been in transit at the announcement.
func (a *auditor) mayBeConcurrent(own, other *gap) bool {
	isOverlap := a.subtractMargin(other.From) <= a.round.getUpperBound(own.getActiveEnd()) &&
		a.subtractMargin(own.From) <= a.round.getUpperBound(other.getActiveEnd())
	return isOverlap && (!other.Subject.isNode() ||
		!a.isOrderedBefore(other, own, 0) && !a.isOrderedBefore(own, other, receiptTolerance))
}
