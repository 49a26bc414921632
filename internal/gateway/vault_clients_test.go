package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

func TestRequestFormsOfVaultClients(t *testing.T) {
	runSteps(t, newTestHandler(), []step{
		{"PUT", dataRoute, `{"data":{}}`, 200, ""},
		{"PATCH", dataRoute, `{"data":{"k":1},"options":{"method":"patch"}}`, 200, `"version":2`},
		{"PATCH", dataRoute, `{"data":{"k":2},"options":{"method":"patch","cas":1}}`, 400, "did not match"},
		{"PATCH", dataRoute, `{"data":{"k":2},"options":{"method":"other"}}`, 400, "unsupported option"},
		{"PUT", dataRoute, `{"data":{"k":2},"options":{"method":"patch"}}`, 400, "unsupported option"},
		{"POST", deleteRoute, `{"versions":2}`, 204, ""},
		{"GET", dataRoute, "", 404, ""},
		{"POST", undeleteRoute, `{"versions":"1, 2"}`, 204, ""},
		{"GET", dataRoute, "", 200, `{"k":1}`},
	})
}

func TestUnknownTokenMakesVaultAgentAuthenticateAgain(t *testing.T) {
	handler := NewHandler(&clienttest.MemoryStore{}, gatewaytest.Tokens{}, &gatewaytest.Log{}, 1)
	runSteps(t, handler, []step{{"GET", dataRoute, "", 403, "invalid token"}})
}

// The predicates are those of vault-java-driver's Logical.write, and of the retry policy of Vault's Go API.
func TestVaultClientsReportAnIndeterminateWriteAndDoNotResendIt(t *testing.T) {
	store := &failingStore{getError: func() error { return client.ErrIndeterminate }}
	status := sendRequest(NewHandler(store, testTokens, &gatewaytest.Log{}, 1), "PUT", dataRoute, testBody).Code
	isReportedInJava := status == 412 || status >= 500
	isResentInGo := status == 412 || status == 429 || status >= 500 && status != 501
	require.True(t, isReportedInJava && !isResentInGo, "status is %d", status)
}
