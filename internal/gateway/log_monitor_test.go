package gateway

import (
	"encoding/json"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
)

// boundedLog has room for freeSize bytes.
type boundedLog struct {
	freeSize int
	outcomes []string
}

func (l *boundedLog) StartAppend(record *accesslog.Record) accesslog.Receipt {
	line, err := json.Marshal(record)
	if err != nil || len(line) > l.freeSize {
		return accesslog.Result{Err: syscall.ENOSPC}
	}
	l.freeSize, l.outcomes = l.freeSize-len(line), append(l.outcomes, record.Outcome)
	return accesslog.Result{}
}

func (l *boundedLog) DeferAppend(record *accesslog.Record) { l.StartAppend(record) }

func TestMonitoredLogRecoversWithoutARequest(t *testing.T) {
	record := &accesslog.Record{Time: time.Now().UTC(), Path: "a/42", Outcome: outcomeSuccess, Status: http.StatusOK}
	line, err := json.Marshal(record)
	require.NoError(t, err)
	disk := &boundedLog{freeSize: len(line) - 1}
	log := NewMonitoredLog(disk)
	require.ErrorIs(t, log.StartAppend(record).WaitUntilDurable(), syscall.ENOSPC)
	require.False(t, log.IsWritable())

	disk.freeSize = 10 * len(line)
	require.True(t, log.IsWritable())
	require.True(t, log.IsWritable())
	require.Equal(t, []string{outcomeLogFailed}, disk.outcomes)
}
