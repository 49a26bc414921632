package repair

import (
	"context"
	"slices"
	"sync/atomic"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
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
		section.SectionSummary.Code(c)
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
				replies[index].sections = append(replies[index].sections, surveyedSection{uint16(sectionIndex), section})
			}
		}
	})
	return replies, nil
}

// Survey is the set of sections that all 10 members report as needing no work. A nil
// Survey is empty.
type Survey struct {
	// completeSections has a bit for each section of each bucket.
	completeSections [replica.BucketCount]uint16
}

// TakeSurvey compares the members' summaries, and returns the bytes that this moved.
// The survey is nil if a member is outside view.
func (a *Agent) TakeSurvey(ctx context.Context, view *View) (survey *Survey, byteCount int) {
	if view.Members != placement.AllMembers {
		return nil, 0
	}
	s, survey := session{Agent: a, view: view, wireBytes: new(atomic.Int64)}, new(Survey)
	var requests []surveyRequest
	s.runEach(placement.RangeCount, func(index int) {
		if a.Replica.HasRecords(placement.RangeIndex(index)) {
			requests = append(requests, surveyRequest{placement.RangeIndex(index)})
		}
	})
	for batch := range slices.Chunk(requests, surveyBatchSize) {
		replies, answered := callMembers[surveyReply](ctx, s, protocol.TypeSurvey, view.Members, func(placement.MemberIndex) []surveyRequest { return batch })
		if answered != placement.AllMembers {
			break
		}
		s.runEach(len(batch), func(index int) {
			var summaries [placement.GroupSize]replica.RangeSummary
			for member := range summaries {
				summaries[member] = replies[member][index].getSummary()
			}
			survey.addRange(batch[index].index, &summaries)
		})
	}
	return survey, int(s.wireBytes.Load())
}

func (s *Survey) addRange(index placement.RangeIndex, summaries *[placement.GroupSize]replica.RangeSummary) {
	buckets := s.completeSections[int(index)*replica.BucketsPerRange:]
	for section := range replica.SectionsPerRange {
		isComplete := true
		for member := range summaries {
			isComplete = isComplete && summaries[member][section] == replica.SectionSummary{Bindings: summaries[0][section].Bindings}
		}
		if isComplete {
			buckets[section/replica.SectionsPerBucket] |= 1 << (section % replica.SectionsPerBucket)
		}
	}
}

// ListKeysToInspect returns the keys in bucket that this member owns in view, other
// than those that survey reports as complete.
func (a *Agent) ListKeysToInspect(view *View, survey *Survey, bucket replica.Bucket) []placement.KeyID {
	var completeSections uint16
	if survey != nil {
		completeSections = survey.completeSections[bucket]
	}
	if completeSections == 1<<replica.SectionsPerBucket-1 {
		return nil
	}
	return slices.DeleteFunc(a.Replica.ListKeys(bucket), func(key placement.KeyID) bool {
		if completeSections>>(replica.GetSectionInRange(key)%replica.SectionsPerBucket)&1 != 0 {
			return true
		}
		positions := placement.GetPositions(key, a.Self.Group)
		return GetOwner(&positions, view.Members) != a.Self.Member
	})
}
