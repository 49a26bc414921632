package gateway

import (
	"net/http"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// refusalRecordsPerSecond limits the records of requests that overload has kept from starting. They have no effect
// and reveal nothing, and callers that retry send many times more of them than the gateway serves.
const refusalRecordsPerSecond = 100

var (
	errShed    = &responseError{statusRefused, classOverloaded, admission.ErrOverloaded.Error()}
	retryAfter = []string{"1"}
)

// reserveSlot waits for the admission of the request, before it is logged or parsed. It returns no reservation
// unless the limiter is shedding. A patch gets none, because it waits for the other patches of its path.
func (e *exchange) reserveSlot(selected operation) (*admission.Reservation, error) {
	if e.Limiter == nil || !e.Limiter.IsShedding() || e.request.Method == http.MethodPatch {
		return nil, nil //nolint:nilnil // The store then admits each operation itself.
	}
	class := admission.ClassWrite
	if selected.required == access.Read {
		class = admission.ClassRead
	}
	// A slow upload must not occupy a slot.
	if err := e.receiveBody(); err != nil {
		return nil, err
	}
	reservation, err := e.Limiter.ReserveSlot(e.request.Context(), class)
	if err != nil {
		return nil, errShed
	}
	e.request = e.request.WithContext(reservation)
	return reservation, nil
}

// logRefusal logs or counts a request without a start record. It waits for no sync.
func (e *exchange) logRefusal(status int) {
	if e.refusalLimiter.Allow() {
		e.log.DeferAppend(e.completeRecord(string(classOverloaded), status, 0))
	} else {
		e.omittedCount.Add(1)
	}
}
