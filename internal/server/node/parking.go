package node

import (
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	// maxParkingTime is how long a request waits for the next epoch. A rekey
	// usually takes a few milliseconds, but waits for each pause of a starved member. A refusal
	// hands off the stripe, so it comes only shortly before the writer's own timeout of 3 s.
	maxParkingTime = 2500 * time.Millisecond
	maxParkedCount = 4096
)

// parkedRequests delays votes, in order, while the node is between epochs.
type parkedRequests struct {
	runtime  timing.Runtime
	mutex    sync.Mutex
	requests []func()
	timer    timing.Timer
	// isExpired is true from a timeout until the next epoch, so that a long
	// outage causes quick refusals.
	isExpired bool
}

// serveOrPark calls serve now if canServe is true and nothing is parked, and
// otherwise when the next epoch is installed or maxParkingTime has passed. A full queue
// expires at once, because a request must not overtake it.
func (p *parkedRequests) serveOrPark(canServe func() bool, serve func()) {
	p.mutex.Lock()
	if len(p.requests) >= maxParkedCount {
		p.flushRequests(true)
	}
	if p.canBypassLocked(canServe) {
		p.mutex.Unlock()
		serve()
		return
	}
	if p.requests = append(p.requests, serve); len(p.requests) == 1 {
		p.timer = p.runtime.StartTimer(maxParkingTime, func() { p.serveRequests(true) })
	}
	p.mutex.Unlock()
}

// canBypass reports whether [parkedRequests.serveOrPark] would serve a request now.
func (p *parkedRequests) canBypass(canServe func() bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.canBypassLocked(canServe)
}

func (p *parkedRequests) canBypassLocked(canServe func() bool) bool {
	return len(p.requests) == 0 && canServe() || p.isExpired
}

// serveInOrder is [parkedRequests.serveOrPark] for a method of the node. Only a parked request allocates a closure.
func serveInOrder[P any](
	n *node, canServe func() bool, request *transport.Request, message P, serve func(*node, *transport.Request, P),
) {
	if n.parked.canBypass(canServe) {
		serve(n, request, message)
	} else {
		n.parked.serveOrPark(canServe, func() { serve(n, request, message) })
	}
}

// releaseRequests serves the parked requests after an epoch was installed.
func (p *parkedRequests) releaseRequests() { p.serveRequests(false) }

func (p *parkedRequests) serveRequests(isExpired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flushRequests(isExpired)
}

// flushRequests needs the mutex locked.
func (p *parkedRequests) flushRequests(isExpired bool) {
	if p.timer != nil {
		p.timer.Stop()
	}
	for _, serve := range p.requests {
		serve()
	}
	p.isExpired, p.requests = isExpired && len(p.requests) > 0, nil
}
