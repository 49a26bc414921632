package gateway

import (
	"net/http"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// Callers that retry can cause 20 refusals for each request that is served. See journal/cost-of-refusals.md.
const (
	// refusalRecordsPerSecond limits the records of requests that overload has kept from starting. They have no
	// effect and reveal nothing.
	refusalRecordsPerSecond = 100
	// maxInputBacklogTime is the time for which an HTTP/2 connection may have unread input while the limiter sheds.
	// The limiter does not see that queue, in which each request would use up its caller's timeout.
	maxInputBacklogTime = 100 * time.Millisecond
)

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
	if conn := e.getConnection(); conn != nil && e.request.ProtoMajor > 1 &&
		conn.getBacklogTime(e.arrivedAt) > maxInputBacklogTime {
		e.Limiter.RecordRefusal()
		return nil, errShed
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

// prepareRefusal logs or counts a request without a start record, and may delay it. It waits for no sync.
func (e *exchange) prepareRefusal(status int) {
	if e.refusalRecordBudget.Allow() {
		e.log.DeferAppend(e.completeRecord(string(classOverloaded), status, 0))
	} else {
		e.omittedCount.Add(1)
	}
	if e.refusals.waitForTurn(e.request.ProtoMajor > 1) {
		e.writer.Header().Set("Connection", "close")
	}
}

// GetLoadSource returns the state of h for [PaceListener]. h.Limiter must be set.
func (h *Handler) GetLoadSource() LoadSource {
	return struct {
		*admission.Limiter
		*refusalQueue
	}{h.Limiter, h.refusals}
}
