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

// newSheddingHandler returns a handler whose limiter sheds, and has no free slot.
func newSheddingHandler(t *testing.T) (*Handler, *gatewaytest.Log) {
	t.Helper()
	limiter, log := admission.NewLimiter(func() time.Duration { return 0 }), &gatewaytest.Log{}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, class := range []admission.Class{admission.ClassRead, admission.ClassWrite} {
		for err := error(nil); err == nil; {
			err = limiter.AcquireSlot(canceled, class)
		}
	}
	var waiters sync.WaitGroup
	for ; !limiter.IsShedding(); time.Sleep(time.Second / 10) {
		waiters.Go(func() { assert.Error(t, limiter.AcquireSlot(t.Context(), admission.ClassRead)) })
	}
	waiters.Wait()
	handler := NewHandler(&clienttest.MemoryStore{}, testTokens, log, DefaultMaxInFlightCount)
	handler.Limiter = limiter
	return handler, log
}

func TestShedRequestsAreNeitherParsedNorStartedAndTheirRecordsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 8
		handler, log := newSheddingHandler(t)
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
		handler, _ := newSheddingHandler(t)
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
