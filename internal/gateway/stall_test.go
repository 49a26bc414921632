package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// hookedLog calls itself for each record.
type hookedLog func()

func (l hookedLog) StartAppend(*accesslog.Record) accesslog.Receipt {
	l()
	return accesslog.Result{}
}

func (l hookedLog) DeferAppend(*accesslog.Record) { l() }

func sendCancelableRequest(ctx context.Context, handler http.Handler, change step) int {
	request := httptest.NewRequestWithContext(ctx, change.method, "/v1/"+change.path, strings.NewReader(change.body))
	request.Header.Set("X-Vault-Token", testToken)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response.Code
}

func TestAbandonedOrLateChangeIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &clienttest.MemoryStore{}
		_, err := store.Put(t.Context(), "a", []byte("value"))
		require.NoError(t, err)
		for _, change := range []step{
			{method: "PUT", path: dataRoute, body: `{"data":{}}`}, {method: "PATCH", path: dataRoute, body: `{"data":{}}`},
			{method: "DELETE", path: dataRoute}, {method: "DELETE", path: metadataRoute},
			{method: "POST", path: destroyRoute, body: `{"versions":[1]}`},
		} {
			ctx, cancel := context.WithCancel(t.Context())
			for _, log := range []hookedLog{func() { time.Sleep(client.DefaultTimeout + time.Second) }, hookedLog(cancel)} {
				require.Equal(t, http.StatusServiceUnavailable, sendCancelableRequest(ctx, NewHandler(store, testTokens, log, 1), change), change)
				secret, err := store.Get(t.Context(), "a")
				require.NoError(t, err)
				require.EqualValues(t, 1, secret.Version)
			}
		}
	})
}

// slowClient has puts that are indeterminate after writeTime, or refused if their context ends earlier.
type slowClient struct {
	Store
	writeTime time.Duration
}

func (c slowClient) Put(ctx context.Context, _ string, _ []byte) (client.Metadata, error) {
	select {
	case <-ctx.Done():
		return client.Metadata{}, client.ErrUnavailable
	case <-time.After(c.writeTime):
		return client.Metadata{}, client.ErrIndeterminate
	}
}

func (slowClient) SettleWrite(ctx context.Context, writeErr error) (client.Metadata, error) {
	if ctx.Err() != nil {
		return client.Metadata{}, writeErr
	}
	return client.Metadata{Version: 1}, nil
}

func TestWriteEndsWithItsCallerAndItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendPut := func(writeTime, callerTimeout time.Duration) int {
			ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
			defer cancel()
			handler := NewHandler(NewSettlingStore(t.Context(), slowClient{writeTime: writeTime}), testTokens, &gatewaytest.Log{}, 1)
			return sendCancelableRequest(ctx, handler, step{method: "PUT", path: dataRoute, body: `{"data":{}}`})
		}
		require.Equal(t, http.StatusOK, sendPut(client.DefaultTimeout, time.Hour))
		require.Equal(t, http.StatusServiceUnavailable, sendPut(client.DefaultTimeout, time.Second))
		require.Equal(t, StatusIndeterminate, sendPut(time.Minute, time.Hour), "a paused gateway submitted its command again")
	})
}

func TestStalledAccessLogRefusesRequestsAndReadiness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumesAt := time.Now().Add(time.Minute)
		log := NewMonitoredLog(&accesslog.Queue{Timeout: AccessLogTimeout, WriteLines: func([]byte) error {
			time.Sleep(time.Until(resumesAt))
			return nil
		}})
		handler, startedAt := NewHandler(&clienttest.MemoryStore{}, testTokens, log, 1), time.Now()
		runSteps(t, handler, []step{{"PUT", dataRoute, `{"data":{}}`, 503, "access log"}, {"GET", dataRoute, "", 503, "access log"}})
		require.False(t, log.IsWritable())
		require.Equal(t, AccessLogTimeout, time.Since(startedAt), "only the first append waits")
		time.Sleep(time.Minute)
		require.True(t, log.IsWritable())
		runSteps(t, handler, []step{{"GET", dataRoute, "", 404, ""}})
	})
}

// delayedStore answers each read after delay.
type delayedStore struct {
	Store
	delay time.Duration
}

func (s delayedStore) Get(context.Context, string) (client.Secret, error) {
	time.Sleep(s.delay)
	return client.Secret{Metadata: client.Metadata{Version: 7}, Value: []byte("value")}, nil
}

func TestReadOverlapsTheSyncOfItsStartRecord(t *testing.T) {
	const syncTime = 30 * time.Millisecond
	for _, readTime := range []time.Duration{syncTime / 3, 2 * syncTime} {
		synctest.Test(t, func(t *testing.T) {
			durableLines := make(chan string, 2)
			log := &accesslog.Queue{MaxBatchSize: 1 << 20, WriteLines: func(lines []byte) error {
				time.Sleep(syncTime)
				durableLines <- string(lines)
				return nil
			}}
			handler, startedAt := NewHandler(delayedStore{delay: readTime}, testTokens, log, 1), time.Now()
			runSteps(t, handler, []step{{"GET", dataRoute, "", 200, "value_base64"}})
			require.Equal(t, max(readTime, syncTime), time.Since(startedAt))
			// A power loss at the response would leave exactly these lines.
			require.Len(t, durableLines, 1)
			require.Regexp(t, `"token_name":".+","operation":"read","path":".+","outcome":"started"`, <-durableLines)
			require.Contains(t, <-durableLines, `"outcome":"success","status":200,"version":7`)
		})
	}
}

func TestStalledPatchDoesNotDelayLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTime = 9 * time.Second
		queues, startedAt := patchQueues{queues: map[string]*patchQueue{}}, time.Now()
		var patches sync.WaitGroup
		attemptCount := 0
		for range patchBurstCount {
			patches.Go(func() {
				assert.NoError(t, queues.runAttempts(t.Context(), "a", func() bool {
					if attemptCount++; attemptCount == patchBurstCount-1 {
						time.Sleep(stallTime)
					}
					time.Sleep(time.Millisecond)
					return true
				}))
			})
		}
		patches.Wait()
		require.Less(t, time.Since(startedAt), stallTime+3*time.Second)
	})
}

func TestReadThatBeginsAStallReturnsNoSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &accesslog.Queue{Timeout: AccessLogTimeout, WriteLines: func([]byte) error {
			<-t.Context().Done()
			return nil
		}}
		runSteps(t, NewHandler(delayedStore{}, testTokens, log, 1), []step{{"GET", dataRoute, "", 503, "access log"}})
	})
}

func TestEarlierRecordOfASlowReadDoesNotRestoreReadiness(t *testing.T) {
	disk := new(gatewaytest.Log)
	log := NewMonitoredLog(disk)
	earlier := log.StartAppend(&accesslog.Record{})
	disk.Err = syscall.ENOSPC
	require.Error(t, log.StartAppend(&accesslog.Record{}).WaitUntilDurable())
	require.NoError(t, earlier.WaitUntilDurable())
	require.False(t, log.IsWritable())

	disk.Err = nil
	require.NoError(t, log.StartAppend(&accesslog.Record{}).WaitUntilDurable())
	require.Nil(t, log.failedRecord.Load())
}
