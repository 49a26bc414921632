package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// newSheddingHandler returns a handler whose limiter sheds, and has no free slot until one of lastClass is
// released.
func newSheddingHandler(t *testing.T, lastClass admission.Class) (*Handler, *gatewaytest.Log) {
	t.Helper()
	limiter, log := admission.NewLimiter(func() time.Duration { return 0 }), &gatewaytest.Log{}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, class := range []admission.Class{admission.ClassWrite - lastClass, lastClass} {
		for err := error(nil); err == nil; {
			err = limiter.AcquireSlot(canceled, class)
		}
	}
	var waiters sync.WaitGroup
	waitContext, stopWaiters := context.WithCancel(t.Context())
	for ; !limiter.IsShedding(); time.Sleep(time.Second / 10) {
		waiters.Go(func() { assert.Error(t, limiter.AcquireSlot(waitContext, admission.ClassRead)) })
	}
	stopWaiters()
	waiters.Wait()
	handler := NewHandler(&clienttest.MemoryStore{}, testTokens, log, DefaultMaxInFlightCount)
	handler.Limiter = limiter
	return handler, log
}

func TestShedRequestsAreNeitherParsedNorStartedAndTheirRecordsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 8
		handler, log := newSheddingHandler(t, admission.ClassWrite)
		startedAt := time.Now()
		var requests sync.WaitGroup
		for index := range refusalRecordsPerSecond + excessCount {
			requests.Go(func() {
				method, body := http.MethodGet, ""
				if index%2 == 0 {
					method, body = http.MethodPut, "not JSON"
				}
				response := sendRequest(handler, method, dataRoute, body)
				assert.Equal(t, http.StatusServiceUnavailable, response.Code)
				assert.Equal(t, "overloaded", response.Header().Get(ErrorClassHeader))
				assert.Equal(t, "1", response.Header().Get("Retry-After"))
			})
		}
		requests.Wait()
		require.Less(t, time.Since(startedAt), 100*time.Millisecond)
		require.Len(t, log.Records, refusalRecordsPerSecond)
		for _, record := range log.Records {
			require.Equal(t, "overloaded", record.Outcome)
		}
		handler.Limiter.ReleaseSlot(t.Context(), admission.ClassWrite)
		require.Equal(t, http.StatusOK, sendRequest(handler, http.MethodPut, dataRoute, `{"data":{}}`).Code)
		require.EqualValues(t, excessCount, log.Records[refusalRecordsPerSecond].OmittedCount)
	})
}

func TestSlowUploadsAndInvalidRequestsKeepNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _ := newSheddingHandler(t, admission.ClassWrite)
		handler.Limiter.ReleaseSlot(t.Context(), admission.ClassWrite)
		bodyReader, bodyWriter := io.Pipe()
		upload, response := httptest.NewRequest(http.MethodPut, "/v1/"+dataRoute, bodyReader), httptest.NewRecorder()
		upload.Header.Set("X-Vault-Token", testToken)
		go handler.ServeHTTP(response, upload)
		synctest.Wait()
		require.Equal(t, http.StatusBadRequest, sendRequest(handler, http.MethodPut, dataRoute, "not JSON").Code)
		_, err := io.WriteString(bodyWriter, `{"data":{"k":1}}`)
		require.NoError(t, err)
		require.NoError(t, bodyWriter.Close())
		synctest.Wait()
		require.Contains(t, response.Body.String(), `"version":1`)
	})
}

func TestRefusalsAboveTheirBudgetAreDelayedOnlyOverHTTP1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _ := newSheddingHandler(t, admission.ClassWrite)
		startedAt := time.Now()
		for range handler.refusals.promptResponses.Burst() {
			require.Equal(t, http.StatusServiceUnavailable, sendRequest(handler, http.MethodGet, dataRoute, "").Code)
		}
		require.Equal(t, http.StatusServiceUnavailable, sendHTTP2Read(t.Context(), handler))
		require.Zero(t, time.Since(startedAt))
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(handler, http.MethodGet, dataRoute, "").Code)
		require.Equal(t, refusalDelay, time.Since(startedAt))
	})
}

func sendHTTP2Read(ctx context.Context, handler http.Handler) (status int) {
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/"+dataRoute, nil)
	request.ProtoMajor = 2
	request.Header.Set("X-Vault-Token", testToken)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response.Code
}

func TestStandingInputBacklogIsRefusedOnlyWhileShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _ := newSheddingHandler(t, admission.ClassRead)
		handler.Limiter.ReleaseSlot(t.Context(), admission.ClassRead)
		conn := new(trackedConnection)
		ctx := attachConnection(t.Context(), conn)
		// readInput takes a whole buffer twice in maxInputBacklogTime.
		readInput := func(readCount int) {
			for range readCount {
				time.Sleep(maxInputBacklogTime / 2)
				conn.recordRead(true, time.Now())
			}
		}
		readInput(3)
		require.Equal(t, http.StatusNotFound, sendHTTP2Read(ctx, handler))
		for range 40 {
			readInput(1)
			require.Equal(t, http.StatusServiceUnavailable, sendHTTP2Read(ctx, handler))
		}
		conn.recordRead(false, time.Now())
		require.Equal(t, http.StatusNotFound, sendHTTP2Read(ctx, handler), "the socket is empty")
		readInput(4)
		conn.recordRead(true, time.Now().Add(-2*maxInputBacklogTime))
		require.Equal(t, http.StatusNotFound, sendHTTP2Read(ctx, handler), "the read has waited for input")
		readInput(40)
		require.Equal(t, http.StatusNotFound, sendHTTP2Read(ctx, handler), "the shedding has ended")
	})
}
