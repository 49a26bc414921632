package gateway

import (
	"fmt"
	"net/http"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/admission"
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
	// body is nil until receiveBody has read one.
	body []byte
	// path is empty unless the request names a valid path.
	path  string
	token token.Record
	// tokenText is empty until the token is verified.
	tokenText string
	record    accesslog.Record
	// hasStartRecord is true once the log holds the intent to change path.
	hasStartRecord bool
	// readStart has no receipt except in a read, whose start record is synced while the cluster answers.
	readStart pendingRecord
	slot      accountSlot
	// workSlots is nil unless the request holds one of them.
	workSlots *slotPool
	// reservation is nil unless the request holds a slot of the limiter.
	reservation *admission.Reservation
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
	if e.waitForRecord(e.startRecord(outcomeStarted, 0)) != nil {
		return errLogFailed
	}
	e.hasStartRecord = true
	return nil
}

// pendingRecord is a record that may not be durable yet.
type pendingRecord struct {
	receipt      accesslog.Receipt
	omittedCount int64
}

func (e *exchange) completeRecord(outcome string, status int, omittedCount int64) *accesslog.Record {
	record := &e.record
	record.Time, record.Outcome, record.Status, record.OmittedCount = time.Now().UTC(), outcome, status, omittedCount
	record.Accessor, record.TokenName, record.Path = e.token.Accessor, e.token.Name, e.path
	if record.Gateway = ""; outcome == outcomeStarted {
		record.Gateway = e.CertificateName
	}
	return record
}

func (e *exchange) startRecord(outcome string, status int) pendingRecord {
	if e.token.Name == "" && !e.anonymousLimiter.Allow() {
		e.omittedCount.Add(1)
		return pendingRecord{receipt: accesslog.Result{}}
	}
	record := e.completeRecord(outcome, status, e.omittedCount.Swap(0))
	return pendingRecord{e.log.StartAppend(record), record.OmittedCount}
}

func (e *exchange) waitForRecord(pending pendingRecord) error {
	err := pending.receipt.WaitUntilDurable()
	if err != nil {
		e.omittedCount.Add(pending.omittedCount)
	}
	return err
}

// logOutcome returns nil once a record of the request is durable. For a read that is its start record.
func (e *exchange) logOutcome(outcome string, status int) error {
	if e.readStart.receipt == nil {
		return e.waitForRecord(e.startRecord(outcome, status))
	}
	err := e.waitForRecord(e.readStart)
	if err == nil {
		e.log.DeferAppend(e.completeRecord(outcome, status, 0))
	}
	return err
}

// confirmRead confirms the token after the last wait of a read, which is that for its start record.
func (e *exchange) confirmRead() error {
	if e.readStart.receipt != nil {
		_ = e.readStart.receipt.WaitUntilDurable() // logOutcome reports the error.
	}
	return e.confirmToken(e.request.Context())
}

// writeResponse logs the outcome and then responds. class is empty for a success.
// If the log fails, only a change that has already run is reported as it ended.
func (e *exchange) writeResponse(status int, class errorClass, body []byte) {
	if isResult := class == "" || class == classNotFound; isResult && !e.hasStartRecord {
		if err := e.confirmRead(); err != nil {
			refusal := classifyError(err, false)
			status, class, body = refusal.status, refusal.class, refusal.formatBody()
		}
	}
	outcome := outcomeSuccess
	if class != "" {
		outcome = string(class)
	}
	if class == classOverloaded {
		e.writer.Header()["Retry-After"] = retryAfter
	}
	if class == classOverloaded && !e.hasStartRecord && e.readStart.receipt == nil {
		e.prepareRefusal(status)
	} else if e.logOutcome(outcome, status) != nil && !e.hasStartRecord {
		status, class, body = errLogFailed.status, errLogFailed.class, errLogFailed.formatBody()
	}
	e.releaseWorkSlot()
	if class != "" {
		e.writer.Header().Set(errorClassHeader, string(class))
	}
	if status == http.StatusNoContent {
		e.writer.WriteHeader(status)
		return
	}
	e.slot.startWait((*http.ResponseController).SetWriteDeadline)
	defer e.slot.endWait()
	writeBody(e.writer, status, body)
}
