package register

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// Confirmer is a group that can confirm a term. See [suspension.Evidence].
type Confirmer struct {
	Group placement.GroupID
	// Members has one more member than a confirmation needs, if that many are available.
	Members   placement.MemberSet
	RoundTrip time.Duration
}

// confirmationCall is the progress of one read at one [Confirmer].
type confirmationCall struct {
	group                     placement.GroupID
	pendingCount, answerCount int
	isOverdue                 bool
}

// isExpected reports whether the group has answered or may still answer in time.
func (c *confirmationCall) isExpected() bool {
	return c.answerCount >= placement.AcceptMemberCount ||
		!c.isOverdue && c.answerCount+c.pendingCount >= placement.AcceptMemberCount
}

var confirmRequest = new(suspension.ConfirmRequest)

// askThirdSite asks the nearest further sites until the read expects reports from 3 sites of 2 regions. It does
// nothing unless reads need a confirmation, or if the expected voters need none.
func (r *Reader) askThirdSite() {
	clusterMap := r.sources.clusterMap
	if clusterMap.SurvivalGoal != placement.GoalRegion && !r.evidence.terms.IsArmed() {
		return
	}
	var sites placement.SiteSet
	var stripes placement.StripeSet
	region, hasTwoRegions := "", false
	addGroup := func(group placement.GroupID) {
		hasTwoRegions = hasTwoRegions || sites != 0 && clusterMap.GetRegion(group) != region
		sites, region = sites.Add(clusterMap.GetSite(group)), clusterMap.GetRegion(group)
	}
	for stripe := range r.sources.primaries {
		if source := &r.sources.primaries[stripe]; source.getExpectedVoters().Count() >= placement.AcceptMemberCount {
			stripes |= 1 << stripe
			addGroup(source.group)
		}
	}
	if stripes.Count() != placement.AcceptGroupCount {
		return
	}
	for index := range r.confirmations {
		if call := &r.confirmations[index]; call.isExpected() {
			addGroup(call.group)
		}
	}
	if hasTwoRegions && sites.Count() >= suspension.ConfirmingSiteCount {
		return
	}
	for _, confirmer := range r.environment.ListConfirmers() {
		group := confirmer.Group
		if clusterMap.HasGroup(group) && !sites.Contains(clusterMap.GetSite(group)) &&
			(hasTwoRegions || clusterMap.GetRegion(group) != region) && r.findConfirmation(group) == nil {
			r.askConfirmer(&confirmer)
			return
		}
	}
}

func (r *Reader) askConfirmer(confirmer *Confirmer) {
	call := r.findConfirmation(confirmer.Group)
	if call == nil {
		r.confirmations = append(r.confirmations, confirmationCall{group: confirmer.Group})
		call = &r.confirmations[len(r.confirmations)-1]
	}
	call.pendingCount += confirmer.Members.Count()
	for member := range confirmer.Members.All() {
		r.environment.Send(placement.NodeID{Group: confirmer.Group, Member: member}, confirmRequest)
	}
	r.sources.longestReplyTime = max(r.sources.longestReplyTime, confirmer.RoundTrip)
}

// askAllConfirmers replaces the reports of each site, which may have been overtaken by a later term.
func (r *Reader) askAllConfirmers() {
	if !r.evidence.terms.IsArmed() {
		return
	}
	for _, confirmer := range r.environment.ListConfirmers() {
		if call := r.findConfirmation(confirmer.Group); r.sources.clusterMap.HasGroup(confirmer.Group) &&
			(call == nil || call.pendingCount < confirmer.Members.Count()) {
			r.askConfirmer(&confirmer)
		}
	}
}

func (r *Reader) findConfirmation(group placement.GroupID) *confirmationCall {
	for index := range r.confirmations {
		if r.confirmations[index].group == group {
			return &r.confirmations[index]
		}
	}
	return nil
}

// handleConfirmation records the reply of node, which is nil if the call failed.
func (r *Reader) handleConfirmation(node placement.NodeID, reply codec.Message) {
	call := r.findConfirmation(node.Group)
	call.pendingCount--
	report, _ := reply.(*suspension.Report)
	if report == nil {
		return
	}
	call.answerCount++
	// The report of a voter belongs to its vote.
	if !r.evidence.hasReport(node) {
		r.evidence.terms.SetReport(r.sources.clusterMap, node, *report)
	}
}

func (r *Reader) awaitsConfirmation() bool {
	for index := range r.confirmations {
		if call := &r.confirmations[index]; call.isExpected() && call.answerCount < placement.AcceptMemberCount {
			return true
		}
	}
	return false
}

func (r *Reader) markConfirmationsOverdue() {
	for index := range r.confirmations {
		r.confirmations[index].isOverdue = true
	}
}
