package audit

import (
	"cmp"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// scanner is one worker of the first phase. It turns records into facts, and
// checks what the order of one chain shows.
type scanner struct {
	*auditor
	factWriter
	// segmentScan is that of the current segment.
	*segmentScan
	totals   ReadCounts
	record   msglog.Record
	transfer transfer
	erasure  erasure
	contributionScanner
	maskUse maskUse
	// messageTimes is this worker's part of [history.LastMessageTimes].
	messageTimes map[placement.NodeID]uint64
	// usedGroups is this worker's part of [history.UsedGroups].
	usedGroups map[placement.GroupID]bool
}

func (s *scanner) visitRecord() {
	s.counts.RecordCount++
	record, owner := &s.record, &s.state.Owner
	switch record.Kind {
	case msglog.KindMessage:
		s.trackSender(&record.Message)
		s.trackServedGroup(&record.Message)
		if message := &record.Message; message.Type.IsRepair() && message.IsSent && !message.IsFailure && owner.isNode() && !s.isInGroup(&message.Peer) {
			s.addViolation(ClaimRepairLocality, "%v sent a repair message of type %d to %v", owner, message.Type, getParty(message.Peer))
		}
	case msglog.KindMaterial:
		s.visitMaterial(&record.Material, owner)
	case msglog.KindWitnessedSend:
		s.visitMaterial(&record.Material, new(getParty(record.Sender)))
	case msglog.KindPromise, msglog.KindConfirmation, msglog.KindInstall:
		s.visitEpochEvent(record.Kind, &record.Epoch)
	case msglog.KindRepairCommit:
		s.visitCommit(&record.RepairCommit)
	case msglog.KindCheckpoint:
		if s.state.setSignatureTime(record.Checkpoint.Seal); owner.isNode() {
			s.addCheckpoint(&checkpoint{owner: *owner, position: record.Checkpoint.Position})
		}
	case msglog.KindReplicatedCheckpoint:
		s.addCheckpoint(&checkpoint{owner: getParty(record.CheckpointOwner), position: record.Checkpoint.Position, replicatedAt: s.state.EndedAt})
	case msglog.KindErasure:
		if s.round != nil && owner.isNode() {
			s.erasure = erasure{*owner, s.state.EndedAt}
			s.addFact(factKey(record.ErasedWriteID), kindErasure, &s.erasure)
		}
	case msglog.KindAnnouncedLife:
		s.visitAnnouncedLife(getParty(record.Sender), record.AnnouncedChain)
	case msglog.KindAnnouncedEpoch:
		s.visitAnnouncedEpoch(record.AnnouncedEpoch)
	case msglog.KindRemoval:
		s.state.RemovedAt = cmp.Or(s.state.RemovedAt, s.state.EndedAt)
	case msglog.KindOmission:
		s.counts.OmittedRecordCount += int64(record.OmittedCount)
	default:
	}
}

func (s *scanner) addCheckpoint(signed *checkpoint) {
	s.addFact(hashMessage(&signed.position), kindCheckpoint, signed)
}

func (s *scanner) isInGroup(peer *identity.Peer) bool {
	return s.state.Owner.isNode() && peer.Role == identity.RoleNode && peer.Node.Group == s.state.Owner.Node.Group
}

func (a *auditor) isClusterNode(peer *party) bool {
	return peer.isNode() && a.options.Map.HasGroup(peer.Node.Group)
}

// visitMaterial takes a record of owner, which may be in the log of a witness.
func (s *scanner) visitMaterial(material *msglog.Material, owner *party) {
	if material.IsAbbreviated && s.path == nil {
		s.counts.ClientShareCount++
		return
	}
	t := &s.transfer
	*t = transfer{
		item: item{material.Stripe, material.Slot}, key: material.Key, sender: getParty(material.Peer),
		receiver: *owner, purpose: material.Purpose,
		evidence: evidenceReceived, digest: material.Digest, unixMicroseconds: s.state.EndedAt,
	}
	if material.IsSent {
		t.sender, t.receiver, t.evidence = t.receiver, t.sender, evidenceSent
	} else if material.IsRecovered {
		t.evidence |= evidenceRecovered
	}
	if s.record.Kind == msglog.KindWitnessedSend {
		t.evidence |= evidenceWitnessed
	}
	if s.round != nil && material.IsSent && !owner.isNode() {
		if material.Sequence != 0 {
			t.evidence |= evidenceContinued
		} else if s.state.IsFirstRead && material.Purpose == msglog.PurposeStore {
			t.evidence |= evidenceFirstRead
		}
	}
	s.markGroupAsUsed(&t.sender)
	s.markGroupAsUsed(&t.receiver)
	switch {
	case t.purpose == msglog.PurposeRead && s.admitReader(t.receiver.Role, material.KeyClass):
		s.counts.ClientShareCount++
		s.path.addRead(material, t)
		return
	case t.purpose == msglog.PurposeReadTerm && material.ReaderRole == identity.RoleNode && material.IsSent && !t.receiver.isNode():
		s.checkRelocationTerm(material)
		return
	case !s.isClusterNode(&t.receiver) || t.sender.isNode() && !s.isClusterNode(&t.sender):
		if s.round != nil && t.receiver.isNode() {
			s.round.hasUnknownGroup.Store(true)
		}
		s.addViolation(ClaimSecrecy, "%v sent material of write %x to %v; expected nodes of the cluster map, or a client's read", t.sender, material.WriteID, t.receiver)
		return
	case t.purpose == msglog.PurposeReadTerm:
		s.checkReadTerm(material)
		return
	case t.purpose == msglog.PurposeRepair:
		s.checkRepairContribution(material)
	case t.purpose == msglog.PurposeRefresh:
		s.addPreviousItem(material)
	case t.purpose == msglog.PurposeStore && t.sender.Role == identity.RoleOperator && !material.IsSent &&
		material.KeyClass != msglog.KeyClassOther:
		s.updateReport(func(*Report) { s.Operators.WrittenKeys[t.key] = true })
	}
	if t.purpose.IsContribution() {
		s.addContribution(material)
	} else {
		s.addFact(factKey(material.WriteID), kindTransfer, t)
	}
}

func (s *scanner) checkRepairContribution(material *msglog.Material) {
	t, spec := &s.transfer, &material.Repair
	if !s.isInGroup(&material.Peer) {
		s.addViolation(ClaimRepairLocality, "%v sent a repair contribution of write %x to %v", t.sender, material.WriteID, t.receiver)
	}
	// A target may log a contribution after its epoch has ended. It then stores no sum.
	if material.IsSent {
		s.checkRepairEpoch(spec, "contributed to")
	}
}

func (s *scanner) visitCommit(record *msglog.RepairCommit) {
	spec := &record.Spec
	s.checkRepairEpoch(spec, "stored")
	stored := &commit{
		item: item{uint8(spec.Stripe), spec.TargetSlot}, target: s.state.Owner, specDigest: hashMessage(spec),
		digest: record.Digest, unixMicroseconds: s.state.EndedAt,
	}
	for _, helper := range spec.Helpers {
		stored.helpers = stored.helpers.Add(helper.Member)
	}
	// With fewer helpers, a later active epoch need not contain any participant.
	if stored.helpers&^record.Confirmed != 0 || spec.Validate() != nil || spec.Target.Member != stored.target.Node.Member {
		s.addViolation(ClaimRepairEpoch, "%v stored a repair of write %x that is invalid, or whose helpers did not all reconfirm epoch %v", stored.target, spec.WriteID, spec.Epoch)
	}
	if stored.target.isNode() {
		s.addFact(factKey(spec.WriteID), kindCommit, stored)
	}
}

// epochTracker follows the epoch events of one chain.
type epochTracker struct {
	// IsUnknown is true from a hole in the chain until the next promise.
	IsUnknown bool
	// Promised is the last promise, and Confirmed holds the members that confirmed
	// KeyFingerprint in its epoch.
	Promised       msglog.EpochEvent
	Confirmed      placement.MemberSet
	KeyFingerprint [8]byte
	// Installed is the last installation. It is current until the next promise.
	Installed msglog.EpochEvent
	IsCurrent bool
}

func (s *scanner) visitEpochEvent(kind msglog.Kind, event *msglog.EpochEvent) {
	tracker, owner := &s.state.Epochs, s.state.Owner
	isPromised := event.Epoch == tracker.Promised.Epoch && event.Members == tracker.Promised.Members && event.Incarnations == tracker.Promised.Incarnations
	derived := &epochKey{group: owner.Node.Group, event: *event}
	switch kind {
	case msglog.KindPromise:
		if event.Epoch.Number <= tracker.Promised.Epoch.Number {
			s.addViolation(ClaimRepairEpoch, "%v promised epoch %v after epoch %v", owner, event.Epoch, tracker.Promised.Epoch)
		}
		s.closeEpoch(&owner, tracker.Promised.Epoch, s.state.EndedAt)
		*tracker = epochTracker{Promised: *event, Installed: tracker.Installed}
		return
	case msglog.KindConfirmation:
		if isPromised && (tracker.Confirmed == 0 || tracker.KeyFingerprint == event.KeyFingerprint) {
			tracker.Confirmed, tracker.KeyFingerprint = tracker.Confirmed.Add(event.Member), event.KeyFingerprint
		}
		if event.Member != owner.Node.Member {
			return
		}
	default:
		if isConfirmed := isPromised && tracker.Confirmed == event.Members && tracker.KeyFingerprint == event.KeyFingerprint; !isConfirmed && !tracker.IsUnknown {
			s.addViolation(ClaimKeyConfirmation, "%v installed epoch %v of %d members with %d matching confirmations", owner, event.Epoch, event.Members.Count(), tracker.Confirmed.Count())
		}
		derived.isInstalled, derived.isMerge = true, tracker.Installed.Members != 0 && event.Members&^tracker.Installed.Members != 0
		tracker.Installed, tracker.IsCurrent = *event, true
		claim := installation{*event, s.state.EndedAt}
		claim.Event.Member = owner.Node.Member
		s.addInstallation(owner.Node.Group, claim, false)
	}
	s.addFact(hashMessage(&epochName{derived.group, event.Epoch}), kindEpochKey, derived)
}

// addIncarnation keeps the earliest instant at which a record names an incarnation.
func (a *auditor) addIncarnation(named party, instant uint64) {
	if namedAt, isNamed := a.Incarnations[named]; !isNamed || instant < namedAt {
		a.Incarnations[named] = instant
	}
}

// checkRepairEpoch requires that the chain's owner is in the active epoch of spec,
// with all participants of spec.
func (s *scanner) checkRepairEpoch(spec *sharing.RepairSpec, action string) {
	tracker := &s.state.Epochs
	installed := &tracker.Installed
	isMember := func(participant sharing.Participant) bool {
		return installed.Members.Contains(participant.Member) && installed.Incarnations[participant.Member] == participant.Incarnation
	}
	isValid := tracker.IsCurrent && installed.Epoch == spec.Epoch && installed.Members.Count() >= placement.MinActiveMemberCount && isMember(spec.Target)
	for _, helper := range spec.Helpers {
		isValid = isValid && isMember(helper.Participant)
	}
	switch {
	case isValid || tracker.IsUnknown:
	case spec.Epoch == tracker.Promised.Epoch && !tracker.IsCurrent:
		s.addViolation(ClaimKeyConfirmation, "%v %s a repair of write %x before all members had confirmed epoch %v", s.state.Owner, action, spec.WriteID, spec.Epoch)
	default:
		s.addViolation(ClaimRepairEpoch, "%v %s a repair of write %x in epoch %v, which was not its active epoch with these participants; its last promise was epoch %v",
			s.state.Owner, action, spec.WriteID, spec.Epoch, tracker.Promised.Epoch)
	}
}
