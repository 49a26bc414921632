package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetadataWriteMayOnlyRepeatTheFixedSettings(t *testing.T) {
	for _, testCase := range []struct {
		grants, body string
		expected     int
	}{
		{"write:app", `{"max_versions":1}`, http.StatusNoContent},
		{"write:app", `{"cas_required": false,"delete_version_after":"0s","custom_metadata":{}}`, http.StatusNoContent},
		{"read:app", `{"max_versions":1}`, http.StatusForbidden},
		{"write:app", `{"max_versions":2}`, http.StatusMethodNotAllowed},
		{"write:app", `{"max_versions":1,"cas_required":true}`, http.StatusMethodNotAllowed},
		{"write:app", `{"custom_metadata":{"owner":"confidential"}}`, http.StatusMethodNotAllowed},
		{"write:app", `{"data":{"key":"confidential"}}`, http.StatusMethodNotAllowed},
	} {
		handler, _ := newRestrictedHandler(t, testCase.grants)
		request := httptest.NewRequest(http.MethodPut, "/v1/secret/metadata/app", strings.NewReader(testCase.body))
		request.Header.Set("X-Vault-Token", testToken)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		require.Equal(t, testCase.expected, response.Code, testCase.body)
		require.NotContains(t, response.Body.String(), "confidential")
	}
}
