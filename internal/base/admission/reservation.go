package admission

import (
	"context"
	"sync/atomic"
)

type reservationKey struct{}

// Reservation is a context that holds a slot for the first operation of its class. A server takes it before it
// parses and logs a request, so that a refusal costs neither.
type Reservation struct {
	context.Context
	limiter *Limiter
	class   Class
	isUsed  atomic.Bool
}

// ReserveSlot waits like [Limiter.AcquireSlot]. The caller must call [Reservation.ReleaseUnused].
func (l *Limiter) ReserveSlot(ctx context.Context, class Class) (*Reservation, error) {
	if ctx.Err() != nil {
		return nil, ErrOverloaded
	}
	if err := l.AcquireSlot(ctx, class); err != nil {
		return nil, err
	}
	return &Reservation{Context: ctx, limiter: l, class: class}, nil
}

// Value implements [context.Context].
func (r *Reservation) Value(key any) any {
	if key == (reservationKey{}) {
		return r
	}
	return r.Context.Value(key)
}

// ReleaseUnused frees the slot, unless an operation has taken it.
func (r *Reservation) ReleaseUnused() {
	if !r.isUsed.Swap(true) {
		r.limiter.mutex.Lock()
		defer r.limiter.mutex.Unlock()
		r.limiter.freeSlot(r.class)
	}
}

// takeReservation reports whether ctx has passed a slot of class to the caller.
func (l *Limiter) takeReservation(ctx context.Context, class Class) bool {
	r, isReserved := ctx.Value(reservationKey{}).(*Reservation)
	return isReserved && r.limiter == l && r.class == class && !r.isUsed.Swap(true)
}
