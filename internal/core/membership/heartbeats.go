package membership

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// heartbeatSchedule records which heartbeats are due.
type heartbeatSchedule struct {
	sequence                     uint64
	sentStatus                   status
	sentAt                       [placement.GroupSize]time.Duration
	nextHeartbeatAt, nextProbeAt time.Duration
	// probers await a reply.
	probers placement.MemberSet
}

func (m *Machine) receiveHeartbeat(packet Packet) {
	var h heartbeat
	if !m.isFromPeer(packet, formatHeartbeat) || codec.Decode(packet.Payload[1:], &h) != nil ||
		h.promised.Number > m.epochNumberLimit || !m.recordHeartbeat(packet.Sender, packet.Incarnation, &h) {
		return
	}
	if h.isProbe {
		m.probers = m.probers.Add(packet.Sender)
	}
	m.retransmitRoundMessage(packet.Sender, &h)
}

func (m *Machine) getStatus(accepted placement.MemberSet) status {
	s := status{
		accepted: accepted, choice: m.choice, diskStatus: m.getDiskStatus(m.self), promised: m.state.Promised,
		attemptVote: m.getAttemptVote(),
	}
	if m.round != nil {
		s.isConfirmed, s.hasFailed = m.round.view != nil, m.round.hasFailed
	}
	return s
}

// isSettled reports whether the whole component has confirmed one epoch and no
// heartbeat is overdue. Otherwise this member probes every reachable peer.
func (m *Machine) isSettled() bool {
	if !m.isRoundCurrent() || m.round.view == nil || m.selectPeers(func(p *peer) bool { return p.isOverdue }) != 0 {
		return false
	}
	return m.selectPeers(func(p *peer) bool {
		return p.heartbeat.component == m.component && p.heartbeat.promised == m.state.Promised && p.heartbeat.isConfirmed
	}).Add(m.self) == m.component
}

// sendHeartbeats sends frequent heartbeats around the ring of the component,
// which every partition cuts, and to non-members, which detects a heal.
func (m *Machine) sendHeartbeats(accepted placement.MemberSet) {
	peers := placement.AllMembers.Remove(m.self)
	frequent := (^m.component).Add(getSuccessor(m.component, m.self)) & peers
	receivers := m.probers
	m.probers = 0
	if m.now >= m.nextHeartbeatAt {
		m.nextHeartbeatAt = m.now + frequentInterval
		receivers |= frequent
		for member := range peers.All() {
			if m.nextHeartbeatAt > m.sentAt[member]+backgroundInterval {
				receivers = receivers.Add(member)
			}
		}
	}
	if current := m.getStatus(accepted); current != m.sentStatus {
		m.sentStatus, receivers = current, peers
	}
	isProbeDue := m.now >= m.nextProbeAt
	if isProbeDue && !m.isSettled() {
		m.nextProbeAt = m.now + m.getProbeInterval()
		m.startProbes(peers, probeTimeout)
	}
	probed := m.selectPeers(func(p *peer) bool { return p.isProbed && (isProbeDue || p.probedAt == m.now) })
	if isProbeDue && probed != 0 {
		m.nextProbeAt = m.now + m.getProbeInterval()
	}
	suspects := m.selectPeers(func(p *peer) bool { return p.isProbed && m.now-p.probedAt >= probeInterval })
	for member := range (receivers | probed).All() {
		m.sequence++
		m.sentAt[member] = m.now
		h := heartbeat{
			status: m.sentStatus, life: m.life, sequence: m.sequence, suspects: suspects,
			delayMilliseconds: uint16(m.delay.value.Milliseconds()),
			isProbe:           probed.Contains(member), isFrequent: frequent.Contains(member),
		}
		const heartbeatCapacity = 48
		payload := codec.Append(append(make([]byte, 0, heartbeatCapacity), formatHeartbeat), &h)
		m.output.Messages = append(m.output.Messages, Message{member, payload})
	}
}
