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

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// newSheddingHandler returns a handler whose limiter sheds both classes, and has full windows and queues.
// freeSlot empties the queues, and frees one slot of a class.
func newSheddingHandler(t *testing.T) (handler *Handler, log *gatewaytest.Log, freeSlot func(admission.Class)) {
	t.Helper()
	// This congestion holds both windows at their minimum.
	limiter := admission.NewLimiter(func(admission.Class) time.Duration { return time.Minute })
	for range 20 {
		time.Sleep(time.Second / 20)
		limiter.AreCallersTimingOut()
	}
	waitContext, stopWaiters := context.WithCancel(t.Context())
	t.Cleanup(stopWaiters)
	isShedding := func() bool {
		return limiter.IsSheddingClass(admission.ClassRead) && limiter.IsSheddingClass(admission.ClassWrite)
	}
	for pause := time.Duration(0); !isShedding(); pause = time.Second / 2 {
		time.Sleep(pause)
		for range 8 {
			go func() { _ = limiter.AcquireSlot(waitContext, admission.ClassRead) }()
			go func() { _ = limiter.AcquireSlot(waitContext, admission.ClassWrite) }()
		}
		synctest.Wait()
	}
	log = &gatewaytest.Log{}
	handler = NewHandler(&clienttest.MemoryStore{}, testTokens, log, DefaultMaxInFlightCount)
	handler.Limiter = limiter
	return handler, log, func(class admission.Class) {
		stopWaiters()
		synctest.Wait()
		limiter.ReleaseSlot(t.Context(), class)
	}
}

func TestShedRequestsAreNeitherParsedNorStartedAndTheirRecordsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 8
		handler, log, freeSlot := newSheddingHandler(t)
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
		freeSlot(admission.ClassWrite)
		require.Equal(t, http.StatusOK, sendRequest(handler, http.MethodPut, dataRoute, `{"data":{}}`).Code)
		require.EqualValues(t, excessCount, log.Records[refusalRecordsPerSecond].OmittedCount)
	})
}

func TestSlowUploadsAndInvalidRequestsKeepNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _, freeSlot := newSheddingHandler(t)
		freeSlot(admission.ClassWrite)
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
		handler, _, _ := newSheddingHandler(t)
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
		handler, _, freeSlot := newSheddingHandler(t)
		freeSlot(admission.ClassRead)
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

// unsettledClient is a [Client] whose puts are indeterminate until settled is closed.
type unsettledClient struct {
	Store
	settled chan struct{}
}

func (unsettledClient) Put(context.Context, string, []byte) (client.Metadata, error) {
	return client.Metadata{}, client.ErrIndeterminate
}

func (c unsettledClient) SettleWrite(context.Context, error) (client.Metadata, error) {
	<-c.settled
	return client.Metadata{Version: 1}, nil
}

func TestUnsettledWriteKeepsItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _, freeSlot := newSheddingHandler(t)
		freeSlot(admission.ClassWrite)
		vault := unsettledClient{handler.store, make(chan struct{})}
		handler.store = NewSettlingStore(t.Context(), admittingClient{vault, handler.Limiter})
		statuses := make(chan int, 1)
		go func() { statuses <- sendRequest(handler, http.MethodPut, dataRoute, `{"data":{}}`).Code }()
		synctest.Wait()
		next := make(chan error, 1)
		go func() { next <- handler.Limiter.AcquireSlot(t.Context(), admission.ClassWrite) }()
		synctest.Wait()
		require.Empty(t, next)
		close(vault.settled)
		require.Equal(t, http.StatusOK, <-statuses)
		require.NoError(t, <-next)
	})
}

// admittingClient takes a slot for each put, as [client.Client] does.
type admittingClient struct {
	Client
	limiter *admission.Limiter
}

func (c admittingClient) Put(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	if err := c.limiter.AcquireSlot(ctx, admission.ClassWrite); err != nil {
		return client.Metadata{}, err
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassWrite)
	return c.Client.Put(ctx, path, value)
}
