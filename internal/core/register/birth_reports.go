package register

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// birthReportLifetime exceeds the interval at which the holders of an abandoned item ask for a fence.
	birthReportLifetime = time.Minute
	// maxBirthReportCount bounds the reports of one node, which may lie.
	maxBirthReportCount = 1024
)

// BirthReports keeps the abandoned births in votes beyond the end of their ballots. A holder that answers
// after [fenceWait] has ended is then a witness in the next ballot, however slow it is. The zero value is
// empty. It is not safe for concurrent use.
type BirthReports struct {
	births map[placement.NodeID]map[placement.KeyID]Timestamp
	// groups holds the group of each node in births.
	groups map[placement.GroupID]bool
	// expiresAt is the monotonic time at which all reports are forgotten.
	expiresAt time.Duration
}

// AddReport records that node holds an abandoned item of key with birth. now is a monotonic time.
func (r *BirthReports) AddReport(node placement.NodeID, key placement.KeyID, birth Timestamp, now time.Duration) {
	if now >= r.expiresAt {
		r.births, r.expiresAt = map[placement.NodeID]map[placement.KeyID]Timestamp{}, now+birthReportLifetime
		r.groups = map[placement.GroupID]bool{}
	}
	if r.births[node] == nil {
		r.births[node], r.groups[node.Group] = map[placement.KeyID]Timestamp{}, true
	}
	if len(r.births[node]) < maxBirthReportCount {
		r.births[node][key] = birth
	}
}

// RaiseFenceLimit lets command, if it is a fence of the key of layout, reach each birth that two members of
// one group have reported. That may be a handoff group.
func (r *BirthReports) RaiseFenceLimit(layout *placement.Layout, command *Command) {
	if command.Kind != CommandFence {
		return
	}
	for group := range r.groups {
		var births GroupMaximum[Timestamp]
		for member := range placement.AllMembers.All() {
			births.AddReport(member, r.births[placement.NodeID{Group: group, Member: member}][layout.Key])
		}
		command.IssuedAt = max(command.IssuedAt, min(command.Birth, births.Witnessed))
	}
}
