package membership

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// All durations in these tests are virtual.

func TestConvergenceTime(t *testing.T) {
	crashMember := func(resetsConnections bool) func(*simulator) []placement.MemberSet {
		return func(s *simulator) []placement.MemberSet {
			member := s.drawMember()
			s.crashMember(member, resetsConnections)
			return []placement.MemberSet{placement.AllMembers.Remove(member)}
		}
	}
	testCases := []struct {
		name    string
		timeout time.Duration
		// inject returns the expected components.
		inject func(*simulator) []placement.MemberSet
	}{
		{"crash with connection reset", 100 * time.Millisecond, crashMember(true)},
		{"silent crash", time.Second, crashMember(false)},
		{"restart", 100 * time.Millisecond, func(s *simulator) []placement.MemberSet {
			s.startMember(s.drawMember())
			return []placement.MemberSet{placement.AllMembers}
		}},
		{"partition into 7 and 3", time.Second, func(s *simulator) []placement.MemberSet {
			var minority placement.MemberSet
			for minority.Count() < 3 {
				minority = minority.Add(s.drawMember())
			}
			s.partitionMembers(minority, placement.AllMembers&^minority)
			return []placement.MemberSet{placement.AllMembers &^ minority}
		}},
		{"heal of 2 to 10 components", time.Second, func(s *simulator) []placement.MemberSet {
			components := s.drawComponents(2 + s.random.IntN(placement.GroupSize-1))
			s.partitionMembers(components...)
			s.waitForViews(2*time.Second, components...)
			s.requireNoNewEpoch(time.Second + s.drawDuration(time.Second))
			s.partitionMembers()
			return []placement.MemberSet{placement.AllMembers}
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			var durations []time.Duration
			for seed := range *seedCount {
				s := newStartedSimulator(t, seed)
				components := testCase.inject(s)
				epochCount := len(s.checker.epochs)
				durations = append(durations, s.waitForViews(testCase.timeout, components...))
				if count := len(s.checker.epochs) - epochCount; count != 1 {
					t.Errorf("seed %d: %d rekeys, expected 1", seed, count)
				}
			}
			slices.Sort(durations)
			t.Logf("median %v, maximum %v", durations[len(durations)/2], durations[len(durations)-1])
		})
	}
}

func TestStaggeredStartSharesOneRekey(t *testing.T) {
	s := newSimulator(t, 0)
	for member := range placement.AllMembers.All() {
		s.startMember(member)
		s.runFor(100 * time.Millisecond)
	}
	s.waitForViews(time.Second, placement.AllMembers)
	if count := len(s.checker.epochs); count != 1 {
		t.Errorf("%d epochs, expected 1", count)
	}
}

func TestIdleMessageRate(t *testing.T) {
	const seconds, maxRate = 60, 10
	s := newStartedSimulator(t, 0)
	s.sentMessageCount = 0
	s.requireNoNewEpoch(seconds * time.Second)
	rate := float64(s.sentMessageCount) / seconds / placement.GroupSize
	t.Logf("%.1f messages per member and second", rate)
	if rate > maxRate {
		t.Errorf("rate = %.1f, expected at most %d", rate, maxRate)
	}
}

func TestOverloadCausesNoEpochChange(t *testing.T) {
	for seed := range uint64(4) {
		s := newStartedSimulator(t, seed)
		s.maxScheduleDelay, s.maxLatency = 500*time.Millisecond, 200*time.Millisecond
		s.requireNoNewEpoch(time.Minute)
		s.crashMember(0, false)
		s.waitForViews(15*time.Second, placement.AllMembers.Remove(0))
	}
}

func TestHostPauseCausesNoEpochChange(t *testing.T) {
	s := newStartedSimulator(t, 0)
	for member := range s.nodes {
		s.nodes[member].pausedUntil = s.now + 20*time.Second + s.drawDuration(200*time.Millisecond)
	}
	s.requireNoNewEpoch(30 * time.Second)
}

// starveMembers pauses 4 members repeatedly for 12 s. Each runs for 200 to 500 ms between its pauses.
func (s *simulator) starveMembers(pause time.Duration) {
	const starvedCount = 4
	for member := range starvedCount {
		start, period := s.drawDuration(time.Second), pause+200*time.Millisecond+s.drawDuration(300*time.Millisecond)
		for at := start; at < 12*time.Second; at += period {
			s.scheduleEvent(at, func() { s.nodes[member].pausedUntil = s.now + pause })
		}
	}
}

// A rekey waits for each pause of its members, and the group takes no write meanwhile.
func TestStarvedMembersCauseNoEpochChange(t *testing.T) {
	for seed := range uint64(8) {
		s := newStartedSimulator(t, seed)
		s.starveMembers(800 * time.Millisecond)
		s.requireNoNewEpoch(15 * time.Second)
	}
}

// Writers hand off the stripes of a group that has had no epoch for 2.5 s.
func TestLongerPausesLeaveAGroupWithoutAnEpoch(t *testing.T) {
	const interval = 10 * time.Millisecond
	var longestGap time.Duration
	for seed := range uint64(4) {
		s := newStartedSimulator(t, seed)
		s.starveMembers(1500 * time.Millisecond)
		for end, activeAt := s.now+12*time.Second, s.now; s.now < end; s.runFor(interval) {
			if view := s.nodes[placement.GroupSize-1].view; view != nil && view.IsActive() {
				activeAt = s.now
			}
			longestGap = max(longestGap, s.now-activeAt)
		}
	}
	knownbugtest.ExpectSymptom(t, "overload-spends-redundancy", longestGap > 2500*time.Millisecond,
		"a healthy member has no active epoch for %v", longestGap)
}

func TestFalseDisconnectCausesNoEpochChange(t *testing.T) {
	s := newStartedSimulator(t, 0)
	s.nodes[3].input.Disconnected = placement.AllMembers
	s.requireNoNewEpoch(5 * time.Second)
}

func TestOneWayLinkExcludesOneEnd(t *testing.T) {
	for _, link := range [][2]placement.MemberIndex{{0, 1}, {1, 0}, {0, 9}, {9, 0}, {3, 7}, {7, 3}} {
		s := newStartedSimulator(t, 0)
		s.blocked[link[0]] = placement.MemberSet(0).Add(link[1])
		excluded := max(link[0], link[1])
		s.waitForViews(backgroundInterval+2*time.Second, placement.AllMembers.Remove(excluded), placement.MemberSet(0).Add(excluded))
		s.requireNoNewEpoch(20 * time.Second)
		s.partitionMembers()
		s.waitForViews(time.Second, placement.AllMembers)
	}
}

func TestMemberThatOnlySendsOrOnlyReceivesIsExcluded(t *testing.T) {
	for _, canSend := range []bool{false, true} {
		s := newStartedSimulator(t, 0)
		s.partitionMembers(1, placement.AllMembers.Remove(0))
		if canSend {
			s.blocked[0] = 0
		} else {
			s.blocked = [placement.GroupSize]placement.MemberSet{0: placement.AllMembers}
		}
		s.waitForViews(time.Second, placement.AllMembers.Remove(0))
		s.runFor(2 * time.Second)
		s.requireNoNewEpoch(20 * time.Second)
	}
}

func TestFlappingMemberIsExcludedUntilStable(t *testing.T) {
	s := newStartedSimulator(t, 0)
	for cycle := range 20 {
		s.partitionMembers(1, placement.AllMembers.Remove(0))
		s.runFor(1500 * time.Millisecond)
		s.partitionMembers()
		view := s.nodes[1].view
		s.runFor(1500 * time.Millisecond)
		if cycle >= 6 && (view == nil || s.nodes[1].view != view || view.Members.Contains(0)) {
			t.Fatalf("cycle %d: the stable members did not keep an epoch without member 0", cycle)
		}
	}
	s.waitForViews(maxBackoff+time.Second, placement.AllMembers)
}

func TestBackoffDoesNotPreventActiveEpoch(t *testing.T) {
	s := newStartedSimulator(t, 0)
	const half placement.MemberSet = 0b11111
	for range 8 {
		s.partitionMembers(half, placement.AllMembers&^half)
		s.waitForViews(3*time.Second, half, placement.AllMembers&^half)
		s.partitionMembers()
		s.waitForViews(time.Second, placement.AllMembers)
	}
}

func TestMemberWithStalledDiskIsExcluded(t *testing.T) {
	s := newStartedSimulator(t, 0)
	s.nodes[0].diskBusyAt = s.now + 30*time.Second
	s.crashMember(9, true)
	s.waitForViews(2*time.Second, placement.AllMembers.Remove(9).Remove(0))
	s.requireNoNewEpoch(20 * time.Second)
	s.waitForViews(15*time.Second, placement.AllMembers.Remove(9))
}

func TestReplacedIncarnationNeverReturns(t *testing.T) {
	s := newStartedSimulator(t, 0)
	s.crashMember(4, true)
	predecessor := s.nodes[4]
	s.crashMember(5, true) // misses the replacement, and must learn of it later
	s.provisionMember(4, 2)
	s.startMember(4)
	s.waitForViews(time.Second, placement.AllMembers.Remove(5))
	s.nodes[4] = predecessor
	s.startMember(4)
	s.startMember(5)
	s.waitForViews(2*time.Second, placement.AllMembers.Remove(4), 1<<4)
	s.requireNoNewEpoch(10 * time.Second)
	if floor := s.nodes[5].machine.state.Floors[4]; floor != 2 {
		t.Errorf("member 5 has floor %d for member 4, expected 2", floor)
	}
}

func TestEpochNumberIncreasesWhenClockMovesBack(t *testing.T) {
	s := newStartedSimulator(t, 0)
	var previous uint64
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		s.nodes[0].clockOffset = offset
		s.startMember(0)
		s.waitForViews(time.Second, placement.AllMembers)
		number := s.nodes[0].view.Epoch.Number
		if number <= previous || number < uint64(time.Hour.Milliseconds()) {
			t.Errorf("offset %v: epoch number %d after %d", offset, number, previous)
		}
		previous = number
	}
}

func TestInvalidSignatureIsIgnored(t *testing.T) {
	s := newStartedSimulator(t, 0)
	s.rewritePacket = func(packet *Packet) {
		if packet.Sender == 3 {
			packet.SigningKey = s.nodes[4].signingKey.Public().(ed25519.PublicKey)
		}
	}
	s.startMember(9)
	if s.runUntil(5*time.Second, func() bool { return s.nodes[9].view != nil }) {
		t.Fatal("an epoch was installed without a valid signature of member 3")
	}
	s.rewritePacket = nil
	s.waitForViews(time.Second, placement.AllMembers)
}

func TestWrongConfirmationRestartsRound(t *testing.T) {
	s := newStartedSimulator(t, 0)
	s.rewritePacket = func(packet *Packet) {
		var message roundMessage
		if packet.Sender == 3 && packet.Payload[0] == formatRoundMessage &&
			codec.Decode(packet.Payload[1+ed25519.SignatureSize:], &message) == nil && message.contribution.Confirmation != nil {
			message.contribution.Confirmation[0]++
			packet.Payload = signRoundMessage(placement.NodeID{Member: 3}, s.nodes[3].signingKey, &message)
		}
	}
	epochCount := len(s.checker.epochs)
	s.startMember(9)
	if s.runUntil(2*time.Second, func() bool { return s.nodes[9].view != nil }) {
		t.Fatal("an epoch was installed with a wrong confirmation of member 3")
	}
	if count := len(s.checker.epochs) - epochCount; count < 2 || count > 5 {
		t.Errorf("%d rounds in 2 s, expected one per retryDelay", count)
	}
	s.rewritePacket = nil
	s.waitForViews(time.Second, placement.AllMembers)
}

// FuzzStep signs each input too, so that it reaches the key agreement.
func FuzzStep(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := key.Public().(ed25519.PublicKey)
	newMachine := func(tb testing.TB, member placement.MemberIndex) *Machine {
		tb.Helper()
		machine, err := NewMachine(Config{
			Node: placement.NodeID{Member: member}, Incarnation: 1, SigningKey: key, Random: rand.NewChaCha8([32]byte{byte(member)}),
		})
		if err != nil {
			tb.Fatal(err)
		}
		return machine
	}
	sender := newMachine(f, 0)
	firstHeartbeat := codec.Append([]byte{formatHeartbeat}, &heartbeat{status: status{accepted: 3, choice: choice{3, inactiveCost}}, life: sender.life})
	proposal := Proposal{Epoch: placement.Epoch{Number: 1}, Members: 3, Incarnations: Incarnations{1, 1}}
	proposal.Lives[0], proposal.Lives[1] = sender.life, newMachine(f, 1).life
	if err := sender.promiseEpoch(&proposal); err != nil {
		f.Fatal(err)
	}
	f.Add(firstHeartbeat)
	f.Add(codec.Encode(&roundMessage{proposal: proposal, contribution: sender.round.agreement.GetContribution()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		signed := slices.Concat([]byte{formatRoundMessage}, ed25519.Sign(key, getSignedBytes(placement.NodeID{}, data)), data)
		machine := newMachine(t, 1)
		for _, payload := range [][]byte{firstHeartbeat, signed, data, nil} {
			output, err := machine.Step(Input{Packets: []Packet{{0, 1, publicKey, payload}}, SavedSequence: machine.state.Sequence})
			if err != nil || output.View != nil {
				t.Fatalf("Step returned a view or error %v, expected neither", err)
			}
		}
	})
}
