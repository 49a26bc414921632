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
	log AccessLog
	// failedRecord is nil unless the latest append has failed.
	failedRecord atomic.Pointer[accesslog.Record]
}

// NewMonitoredLog returns a log that appends to log.
func NewMonitoredLog(log AccessLog) *MonitoredLog { return &MonitoredLog{log: log} }

// Append implements [AccessLog].
func (m *MonitoredLog) Append(record *accesslog.Record) error {
	err := m.log.Append(record)
	if err != nil {
		m.failedRecord.Store(new(*record))
	} else if m.failedRecord.Load() != nil {
		m.failedRecord.Store(nil)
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
	if m.log.Append(&record) != nil {
		return false
	}
	m.failedRecord.CompareAndSwap(failed, nil)
	return true
}
