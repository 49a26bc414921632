package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/eventqueue"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// simulatedNode is one member index: a disk, and a process while machine is set.
type simulatedNode struct {
	machine     *Machine
	incarnation placement.Incarnation
	signingKey  ed25519.PrivateKey
	disk        []State // every durable state, oldest first
	input       Input
	view        *View
	stepAt      time.Duration // of the one valid step event
	pausedUntil time.Duration
	diskBusyAt  time.Duration // saves complete in order, after this time
	clockOffset time.Duration
	// A slow disk needs between one and two times slowSaveDuration for a save.
	slowSaveDuration time.Duration
	slowSaveStartAt  time.Duration // of the latest save
}

// simulator runs 10 machines on virtual time. One seed gives one execution.
type simulator struct {
	t       *testing.T
	entropy *rand.ChaCha8
	random  *rand.Rand
	now     time.Duration
	events  eventqueue.Queue[func()]
	nodes   [placement.GroupSize]simulatedNode
	checker *checker
	trace   hash.Hash

	// blocked[m] are the members that do not receive what m sends.
	blocked                      [placement.GroupSize]placement.MemberSet
	lossRate, replayRate         float64
	maxLatency, maxScheduleDelay time.Duration
	sentMessageCount             int
	// beforeStep and rewritePacket inject seeded bugs and corruption.
	beforeStep    func(*Machine, *Input)
	rewritePacket func(*Packet)
	// rewriteMessage lets a sender tell each receiver something else.
	rewriteMessage func(sender placement.MemberIndex, message *Message)
}

func newSimulator(t *testing.T, seed uint64) *simulator {
	t.Helper()
	entropy := rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed)))
	s := &simulator{t: t, entropy: entropy, random: rand.New(entropy), checker: newChecker(), trace: sha256.New(), maxLatency: time.Millisecond}
	for member := range placement.AllMembers.All() {
		s.provisionMember(member, 1)
	}
	return s
}

// newStartedSimulator returns a group with one installed epoch of all members.
func newStartedSimulator(t *testing.T, seed uint64) *simulator {
	t.Helper()
	s := newSimulator(t, seed)
	for member := range placement.AllMembers.All() {
		s.scheduleEvent(s.drawDuration(frequentInterval), func() { s.startMember(member) })
	}
	s.waitForViews(time.Second, placement.AllMembers)
	s.runFor(time.Second + s.drawDuration(time.Second))
	return s
}

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulator) drawMember() placement.MemberIndex {
	return placement.MemberIndex(s.random.IntN(placement.GroupSize))
}

func (s *simulator) scheduleEvent(delay time.Duration, run func()) {
	s.events.AddEvent(s.now+delay, run)
}

// provisionMember gives member an empty disk and the certificate of incarnation.
func (s *simulator) provisionMember(member placement.MemberIndex, incarnation placement.Incarnation) {
	seed := sha256.Sum256([]byte{byte(member), byte(incarnation)})
	s.nodes[member] = simulatedNode{incarnation: incarnation, signingKey: ed25519.NewKeyFromSeed(seed[:])}
}

func (s *simulator) startMember(member placement.MemberIndex) {
	node := &s.nodes[member]
	config := Config{Node: placement.NodeID{Member: member}, Incarnation: node.incarnation, SigningKey: node.signingKey, Random: s.entropy}
	if len(node.disk) > 0 {
		config.State = node.disk[len(node.disk)-1]
	}
	machine, err := NewMachine(config)
	if err != nil {
		s.t.Fatal(err)
	}
	s.crashMember(member, false)
	node.machine = machine
	s.checker.recordStart(machine.GetLifeID(), config.State)
	s.scheduleStep(member, s.now)
}

// crashMember discards the process of member and its unfinished saves.
func (s *simulator) crashMember(member placement.MemberIndex, resetsConnections bool) {
	node := &s.nodes[member]
	node.machine, node.view, node.input, node.stepAt, node.pausedUntil = nil, nil, Input{}, -1, 0
	if resetsConnections {
		for other := range placement.AllMembers.Remove(member).All() {
			s.scheduleEvent(s.drawDuration(s.maxLatency), func() {
				s.nodes[other].input.Disconnected = s.nodes[other].input.Disconnected.Add(member)
				s.scheduleStep(other, s.now)
			})
		}
	}
}

// partitionMembers lets members hear only their own component. No argument heals.
func (s *simulator) partitionMembers(components ...placement.MemberSet) {
	s.blocked = [placement.GroupSize]placement.MemberSet{}
	for _, component := range components {
		for member := range component.All() {
			s.blocked[member] = ^component
		}
	}
}

// drawComponents splits the group into count nonempty sets.
func (s *simulator) drawComponents(count int) []placement.MemberSet {
	components := make([]placement.MemberSet, count)
	for position, member := range s.random.Perm(placement.GroupSize) {
		if position >= count {
			position = s.random.IntN(count)
		}
		components[position] = components[position].Add(placement.MemberIndex(member))
	}
	return components
}

func (s *simulator) scheduleStep(member placement.MemberIndex, at time.Duration) {
	node := &s.nodes[member]
	at = max(at, node.pausedUntil)
	if node.machine == nil || node.stepAt >= 0 && node.stepAt <= at {
		return
	}
	node.stepAt = at
	s.scheduleEvent(at-s.now, func() {
		if node.machine == nil || node.stepAt != at {
			return
		}
		node.stepAt = -1
		if s.now < node.pausedUntil {
			s.scheduleStep(member, s.now)
			return
		}
		s.stepMember(member)
	})
}

func (s *simulator) stepMember(member placement.MemberIndex) {
	node := &s.nodes[member]
	machine, input := node.machine, node.input
	node.input = Input{}
	input.Now, input.UnixMilliseconds = s.now, (s.now + node.clockOffset).Milliseconds()
	if s.beforeStep != nil {
		s.beforeStep(machine, &input)
	}
	output, err := machine.Step(input)
	if err != nil {
		s.t.Fatal(err)
	}
	node.view = output.View
	s.checker.checkOutput(machine, &output)
	for _, message := range output.Messages {
		s.sendMessage(member, message)
	}
	if state := output.State; state != nil {
		s.queueSave(node)
		s.scheduleEvent(node.diskBusyAt-s.now, func() {
			if node.machine == machine {
				node.disk, node.input.SavedSequence = append(node.disk, *state), state.Sequence
				s.checker.recordSave(machine.GetLifeID(), *state)
				s.scheduleStep(member, s.now)
			}
		})
	}
	node.pausedUntil = s.now + s.drawDuration(s.maxScheduleDelay)
	s.scheduleStep(member, output.Deadline)
}

// queueSave sets node.diskBusyAt to the end of a new save. On a slow disk, that save replaces one that has not started.
func (s *simulator) queueSave(node *simulatedNode) {
	switch startAt := max(node.diskBusyAt, s.now); {
	case node.slowSaveDuration == 0:
		node.diskBusyAt = startAt + time.Millisecond + s.drawDuration(4*time.Millisecond)
	case node.slowSaveStartAt <= s.now:
		node.slowSaveStartAt, node.diskBusyAt = startAt, startAt+node.slowSaveDuration+s.drawDuration(node.slowSaveDuration)
	}
}

func (s *simulator) sendMessage(sender placement.MemberIndex, message Message) {
	s.sentMessageCount++
	s.trace.Write(message.Payload)
	if s.blocked[sender].Contains(message.Receiver) || s.random.Float64() < s.lossRate {
		return
	}
	if s.rewriteMessage != nil {
		s.rewriteMessage(sender, &message)
	}
	node := &s.nodes[sender]
	packet := Packet{sender, node.incarnation, node.signingKey.Public().(ed25519.PublicKey), message.Payload}
	if s.rewritePacket != nil {
		s.rewritePacket(&packet)
	}
	deliver := func() {
		if receiver := &s.nodes[message.Receiver]; receiver.machine != nil {
			receiver.input.Packets = append(receiver.input.Packets, packet)
			s.scheduleStep(message.Receiver, s.now)
		}
	}
	s.scheduleEvent(s.drawDuration(s.maxLatency), deliver)
	if s.random.Float64() < s.replayRate {
		s.scheduleEvent(s.drawDuration(5*time.Second), deliver)
	}
}

// runUntil reports whether isDone became true within timeout.
func (s *simulator) runUntil(timeout time.Duration, isDone func() bool) bool {
	end := s.now + timeout
	for !isDone() {
		run, at, isFound := s.events.TakeEvent(end)
		if s.now = at; !isFound {
			return false
		}
		run()
	}
	return true
}

func (s *simulator) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// hasView reports whether exactly the running lives of members share an epoch.
func (s *simulator) hasView(members placement.MemberSet) bool {
	var first *View
	for member := range members.All() {
		node := &s.nodes[member]
		if first == nil {
			first = node.view
		}
		if node.view == nil || node.view.Members != members || node.view.Epoch != first.Epoch {
			return false
		}
	}
	return true
}

// waitForViews returns the virtual time until each component has its own view.
func (s *simulator) waitForViews(timeout time.Duration, components ...placement.MemberSet) time.Duration {
	s.t.Helper()
	startTime := s.now
	hasConverged := s.runUntil(timeout, func() bool {
		for _, component := range components {
			if !s.hasView(component) {
				return false
			}
		}
		return true
	})
	if s.checker.violation != nil {
		s.t.Fatal(s.checker.violation)
	}
	if !hasConverged {
		for member := range s.nodes {
			if machine := s.nodes[member].machine; machine != nil {
				s.t.Logf("member %d: status %+v, delay %v", member, machine.sentStatus, machine.delay.value)
			}
		}
		s.t.Fatalf("no views with members %d within %v", components, timeout)
	}
	return s.now - startTime
}

// requireNoNewEpoch runs for duration and fails if any epoch is promised.
func (s *simulator) requireNoNewEpoch(duration time.Duration) {
	s.t.Helper()
	epochCount := len(s.checker.epochs)
	s.runFor(duration)
	if count := len(s.checker.epochs) - epochCount; count != 0 {
		s.t.Fatalf("%d new epochs in %v, expected none", count, duration)
	}
}
