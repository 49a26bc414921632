package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The first response is discarded, as by a broken connection. The client then sends the same request again.
func TestResentPutOverwritesALaterWrite(t *testing.T) {
	handler := newTestHandler()
	sendFirstPut := func() int {
		request := httptest.NewRequest(http.MethodPut, "/v1/"+dataRoute, strings.NewReader(`{"data":{"k":"first"}}`))
		request.Header.Set("X-Vault-Token", testToken)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response.Code
	}
	sendFirstPut()
	runSteps(t, handler, []step{
		{"GET", dataRoute, "", 200, `"first"`},
		{"PUT", dataRoute, `{"data":{"k":"second"},"options":{"cas":1}}`, 200, `"version":2}`},
	})
	require.Equal(t, http.StatusOK, sendFirstPut())
	body := sendRequest(handler, http.MethodGet, dataRoute, "").Body.String()
	knownbugtest.ExpectSymptom(t, "resent-put-applies-twice", strings.Contains(body, `"first"`) && strings.Contains(body, `"version":3`),
		"the read returned %s", body)
}
