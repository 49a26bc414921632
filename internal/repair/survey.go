package repair

import (
	"context"
	"slices"
	"sync/atomic"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
)

// surveyBatchSize is the number of key ranges in one request.
const surveyBatchSize = 64

// surveyRequest asks for the summary of one key range.
type surveyRequest struct{ index placement.RangeIndex }

func (r *surveyRequest) Code(c *codec.Codec) { codec.Index(c, &r.index, placement.RangeCount) }

// surveyReply lists the sections of a range whose summary is not zero.
type surveyReply struct{ sections []surveyedSection }

type surveyedSection struct {
	index uint16
	replica.SectionSummary
}

func (r *surveyReply) Code(c *codec.Codec) {
	codec.List(c, &r.sections, func(section *surveyedSection, c *codec.Codec) {
		codec.Index(c, &section.index, replica.SectionsPerRange)
		section.Code(c)
	})
}

func (r *surveyReply) getSummary() (summary replica.RangeSummary) {
	for _, section := range r.sections {
		summary[section.index] = section.SectionSummary
	}
	return summary
}

func (s session) serveSurvey(requests []surveyRequest) ([]surveyReply, error) {
	if len(requests) > surveyBatchSize {
		return nil, newBatchSizeError(len(requests), surveyBatchSize)
	}
	replies := make([]surveyReply, len(requests))
	s.runEach(len(requests), func(index int) {
		summary := s.Replica.GetRangeSummary(requests[index].index)
		for sectionIndex, section := range summary {
			if section != (replica.SectionSummary{}) {
				replies[index].sections = append(
					replies[index].sections,
					surveyedSection{uint16(sectionIndex), section},
				)
			}
		}
	})
	return replies, nil
}

// sectionSuspects holds the members to ask about the keys of one section of which they are homes or spares.
// Such a member has an irregular key in that role, or other bindings than this member.
type sectionSuspects struct{ homes, spares placement.MemberSet }

// Survey holds the suspects of each section. In a nil Survey, all are suspects.
type Survey struct {
	// suspects is nil for a range without a survey.
	suspects [placement.RangeCount]*[replica.SectionsPerRange]sectionSuspects
}

func (s *Survey) getSuspects(index placement.RangeIndex, section int) sectionSuspects {
	if s == nil || s.suspects[index] == nil {
		return sectionSuspects{placement.AllMembers, placement.AllMembers}
	}
	return s.suspects[index][section]
}

func (s *Survey) getKeySuspects(key placement.KeyID, positions *placement.Positions) placement.MemberSet {
	var spares placement.MemberSet
	for _, member := range positions[placement.SlotsPerStripe:] {
		spares = spares.Add(member)
	}
	suspects := s.getSuspects(key.GetRange(), replica.GetSectionInRange(key))
	return suspects.homes&^spares | suspects.spares&spares
}

// TakeSurvey compares the summaries of the members of view, and returns the bytes that
// this moved.
func (a *Agent) TakeSurvey(ctx context.Context, view *View) (survey *Survey, byteCount int) {
	s, survey := session{Agent: a, view: view, wireBytes: new(atomic.Int64)}, new(Survey)
	var requests []surveyRequest
	s.runEach(placement.RangeCount, func(index int) {
		if a.Replica.HasRecords(placement.RangeIndex(index)) {
			requests = append(requests, surveyRequest{placement.RangeIndex(index)})
		}
	})
	for batch := range slices.Chunk(requests, surveyBatchSize) {
		replies, answered := callMembers[surveyReply](
			ctx,
			s,
			protocol.TypeSurvey,
			view.Members,
			func(placement.MemberIndex) []surveyRequest { return batch },
		)
		if answered != view.Members {
			break
		}
		s.runEach(len(batch), func(index int) {
			suspects, own := new([replica.SectionsPerRange]sectionSuspects), replies[a.Self.Member][index].getSummary()
			for member := range answered.All() {
				for section, summary := range replies[member][index].getSummary() {
					hasOtherBindings := summary.Bindings != own[section].Bindings
					if hasOtherBindings || summary.AsHome != 0 {
						suspects[section].homes = suspects[section].homes.Add(member)
					}
					if hasOtherBindings || summary.AsSpare != 0 {
						suspects[section].spares = suspects[section].spares.Add(member)
					}
				}
			}
			survey.suspects[batch[index].index] = suspects
		})
	}
	return survey, int(s.wireBytes.Load())
}

// listKeysToInspect divides the keys in bucket that this member owns in view. A scan skips those
// without a suspect or an absent home. isListed is false if it skips the whole bucket, or owns none of it.
func (a *Agent) listKeysToInspect(
	view *View,
	survey *Survey,
	bucket replica.Bucket,
) (keys, skipped []placement.KeyID, isListed bool) {
	suspects := placement.AllMembers &^ view.Members
	for section := range replica.SectionsPerBucket {
		inSection := survey.getSuspects(
			placement.RangeIndex(bucket/replica.BucketsPerRange),
			int(bucket%replica.BucketsPerRange)*replica.SectionsPerBucket+section,
		)
		suspects |= inSection.homes | inSection.spares
	}
	if suspects == 0 {
		return nil, nil, false
	}
	isAbsent := func(member placement.MemberIndex) bool { return !view.Members.Contains(member) }
	keys = slices.DeleteFunc(a.Replica.ListKeys(bucket), func(key placement.KeyID) bool {
		positions := placement.GetPositions(key, a.Self.Group)
		if GetOwner(&positions, view.Members) != a.Self.Member {
			return true
		}
		isSkipped := survey.getKeySuspects(key, &positions) == 0 &&
			!slices.ContainsFunc(positions[:placement.SlotsPerStripe], isAbsent)
		if isSkipped {
			skipped = append(skipped, key)
		}
		return isSkipped
	})
	return keys, skipped, len(keys)+len(skipped) > 0
}

// chooseInventoryMembers returns the members to ask about a key. The others are assumed
// to have this member's bindings, and an item only as homes. If they do not, they refuse
// the binding or the order, and the next step asks them.
func (s session) chooseInventoryMembers(status *taskStatus) placement.MemberSet {
	if status.Stripe.IsHandoff || status.Stripe.WriterSpares != (register.SpareSlots{}) {
		return s.view.Members
	}
	return s.survey.getKeySuspects(status.Key, &status.Positions).Add(s.Self.Member) & s.view.Members
}
