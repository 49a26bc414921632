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
	// maxInputBacklogTime is the time for which an HTTP/2 connection may have unread input while a class is shed.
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

func (o operation) getClass() admission.Class {
	if o.required == access.Read {
		return admission.ClassRead
	}
	return admission.ClassWrite
}

// checkInputBacklog refuses a request that has waited too long in its HTTP/2 connection while its class is shed.
func (e *exchange) checkInputBacklog(class admission.Class) error {
	if e.request.ProtoMajor == 1 || e.Limiter == nil || !e.Limiter.IsSheddingClass(class) {
		return nil
	}
	if conn := e.getConnection(); conn == nil || conn.getBacklogTime(e.arrivedAt) <= maxInputBacklogTime {
		return nil
	}
	e.Limiter.RecordRefusal(class)
	return errShed
}

// reserveSlot waits for the admission of the request, before it is logged or parsed. The store admits each
// operation of a patch itself, because a patch waits for the others of its path.
func (e *exchange) reserveSlot(class admission.Class) (err error) {
	if e.Limiter == nil || e.request.Method == http.MethodPatch {
		return nil
	}
	if e.reservation, err = e.Limiter.ReserveSlot(e.request.Context(), class); err != nil {
		return errShed
	}
	e.request = e.request.WithContext(e.reservation)
	return nil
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
