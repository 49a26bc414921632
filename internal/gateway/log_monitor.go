package gateway

import (
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
)

// outcomeLogFailed is longer than the outcome and status that it replaces, so its record
// does not fit in a remainder of the disk that is too small for ordinary records.
const outcomeLogFailed = "access-log-write-failed-earlier"

// AccessLogTimeout is the wait after which a stalled disk counts as unwritable.
const AccessLogTimeout = client.DefaultTimeout

// MonitoredLog is an [AccessLog] that knows whether it is writable.
type MonitoredLog struct {
	AccessLog
	// failedRecord is nil unless the latest append has failed.
	failedRecord atomic.Pointer[accesslog.Record]
}

// NewMonitoredLog returns a log that appends to log.
func NewMonitoredLog(log AccessLog) *MonitoredLog { return &MonitoredLog{AccessLog: log} }

// StartAppend implements [AccessLog]. Its receipt reads record after a failure.
func (m *MonitoredLog) StartAppend(record *accesslog.Record) accesslog.Receipt {
	failure := m.failedRecord.Load()
	return &monitoredReceipt{log: m, receipt: m.AccessLog.StartAppend(record), record: record, earlierFailure: failure}
}

type monitoredReceipt struct {
	log     *MonitoredLog
	receipt accesslog.Receipt
	record  *accesslog.Record
	// earlierFailure is the only failure that a success disproves, because a read awaits its receipt late.
	earlierFailure *accesslog.Record
}

func (r *monitoredReceipt) WaitUntilDurable() error {
	err := r.receipt.WaitUntilDurable()
	if err != nil {
		r.log.failedRecord.Store(new(*r.record))
	} else if r.earlierFailure != nil {
		r.log.failedRecord.CompareAndSwap(r.earlierFailure, nil)
	}
	return err
}

// IsWritable reports whether records can be appended. After a failure it logs that failure
// as a test, because a load balancer sends no request that would show the recovery.
func (m *MonitoredLog) IsWritable() bool {
	failed := m.failedRecord.Load()
	if failed == nil {
		return true
	}
	record := *failed
	record.Time, record.Outcome, record.Status, record.OmittedCount = time.Now().UTC(), outcomeLogFailed, 0, 0
	if m.AccessLog.StartAppend(&record).WaitUntilDurable() != nil {
		return false
	}
	m.failedRecord.CompareAndSwap(failed, nil)
	return true
}
