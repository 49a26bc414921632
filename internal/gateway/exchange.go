package gateway

import (
	"fmt"
	"net/http"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/usage"
)

const (
	outcomeStarted = "started"
	outcomeSuccess = "success"
	// anonymousRecordsPerSecond limits the records of requests without a known
	// token, so that they cannot quickly displace the others.
	anonymousRecordsPerSecond = 100
)

// exchange is one request, its response and its access log record. Every response
// passes through writeResponse.
type exchange struct {
	*Handler
	writer    http.ResponseWriter
	request   *http.Request
	arrivedAt time.Time
	query     query
	// path is empty unless the request names a valid path.
	path   string
	token  token.Record
	record accesslog.Record
	// hasStartRecord is true once the log holds the intent to change path.
	hasStartRecord bool
}

func (e *exchange) authorizeRequest(required access.Permission) error {
	if missing := required &^ e.token.Rights.GetPermissions(e.path); missing != 0 {
		e.meter.CountOutcome(&e.token, usage.OutcomeRightDenied)
		return newDeniedError(fmt.Sprintf("token lacks the right %v on %q", missing, e.path))
	}
	return nil
}

// checkInput refuses the query parameters outside parameterNames, and a body unless hasBody is true.
func (e *exchange) checkInput(hasBody bool, parameterNames ...string) error {
	if err := e.query.checkNames(parameterNames...); err != nil || hasBody {
		return err
	}
	return e.refuseBody()
}

// logStart records the intent to change the path, so that no change is missing
// from the log after a crash.
func (e *exchange) logStart() error {
	if e.appendRecord(outcomeStarted, 0) != nil {
		return errLogFailed
	}
	e.hasStartRecord = true
	return nil
}

func (e *exchange) appendRecord(outcome string, status int) error {
	record := &e.record
	if e.token.Name == "" && !e.anonymousLimiter.Allow() {
		e.omittedCount.Add(1)
		return nil
	}
	record.Time, record.Outcome, record.Status = time.Now().UTC(), outcome, status
	record.Accessor, record.TokenName, record.Path = e.token.Accessor, e.token.Name, e.path
	record.OmittedCount = e.omittedCount.Swap(0)
	err := e.log.Append(record)
	if err != nil {
		e.omittedCount.Add(record.OmittedCount)
	}
	return err
}

// writeResponse logs the outcome and then responds. class is empty for a success.
// If the log fails, only a change that has already run is reported as it ended.
func (e *exchange) writeResponse(status int, class errorClass, body []byte) {
	outcome := outcomeSuccess
	if class != "" {
		outcome = string(class)
	}
	if e.appendRecord(outcome, status) != nil && !e.hasStartRecord {
		status, class, body = errLogFailed.status, errLogFailed.class, errLogFailed.formatBody()
	}
	if class != "" {
		e.writer.Header().Set(errorClassHeader, string(class))
	}
	if status == http.StatusNoContent {
		e.writer.WriteHeader(status)
		return
	}
	writeBody(e.writer, status, body)
}
