package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// distantStore delays reads by one round trip, and replacements by two.
type distantStore struct {
	Store
	roundTripTime time.Duration
}

func (s distantStore) GetForUpdate(ctx context.Context, path string) (client.Secret, bool, error) {
	time.Sleep(s.roundTripTime / 2)
	defer time.Sleep(s.roundTripTime / 2)
	return s.Store.GetForUpdate(ctx, path)
}

func (s distantStore) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error) {
	time.Sleep(s.roundTripTime * 3 / 2)
	defer time.Sleep(s.roundTripTime / 2)
	return s.Store.PutIf(ctx, path, value, condition)
}

// TestPatchesThroughSeveralGatewaysAllSucceed keeps the nearest gateway busy for longer than patchTimeout.
func TestPatchesThroughSeveralGatewaysAllSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &clienttest.MemoryStore{}
		var clients sync.WaitGroup
		var patchCount atomic.Int64
		var handler *Handler
		deadline := time.Now().Add(2 * patchTimeout)
		_, err := store.Put(t.Context(), "a", []byte("{}"+objectSuffix))
		require.NoError(t, err)
		for _, roundTripTime := range []time.Duration{20 * time.Millisecond, 25 * time.Millisecond, 30 * time.Millisecond} {
			gateway := NewHandler(distantStore{store, roundTripTime}, testTokens, &gatewaytest.Log{}, 100)
			for range 3 {
				clients.Go(func() {
					for time.Now().Before(deadline) {
						response := sendRequest(gateway, "PATCH", dataRoute, fmt.Sprintf(`{"data":{"%d":"set"}}`, patchCount.Add(1)))
						assert.Equal(t, http.StatusOK, response.Code)
					}
				})
			}
			handler = gateway
		}
		clients.Wait()
		body := sendRequest(handler, "GET", dataRoute, "").Body.String()
		require.EqualValues(t, patchCount.Load(), strings.Count(body, `"set"`))
		require.Empty(t, handler.patches.queues)
	})
}

// interferingStore runs interfere after the first read of a patch.
type interferingStore struct {
	*clienttest.MemoryStore
	interfere func()
}

func (s interferingStore) GetForUpdate(ctx context.Context, path string) (client.Secret, bool, error) {
	defer s.interfere()
	return s.MemoryStore.GetForUpdate(ctx, path)
}

func (s interferingStore) GetHistory(ctx context.Context, path string) (client.History, error) {
	defer s.interfere()
	return s.MemoryStore.GetHistory(ctx, path)
}

func TestPatchFollowsAConcurrentChangeThatKeepsTheVersion(t *testing.T) {
	const labels = `{"custom_metadata":{"owner":"billing"}}`
	purge, requireCAS := step{"DELETE", metadataRoute, "", 204, ""}, step{"POST", metadataRoute, `{"cas_required":true}`, 204, ""}
	for _, testCase := range []struct{ concurrent, patch, check step }{
		{purge, step{"PATCH", metadataRoute, labels, 404, ""}, step{"GET", metadataRoute, "", 404, ""}},
		{requireCAS, step{"PATCH", metadataRoute, labels, 204, ""}, step{"GET", metadataRoute, "", 200, `"owner":"billing"`}},
		{requireCAS, step{"PATCH", dataRoute, testBody, 400, "required"}, step{"GET", dataRoute, "", 200, `"version":1`}},
		{requireCAS, step{"PATCH", dataRoute, `{"data":{},"options":{"cas":1}}`, 200, ""}, step{"GET", dataRoute, "", 200, `"version":2`}},
	} {
		store := new(clienttest.MemoryStore)
		other := NewHandler(store, testTokens, &gatewaytest.Log{}, 1)
		runSteps(t, other, []step{{"PUT", dataRoute, testBody, 200, ""}})
		interfere := sync.OnceFunc(func() { runSteps(t, other, []step{testCase.concurrent}) })
		handler := NewHandler(interferingStore{store, interfere}, testTokens, &gatewaytest.Log{}, 1)
		runSteps(t, handler, []step{testCase.patch, testCase.check})
	}
}

// checkingStore runs the caller's checks before a put, as a client does.
type checkingStore struct{ interferingStore }

func (s checkingStore) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error) {
	if coordinator.CheckCaller(ctx) != nil {
		return client.Metadata{}, client.ErrUnavailable
	}
	return s.MemoryStore.PutIf(ctx, path, value, condition)
}

func TestPatchFollowsAConcurrentChangeOfTheMount(t *testing.T) {
	store := new(clienttest.MemoryStore)
	other := NewHandler(store, testTokens, &gatewaytest.Log{}, 1)
	runSteps(t, other, []step{{"PUT", dataRoute, testBody, 200, ""}})
	requireCAS := func() {
		require.NoError(t, store.UpdatePolicy(t.Context(), client.PolicyChange{RequiresCAS: new(true)}))
	}
	runSteps(t, NewHandler(checkingStore{interferingStore{store, requireCAS}}, testTokens, &gatewaytest.Log{}, 1), []step{
		{"PATCH", dataRoute, testBody, 400, "required"},
		{"PATCH", dataRoute, `{"data":{},"options":{"cas":1}}`, 200, `"version":2`},
	})
}

func TestWaitingPatchKeepsOneCopyOfItsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patchCount = 200
		store := interferingStore{new(clienttest.MemoryStore), func() { <-t.Context().Done() }}
		handler := NewHandler(store, testTokens, &gatewaytest.Log{}, patchCount)
		body := `{"data":{"a":"` + strings.Repeat(`\u0001`, client.MaxSecretSize) + `"}}`
		getHeapSize := func() int {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.GC() // The second one empties the pools.
			runtime.ReadMemStats(&statistics)
			return int(statistics.HeapAlloc)
		}
		initialSize := getHeapSize()
		for range patchCount {
			go handler.ServeHTTP(httptest.NewRecorder(), createHookedRequest("PATCH", dataRoute, body, testToken, func() {}))
		}
		synctest.Wait()
		require.InDelta(t, 1, float64(getHeapSize()-initialSize)/float64(patchCount*len(body)), 0.5)
	})
}
