package gateway

import (
	"container/list"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/gateway/usage"
)

const (
	// reservedSlotDivisor gives the work slots beyond the limit of one account, which it thus cannot take.
	reservedSlotDivisor = 8
	// stallSearchInterval follows a search that finds no stalled request, which bounds the cost of a refusal.
	stallSearchInterval = 10 * time.Millisecond
)

// slotPool bounds concurrent requests. It is safe for concurrent use.
//
// Invariant: no account can keep the others from being served. A request counts for its account from its headers to the
// end of its response, but holds a work slot, which all accounts share, only while it does not wait for its caller.
// The unit is the account, because a role's credential yields any number of tokens. Within a full account, a new request
// evicts a stalled one, so its tokens do not block each other either.
type slotPool struct {
	maxAccountCount, maxWorkCount int64
	workCount                     atomic.Int64

	mutex           sync.Mutex
	countsByAccount map[usage.Account]*accountSlots
}

// accountSlots holds the *accountSlot of each request of one account, oldest first.
type accountSlots struct {
	list.List
	nextSearchAt time.Time
}

// evictStalledRequest returns false if no request has waited for its caller for minStallTime.
func (a *accountSlots) evictStalledRequest() bool {
	now := time.Now()
	if now.Before(a.nextSearchAt) {
		return false
	}
	for element := a.Front(); element != nil; element = element.Next() {
		if element.Value.(*accountSlot).evictIfStalled(now) {
			a.Remove(element)
			return true
		}
	}
	a.nextSearchAt = now.Add(stallSearchInterval)
	return false
}

func newSlotPool(maxAccountCount int) *slotPool {
	return &slotPool{
		maxAccountCount: int64(maxAccountCount), maxWorkCount: int64(maxAccountCount + maxAccountCount/reservedSlotDivisor),
		countsByAccount: map[usage.Account]*accountSlots{},
	}
}

// admitAccount returns nil for a refusal. It also refuses while no work slot is free, which saves the reading of a body.
func (p *slotPool) admitAccount(account usage.Account, slot *accountSlot) *list.Element {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slots := p.countsByAccount[account]
	if slots == nil {
		slots = new(accountSlots)
	}
	if p.workCount.Load() >= p.maxWorkCount || int64(slots.Len()) >= p.maxAccountCount && !slots.evictStalledRequest() {
		return nil
	}
	p.countsByAccount[account] = slots
	return slots.PushBack(slot)
}

// releaseAccount has no effect for an element that was evicted.
func (p *slotPool) releaseAccount(account usage.Account, element *list.Element) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slots := p.countsByAccount[account]; slots != nil {
		if slots.Remove(element); slots.Len() == 0 {
			delete(p.countsByAccount, account)
		}
	}
}

// runWithSlot receives the body, and then runs serve with a work slot of pool, which writeResponse releases.
func (e *exchange) runWithSlot(pool *slotPool, serve func() error) error {
	account := usage.GetAccount(&e.token)
	e.slot.writer, e.slot.connection = e.writer, e.getConnection()
	element := pool.admitAccount(account, &e.slot)
	if element == nil {
		return errOverloaded
	}
	defer pool.releaseAccount(account, element)
	defer func() { clear(e.body) }()
	if e.request.ContentLength != 0 {
		e.slot.startWait((*http.ResponseController).SetReadDeadline)
		err := e.receiveBody()
		if isEvicted := e.slot.endWait(); isEvicted {
			return errOverloaded
		} else if err != nil {
			return err
		}
	}
	e.workSlots = pool
	defer e.releaseWorkSlot()
	if pool.workCount.Add(1) > pool.maxWorkCount {
		return errOverloaded
	}
	return serve()
}

// releaseWorkSlot also releases the limiter's slot, so that a caller that reads slowly holds neither.
func (e *exchange) releaseWorkSlot() {
	if e.reservation != nil {
		e.reservation.ReleaseSlot()
		e.reservation = nil
	}
	if e.workSlots != nil {
		e.workSlots.workCount.Add(-1)
		e.workSlots = nil
	}
}
