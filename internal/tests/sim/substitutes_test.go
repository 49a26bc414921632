package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// In these scenarios each map that moves the first path meets the outage of two of its other groups. The even ones
	// have the goal "region", and the odd ones the goal "site".
	substituteSeedCount = 10_000
	firstSubstituteSeed = firstPairedMoveSeed - substituteSeedCount

	counterSubstitutedReads counter = "reads of a source's substitutes"
)

func TestReadsDuringAMoveWithoutTwoGroups(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstSubstituteSeed, 6, counterSubstitutedReads, counterInheritances)
}

func (o *runOptions) hasOutagesDuringInheritance() bool {
	return o.getScenario() >= firstSubstituteSeed && o.getScenario() < firstPairedMoveSeed
}

// interruptInheritance cuts off two groups that keep the first path in next. Its source or target may lose its disks.
func (w *world) interruptInheritance(next *placement.Map) {
	index := w.paths[0].key.GetRange()
	move, isMoving := next.FindMove(index)
	if !isMoving || !w.hasOutagesDuringInheritance() || w.now >= w.faultPeriod {
		return
	}
	primaries := next.Ranges[index]
	target, others := primaries[move.Stripe], slices.Delete(primaries[:], int(move.Stripe), int(move.Stripe)+1)
	w.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	delay, duration := w.drawLogDuration(time.Millisecond, time.Second), time.Second+w.drawDuration(2*time.Second)
	w.scheduleEvent(delay, func() { w.isolateSites(others[0], others[1], duration) })
	if w.drawEvent(0.3) {
		group := drawElement(w, []placement.GroupID{move.From, target})
		w.scheduleEvent(w.drawDuration(delay+duration), func() {
			if w.now < w.faultPeriod {
				w.loseDisks(w.listMachines(group, placement.AllMembers), w.drawDuration(10*time.Millisecond))
			}
		})
	}
}

// countSubstituteRequest records the coverage of a read that n receives.
func (n *node) countSubstituteRequest(request *register.ReadRequest) {
	clusterMap, index := n.liveMap.Get(), request.Key.GetRange()
	if move, _ := clusterMap.FindMove(index); move.From == n.identity.Group &&
		clusterMap.IsSubstitute(index, n.identity, n.replica.Life) {
		n.world.counters[counterSubstitutedReads]++
	}
}

// findStaleSubstitution returns the substitutes of the move of path under clusterMap that permit a read to return a
// version below the chosen one, or below one that a client has seen.
func (w *world) findStaleSubstitution(
	clusterMap *placement.Map, path *pathRecord, layout *placement.Layout,
) (substitution suspension.Substitution) {
	move, isMoving := clusterMap.FindMove(path.key.GetRange())
	if !isMoving {
		return substitution
	}
	probe := &register.ReadRequest{Key: path.key, WriteID: sharing.WriteID{1}}
	selectMembers := func(group placement.GroupID, isCounted func(*register.ReadReply) bool) (members placement.MemberSet) {
		for _, m := range w.listMachines(group, placement.AllMembers) {
			if m.life == nil {
				continue
			}
			if reply := m.life.replica.HandleRead(probe); reply.IsReady && reply.Role.IsSubstituteOf(layout) && isCounted(reply) {
				members = members.Add(m.id.Member)
			}
		}
		return members
	}
	substitution.Stripe = int(move.Stripe)
	substitution.Targets = selectMembers(layout.Primaries[move.Stripe], func(*register.ReadReply) bool { return true })
	substitution.Sources = selectMembers(move.From, func(reply *register.ReadReply) bool {
		return reply.GetReadFloor() == reply.CommittedBallot &&
			reply.Committed.Version < max(path.chosen.State.Version, path.knownVersion)
	})
	return substitution
}
