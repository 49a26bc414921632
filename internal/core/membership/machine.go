// Package membership agrees on a repair group's members, epoch and key in each
// connected component. It performs no I/O and reads no clock: equal inputs and
// random bytes produce equal outputs.
//
// After each [Machine.Step] the caller must, in this order:
//  1. publish Output.View;
//  2. send Output.Messages, which may be lost, duplicated or reordered;
//  3. start to make Output.State durable, if it is not nil, and report its
//     Sequence in a later Input.SavedSequence;
//  4. call Step again on any input, and at Output.Deadline at the latest.
//
// A view is published only after every listed life has durably promised its
// epoch and confirmed the same key. It is withdrawn before a later promise is
// sent, and the epoch numbers of a member's views increase.
package membership

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/tgdh"
)

// State is the durable state of a member. Tree secrets are not part of it: a
// restarted member joins with a new leaf.
type State struct {
	// Sequence increases with every change.
	Sequence uint64
	Promised placement.Epoch
	// Installed is the latest confirmed epoch, and WrapKey is its wrap key.
	Installed placement.Epoch
	WrapKey   tgdh.Key
	// Floors are the highest incarnations known to have been proposed for an
	// active epoch. Lower incarnations are ignored permanently, so one peer cannot raise a floor.
	Floors Incarnations
}

// Code implements [codec.Message].
func (s *State) Code(c *codec.Codec) {
	codec.Uint(c, &s.Sequence)
	codeEpoch(c, &s.Promised)
	codeEpoch(c, &s.Installed)
	c.Array(s.WrapKey[:])
	s.Floors.Code(c)
}

// View is an installed epoch. It is immutable.
type View struct {
	Proposal
	Keys tgdh.Keys
}

// Config identifies a member.
type Config struct {
	Node        placement.NodeID
	Incarnation placement.Incarnation
	SigningKey  ed25519.PrivateKey
	Random      io.Reader
	// State is the last durable state, or the zero value.
	State State
}

// Packet is a payload from an authenticated member of the same group.
type Packet struct {
	Sender      placement.MemberIndex
	Incarnation placement.Incarnation
	SigningKey  ed25519.PublicKey
	Payload     []byte
}

// Message is a payload to send. Messages may share a payload.
type Message struct {
	Receiver placement.MemberIndex
	Payload  []byte
}

// Input is all that happened since the last step.
type Input struct {
	// Now is monotonic time from any origin.
	Now time.Duration
	// UnixMilliseconds is the wall clock, only a hint for epoch numbers.
	UnixMilliseconds int64
	// Packets may be retained by the machine.
	Packets []Packet
	// Disconnected are the members whose connections were reset.
	Disconnected placement.MemberSet
	// SavedSequence is the Sequence of a state that is durable, or zero.
	SavedSequence uint64
}

// Output is the effects of one step.
type Output struct {
	// View is the current view, or nil. The pointer changes with the epoch.
	View     *View
	Messages []Message
	// State replaces every earlier state, including those not yet saved.
	State    *State
	Deadline time.Duration
	// RoundError is why a key agreement was abandoned. Another round follows.
	RoundError error
	// Suspect is the member that the group tries to exclude, or the empty set.
	Suspect placement.MemberSet
	// Events are the steps that this member took in its rounds, in order.
	Events []Event
}

// Machine is one life of one member. It is not safe for concurrent use.
type Machine struct {
	config Config
	life   LifeID
	detector
	heartbeatSchedule
	suspicion

	hasStepped           bool
	lastStepAt, deadline time.Duration // on the caller's clock
	// epochNumberLimit is the highest epoch number that this step takes from a peer.
	epochNumberLimit uint64

	state State
	saveTracker

	choice
	componentChangedAt time.Duration

	round *round // of state.Promised; nil until this life promises
	tree  *tgdh.State

	output Output
}

// NewMachine returns a member with a new life and no view.
func NewMachine(config Config) (*Machine, error) {
	if config.Node.Member >= placement.GroupSize {
		return nil, fmt.Errorf("member index %d is not below %d", config.Node.Member, placement.GroupSize)
	}
	life, err := readUint64(config.Random)
	if err != nil {
		return nil, err
	}
	m := &Machine{config: config, life: LifeID(max(life, 1)), state: config.State}
	m.savedSequence = config.State.Sequence
	m.config.State = State{} // its wrap key must not outlive its epoch
	m.self = config.Node.Member
	return m, nil
}

// GetLifeID returns the identifier of this life.
func (m *Machine) GetLifeID() LifeID { return m.life }

// Step applies input. It ignores invalid packets. It fails only if the random
// reader fails, and the machine must then be discarded.
func (m *Machine) Step(input Input) (Output, error) {
	m.output = Output{}
	m.advanceClock(input.Now)
	m.epochNumberLimit = maxEpochLead + uint64(max(input.UnixMilliseconds, 0))
	m.recordSave(input.SavedSequence)
	for _, packet := range input.Packets {
		m.receiveHeartbeat(packet)
	}
	m.recordDisconnects(input.Disconnected & placement.AllMembers)
	m.expirePeers(&m.state.Floors)
	m.followAttemptVotes()
	accepted := m.getAccepted()
	chosen := m.chooseComponent(accepted)
	if chosen.component != m.component {
		m.componentChangedAt = m.now
	}
	m.choice = chosen
	m.updateAttemptVote()
	for _, packet := range input.Packets {
		if err := m.receiveRoundMessage(packet); err != nil {
			return Output{}, err
		}
	}
	if err := m.proposeEpoch(input.UnixMilliseconds); err != nil {
		return Output{}, err
	}
	m.sendHeartbeats(accepted)
	m.advanceRound()
	m.probeDisk()
	m.deadline = input.Now + max(m.getNextEventTime()-m.now, time.Millisecond)
	m.output.Deadline, m.output.Suspect = m.deadline, m.attempt.getSuspect()
	return m.output, nil
}

// advanceClock omits the time past the deadline, in which the process was not
// scheduled and could not have heard its peers.
func (m *Machine) advanceClock(now time.Duration) {
	if m.hasStepped {
		lateness := max(now-m.deadline, 0)
		m.advanceTime(max(now-m.lastStepAt-lateness, 0), lateness)
	}
	m.hasStepped, m.lastStepAt = true, now
}

func (m *Machine) getNextEventTime() time.Duration {
	next := m.nextHeartbeatAt
	for index := range m.peers {
		if p := &m.peers[index]; p.isReachable {
			next = min(next, m.getDeadline(p))
			if p.isProbed {
				next = min(next, m.nextProbeAt)
			}
		}
	}
	if !m.isSettled() {
		next = min(next, m.nextProbeAt)
		if proposalTime := m.getProposalTime(); proposalTime > m.now {
			next = min(next, proposalTime)
		}
	}
	if m.getStatus(m.sentStatus.accepted) != m.sentStatus {
		next = m.now
	}
	return next
}

// isFromPeer reports whether packet has the given format and a valid sender.
func (m *Machine) isFromPeer(packet Packet, format byte) bool {
	return len(packet.Payload) > 0 && packet.Payload[0] == format && packet.Sender < placement.GroupSize &&
		packet.Sender != m.self && packet.Incarnation >= m.state.Floors[packet.Sender]
}

func readUint64(random io.Reader) (uint64, error) {
	var buffer [8]byte
	if _, err := io.ReadFull(random, buffer[:]); err != nil {
		return 0, fmt.Errorf("read random identifier: %w", err)
	}
	return binary.BigEndian.Uint64(buffer[:]), nil
}
