package gateway

import (
	"net/http"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// Callers that retry can cause 20 refusals for each request that is served. See journal/cost-of-refusals.md.
const (
	// refusalRecordsPerSecond limits the records of requests that overload has kept from starting. They have no
	// effect and reveal nothing.
	refusalRecordsPerSecond = 100
	// Refusals above promptRefusalsPerProcessor a second, which take about a tenth of it, wait for refusalDelay. An
	// HTTP/1.1 connection carries no further request meanwhile.
	promptRefusalsPerProcessor = 2000
	refusalDelay               = 50 * time.Millisecond
	// maxInputBacklogTime is the time for which an HTTP/2 connection may have unread input while the limiter sheds.
	// The limiter does not see that queue, in which each request would use up its caller's timeout.
	maxInputBacklogTime = 100 * time.Millisecond
)

// refusalBudgets bounds the cost of the refusals for overload.
type refusalBudgets struct{ records, promptResponses *rate.Limiter }

func newRefusalBudgets() refusalBudgets {
	promptCount := promptRefusalsPerProcessor * runtime.GOMAXPROCS(0)
	return refusalBudgets{
		records:         rate.NewLimiter(refusalRecordsPerSecond, refusalRecordsPerSecond),
		promptResponses: rate.NewLimiter(rate.Limit(promptCount), promptCount/10),
	}
}

var (
	errShed    = &responseError{statusRefused, classOverloaded, admission.ErrOverloaded.Error()}
	retryAfter = []string{"1"}
)

// isShedding is false for a patch, because it waits for the other patches of its path.
func (e *exchange) isShedding() bool {
	return e.Limiter != nil && e.Limiter.IsShedding() && e.request.Method != http.MethodPatch
}

// isBacklogged reports whether the request has waited too long in its HTTP/2 connection while the limiter sheds.
func (e *exchange) isBacklogged() bool {
	if !e.isShedding() || e.request.ProtoMajor == 1 {
		return false
	}
	conn := e.getConnection()
	return conn != nil && conn.getBacklogTime(e.arrivedAt) > maxInputBacklogTime
}

// reserveSlot waits for the admission of the request, before it is logged or parsed. It returns no reservation
// unless the limiter is shedding.
func (e *exchange) reserveSlot(selected operation) (*admission.Reservation, error) {
	if !e.isShedding() {
		return nil, nil //nolint:nilnil // The store then admits each operation itself.
	}
	class := admission.ClassWrite
	if selected.required == access.Read {
		class = admission.ClassRead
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
	if e.refusals.records.Allow() {
		e.log.DeferAppend(e.completeRecord(string(classOverloaded), status, 0))
	} else {
		e.omittedCount.Add(1)
	}
	if e.request.ProtoMajor == 1 && !e.refusals.promptResponses.Allow() {
		time.Sleep(refusalDelay - time.Since(e.arrivedAt))
	}
}
