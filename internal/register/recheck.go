package register

import (
	"time"

	"sharevault/internal/placement"
)

// minRecheckGain is the least difference of round trips that justifies a recheck.
const minRecheckGain = 2 * time.Millisecond

// recheck asks the share holders of the two nearest groups a second time, so late
// that their replies arrive with those of the third group. If that group reports a
// proposal which the first replies lacked, the read then has the votes and shares
// for it without another round trip. See journal/contended-reads.md.
type recheck struct {
	// request is nil until the recheck is scheduled. It identifies the replies.
	request *ReadRequest
	// steps holds the groups that are yet to be asked, earliest first.
	steps        []recheckStep
	pendingCount int
}

type recheckStep struct {
	source *sourceGroup
	sendAt time.Duration
}

// scheduleSteps plans calls whose replies arrive at the elapsed time dueAt.
func (r *recheck) scheduleSteps(sources *shareSources, dueAt time.Duration) {
	r.request = sources.newRequest(nil)
	groups := sources.listGroups(nil)
	for _, source := range [...]*sourceGroup{groups[1], groups[0]} {
		if groups[2].roundTrip-source.roundTrip >= minRecheckGain {
			r.steps = append(r.steps, recheckStep{source: source, sendAt: dueAt - source.roundTrip})
		}
	}
}

// sendNextStep must not be called while steps is empty.
func (r *recheck) sendNextStep(environment Environment) {
	source := r.steps[0].source
	r.steps = r.steps[1:]
	for member := range (source.positions.GetShareMembers() & source.getUsableVoters()).All() {
		r.pendingCount++
		environment.Send(placement.NodeID{Group: source.group, Member: member}, r.request)
	}
}

func (r *recheck) isActive() bool { return len(r.steps) > 0 || r.pendingCount > 0 }
