package sim

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// faultKinds holds the faults from which each seed selects a subset.
var faultKinds = []func(*world){
	(*world).crashMembers, (*world).crashSite, (*world).crashCluster, (*world).pauseMembers,
	(*world).loseMemberDisks, (*world).loseDisksInEveryGroup, (*world).loseSiteDisks, (*world).loseSiteAfterOutage,
	(*world).fillDisks, (*world).holdNextCommit,
	(*world).partitionGroup, (*world).partitionSites, (*world).blockOneWay, (*world).delayLinks,
	(*world).slowMembers, (*world).slowSite,
	(*world).jumpClock, (*world).rekeyGroup, (*world).corruptShares,
}

func (w *world) scheduleFaults() {
	var kinds []func(*world)
	for range 1 + w.random.IntN(6) {
		kinds = append(kinds, drawElement(w, faultKinds))
	}
	for range 1 + w.random.IntN(12) {
		inject := drawElement(w, kinds)
		w.scheduleEvent(w.drawDuration(w.faultPeriod-w.now), func() {
			w.counters[counterFaults]++
			inject(w)
		})
	}
}

// drawFaultDuration returns a duration that ends at most 1 s after faultPeriod.
func (w *world) drawFaultDuration() time.Duration {
	return min(w.drawLogDuration(20*time.Millisecond, 6*time.Second), max(w.faultPeriod-w.now, 0)+time.Second)
}

func (w *world) drawMachines(maxCount int) []*machine {
	return w.listMachines(w.drawGroup(), w.drawMembers(1+w.random.IntN(maxCount)))
}

// restartMachines crashes machines at once, and starts them within spread after downtime.
func (w *world) restartMachines(machines []*machine, downtime time.Duration) {
	spread := w.drawLogDuration(time.Millisecond, time.Second)
	for _, m := range machines {
		m.crashNode()
		w.scheduleEvent(downtime+w.drawDuration(spread), func() { m.startNode(false) })
	}
}

func (w *world) crashMembers() { w.restartMachines(w.drawMachines(5), w.drawFaultDuration()) }

func (w *world) crashSite() {
	w.restartMachines(w.listMachines(w.drawGroup(), placement.AllMembers), w.drawFaultDuration())
}

func (w *world) crashCluster() { w.restartMachines(w.machines, w.drawFaultDuration()/4) }

func (w *world) pauseMembers() {
	duration := w.drawFaultDuration()
	for _, m := range w.drawMachines(placement.GroupSize) {
		if m.life != nil {
			w.logEvent("pause %v for %v", m.id, duration)
			m.life.pausedUntil = max(m.life.pausedUntil, w.now+duration)
		}
	}
	w.handleLinkChange()
	w.scheduleEvent(duration, w.handleLinkChange)
}

func (w *world) fillDisks() {
	duration := w.drawFaultDuration()
	for _, m := range w.drawMachines(placement.GroupSize) {
		w.logEvent("fill the disk of %v for %v", m.id, duration)
		m.disk.isFull = true
		w.scheduleEvent(duration, func() { m.disk.isFull = false })
	}
}

func (w *world) handleLinkChange() {
	w.handleTopologyChange()
	w.epochs.handleLinkChange()
}

func (w *world) addLinkFaults(duration time.Duration, faults ...*linkFault) {
	for _, fault := range faults {
		w.logEvent("link fault for %v: senders %b, receivers %b, delay %v", duration, fault.senders, fault.receivers, fault.delay)
	}
	w.faults = append(w.faults, faults...)
	w.handleLinkChange()
	w.scheduleEvent(duration, func() {
		w.faults = slices.DeleteFunc(w.faults, func(fault *linkFault) bool { return slices.Contains(faults, fault) })
		w.handleLinkChange()
	})
}

func (w *world) separateHosts(a, b hostSet) {
	w.addLinkFaults(w.drawFaultDuration(), &linkFault{senders: a, receivers: b}, &linkFault{senders: b, receivers: a})
}

func (w *world) getSiteHosts(group placement.GroupID) (hosts hostSet) {
	for host := range hostIndex(min(len(w.machines)+w.clientCount, maxHostCount)) {
		if w.sites[host] == int(group) {
			hosts |= 1 << host
		}
	}
	return hosts
}

// drawHosts returns a site with its clients, some members of a group, or some clients.
func (w *world) drawHosts() hostSet {
	switch w.random.IntN(3) {
	case 0:
		return w.getSiteHosts(w.drawGroup())
	case 1:
		return getHosts(w.drawGroup(), w.drawMembers(1+w.random.IntN(placement.GroupSize-1)))
	default:
		return hostSet(w.random.Uint64()) << len(w.machines)
	}
}

// partitionGroup splits a group. The other hosts reach both sides, or only one.
func (w *world) partitionGroup() {
	group := w.drawGroup()
	side := getHosts(group, w.drawMembers(1+w.random.IntN(placement.GroupSize/2)))
	if w.drawEvent(0.5) {
		w.separateHosts(side, getHosts(group, placement.AllMembers)&^side)
	} else {
		w.separateHosts(side, ^side)
	}
}

// partitionSites separates one site and possibly further hosts from the rest.
func (w *world) partitionSites() {
	side := w.getSiteHosts(w.drawGroup())
	if w.drawEvent(0.5) {
		side |= w.drawHosts()
	}
	w.separateHosts(side, ^side)
}

func (w *world) drawLinks() *linkFault {
	a, b := w.drawHosts(), w.drawHosts()
	b |= w.drawHosts()
	if w.drawEvent(0.3) {
		b = ^a
	}
	if w.drawEvent(0.5) {
		a, b = b, a
	}
	return &linkFault{senders: a, receivers: b}
}

func (w *world) blockOneWay() { w.addLinkFaults(w.drawFaultDuration(), w.drawLinks()) }

func (w *world) delayLinks() {
	fault := w.drawLinks()
	fault.delay = w.drawLogDuration(20*time.Millisecond, 3*time.Second)
	w.addLinkFaults(w.drawFaultDuration(), fault)
}

func (w *world) jumpClock() {
	hosts, offset := w.drawHosts(), w.drawLogDuration(10*time.Millisecond, 24*time.Hour)
	if w.drawEvent(0.5) {
		offset = -offset
	}
	w.logEvent("move the clocks of %b by %v", hosts, offset)
	for host := range hostIndex(maxHostCount) {
		if hosts.containsHost(host) {
			w.clockOffsets[host] += offset
		}
	}
}

func (w *world) rekeyGroup() { w.epochs.forceEpoch(w.drawGroup()) }

// corruptShares makes one node answer reads with wrong share bytes.
func (w *world) corruptShares() {
	w.corruptingMachine = drawElement(w, w.machines)
	w.scheduleEvent(w.drawFaultDuration(), func() { w.corruptingMachine = nil })
}

// interruptVoter may make m lose the vote that it just granted, and return quickly,
// while the ballot is still in progress.
func (w *world) interruptVoter(m *machine, request *exchange) {
	rate := w.voteInterruptionRate
	if request.caller.stragglers.messageType == request.messageType {
		rate *= 10
	}
	if !w.drawEvent(rate) {
		return
	}
	machines := []*machine{m}
	if w.drawEvent(0.5) {
		machines = w.listMachines(m.id.Group, w.drawMembers(drawElement(w, []int{2, 2, 6, 10})).Add(m.id.Member))
	}
	w.scheduleEvent(w.drawDuration(2*time.Millisecond), func() { w.loseDisks(machines, w.drawDuration(10*time.Millisecond)) })
}

// interruptCommit may destroy votes of a ballot whose commit notices are delayed.
func (w *world) interruptCommit(proposer *endpoint) {
	switch s := &proposer.stragglers; {
	case s.hasCommitted:
	case w.holdsNextCommit && w.now < w.faultPeriod:
		w.holdsNextCommit = false
		*s = stragglers{messageType: protocol.TypeCommit, hosts: ^hostSet(0), delay: 3 * time.Second}
		w.loseDisksInRounds()
	case s.messageType == protocol.TypeCommit && w.drawEvent(50*w.voteInterruptionRate):
		w.scheduleEvent(0, w.loseDisksInEveryGroup)
	}
	proposer.stragglers.hasCommitted = true
}

func (w *world) holdNextCommit() { w.holdsNextCommit = true }

// interruptRepair may end the epoch in which target has just begun a rebuild.
func (w *world) interruptRepair(target *machine) {
	if !w.drawEvent(w.repairInterruptionRate) {
		return
	}
	group := target.id.Group
	w.scheduleEvent(w.drawDuration(time.Millisecond), func() {
		side := getHosts(group, w.drawMembers(w.random.IntN(3)).Add(target.id.Member))
		rest := getHosts(group, placement.AllMembers) &^ side
		w.addLinkFaults(w.drawFaultDuration(), &linkFault{senders: rest, receivers: side, delay: w.drawLogDuration(5*time.Millisecond, time.Second)})
		if w.drawEvent(0.5) {
			w.epochs.forceEpoch(group)
		} else {
			w.scheduleEvent(w.drawDuration(2*time.Millisecond), func() { w.separateHosts(side, rest) })
		}
	})
}
