package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestDrainFailsOnlyTheHealthCheck(t *testing.T) {
	signal, sendSignal := context.WithCancel(t.Context())
	drainer, ctx := NewDrainer(signal, time.Hour, "/ready")
	handler := drainer.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	checkResponse := func(path string, expectedCode int, expectedConnection string) {
		t.Helper()
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if actual := response.Header().Get("Connection"); response.Code != expectedCode || actual != expectedConnection || ctx.Err() != nil {
			t.Errorf("%s returned %d with Connection %q, and the context has %v; expected %d, %q and no error",
				path, response.Code, actual, ctx.Err(), expectedCode, expectedConnection)
		}
	}
	checkResponse(healthPath, http.StatusOK, "")
	sendSignal()
	checkResponse(healthPath, http.StatusServiceUnavailable, "close")
	checkResponse("/ready", http.StatusServiceUnavailable, "close")
	checkResponse("/v1/secret/data/a", http.StatusOK, "close")
	_, ctx = NewDrainer(signal, 0, "/ready")
	<-ctx.Done()
}
