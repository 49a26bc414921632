package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/gateway/usage"
)

// reservedSlotDivisor gives the work slots beyond the limit of one account, which it thus cannot take.
const reservedSlotDivisor = 8

// slotPool bounds concurrent requests. It is safe for concurrent use.
//
// Invariant: no account can keep the others from being served. A request counts for its account from its headers to the
// end of its response, but holds a work slot, which all accounts share, only while it does not wait for its caller.
// The unit is the account, because a role's credential yields any number of tokens.
type slotPool struct {
	maxAccountCount, maxWorkCount int64
	workCount                     atomic.Int64

	mutex           sync.Mutex
	countsByAccount map[usage.Account]int64
}

func newSlotPool(maxAccountCount int) *slotPool {
	return &slotPool{
		maxAccountCount: int64(maxAccountCount), maxWorkCount: int64(maxAccountCount + maxAccountCount/reservedSlotDivisor),
		countsByAccount: map[usage.Account]int64{},
	}
}

// admitAccount also refuses while no work slot is free, which saves the reading of a body.
func (p *slotPool) admitAccount(account usage.Account) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.countsByAccount[account] >= p.maxAccountCount || p.workCount.Load() >= p.maxWorkCount {
		return false
	}
	p.countsByAccount[account]++
	return true
}

func (p *slotPool) releaseAccount(account usage.Account) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.countsByAccount[account]--; p.countsByAccount[account] == 0 {
		delete(p.countsByAccount, account)
	}
}

// runWithSlot receives the body, and then runs serve with a work slot of pool, which writeResponse releases.
func (e *exchange) runWithSlot(pool *slotPool, serve func() error) error {
	account := usage.GetAccount(&e.token)
	if !pool.admitAccount(account) {
		return errOverloaded
	}
	defer pool.releaseAccount(account)
	defer func() { clear(e.body) }()
	if err := e.receiveBody(); err != nil {
		return err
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
