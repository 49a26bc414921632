package sim

import (
	"math"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

const (
	// firstLiarSeed is the first of the seeds in which one member of each group lies. The scenario
	// of each is that of its offset.
	firstLiarSeed = 2 * firstDeletionSeed

	counterLies             counter = "false replies"
	counterFalseRequests    counter = "false maintenance requests"
	counterReplayedCommands counter = "commands that a relay replayed"
	counterDetectedLies     counter = "reports of false evidence"
)

func TestLyingNodes(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstLiarSeed, 40, counterLies, counterFalseRequests, counterReplayedCommands, counterDetectedLies, counterLiarSlots)
	checkSeeds(t, firstLiarSeed+firstMoveSeed, 20, counterLies, counterInheritances)
}

// A liar keeps an honest replica, and falsifies its messages throughout the run. It never denies
// a vote, because random partitions exceed the bound for that in docs/reference/threat-model.md; see denial_test.go.

func (w *world) selectLiars() {
	for group := 0; group < len(w.clusterMap.Groups) && w.hasLiars(); group++ {
		liar := w.listMachines(placement.GroupID(group), w.drawMembers(1))[0]
		w.liars |= 1 << liar.host
		w.logEvent("%v lies", liar.id)
		w.scheduleFalseRequest(liar)
		w.scheduleFalseDemand(liar)
	}
}

// reportFalseEvidence requires that only liars are accused.
func (w *world) reportFalseEvidence(accused placement.NodeID) {
	w.counters[counterDetectedLies]++
	if !w.liars.containsHost(getHost(accused)) {
		w.checker.reportViolation(errFalseAccusation, "node %v", accused)
	}
}

// forgeProposal returns a deletion or an earlier version of path, under a ballot that is at least
// floor and below ceiling, with a signature that was valid for another proposal.
func (w *world) forgeProposal(path *pathRecord, floor register.Ballot, ceiling register.Timestamp) register.Proposal {
	forged := register.Proposal{Ballot: floor, State: path.chosen.State}
	if earlier := path.versions[forged.State.Version-1]; len(earlier) > 0 && w.drawEvent(0.5) {
		forged.State = earlier[0].State
	} else {
		forged.State.Value = register.Value{Version: forged.State.Version + 1, DeletedAt: 1}
	}
	if ceiling > floor.Time+1 && w.drawEvent(0.8) {
		forged.Ballot.Time += 1 + register.Timestamp(w.random.Uint64N(uint64(ceiling-floor.Time-1)))
	}
	if w.drawEvent(0.5) {
		forged.Signature, _ = hashAuthenticator{}.SignMessage(nil)
	}
	return forged
}

// falsifyReply returns the reply that the target of x sends in place of honest.
func (w *world) falsifyReply(x *exchange, honest codec.Message) codec.Message {
	if reply, isRead := honest.(*register.ReadReply); isRead && w.deniers.containsHost(getHost(x.target)) {
		return &register.ReadReply{Voter: reply.Voter, Role: reply.Role, IsReady: reply.IsReady}
	}
	if !w.liars.containsHost(getHost(x.target)) || w.drawEvent(0.3) {
		return honest
	}
	w.counters[counterLies]++
	w.falsifySuspension(honest)
	const lead = 1_000_000
	switch reply := honest.(type) {
	case *register.Vote:
		return w.falsifyVote(x, *reply)
	case *register.ReadReply:
		path := decodeRequest[register.ReadRequest](x).Path
		if path == "" {
			return honest // The request is a probe.
		}
		if reply.History != nil && w.drawEvent(0.5) {
			return forgeHistory(reply)
		}
		forged := w.forgeProposal(w.findPath(path), reply.Floor, reply.Floor.Time+lead)
		changed := &register.ReadReply{Voter: reply.Voter, Role: reply.Role, IsReady: reply.IsReady, Floor: forged.Ballot, Shares: reply.Shares}
		if w.drawEvent(0.5) {
			changed.CommittedBallot, changed.Committed = forged.Ballot, forged.State.Value
		} else {
			changed.Accepted, changed.Certificate = &forged, []byte(clientCertificate)
		}
		return changed
	case *register.ItemReport:
		key := decodeRequest[register.ItemCheckRequest](x).Key
		position := placement.GetPositions(key, x.target.Group).FindPosition(x.target.Member)
		claimed := sharing.SlotSet(0).Add(sharing.Slot(position % placement.SlotsPerStripe))
		return &register.ItemReport{Epoch: reply.Epoch, Slots: claimed}
	case *register.SubmitReply:
		changed := *reply
		changed.Outcome = register.Outcome{Status: drawElement(w, []register.Status{register.StatusApplied, register.StatusUnavailable, register.StatusFenced})}
		changed.Value = register.Value{Version: 1, DeletedAt: 1}
		return &changed
	case *catchup.CompareReply:
		changed := *reply
		changed.HasRecoveredGroup, changed.InheritedVersion = true, math.MaxUint32
		changed.Generations = make([]uint64, len(reply.Generations))
		for group, generation := range reply.Generations {
			if changed.Generations[group] = generation; group != int(x.target.Group) {
				changed.Generations[group] += 1 << 40
			}
		}
		return &changed
	case *catchup.FetchReply:
		changed := &catchup.FetchReply{Life: reply.Life, BucketCount: reply.BucketCount, Next: reply.Next, Certificates: reply.Certificates}
		for _, encoding := range reply.Records {
			var record register.Record
			decodeMessage(encoding, &record)
			if floor := record.GetFloor(); record.IsSettled() && w.drawEvent(0.5) {
				record.Committed = w.forgeProposal(w.findPath(record.Path), floor, floor.Time+lead)
			} else if record.IsSettled() {
				record.Accepted = new(w.forgeProposal(w.findPath(record.Path), floor, floor.Time+lead))
				record.PinnedPromise.Time = floor.Time + 365*24*3600*lead
			}
			changed.Records = append(changed.Records, codec.Encode(&record))
		}
		return changed
	case *register.VoteQueryReply:
		return w.forgeLaterCommits(x)
	case *repair.HandoffComparisonReply:
		return w.forgeHandoffDigests(reply)
	case *catchup.ConfirmReply:
		changed, support := &catchup.ConfirmReply{}, drawElement(w, []catchup.Support{catchup.SupportNone, catchup.SupportCommitted})
		for range reply.Supports {
			changed.Supports = append(changed.Supports, support)
		}
		return changed
	default:
		return honest
	}
}

func (w *world) falsifyVote(x *exchange, vote register.Vote) *register.Vote {
	vote.Progress = register.Progress{Version: math.MaxUint32, Fence: math.MaxInt64, AbandonedBirth: math.MaxInt64}
	switch w.random.IntN(4) {
	case 0:
		vote.Generations[w.random.IntN(placement.StripeCount)] = math.MaxUint64
	case 1:
		vote.IsGranted, vote.Floor = false, register.Ballot{Time: math.MaxInt64}
	default:
		if vote.Latest != nil {
			var path string
			_ = codec.Decode(x.body, pathPrefix{&path}) // A prepare and a store continue after the path.
			vote.Latest, vote.Certificate = new(w.forgeProposal(w.findPath(path), vote.Latest.Ballot, vote.Floor.Time)), []byte(clientCertificate)
		}
	}
	return &vote
}

type pathPrefix struct{ path *string }

func (p pathPrefix) Code(c *codec.Codec) { c.String(p.path) }

// replaySubmission has a lying relay pass request to a worker again, much later.
func (w *world) replaySubmission(n *node, request *register.SubmitRequest) {
	if w.liars.containsHost(n.host) && w.now < w.faultPeriod {
		w.counters[counterReplayedCommands]++
		n.scheduleEvent(w.drawLogDuration(time.Millisecond, 5*time.Second), func() {
			n.broker.SubmitTask(request, 0, func(*register.SubmitReply) {})
		})
	}
}

// scheduleFalseRequest has liar ask its worker, throughout the faults, for harmful commands.
func (w *world) scheduleFalseRequest(liar *machine) {
	w.scheduleEvent(w.drawDuration(2*time.Second), func() {
		if w.now >= w.faultPeriod {
			return
		}
		w.scheduleFalseRequest(liar)
		if !liar.isRunning() {
			return
		}
		path := drawElement(w, w.paths)
		value, stripe := &path.chosen.State.Value, uint8(w.random.IntN(placement.StripeCount))
		request := &register.SubmitRequest{Path: path.name, Command: drawElement(w, []register.Command{
			{Kind: register.CommandDelete, Birth: w.highestTimestamp},
			{Kind: register.CommandFence, Birth: math.MaxInt64, IssuedAt: math.MaxInt64},
			{Kind: register.CommandMove, WriteID: value.WriteID, Locations: value.Locations, Stripe: stripe},
			value.NewExpiry(math.MaxInt64), value.NewHandoffEnd(stripe),
		})}
		if w.drawEvent(0.3) {
			request.Certificate = []byte(clientCertificate)
		}
		w.counters[counterFalseRequests]++
		liar.life.broker.SubmitTask(request, math.MaxInt64, func(*register.SubmitReply) {})
	})
}
