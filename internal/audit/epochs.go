package audit

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// retainedEpochCount is the number of concluded epochs of a group that the saved state keeps.
const retainedEpochCount = 16

// epochRecord shows which members of one epoch have a complete log of it.
type epochRecord struct {
	// Event has only its epoch until some log shows an installation, at InstalledAt.
	Event       msglog.EpochEvent
	InstalledAt uint64
	// Unwitnessed holds the installation of each member until two agree. Event is then the first of them,
	// which can lower a claim, but ends no other epoch and excludes no member: one log may be a lie.
	Unwitnessed []installation
	// MemberTimes holds the time of the installation in the log of each member, or zero. An earlier state has none.
	MemberTimes [placement.GroupSize]uint64
	// LoggedAt is the time of the record that created the entry.
	LoggedAt uint64
	// Closed holds the members whose log continues from their promise of the epoch to the end of their part in it.
	Closed placement.MemberSet
	// IsConcluded is true once no later log can change the result for the epoch.
	IsConcluded bool
}

// installation is the claim of one log. Event.Member is the owner of that log.
type installation struct {
	Event       msglog.EpochEvent
	InstalledAt uint64
}

func (r *epochRecord) isWitnessed() bool { return r.InstalledAt != 0 && len(r.Unwitnessed) == 0 }

func (r *epochRecord) isWitnessedActive() bool { return r.isWitnessed() && r.isActive() }

// getPredecessorEnd returns the time at which r has ended the earlier epochs.
//
// Invariant: InstalledAt is on the slowest clock, so it is only a lower bound. A minority of slow clocks
// cannot lower the median of the members' times, and one liar cannot raise it.
func (r *epochRecord) getPredecessorEnd() uint64 {
	times := slices.DeleteFunc(slices.Clone(r.MemberTimes[:]), func(instant uint64) bool { return instant == 0 })
	if slices.Sort(times); len(times) > 0 {
		return max(r.InstalledAt, times[len(times)/2])
	}
	return r.InstalledAt
}

// hasOneSource reports whether at most one member has logged the epoch.
func (r *epochRecord) hasOneSource() bool {
	sources := r.Closed
	for _, claim := range r.Unwitnessed {
		sources = sources.Add(claim.Event.Member)
	}
	return !r.isWitnessed() && sources.Count() <= 1
}

func (r *epochRecord) isActive() bool {
	return r.Event.Members.Count() >= placement.MinActiveMemberCount
}

// groupHistory holds the epochs of one group. It is part of the saved state.
type groupHistory struct {
	Epochs []*epochRecord
	// The epochs with numbers up to ForgottenNumber are concluded and removed.
	ForgottenNumber uint64
	// AbsentFrom holds for each member the time from which no forgotten active epoch contains it, or else 0.
	AbsentFrom [placement.GroupSize]uint64
	// AddedAt is the end of the logs that were audited before the map had the group.
	AddedAt uint64
	// RemovedAt, unless it is zero, ends the last epoch of a group that the map has removed.
	RemovedAt uint64
	// RemovalGeneration is that of the latest map with the removal. Only a later one can revert it.
	RemovalGeneration placement.Generation
}

// getGroup returns an empty history for an unknown group.
func (h *history) getGroup(group placement.GroupID) *groupHistory {
	if saved := h.Groups[group]; saved != nil {
		return saved
	}
	return new(groupHistory)
}

// getEpoch creates the record if needed. It returns nil for an epoch that is zero or forgotten.
func (h *history) getEpoch(group placement.GroupID, epoch placement.Epoch, instant uint64) *epochRecord {
	if h.Groups[group] == nil {
		h.Groups[group] = new(groupHistory)
	}
	epochs := &h.Groups[group].Epochs
	if epoch.Number <= h.Groups[group].ForgottenNumber {
		return nil
	}
	index, isFound := slices.BinarySearchFunc(*epochs, epoch, func(record *epochRecord, epoch placement.Epoch) int {
		return cmp.Or(cmp.Compare(record.Event.Epoch.Number, epoch.Number),
			cmp.Compare(record.Event.Epoch.Nonce, epoch.Nonce))
	})
	if !isFound {
		*epochs = slices.Insert(*epochs, index, &epochRecord{Event: msglog.EpochEvent{Epoch: epoch}, LoggedAt: instant})
	}
	return (*epochs)[index]
}

// closeEpoch records that the log of node has all that it did in epoch.
func (a *auditor) closeEpoch(node *party, epoch placement.Epoch, instant uint64) {
	a.updateReport(func(*Report) {
		if record := a.getEpoch(node.Node.Group, epoch, instant); record != nil {
			record.Closed = record.Closed.Add(node.Node.Member)
		}
	})
}

// addInstallation records claim, which two logs have made if isWitnessed is true.
func (a *auditor) addInstallation(group placement.GroupID, claim installation, isWitnessed bool) {
	a.updateReport(func(*Report) {
		record := a.getEpoch(group, claim.Event.Epoch, claim.InstalledAt)
		if record == nil {
			return
		}
		if member := claim.Event.Member; int(member) < len(record.MemberTimes) {
			record.MemberTimes[member] = cmp.Or(record.MemberTimes[member], claim.InstalledAt)
		}
		if record.isWitnessed() {
			record.InstalledAt = min(record.InstalledAt, claim.InstalledAt)
		} else {
			record.addClaim(claim, isWitnessed)
		}
		if !record.isWitnessed() {
			return
		}
		for member := range record.Event.Members.All() {
			node := placement.NodeID{Group: group, Member: member}
			a.addIncarnation(getNodeParty(node, record.Event.Incarnations[member]), record.InstalledAt)
		}
	})
}

// addClaim adds to r, which is not witnessed yet.
func (r *epochRecord) addClaim(claim installation, isWitnessed bool) {
	isRepeated := false
	for _, other := range r.Unwitnessed {
		if other.Event.Member == claim.Event.Member {
			isRepeated = true
		} else if other.Event.Members == claim.Event.Members && other.Event.Incarnations == claim.Event.Incarnations {
			isWitnessed, claim.InstalledAt = true, min(claim.InstalledAt, other.InstalledAt)
		}
	}
	if isWitnessed || r.InstalledAt == 0 {
		r.Event, r.InstalledAt = claim.Event, claim.InstalledAt
	}
	if isWitnessed {
		r.Unwitnessed = nil
	} else if !isRepeated {
		r.Unwitnessed = append(r.Unwitnessed, claim)
	}
}

// addGroups adds the epochs from the logs of another machine.
func (a *auditor) addGroups(groups map[placement.GroupID]*groupHistory) {
	for group, added := range groups {
		for _, record := range added.Epochs {
			merged := a.getEpoch(group, record.Event.Epoch, record.LoggedAt)
			merged.Closed |= record.Closed
			for member, instant := range record.MemberTimes {
				merged.MemberTimes[member] = cmp.Or(merged.MemberTimes[member], instant)
			}
			if record.isWitnessed() {
				a.addInstallation(group, installation{record.Event, record.InstalledAt}, true)
			}
			for _, claim := range record.Unwitnessed {
				a.addInstallation(group, claim, false)
			}
		}
	}
}

// removeInventedEpochs removes each epoch of one log that precedes a witnessed active epoch with a
// lower number. Two active epochs have honest members in common, whose promises only rise.
func (h *groupHistory) removeInventedEpochs(margin uint64) {
	var installedAt uint64
	kept := h.Epochs[:0]
	for _, record := range h.Epochs {
		if record.isWitnessedActive() {
			installedAt = max(installedAt, record.InstalledAt)
		}
		if !record.hasOneSource() || installedAt <= record.LoggedAt+margin {
			kept = append(kept, record)
		}
	}
	h.Epochs = kept
}

func (h *history) listEpochs(group placement.GroupID) []*epochRecord {
	return h.getGroup(group).Epochs
}

// isExcluded reports whether the latest active epoch of its group lacks node. Such a node
// takes no part in repair and stores no item.
func (h *history) isExcluded(node placement.NodeID) bool {
	for _, record := range slices.Backward(h.listEpochs(node.Group)) {
		if record.isWitnessedActive() {
			return !record.Event.Members.Contains(node.Member)
		}
	}
	return false
}

// findExclusion returns the time from which subject was in no active epoch, after a gap
// that starts at from. It returns 0 if the incarnation of that time is still a member.
func (a *auditor) findExclusion(subject party, from uint64) (leftAt uint64) {
	if !subject.isNode() {
		return 0
	}
	saved := a.getGroup(subject.Node.Group)
	if from == 0 {
		// The incarnation is unknown, but the removal of the group applies to all.
		return saved.RemovedAt
	}
	member, incarnation := subject.Node.Member, a.findIncarnation(subject, from)
	if absentFrom := saved.AbsentFrom[member]; absentFrom != 0 {
		leftAt = max(absentFrom, from)
	}
	for _, record := range saved.Epochs {
		switch {
		case !record.isActive():
		case record.Event.Members.Contains(member) && record.Event.Incarnations[member] == incarnation:
			leftAt = 0
		case leftAt == 0 && record.isWitnessed():
			leftAt = max(record.getPredecessorEnd(), from)
		}
	}
	if leftAt == 0 && saved.RemovedAt != 0 {
		return max(saved.RemovedAt, from)
	}
	return leftAt
}

// listUnloggedMembers returns the members of record whose log lacks a part of that epoch, except
// those that the proof awaits. isFinal is false if the log of some member may still arrive.
func (a *auditor) listUnloggedMembers(group placement.GroupID, record *epochRecord) (unlogged []party, isFinal bool) {
	isFinal = true
	var unpromised []party
	for member := range (record.Event.Members &^ record.Closed).All() {
		node := getNodeParty(placement.NodeID{Group: group, Member: member}, record.Event.Incarnations[member])
		lives, instant := a.lives[node.getSubject()], record.InstalledAt
		index := slices.IndexFunc(lives, func(life *chain) bool {
			return life.Epochs.Promised.Epoch == record.Event.Epoch
		})
		if index >= 0 {
			instant = lives[index].EndedAt
		}
		state := a.round.getLogState(node, instant)
		if index >= 0 && (lives[index].Seal == msglog.SealClosed ||
			state == logComplete && !a.isTailLost(lives[index])) {
			continue
		}
		if index < 0 && state == logComplete && a.isLogUnbrokenAt(node, instant) {
			unpromised = append(unpromised, node)
			continue
		}
		if isFinal = isFinal && state == logComplete; state != logAwaited {
			unlogged = append(unlogged, node)
		}
	}
	// They have sent nothing, but can have received from a member whose log is lost.
	if len(unlogged) > 0 {
		unlogged = append(unlogged, unpromised...)
	}
	return unlogged, isFinal
}

// isLogUnbrokenAt reports whether the log of node can have lost no record near instant.
//
// Invariant: a member sends no material before its promise is durable. One whose unbroken log lacks a promise has
// stopped before that, as on a full disk or in a power loss, and has sent nothing in that epoch.
func (a *auditor) isLogUnbrokenAt(node party, instant uint64) bool {
	subject, earliest := node.getSubject(), a.subtractMargin(instant)
	isNear := func(lost gap) bool {
		return lost.Subject == subject && lost.From <= instant+a.margin && earliest <= lost.Until
	}
	retired := a.round.getRetirement(subject)
	isForgotten := max(retired.LostUntil, retired.UnlinkedAt) > earliest || a.round != nil && a.round.ForgottenGapsUntil > earliest
	if isForgotten || a.findIncarnation(subject, instant) != node.Incarnation || slices.ContainsFunc(a.undeclaredParts, isNear) {
		return false
	}
	return !slices.ContainsFunc(a.listUnknownIntervals(node.Node), func(unknown unknownInterval) bool {
		// The end of a running log is always unknown, and a later round sees its loss.
		return isNear(unknown.gap) && (!unknown.isAwaited || unknown.From <= instant)
	})
}

// concludeEpochs lowers the claims for each active epoch that two members have not logged
// to its end. Members exchange material only in an active epoch that contains both.
func (a *auditor) concludeEpochs() {
	for group, saved := range a.Groups {
		if saved.removeInventedEpochs(a.margin); a.isUnusedGroup(group) {
			continue
		}
		// endedAt is the installation of the next witnessed active epoch, the group's removal, or else zero.
		endedAt := saved.RemovedAt
		for _, record := range slices.Backward(saved.Epochs) {
			isPast := a.round != nil && endedAt != 0 && max(endedAt, record.LoggedAt)+a.margin <= a.round.ProvedUntil
			if !record.isActive() {
				record.IsConcluded = record.IsConcluded || isPast
				continue
			}
			if !record.IsConcluded && record.InstalledAt <= a.until {
				a.concludeEpoch(group, record, cmp.Or(endedAt, a.until), isPast)
			}
			if record.isWitnessed() {
				endedAt = a.round.getUpperBound(record.getPredecessorEnd())
			}
		}
	}
}

func (a *auditor) concludeEpoch(group placement.GroupID, record *epochRecord, endedAt uint64, isPast bool) {
	unlogged, isFinal := a.listUnloggedMembers(group, record)
	var remote *gap
	if len(unlogged) >= 2 {
		remote = a.findRemoteLoss(group, record.InstalledAt, endedAt)
		isFinal = isFinal && (remote == nil || !remote.IsOverdue)
	}
	target := a.revocable
	// An awaited log can add a second member, and an overdue one can remove it.
	if isPast && (isFinal || (record.Event.Members&^record.Closed).Count() < 2) {
		target, record.IsConcluded = a.findings, true
	}
	if len(unlogged) < 2 {
		return
	}
	target.addOverlap(nodeClaims, endedAt,
		"%v and %v both lack a log of epoch %v near %s, so an exchange between them could be in neither",
		unlogged[0], unlogged[1], record.Event.Epoch, formatTime(getTime(endedAt)))
	if remote != nil {
		target.addOverlap(siteClaims, endedAt,
			"%v lacks a log together with %v and %v near %s, so an exchange between their sites could be in no log",
			remote.Subject, unlogged[0], unlogged[1], formatTime(getTime(endedAt)))
	}
}

// findRemoteLoss returns a gap in another site that overlaps one of group between from and until, or else nil.
func (a *auditor) findRemoteLoss(group placement.GroupID, from, until uint64) *gap {
	gaps := slices.Concat(a.Gaps, a.listOverdueGaps())
	for _, own := range gaps {
		if !own.Subject.isNode() || own.Subject.Node.Group != group || own.From > until ||
			a.round.getUpperBound(own.Until)+a.margin < from {
			continue
		}
		for _, other := range gaps {
			isRemote := a.isClusterNode(&other.Subject) &&
				a.options.Map.GetSite(other.Subject.Node.Group) != a.options.Map.GetSite(group)
			if isRemote && a.mayBeConcurrent(&own, &other) {
				return &other
			}
		}
	}
	return nil
}

// closeFinishedLives closes the last epoch of each chain that ended without a loss, so that
// the result for it does not need the chain.
func (a *auditor) closeFinishedLives() {
	for _, life := range a.chains {
		if life.Owner.isNode() && life.IsFinished && !a.isTailLost(life) &&
			a.round.getLogState(life.Owner, life.EndedAt) == logComplete {
			a.closeEpoch(&life.Owner, life.Epochs.Promised.Epoch, life.EndedAt)
		}
	}
}

// forgetEpochs removes the oldest concluded epochs. One that awaits a log stays.
func (h *groupHistory) forgetEpochs() {
	excessCount := len(h.Epochs) - retainedEpochCount
	for _, record := range h.Epochs[:max(excessCount, 0)] {
		if !record.IsConcluded {
			break
		}
		for member := range placement.AllMembers.All() {
			if record.isActive() && record.Event.Members.Contains(member) {
				h.AbsentFrom[member] = 0
			} else if record.isWitnessedActive() {
				h.AbsentFrom[member] = cmp.Or(h.AbsentFrom[member], record.getPredecessorEnd())
			}
		}
		h.ForgottenNumber, h.Epochs = record.Event.Epoch.Number, h.Epochs[1:]
	}
}
