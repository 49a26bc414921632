package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

const (
	// In lostNoticeSeedCount scenarios from firstLostNoticeSeed, one of 5 sites is cut off and commit notices
	// are dropped, until no other site keeps an obsolete item.
	firstLostNoticeSeed = 300_000
	lostNoticeSeedCount = 100_000

	// outageTimeout exceeds each test, which ends its own outage.
	outageTimeout = 24 * time.Hour
	// recoveryTimeout exceeds each catch-up that is possible during the outage.
	recoveryTimeout = 20 * time.Second

	counterDroppedNotices counter = "dropped commit notices"
	counterCheckedOutages counter = "outages during which all erasures were required"
	counterCommitQueries  counter = "queries for later commits"
	counterForgedCommits  counter = "forged replies to a query for later commits"
)

func TestLostNotices(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstLostNoticeSeed, 4, counterDroppedNotices, counterCheckedOutages, counterCommitQueries)
	checkSeeds(t, firstHistoryLiarSeed+firstLostNoticeSeed, 4, counterForgedCommits)
}

func (o *runOptions) hasLostNotices() bool {
	return o.getScenario() >= firstLostNoticeSeed && o.getScenario() < firstLostNoticeSeed+lostNoticeSeedCount
}

// isDroppedNotice reports whether the network drops x, whatever the faults of its link.
func (w *world) isDroppedNotice(x *exchange) bool {
	isDropped := x.messageType == protocol.TypeCommit && w.drawEvent(w.noticeLossRate)
	if isDropped {
		w.counters[counterDroppedNotices]++
	}
	return isDropped
}

// cutOffGroup separates the nodes of group from all other hosts, until its result is called.
func (w *world) cutOffGroup(group placement.GroupID) (endOutage func()) {
	hosts := getHosts(group, placement.AllMembers)
	faults := []*linkFault{{senders: hosts, receivers: ^hosts}, {senders: ^hosts, receivers: hosts}}
	w.addLinkFaults(outageTimeout, faults...)
	return func() {
		w.faults = slices.DeleteFunc(w.faults, func(fault *linkFault) bool { return slices.Contains(faults, fault) })
		w.handleLinkChange()
	}
}

// startNoticeLoss starts the faults of a scenario with lost notices. Its result checks the erasures, and ends them.
func (w *world) startNoticeLoss() (checkErasures func()) {
	group := w.clusterMap.GetPrimaries(w.paths[0].key)[w.random.IntN(placement.StripeCount)]
	endOutage := w.cutOffGroup(group)
	w.noticeLossRate = drawElement(w, []float64{0.9, 1, 1})
	return func() {
		w.runUntil(returnTimeout, func() bool { return !w.hasActiveOperation() })
		// A group that has restarted waits for the absent one. No ballot then decides the abandoned writes.
		isBlocked := func(m *machine) bool { return m.id.Group != group && (m.life == nil || !m.life.replica.IsReady()) }
		if w.runUntil(recoveryTimeout, func() bool { return !slices.ContainsFunc(w.machines, isBlocked) }); !slices.ContainsFunc(w.machines, isBlocked) {
			w.counters[counterCheckedOutages]++
			w.waitForConvergence(func() error { return w.findOrphanOutside(group) })
		}
		w.noticeLossRate = 0
		endOutage()
	}
}

// findOrphanOutside is [world.findOrphan] while absent is cut off. The item of a write whose successor has its
// stripe in that group stays, because nobody can verify that stripe.
func (w *world) findOrphanOutside(absent placement.GroupID) error {
	for _, m := range w.machines {
		for _, id := range m.disk.tables.listIDs(replica.TableItems) {
			write := w.checker.writes[sharing.WriteID(id)]
			state, item := &write.path.chosen.State, m.getItem(id)
			isUnverifiable := func(successor *register.Value) bool {
				return successor.Locations[item.Stripe].GetHolder() == absent || w.isSlotLost(successor, item)
			}
			if m.id.Group != absent && !state.HasWrite(write.id) &&
				!slices.ContainsFunc(slices.Collect(state.AllSuccessors(write.id, 0)), isUnverifiable) {
				return fmt.Errorf("node %v keeps an obsolete item of write %x of %s during the outage of group %d",
					m.id, id[:4], write.path.name, absent)
			}
		}
	}
	return nil
}

// forgeLaterCommits claims a later commit for each key of x.
func (w *world) forgeLaterCommits(x *exchange) *register.VoteQueryReply {
	w.counters[counterForgedCommits]++
	forged := new(register.VoteQueryReply)
	for _, known := range decodeRequest[repair.CommitQuery](x).Known {
		// The liars of all groups agree.
		proposal := &register.Proposal{
			Ballot: register.Ballot{Time: known.Ballot.Time + 1},
			State:  register.State{Value: register.Value{Version: 1, DeletedAt: 1}},
		}
		forged.Reports = append(forged.Reports, register.VoteReport{Proposal: proposal, IsCommitted: true})
	}
	return forged
}

// forgeHandoffDigests hides each difference, or claims one in each bucket.
func (w *world) forgeHandoffDigests(honest *repair.HandoffComparisonReply) *repair.HandoffComparisonReply {
	forged := &repair.HandoffComparisonReply{Ranges: make([]*replica.HandoffDigests, len(honest.Ranges))}
	for index := 0; index < len(forged.Ranges) && w.drawEvent(0.5); index++ {
		forged.Ranges[index] = new(replica.HandoffDigests)
	}
	return forged
}

// startPolledWorld is [startQuietWorld] with a latency on each link. A worker polls no node at a distance of 0.
func startPolledWorld() (*world, *placement.Layout) {
	w, layout := startQuietWorld(firstMoveSeed)
	for sender := range w.latencies {
		for receiver, latency := range w.latencies[sender] {
			w.latencies[sender][receiver] = max(latency, 100*time.Microsecond)
		}
	}
	return w, layout
}

// handoffScenario is a cluster with one liar in each group, in which one primary group of path is cut off.
type handoffScenario struct {
	*client
	t    *testing.T
	path *pathRecord
	// endOutage reconnects the primary group.
	endOutage func()
}

func (s *handoffScenario) runWrite(kind history.Kind) {
	var outcome history.Outcome
	s.runRequest(s.path, kind, defaultTimeout, func(result history.Outcome) { outcome = result })
	s.world.runUntil(2*defaultTimeout, func() bool { return outcome != "" })
	require.Equal(s.t, history.Succeeded, outcome, "outcome of a %s", kind)
}

// runPutWithoutHandoff exchanges the outages of the two groups for the time of a put.
func (s *handoffScenario) runPutWithoutHandoff() {
	w, location := s.world, s.path.chosen.State.Locations[3]
	endHandoffOutage := w.cutOffGroup(location.HandoffGroup)
	s.endOutage()
	w.runFor(5 * time.Second)
	s.runWrite(history.Put)
	w.cutOffGroup(location.PrimaryGroup)
	endHandoffOutage()
}

func (s *handoffScenario) runRefresh() {
	var outcome refresh.Outcome
	var err error
	s.startTask(func() {
		outcome, err = s.newDealer().RefreshPath(context.Background(), refresh.Target{Path: s.path.name})
	})
	s.world.runUntil(time.Minute, func() bool { return outcome != "" || err != nil })
	require.NoError(s.t, err)
	require.Equal(s.t, refresh.OutcomeRefreshed, outcome)
}

func (w *world) countItems(writeID sharing.WriteID) (itemCount int) {
	for _, m := range w.machines {
		if m.disk.Has(replica.TableItems, store.ID(writeID)) {
			itemCount++
		}
	}
	return itemCount
}

func TestHandoffGroupErasesAnEndedWriteWithoutANotice(t *testing.T) {
	t.Parallel()
	const itemCount, retention = placement.StripeCount * placement.SlotsPerStripe, 45 * time.Second
	runPut := func(s *handoffScenario) { s.runWrite(history.Put) }
	runDestroy := func(s *handoffScenario) { s.runWrite(history.Destroy) }
	for name, testCase := range map[string]struct {
		policy   register.Policy
		endWrite func(*handoffScenario)
		// isPutNoticeLost leaves the handoff group without a commit of the write.
		isPutNoticeLost, isWorkerless bool
	}{
		"destroy":                  {endWrite: runDestroy},
		"destroy without a worker": {endWrite: runDestroy, isWorkerless: true},
		"destroy of a put without a notice, without a worker": {
			endWrite: runDestroy, isPutNoticeLost: true, isWorkerless: true,
		},
		"eviction":                            {endWrite: runPut},
		"eviction by a put without a handoff": {endWrite: (*handoffScenario).runPutWithoutHandoff},
		"the same without the first notice, and without a worker": {
			endWrite: (*handoffScenario).runPutWithoutHandoff, isPutNoticeLost: true, isWorkerless: true,
		},
		"expiry": {
			policy: register.Policy{MaxVersions: 3, Retention: register.Timestamp(retention.Microseconds())}, endWrite: runPut,
		},
		"refresh": {endWrite: (*handoffScenario).runRefresh},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, layout := startPolledWorld()
			defer w.stopTasks()
			s := &handoffScenario{client: &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}, t: t, path: w.paths[0]}
			for _, e := range w.endpoints {
				e.isDead = e.isDead || testCase.isWorkerless && e.host >= firstWorkerHost
			}
			w.policy = testCase.policy
			s.endOutage = w.cutOffGroup(layout.Primaries[3])
			if w.runFor(2 * time.Second); testCase.isPutNoticeLost {
				w.noticeLossRate = 1
			}
			s.runWrite(history.Put)
			first := s.path.chosen.State.Value
			require.True(t, first.Locations[3].IsHandedOff)
			for group := range placement.GroupID(len(w.clusterMap.Groups)) {
				w.liars |= getHosts(group, placement.MemberSet(0).Add(placement.GetPositions(layout.Key, group)[placement.GroupSize-1]))
			}
			if !testCase.isPutNoticeLost {
				w.runFor(2 * time.Minute)
				require.Zero(t, w.counters[counterCommitQueries], "equal digests need no read")
			}
			require.Equal(t, itemCount, w.countItems(first.WriteID))

			w.noticeLossRate = 1
			testCase.endWrite(s)
			w.runUntil(2*time.Minute, func() bool { return w.countItems(first.WriteID) == 0 })
			require.NoError(t, w.checker.violation)
			require.Zero(t, w.countItems(first.WriteID))
			for value := range s.path.chosen.State.AllWrites() {
				require.Equal(t, itemCount, w.countItems(value.WriteID))
			}
		})
	}
}

// A writer whose clock is a day ahead dies after its stores have reached only a handoff group.
func TestHandedOffItemsWithAFutureBirthAreErased(t *testing.T) {
	t.Parallel()
	w, layout := startPolledWorld()
	defer w.stopTasks()
	host, holders := hostIndex(len(w.machines)), getHosts(w.clusterMap.ListHandoffGroups(layout.Key)[0], placement.AllMembers)
	countItems := func() (itemCount int) {
		for writeID := range w.checker.writes {
			itemCount += w.countItems(writeID)
		}
		return itemCount
	}
	w.cutOffGroup(layout.Primaries[3])
	w.runFor(2 * time.Second)
	w.clockOffsets[host] += 24 * time.Hour
	w.addLinkFaults(time.Hour, &linkFault{senders: 1 << host, receivers: ^holders, delay: time.Hour})
	writer := &client{endpoint: w.newClientEndpoint(host)}
	writer.runRequest(w.paths[0], history.Put, defaultTimeout, func(history.Outcome) {})
	w.runFor(50 * time.Millisecond)
	writer.isDead = true
	require.Equal(t, placement.SlotsPerStripe, countItems())

	w.runUntil(2*time.Minute, func() bool { return countItems() == 0 })
	require.Zero(t, countItems())
	require.NoError(t, w.checker.violation)
}

// Only a ballot may end a version, and no node may run one.
func TestVersionOutlastsItsRetentionWithoutAWorker(t *testing.T) {
	t.Parallel()
	w, _ := startPolledWorld()
	defer w.stopTasks()
	for _, e := range w.endpoints {
		e.isDead = e.isDead || e.host >= firstWorkerHost
	}
	s := &handoffScenario{client: &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}, t: t, path: w.paths[0]}
	w.policy = register.Policy{MaxVersions: 3, Retention: register.Timestamp(time.Second.Microseconds())}
	s.runWrite(history.Put)
	writeID := s.path.chosen.State.WriteID
	s.runWrite(history.Put)
	w.runFor(time.Minute)
	knownbugtest.ExpectSymptom(t, "expiry-waits-for-a-worker", w.countItems(writeID) > 0, "%d items remain", w.countItems(writeID))

	w.startWorkers()
	w.runUntil(time.Minute, func() bool { return w.countItems(writeID) == 0 })
	require.Zero(t, w.countItems(writeID))
	require.NoError(t, w.checker.violation)
}
