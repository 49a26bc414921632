package membership

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/tgdh"
)

// How long a component must be unchanged before it is proposed. The delays let
// members that start or reconnect at nearly the same time share one rekey.
const (
	growthDelay   = 200 * time.Millisecond
	inactiveDelay = 500 * time.Millisecond
	// retryDelay separates a failed round from the next.
	retryDelay = 500 * time.Millisecond
)

// round is this member's progress in the epoch that it has promised.
type round struct {
	proposal  Proposal
	startedAt time.Duration
	agreement *tgdh.Agreement // nil once confirmed or failed
	hasFailed bool
	// reportedFloors holds the floors that each other member sent.
	reportedFloors [placement.GroupSize]Incarnations
	// view is set once all members have confirmed the key.
	view *View
	// The state sequence numbers that make the promise and the view durable.
	promiseSequence, installSequence uint64

	// payload is the latest signed message, with a contribution of sentVersion.
	payload     []byte
	sentVersion int
	sentAt      [placement.GroupSize]time.Duration
}

// isRoundCurrent reports whether the promised epoch has the lives of the
// component and can still be, or has been, confirmed by all of them.
func (m *Machine) isRoundCurrent() bool {
	if m.round == nil || m.round.hasFailed || m.round.proposal.Members != m.component {
		return false
	}
	proposal := &m.round.proposal
	for member := range m.component.Remove(m.self).All() {
		h := &m.peers[member].heartbeat
		if h.life != proposal.Lives[member] || h.promised == proposal.Epoch && h.hasFailed ||
			h.promised != proposal.Epoch && h.promised.Number >= proposal.Epoch.Number {
			return false
		}
	}
	return true
}

// hasActiveView reports whether this member's view is active and published, or will be in this step.
func (m *Machine) hasActiveView() bool {
	r := m.round
	return r != nil && r.view != nil && r.view.IsActive() && m.savedSequence >= r.installSequence
}

// getIsolatedMembers returns the lives of the round that report that they no longer hear any other member.
func (m *Machine) getIsolatedMembers() (members placement.MemberSet) {
	for member := range (m.round.proposal.Members &^ m.component).All() {
		if h := &m.peers[member].heartbeat; h.life == m.round.proposal.Lives[member] && h.accepted.Count() == 1 {
			members = members.Add(member)
		}
	}
	return members
}

// expectsMember reports whether a member is heard but not in the component, although its disk would not
// keep it out. It is usually about to join.
func (m *Machine) expectsMember() bool {
	for member := range (m.getAccepted() &^ m.getIsolatedMembers() &^ m.component).All() {
		if m.evaluateList(m.component.Add(member)).isPreferredTo(m.choice) {
			return true
		}
	}
	return false
}

func (m *Machine) getProposalTime() time.Duration {
	mayGrow := m.round == nil || m.component&^m.round.proposal.Members != 0 || m.expectsMember()
	proposalTime := m.componentChangedAt
	if m.component.Count() < placement.MinActiveMemberCount {
		proposalTime += inactiveDelay
	} else if mayGrow && m.component != placement.AllMembers {
		proposalTime += growthDelay
	}
	if m.round != nil && (m.round.hasFailed || m.selectPeers(func(p *peer) bool { return p.heartbeat.hasFailed })&m.component != 0) {
		proposalTime = max(proposalTime, m.round.startedAt+retryDelay)
	}
	return proposalTime
}

// proposeEpoch starts a round if this member is the lowest of a component that
// all its members have chosen and that has no current round.
func (m *Machine) proposeEpoch(unixMilliseconds int64) error {
	isLowest := m.component&(1<<m.self-1) == 0
	if !isLowest || m.isRoundCurrent() || m.now < m.getProposalTime() {
		return nil
	}
	proposal := Proposal{Members: m.component}
	proposal.Incarnations[m.self], proposal.Lives[m.self] = m.config.Incarnation, m.life
	highestNumber := m.state.Promised.Number
	for member := range m.component.Remove(m.self).All() {
		p := &m.peers[member]
		if p.heartbeat.component != m.component {
			return nil
		}
		proposal.Incarnations[member], proposal.Lives[member] = p.incarnation, p.heartbeat.life
		highestNumber = max(highestNumber, p.heartbeat.promised.Number)
	}
	nonce, err := readUint64(m.config.Random)
	if err != nil {
		return err
	}
	proposal.Epoch = placement.Epoch{Number: max(highestNumber+1, uint64(max(unixMilliseconds, 0))), Nonce: nonce}
	if err := m.promiseEpoch(&proposal); err != nil {
		return err
	}
	// The bare proposal is no promise, so all members can save theirs at once.
	m.broadcastRoundMessage(nil)
	return nil
}

func (m *Machine) canPromise(proposal *Proposal) bool {
	for member := range proposal.Members.All() {
		// The promise raises the floors, so the member itself must have shown the incarnation.
		incarnation := proposal.Incarnations[member]
		if incarnation < m.state.Floors[member] || member != m.self && incarnation > m.peers[member].incarnation {
			return false
		}
	}
	return proposal.Epoch.Number > m.state.Promised.Number && proposal.Epoch.Number <= m.epochNumberLimit &&
		proposal.Members == m.component &&
		proposal.Lives[m.self] == m.life && proposal.Incarnations[m.self] == m.config.Incarnation
}

// promiseEpoch withdraws the view and abandons any unfinished round.
func (m *Machine) promiseEpoch(proposal *Proposal) error {
	context := codec.Append(binary.BigEndian.AppendUint16(nil, uint16(m.config.Node.Group)), proposal)
	agreement, err := tgdh.NewAgreement(m.config.Random, m.self, proposal.Members, context, m.tree)
	if err != nil {
		return err
	}
	m.state.Promised = proposal.Epoch
	if proposal.IsActive() {
		// Raised with the promise, so that 7 members have recorded a replacement
		// before any of them installs an epoch with it.
		m.state.Floors.raiseTo(&proposal.Incarnations)
	}
	m.round = &round{proposal: *proposal, startedAt: m.now, agreement: agreement, promiseSequence: m.saveState()}
	m.reportEvent(EventPromise, m.self, [8]byte{})
	return nil
}

func (m *Machine) receiveRoundMessage(packet Packet) error {
	const bodyOffset = 1 + ed25519.SignatureSize
	if !m.isFromPeer(packet, formatRoundMessage) || len(packet.Payload) < bodyOffset || len(packet.SigningKey) != ed25519.PublicKeySize {
		return nil
	}
	signature, body := packet.Payload[1:bodyOffset], packet.Payload[bodyOffset:]
	var message roundMessage
	if codec.Decode(body, &message) != nil {
		return nil //nolint:nilerr // invalid packets are ignored
	}
	proposal := &message.proposal
	if !proposal.Members.Contains(packet.Sender) || proposal.Incarnations[packet.Sender] != packet.Incarnation {
		return nil
	}
	isNewRound := m.canPromise(proposal)
	isNewContribution := m.round != nil && m.round.proposal == *proposal && m.round.agreement != nil &&
		message.contribution != nil && m.round.agreement.IsNew(packet.Sender, message.contribution)
	sender := placement.NodeID{Group: m.config.Node.Group, Member: packet.Sender}
	if !isNewRound && !isNewContribution || !ed25519.Verify(packet.SigningKey, getSignedBytes(sender, body), signature) {
		return nil
	}
	if isNewRound {
		if err := m.promiseEpoch(proposal); err != nil {
			return err
		}
	}
	if message.contribution != nil {
		m.round.agreement.Receive(packet.Sender, message.contribution)
		m.round.reportedFloors[packet.Sender].raiseTo(&message.floors)
	}
	return nil
}

// advanceRound runs the key agreement once the promise is durable, and outputs
// the view once its installation is.
func (m *Machine) advanceRound() {
	r := m.round
	if r == nil || m.savedSequence < r.promiseSequence {
		return
	}
	if r.agreement != nil {
		result, err := r.agreement.Advance()
		if contribution := r.agreement.GetContribution(); contribution.GetVersion() > r.sentVersion {
			r.sentVersion = contribution.GetVersion()
			m.broadcastRoundMessage(contribution)
			if contribution.Confirmation != nil { // It is the last version.
				m.reportEvent(EventConfirmation, m.self, r.agreement.GetFingerprint())
			}
		}
		if err != nil {
			r.agreement, r.hasFailed, m.output.RoundError = nil, true, err
		} else if result != nil {
			m.installEpoch(result)
		}
	}
	if m.savedSequence >= r.installSequence {
		m.output.View = r.view
	}
}

// getWitnessedFloors returns the floors that two members have reached, of which at most one lies.
func (r *round) getWitnessedFloors() *Incarnations {
	var highest, witnessed Incarnations
	for _, reported := range r.reportedFloors {
		for member, floor := range reported {
			witnessed[member] = max(witnessed[member], min(floor, highest[member]))
		}
		highest.raiseTo(&reported)
	}
	return &witnessed
}

func (m *Machine) installEpoch(result *tgdh.Result) {
	r := m.round
	r.agreement, r.view, m.tree = nil, &View{Proposal: r.proposal, Keys: result.Keys}, result.State
	m.state.Installed, m.state.WrapKey = r.proposal.Epoch, result.Keys.Wrap
	m.state.Floors.raiseTo(r.getWitnessedFloors())
	r.installSequence = m.saveState()
	for member := range r.proposal.Members.Remove(m.self).All() {
		m.reportEvent(EventConfirmation, member, result.Keys.Fingerprint)
	}
	m.reportEvent(EventInstall, m.self, result.Keys.Fingerprint)
}

func (m *Machine) broadcastRoundMessage(contribution *tgdh.Contribution) {
	message := roundMessage{proposal: m.round.proposal, floors: m.state.Floors, contribution: contribution}
	m.round.payload = signRoundMessage(m.config.Node, m.config.SigningKey, &message)
	for member := range m.round.proposal.Members.Remove(m.self).All() {
		m.sendRoundMessage(member)
	}
}

func (m *Machine) sendRoundMessage(member placement.MemberIndex) {
	m.round.sentAt[member] = m.now
	m.output.Messages = append(m.output.Messages, Message{member, m.round.payload})
}

// retransmitRoundMessage answers a heartbeat that shows an unfinished round.
func (m *Machine) retransmitRoundMessage(member placement.MemberIndex, h *heartbeat) {
	r := m.round
	if r == nil || r.payload == nil || !r.proposal.Members.Contains(member) || r.proposal.Lives[member] != h.life {
		return
	}
	isBehind := h.promised.Number < r.proposal.Epoch.Number || h.promised == r.proposal.Epoch && !h.isConfirmed
	if isBehind && m.now-r.sentAt[member] >= m.getProbeInterval()/2 {
		m.sendRoundMessage(member)
	}
}
