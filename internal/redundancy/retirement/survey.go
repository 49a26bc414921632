package retirement

import (
	"cmp"
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
)

// groupSurvey holds the last report of each member of a group, which is zero unless it was current.
type groupSurvey struct {
	reports [placement.GroupSize]Report
	// roundCount selects the member to ask.
	roundCount int
}

// fetchReport reports whether the report of node has changed.
func (g *groupSurvey) fetchReport(ctx context.Context, call CallFunc, node placement.NodeID) (isChanged bool) {
	var report Report
	if call.callWithTimeout(ctx, node, new(ReportRequest), &report) != nil || !report.IsCurrent {
		report = Report{}
	}
	isChanged, g.reports[node.Member] = report != g.reports[node.Member], report
	return isChanged
}

// updateReports asks one member in turn, and all if its report has changed.
func (g *groupSurvey) updateReports(ctx context.Context, call CallFunc, group placement.GroupID) {
	node := placement.NodeID{Group: group, Member: placement.MemberIndex(g.roundCount % placement.GroupSize)}
	if g.roundCount++; g.roundCount == 1 || g.fetchReport(ctx, call, node) {
		rpc.RunAll(placement.GroupSize, func(member int) {
			g.fetchReport(ctx, call, placement.NodeID{Group: group, Member: placement.MemberIndex(member)})
		})
	}
}

func (g *groupSurvey) getReporters() (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if g.reports[member].IsCurrent {
			members = members.Add(member)
		}
	}
	return members
}

// combineReports takes medians, which one liar cannot move past an honest value. Without
// a majority of an active epoch, the state is unknown.
func (g *groupSurvey) combineReports() (combined GroupState) {
	if g.getReporters().Count() <= placement.MinActiveMemberCount/2 {
		return GroupState{}
	}
	for member := range combined {
		var states []MemberState
		deadCount := 0
		for reporter := range g.getReporters().All() {
			if states = append(states, g.reports[reporter].Members[member]); states[len(states)-1].IsDead {
				deadCount++
			}
		}
		combined[member] = MemberState{
			Incarnation:   computeMedian(states, func(s MemberState) placement.Incarnation { return s.Incarnation }),
			DiskCreatedAt: computeMedian(states, func(s MemberState) register.Timestamp { return s.DiskCreatedAt }),
			RetiredAt:     computeMedian(states, func(s MemberState) register.Timestamp { return s.RetiredAt }),
			IsDead:        2*deadCount >= len(states),
		}
		// Replaced observers lack the history, so two witnesses suffice. A high value only hastens a refresh.
		slices.SortFunc(states, func(a, b MemberState) int { return cmp.Compare(b.ExpiredAt, a.ExpiredAt) })
		combined[member].ExpiredAt = states[register.WitnessCount-1].ExpiredAt
	}
	return combined
}

// computeMedian returns the higher of two middle values. It reorders states.
func computeMedian[T cmp.Ordered](states []MemberState, getField func(MemberState) T) T {
	slices.SortFunc(states, func(a, b MemberState) int { return cmp.Compare(getField(a), getField(b)) })
	return getField(states[len(states)/2])
}

// Survey collects the reports of all groups. The zero value has none.
type Survey struct{ groups []groupSurvey }

// listRepairingGroups returns the groups in which more members report a repair than can lie.
func (s *Survey) listRepairingGroups() (groups []placement.GroupID) {
	for group := range s.groups {
		reporterCount := 0
		for member := range s.groups[group].reports {
			if s.groups[group].reports[member].IsRepairing {
				reporterCount++
			}
		}
		if reporterCount >= register.WitnessCount {
			groups = append(groups, placement.GroupID(group))
		}
	}
	return groups
}

// FetchTable updates s, at the cost of one call for each group in which nothing has changed. A group is
// unknown in the result if it is removed, or if fewer than 4 of its members are current.
func (s *Survey) FetchTable(ctx context.Context, call CallFunc, clusterMap *placement.Map) Table {
	s.groups = append(s.groups, make([]groupSurvey, max(len(clusterMap.Groups)-len(s.groups), 0))...)
	table := make(Table, len(clusterMap.Groups))
	rpc.RunAll(len(table), func(index int) {
		if group := placement.GroupID(index); !clusterMap.IsRemoved(group) {
			s.groups[group].updateReports(ctx, call, group)
			table[group] = s.groups[group].combineReports()
		}
	})
	expiredBefore := getExpiryLimit()
	for group := range table {
		for member := range table[group] {
			state := &table[group][member]
			if state.RetiredAt < expiredBefore {
				state.ExpiredAt = state.RetiredAt
			} else if state.ExpiredAt >= expiredBefore {
				state.ExpiredAt = 0 // The clocks of its witnesses are ahead.
			}
		}
	}
	return table
}
