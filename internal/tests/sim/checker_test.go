package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// The classes of violation.
var (
	errNotLinearizable  = errors.New("history is not linearizable")
	errDivergentState   = errors.New("chosen states diverge")
	errStaleQuorum      = errors.New("a quorum of serving nodes misses a chosen state")
	errWrongSecret      = errors.New("read returned bytes other than those of its version")
	errNotDurable       = errors.New("write was proposed or acknowledged without 28 durable items")
	errWrongItem        = errors.New("stored item differs from the writer's")
	errErasedCurrent    = errors.New("home erased an item of the current version")
	errSecondSlot       = errors.New("node received two slots of one write")
	errSecondStripe     = errors.New("site received two stripes of one write")
	errRepairLeftSite   = errors.New("repair message left its site")
	errSupersededEpoch  = errors.New("repair committed in a superseded epoch")
	errUnconfirmedEpoch = errors.New("an unconfirmed epoch was installed or used for repair")
	errDivergentKey     = errors.New("members of one epoch hold different keys")
	errNotConverged     = errors.New("cluster did not converge after the faults ended")
	errUnavailable      = errors.New("operation failed after the faults ended")
	errFalseAccusation  = errors.New("an honest node is reported as a liar")
	errPanic            = errors.New("panic")
)

// pathRecord is what the checker knows about one path.
type pathRecord struct {
	name       string
	key        placement.KeyID
	operations []*history.Operation
	// knownVersion is the highest version that a client has seen.
	knownVersion uint64
	// chosen is the highest proposal whose commit was announced.
	chosen register.Proposal
	// versions holds the announced proposals of each version.
	versions map[uint64][]register.Proposal
	// mayBeErased is true once a client has issued a destroy, or a delete with a short retention time.
	mayBeErased bool
	// abandonedCommands holds the commands that their callers left indeterminate.
	abandonedCommands []abandonedCommand
	// lostWrite is nil unless the seed has destroyed three stripes of an unfinished write.
	lostWrite *lostWrite
	// pinnedVersions holds the versions that a chosen state has pinned. They can exceed the version limit.
	pinnedVersions []uint64
	// hasTimeError is true once the clocks of a failover have disagreed on the time of a version.
	hasTimeError bool
}

// recipient is one incarnation of a node.
type recipient struct {
	node        placement.NodeID
	incarnation placement.Incarnation
}

// writeRecord is what the checker knows about one split.
type writeRecord struct {
	id     sharing.WriteID
	path   *pathRecord
	value  uint64
	secret []byte
	split  *sharing.Split
	// previous is the write that this one refreshes, or nil.
	previous *writeRecord
	// paddedSlots holds the items that a dealer has sent under pads.
	paddedSlots [placement.StripeCount]sharing.SlotSet
	// version is 0 until a proposal of the write is announced as chosen.
	version uint64
	slots   map[recipient]sharing.Slot
	groups  [maxSiteCount]stripeRecord
}

// stripeRecord is the history of one write in one group.
type stripeRecord struct {
	hasReceived bool
	stripe      uint8
	// durable holds the slots that were ever durable, and destroyed those of which a
	// fault destroyed a copy and no later copy has become durable.
	durable, destroyed sharing.SlotSet
	// isBeyondRepair is true once faults destroyed more than local repair restores.
	isBeyondRepair bool
	// erasedBy is a home that erased its item, or nil.
	erasedBy *machine
}

func (r *writeRecord) isSuperseded() bool {
	state := &r.path.chosen.State
	return r.version != 0 && r.version <= state.Version && !state.HasWrite(r.id) &&
		(!r.path.isRestorable(r.id) || !state.MayRestoreWrite(r.id))
}

// checker observes the messages, disks and epochs of a run. It keeps the first violation.
type checker struct {
	world     *world
	violation error
	writes    map[sharing.WriteID]*writeRecord
	proposals map[register.Ballot]*register.State
	epochs    [maxSiteCount][]*epochRecord
	// restoredWrites holds the write of each dealer's last request for the terms of a stripe.
	restoredWrites map[*endpoint]*writeRecord
}

func (c *checker) reportViolation(class error, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("%w at %v: %s", class, c.world.now, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) addWrite(write *writeRecord) {
	write.slots = map[recipient]sharing.Slot{}
	c.writes[write.id] = write
}

// checkRequest inspects each request as it is sent.
func (c *checker) checkRequest(x *exchange) {
	switch x.messageType {
	case protocol.TypeStore:
		c.checkReceipt(c.world.getMachine(x.target), &decodeRequest[register.StoreRequest](x).Item)
	case protocol.TypeRefreshDeal:
		c.checkDelta(x.caller, c.world.getMachine(x.target), decodeRequest[refresh.DealRequest](x))
	case protocol.TypeRefreshStripeTerms:
		c.recordRestoration(x.caller, decodeRequest[refresh.StripeTermsRequest](x))
	case protocol.TypeAccept:
		request := decodeRequest[register.AcceptRequest](x)
		if !isAuthentic(request) {
			break
		}
		c.proposals[request.Proposal.Ballot] = &request.Proposal.State
		if request.IsChosen {
			c.checkChosenState(c.world.findPath(request.Path), request.Proposal.Ballot, &request.Proposal.State)
		}
		for value := range request.Proposal.State.AllWrites() {
			c.recordSkippedStripe(value)
			c.checkDispersal(value.WriteID)
		}
	case protocol.TypeCommit:
		request := decodeRequest[register.CommitNotice](x)
		c.checkChosenState(c.world.findPath(request.Path), request.Ballot, c.proposals[request.Ballot])
		if request.Proposal != nil && !bytes.Equal(codec.Encode(&request.Proposal.State), codec.Encode(c.proposals[request.Ballot])) {
			c.reportViolation(errDivergentState, "commit notice of ballot %v differs from its accept", request.Ballot)
		}
	default:
	}
	if x.messageType.IsRepair() && x.target.Group != x.caller.identity.Group {
		c.reportViolation(errRepairLeftSite, "message type %d from %v to %v", x.messageType, x.caller.identity, x.target)
	}
}

func (c *checker) checkReceipt(m *machine, item *register.Item) {
	write, receiver := c.writes[item.WriteID], recipient{node: m.id, incarnation: m.incarnation}
	if slot, hasSlot := write.slots[receiver]; hasSlot && slot != item.Slot {
		c.reportViolation(errSecondSlot, "node %v, write %x, slots %d and %d", m.id, write.id[:4], slot, item.Slot)
	}
	group := &write.groups[m.id.Group]
	if group.hasReceived && group.stripe != item.Stripe {
		c.reportViolation(errSecondStripe, "site %d, write %x, stripes %d and %d", m.id.Group, write.id[:4], group.stripe, item.Stripe)
	}
	write.slots[receiver], group.hasReceived, group.stripe = item.Slot, true, item.Stripe
}

// checkDispersal requires that each stripe has been durable in full in some group.
// The 28 nodes are distinct, because checkReceipt allows each one slot.
func (c *checker) checkDispersal(writeID sharing.WriteID) {
	var isDurable [placement.StripeCount]bool
	for _, group := range c.writes[writeID].groups {
		isDurable[group.stripe] = isDurable[group.stripe] || group.durable == sharing.AllSlots
	}
	if isDurable != [...]bool{true, true, true, true} {
		c.reportViolation(errNotDurable, "write %x, durable stripes %v", writeID[:4], isDurable)
	}
}

func (c *checker) checkChosenState(path *pathRecord, ballot register.Ballot, state *register.State) {
	c.checkVersion(path, register.Proposal{Ballot: ballot, State: *state})
	for _, version := range state.Retained {
		c.checkVersion(path, register.Proposal{Ballot: ballot, State: register.State{Value: version.Value}})
	}
	for value := range state.AllVersions() {
		c.writes[value.WriteID].version = value.Version
	}
	if !ballot.IsAbove(path.chosen.Ballot) {
		return
	}
	c.world.logEvent("chosen %s: ballot %v, version %d, write %x, deleted %t, locations %v",
		path.name, ballot, state.Version, state.WriteID[:4], state.DeletedAt != 0, state.Locations)
	if previous := &path.chosen.State; state.Version < previous.Version || state.Version == previous.Version && state.HasSecret() && !previous.HasSecret() {
		c.reportViolation(errDivergentState, "%s returned from %+v to %+v", path.name, previous.Value, state.Value)
	}
	c.world.countPairCommit(path)
	c.checkDeletion(path, state)
	c.checkRetention(path, state)
	c.checkLostWrite(path, state)
	c.checkRevision(path, state)
	path.recordLateCommands(state)
	path.chosen = register.Proposal{Ballot: ballot, State: *state}
	c.checkQuorums(path)
	for value := range state.AllWrites() {
		c.checkErasure(c.writes[value.WriteID])
	}
}

// checkQuorums detects a lost vote without waiting for a client to observe it. The
// serving voters that are below the announced ballot must form no read quorum. Nor must those that
// permit a read to return a version below that ballot's, or below one that a client has seen.
// That holds under every version of the map, because a client may have any of them.
func (c *checker) checkQuorums(path *pathRecord) {
	for _, clusterMap := range c.world.maps {
		if layout := clusterMap.GetLayout(path.key); layout.RangeVersion == clusterMap.Version {
			c.checkLayoutQuorums(clusterMap, path, &layout)
		}
	}
}

func (c *checker) checkLayoutQuorums(clusterMap *placement.Map, path *pathRecord, layout *placement.Layout) {
	probe := &register.ReadRequest{Key: path.key, WriteID: sharing.WriteID{1}}
	var belowFloor, belowLatest, belowVersion placement.VoterSet
	for stripe, group := range layout.Primaries {
		for member := range placement.AllMembers.All() {
			n := c.world.getMachine(placement.NodeID{Group: group, Member: member}).life
			if n == nil || !n.replica.IsReady() || len(c.world.maps) > 1 && !n.replica.HandleRead(probe).Role.IsVoterOf(layout) {
				continue
			}
			record, err := n.replica.GetRecord(path.key)
			requireNoError(err)
			if path.chosen.Ballot.IsAbove(record.GetFloor()) {
				belowFloor[stripe] = belowFloor[stripe].Add(member)
			}
			if latest := record.GetLatest(); path.chosen.Ballot.IsAbove(latest.Ballot) || path.knownVersion > latest.State.Version {
				belowLatest[stripe] = belowLatest[stripe].Add(member)
			}
			if reply := n.replica.HandleRead(probe); reply.IsReady && reply.GetReadFloor() == reply.CommittedBallot &&
				reply.Committed.Version < max(path.chosen.State.Version, path.knownVersion) {
				belowVersion[stripe] = belowVersion[stripe].Add(member)
			}
		}
	}
	terms := c.world.collectReports(path.key.GetRange())
	permitsRead := func(voters placement.VoterSet) bool {
		return terms.PermitsRead(layout.Primaries, voters) ||
			layout.IsReadQuorum(terms.SelectUnarmedVoters(layout.Primaries, voters))
	}
	if permitsRead(belowFloor) || permitsRead(belowLatest) || permitsRead(belowVersion) {
		c.reportViolation(errStaleQuorum, "%s in groups %v: lower floors %010b, lower proposals %010b, lower versions %010b",
			path.name, layout.Primaries, belowFloor, belowLatest, belowVersion)
	}
	if stale := c.world.findStaleSubstitution(clusterMap, path, layout); terms.PermitsSubstitutedRead(layout.Primaries, belowVersion, stale) {
		c.reportViolation(errStaleQuorum, "%s in groups %v: lower versions %010b, and substitutes %+v",
			path.name, layout.Primaries, belowVersion, stale)
	}
}

func (c *checker) checkStoredItem(m *machine, data []byte) {
	var item register.Item
	decodeMessage(data, &item)
	write := c.writes[item.WriteID]
	c.checkRelocatedItems(write, &item)
	if !bytes.Equal(item.Data, write.split.Items[item.Stripe][item.Slot]) || item.Digests != write.split.Digests[item.Stripe] {
		c.reportViolation(errWrongItem, "node %v, write %x, stripe %d, slot %d", m.id, write.id[:4], item.Stripe, item.Slot)
	}
	c.checkReceipt(m, &item)
	if t := c.world.currentTask; t != nil && t.request != nil {
		c.world.logEvent("rebuilt on %v: write %x, slot %d", m.id, write.id[:4], item.Slot)
		c.world.counters[counterRebuiltItems]++
		c.checkRepairCommit(m, t.request)
	}
}

func (c *checker) recordDurableItem(m *machine, id store.ID) {
	write := c.writes[sharing.WriteID(id)]
	group, slot := &write.groups[m.id.Group], write.slots[recipient{node: m.id, incarnation: m.incarnation}]
	group.durable, group.destroyed = group.durable.Add(slot), group.destroyed&^sharing.SlotSet(0).Add(slot)
}

func (c *checker) checkErasedItem(m *machine, id store.ID) {
	write := c.writes[sharing.WriteID(id)]
	c.world.logEvent("erased on %v: write %x", m.id, write.id[:4])
	if write.path.isRestorable(write.id) && !slices.Contains(write.path.getLostCommit().rolledBack, m.id.Group) {
		return
	}
	if placement.GetPositions(write.path.key, m.id.Group).FindPosition(m.id.Member) < placement.SlotsPerStripe {
		write.groups[m.id.Group].erasedBy = m
		c.checkErasure(write)
	}
}

// checkErasure requires that a write that a home has erased is not current in its group, then or later.
func (c *checker) checkErasure(write *writeRecord) {
	value := write.path.chosen.State.FindWrite(write.id)
	for _, group := range write.groups {
		if home := group.erasedBy; home != nil && value != nil && value.Locations.NamesGroup(home.id.Group) {
			c.reportViolation(errErasedCurrent, "node %v, write %x", home.id, write.id[:4])
		}
	}
}

// checkSecret compares the result of a read with its write, and returns the write's value.
func (c *checker) checkSecret(path *pathRecord, result *register.ReaderResult) uint64 {
	write := c.writes[result.Value.WriteID]
	if write.path != path || !bytes.Equal(result.Secret, write.secret) {
		c.reportViolation(errWrongSecret, "version %d of %s", result.Value.Version, path.name)
	}
	return write.value
}

func (c *checker) checkHistory(path *pathRecord) {
	c.checkSettlement(path)
	operations := make([]history.Operation, len(path.operations))
	for index, operation := range path.operations {
		operations[index] = *operation
	}
	if verdict := history.CheckHistory(operations, time.Minute); verdict != history.Linearizable {
		c.reportViolation(errNotLinearizable, "verdict for %s is %q", path.name, verdict)
	}
	c.checkVersionHistory(path, operations)
}
