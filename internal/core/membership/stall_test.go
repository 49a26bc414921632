package membership

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// lie changes the messages of one member. Either function may be nil.
type lie struct {
	name             string
	rewriteHeartbeat func(s *simulator, receiver placement.MemberIndex, h *heartbeat)
	// rewriteRound returns false to drop message.
	rewriteRound func(s *simulator, receiver placement.MemberIndex, message *roundMessage) bool
}

func dropRound(*simulator, placement.MemberIndex, *roundMessage) bool { return false }

var lies = []lie{
	{name: "no contribution", rewriteRound: dropRound},
	{name: "no confirmation for two members", rewriteRound: func(_ *simulator, receiver placement.MemberIndex, message *roundMessage) bool {
		return receiver > 1 || message.contribution == nil || message.contribution.Confirmation == nil
	}},
	{name: "different leaf keys", rewriteRound: func(_ *simulator, receiver placement.MemberIndex, message *roundMessage) bool {
		if message.contribution != nil {
			message.contribution.Announcement.FreshLeafKey[0] += byte(receiver)
		}
		return true
	}},
	{name: "a restart in every second", rewriteHeartbeat: func(s *simulator, _ placement.MemberIndex, h *heartbeat) {
		h.life += LifeID(s.now / time.Second)
	}},
	{name: "another list", rewriteHeartbeat: func(_ *simulator, _ placement.MemberIndex, h *heartbeat) {
		h.component = 0
	}},
	{name: "different links", rewriteHeartbeat: func(_ *simulator, receiver placement.MemberIndex, h *heartbeat) {
		h.accepted = h.accepted.Remove((receiver + 1) % placement.GroupSize)
	}},
	{name: "a failure for 2 in 3 seconds", rewriteHeartbeat: func(s *simulator, _ placement.MemberIndex, h *heartbeat) {
		h.hasFailed = s.now/time.Second%3 != 0
	}, rewriteRound: func(s *simulator, _ placement.MemberIndex, _ *roundMessage) bool {
		return s.now/time.Second%3 == 0
	}},
	{name: "a slow disk for most members", rewriteRound: dropRound, rewriteHeartbeat: func(_ *simulator, receiver placement.MemberIndex, h *heartbeat) {
		if receiver >= attemptQuorum-1 {
			h.saveLevel = maxSaveLevel
		}
	}},
	{name: "random votes, costs and levels", rewriteRound: dropRound, rewriteHeartbeat: func(s *simulator, _ placement.MemberIndex, h *heartbeat) {
		h.attemptVote = attemptNumber(s.random.IntN(2)) * math.MaxUint32
		h.componentCost, h.saveLevel = listCost(s.random.IntN(3)), saveLevel(s.random.IntN(toleratedLevelCount+1))
		h.delayMilliseconds = uint16(maxDelay.Milliseconds())
	}},
}

func (s *simulator) startLie(liar placement.MemberIndex, l lie) {
	s.rewriteMessage = func(sender placement.MemberIndex, message *Message) {
		var h heartbeat
		var round roundMessage
		switch {
		case sender != liar:
		case message.Payload[0] == formatHeartbeat:
			if l.rewriteHeartbeat != nil && codec.Decode(message.Payload[1:], &h) == nil {
				l.rewriteHeartbeat(s, message.Receiver, &h)
				message.Payload = codec.Append([]byte{formatHeartbeat}, &h)
			}
		case l.rewriteRound != nil && codec.Decode(message.Payload[1+ed25519.SignatureSize:], &round) == nil:
			if message.Payload = nil; l.rewriteRound(s, message.Receiver, &round) {
				message.Payload = signRoundMessage(placement.NodeID{Member: liar}, s.nodes[liar].signingKey, &round)
			}
		}
	}
}

// maxStallTime covers one cycle of attempts on fast disks.
const maxStallTime = ordinaryStallTimeout + attemptsPerCycle*suspectStallTimeout + 5*time.Second

func TestGroupExcludesALiarThatStallsItsEpochs(t *testing.T) {
	for seed := range max(*seedCount/2, uint64(len(lies))) {
		l := lies[seed%uint64(len(lies))]
		t.Run(fmt.Sprintf("seed %d, %s", seed, l.name), func(t *testing.T) {
			t.Parallel()
			s := newStartedSimulator(t, seed)
			order := s.random.Perm(placement.GroupSize)
			liar, restarted := placement.MemberIndex(order[0]), placement.MemberIndex(order[1])
			honest := placement.AllMembers.Remove(liar)
			for _, dead := range order[2:][:s.random.IntN(3)] {
				s.crashMember(placement.MemberIndex(dead), true)
				honest = honest.Remove(placement.MemberIndex(dead))
			}
			for member := range s.nodes {
				s.nodes[member].clockOffset = s.drawDuration(time.Hour)
			}
			s.startLie(liar, l)
			s.startMember(restarted)
			s.runFor(2 * time.Minute)
			availability := s.measureAvailability()
			if t.Logf("availability %.2f", availability); availability < 0.7 {
				t.Errorf("availability %.2f with members %010b and liar %d, expected at least 0.7", availability, honest, liar)
			}
		})
	}
}

func TestExclusionOfALiarGrowsAndEndsWithItsReplacement(t *testing.T) {
	t.Parallel()
	const liar placement.MemberIndex = 3
	honest := placement.AllMembers.Remove(liar)
	s := newStartedSimulator(t, 0)
	s.startLie(liar, lies[0])
	s.startMember(9)
	s.waitForViews(maxStallTime, honest)
	for _, expectedSeconds := range []float64{4, 16, 64, 256, 512, 512} {
		view, startedAt := s.nodes[9].view, s.now
		s.runUntil(time.Hour, func() bool { return s.nodes[9].view != view })
		if actual := (s.now - startedAt).Round(time.Second); actual.Seconds() != expectedSeconds {
			t.Fatalf("the exclusion took %v, expected %v s", actual, expectedSeconds)
		}
		s.waitForViews(ordinaryStallTimeout+time.Second, honest)
	}
	s.startMember(9) // It learns the suspect from the others.
	s.waitForViews(time.Second, honest)
	s.rewriteMessage = nil
	s.provisionMember(liar, 2)
	s.startMember(liar)
	s.waitForViews(time.Second, placement.AllMembers)
}

func TestMembersOutsideAnActiveEpochCannotNameASuspect(t *testing.T) {
	t.Parallel()
	const slow placement.MemberSet = 0b110
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(slow, mixSaveDuration)
	s.startLie(0, lie{rewriteHeartbeat: func(_ *simulator, _ placement.MemberIndex, h *heartbeat) { h.attemptVote = math.MaxUint32 }})
	s.startMember(9)
	s.waitForViews(2*time.Second, placement.AllMembers&^slow)
	view := s.nodes[9].view
	if s.runUntil(2*time.Minute, func() bool { return s.nodes[9].view != view }) {
		t.Fatalf("the epoch ended at %v", s.now)
	}
}

func TestOutageOfFourMembersDelaysNoEpochOfAll(t *testing.T) {
	t.Parallel()
	s := newStartedSimulator(t, 0)
	s.partitionMembers(0b1111, placement.AllMembers&^0b1111)
	s.runFor(time.Minute)
	s.partitionMembers()
	s.waitForViews(time.Second, placement.AllMembers)
}
