package sim

import (
	"crypto/sha256"
	"slices"
	"time"

	"sharevault/internal/epochs"
	"sharevault/internal/membership"
	"sharevault/internal/placement"
)

// epochSource gives the nodes their epochs.
type epochSource interface {
	handleStart(n *node)
	handleCrash(n *node)
	// handleLinkChange follows a pause or a change of the link faults.
	handleLinkChange()
	// forceEpoch starts a new epoch in group without a change of its members, if it can.
	forceEpoch(group placement.GroupID)
}

// oracle implements the contract of package membership without its messages and
// cryptography. Each member promises, confirms and installs an epoch in separate
// steps, between which any fault can occur.
type oracle struct {
	world       *world
	epochCount  uint64
	isScheduled [maxSiteCount]bool
	// rounds holds the latest round of each life.
	rounds map[*node]*oracleRound
}

type oracleRound struct {
	view                installedView
	nodes               []*node
	promised, confirmed placement.MemberSet
	secret              [32]byte
	// sealer is created at the first repair message.
	sealer *epochs.View
}

func (o *oracle) handleStart(n *node) { o.scheduleReview(n.identity.Group) }
func (o *oracle) handleCrash(n *node) { o.scheduleReview(n.identity.Group) }

func (o *oracle) handleLinkChange() {
	for group := range o.world.clusterMap.Groups {
		o.scheduleReview(placement.GroupID(group))
	}
}

func (o *oracle) forceEpoch(group placement.GroupID) {
	for _, component := range o.listComponents(group) {
		o.startRound(component)
	}
}

// scheduleReview starts a round, after a detection delay, in each component whose
// members are not all in a round of exactly that component.
func (o *oracle) scheduleReview(group placement.GroupID) {
	if o.isScheduled[group] {
		return
	}
	o.isScheduled[group] = true
	o.world.scheduleEvent(o.world.drawLogDuration(time.Millisecond, 600*time.Millisecond), func() {
		o.isScheduled[group] = false
		for _, component := range o.listComponents(group) {
			round := o.rounds[component[0]]
			if round == nil || !slices.Equal(round.nodes, component) ||
				slices.ContainsFunc(component, func(n *node) bool { return o.rounds[n] != round }) {
				o.startRound(component)
			}
		}
	})
}

// listComponents partitions the running members of group into cliques.
func (o *oracle) listComponents(group placement.GroupID) (components [][]*node) {
	for _, m := range o.world.listMachines(group, placement.AllMembers) {
		if !m.isRunning() {
			continue
		}
		index := slices.IndexFunc(components, func(component []*node) bool {
			return !slices.ContainsFunc(component, func(n *node) bool { return !o.world.blocked.isConnected(n.host, m.host) })
		})
		if index < 0 {
			index, components = len(components), append(components, nil)
		}
		components[index] = append(components[index], m.life)
	}
	return components
}

func (o *oracle) startRound(nodes []*node) {
	w := o.world
	o.epochCount++
	epoch := placement.Epoch{Number: o.epochCount, Nonce: w.random.Uint64()}
	round := &oracleRound{nodes: nodes}
	_, _ = w.entropy.Read(round.secret[:]) // ChaCha8 never fails.
	for _, n := range nodes {
		member := n.identity.Member
		o.rounds[n] = round
		round.view.repair.Members = round.view.repair.Members.Add(member)
		round.view.repair.Incarnations[member], round.view.catchUp.Lives[member] = n.incarnation, n.lifeID
	}
	round.view.repair.Epoch, round.view.catchUp.Members = epoch, round.view.repair.Members
	o.runPhase(round, func(n *node) {
		n.promiseEpoch(epoch)
		if round.promised = round.promised.Add(n.identity.Member); round.promised == round.view.repair.Members {
			o.runConfirmation(round)
		}
	})
}

func (o *oracle) runConfirmation(round *oracleRound) {
	w, group := o.world, round.nodes[0].identity.Group
	install := func(n *node) {
		view := round.view
		view.repair.Keys = oracleKeys{round: round, self: n.identity.Member}
		n.installView(&view)
	}
	o.runPhase(round, func(n *node) {
		if w.bug == bugResumeBeforeConfirmation {
			install(n)
		}
		w.checker.recordConfirmation(n.identity, round.view.repair.Epoch)
		if round.confirmed = round.confirmed.Add(n.identity.Member); round.confirmed == round.view.repair.Members {
			o.runPhase(round, install)
			w.replayEnvelopes(group)
		}
	})
}

// runPhase calls step, after a delay, for each node that has promised no later epoch.
func (o *oracle) runPhase(round *oracleRound, step func(*node)) {
	w := o.world
	for _, n := range round.nodes {
		delay := w.drawSyncTime()
		if round.promised == 0 && len(round.nodes) < placement.MinActiveMemberCount {
			// A minority can notice its isolation after the majority has moved on.
			delay += w.drawLogDuration(time.Millisecond, time.Second)
		}
		if w.drawEvent(w.slowPhaseRate) {
			delay += w.drawDuration(time.Second)
		}
		n.scheduleEvent(delay, func() {
			if n.promised.Number <= round.view.repair.Epoch.Number {
				step(n)
			}
		})
	}
}

// oracleKeys implements repair.EpochKeys with the production cipher.
type oracleKeys struct {
	round *oracleRound
	self  placement.MemberIndex
}

func (k oracleKeys) getSealer() *epochs.View {
	if k.round.sealer == nil {
		var installed membership.View
		installed.Keys.Repair = k.round.secret
		k.round.sealer = epochs.NewView(&installed)
	}
	return k.round.sealer
}

func (k oracleKeys) AppendSealedRepair(output, associatedData, plaintext []byte) []byte {
	return k.getSealer().AppendSealedRepair(output, associatedData, plaintext)
}

func (k oracleKeys) OpenRepairInPlace(associatedData, ciphertext []byte) ([]byte, error) {
	return k.getSealer().OpenRepairInPlace(associatedData, ciphertext)
}

func (k oracleKeys) GetPairwiseKey(member placement.MemberIndex) [32]byte {
	return sha256.Sum256(append(k.round.secret[:], byte(min(k.self, member)), byte(max(k.self, member))))
}
