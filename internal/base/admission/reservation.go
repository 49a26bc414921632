package admission

import "context"

type reservationKey struct{}

// Reservation is a context that holds one slot for all of its operations, which must run one at a time. A server takes it
// before it parses and logs a request, so that a refusal costs neither, and a request is refused only before its start.
type Reservation struct {
	context.Context
	limiter *Limiter
	class   Class
}

// ReserveSlot waits like [Limiter.AcquireSlot]. The caller must call [Reservation.ReleaseSlot] once.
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
		return r.limiter
	}
	return r.Context.Value(key)
}

// ReleaseSlot ends the reservation.
func (r *Reservation) ReleaseSlot() { r.limiter.ReleaseSlot(r.Context, r.class) }

func (l *Limiter) hasReservation(ctx context.Context) bool { return ctx.Value(reservationKey{}) == l }
