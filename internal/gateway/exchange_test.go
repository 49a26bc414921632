package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

const testBody = `{"data":{"key":"confidential"}}`

func newRestrictedHandler(t *testing.T, grants string) (*Handler, *gatewaytest.Log) {
	rights, err := access.ParseRights(grants)
	if err != nil {
		t.Fatal(err)
	}
	log := &gatewaytest.Log{}
	tokens := gatewaytest.Tokens{testToken: {Accessor: "0123", Name: "billing", Rights: rights}}
	return NewHandler(&clienttest.MemoryStore{}, tokens, log, 1), log
}

func TestEachOperationNeedsItsRight(t *testing.T) {
	requests := []string{
		"GET data", "GET metadata", "PUT data", "POST data", "PUT undelete", "PATCH data",
		"DELETE data", "DELETE metadata", "POST delete", "PUT destroy",
	}
	testCases := []struct {
		grants, path    string
		expectedAllowed []string
	}{
		{"read:app", "app/a", requests[:2]},
		{"write:app", "app/a", requests[2:5]},
		{"read:app,write:app/a", "app/a", requests[:6]},
		{"delete:app", "app", requests[6:]},
		{"read+write+delete:app", "app%2Fa", requests},
		{"read+write+delete:app", "apple", nil},
		{"read+write+delete:*", token.TablePath, nil},
		{"read+write+delete:*", "%73ys%2Ftokens", nil},
	}
	for _, testCase := range testCases {
		handler, _ := newRestrictedHandler(t, testCase.grants)
		for _, request := range requests {
			method, endpoint, _ := strings.Cut(request, " ")
			status := sendRequest(handler, method, "secret/"+endpoint+"/"+testCase.path, testBody).Code
			if isAllowed := slices.Contains(testCase.expectedAllowed, request); isAllowed == (status == http.StatusForbidden) {
				t.Errorf("%s/%s with %s = %d, expected allowed: %t", request, testCase.path, testCase.grants, status, isAllowed)
			}
		}
	}
}

func TestAccessLogRecordsEveryOutcome(t *testing.T) {
	handler, log := newRestrictedHandler(t, "read+write:app")
	handler.CertificateName = "gateway-0"
	sendRequest(handler, "PUT", "secret/data/app/a", testBody)
	response := sendRequest(handler, "GET", "secret/data/app/a", "")
	sendRequest(handler, "DELETE", "secret/data/app/a", "")
	sendRequest(handler, "GET", "secret/data/app/b", "")
	sendRequest(handler, "GET", "secret/data/app/../other", "")
	sendRequest(handler, "GET", "auth/token/lookup/"+testToken, "")
	sendRequest(handler, "GET", "sys/health", "")
	handler.tokens = gatewaytest.Tokens{}
	sendRequest(handler, "GET", "secret/data/app/a", "")
	expected := []string{
		"0123 billing write app/a started 0 0", "0123 billing write app/a success 200 1",
		"0123 billing read app/a started 0 0", "0123 billing read app/a success 200 1",
		"0123 billing delete app/a denied 403 0",
		"0123 billing read app/b started 0 0", "0123 billing read app/b not-found 404 0", "0123 billing read  invalid 400 0",
		"0123 billing other  unsupported 405 0", "  read app/a denied 403 0",
	}
	var actual []string
	for _, r := range log.Records {
		if (r.Gateway == handler.CertificateName) != (r.Outcome == outcomeStarted) {
			t.Errorf("record with the outcome %s has the gateway %q", r.Outcome, r.Gateway)
		}
		actual = append(actual, fmt.Sprintf("%s %s %s %s %s %d %d", r.Accessor, r.TokenName, r.Operation, r.Path, r.Outcome, r.Status, r.Version))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("records are %q, expected %q", actual, expected)
	}
	if log.Records[0].Request != log.Records[1].Request || !strings.Contains(response.Body.String(), log.Records[2].Request) {
		t.Error("request identifiers differ between the records and the response")
	}
	if text, err := json.Marshal(log.Records); err != nil || strings.Contains(string(text), testToken) || strings.Contains(string(text), "confidential") {
		t.Errorf("log holds the token or the secret (error %v): %s", err, text)
	}
}

func TestNothingIsServedWithoutTheAccessLog(t *testing.T) {
	handler, log := newRestrictedHandler(t, "read+write+delete:*")
	sendRequest(handler, "PUT", "secret/data/a", testBody)
	log.Err = errors.New("disk is full")
	for method, body := range map[string]string{"GET": "", "PUT": testBody, "PATCH": testBody, "DELETE": ""} {
		if response := sendRequest(handler, method, "secret/data/a", body); response.Code != 503 || strings.Contains(response.Body.String(), "confidential") {
			t.Errorf("%s = %d %s, expected 503", method, response.Code, response.Body)
		}
	}
	if secret, err := handler.store.Get(t.Context(), "a"); err != nil || secret.Version != 1 {
		t.Errorf("version is %d with error %v, expected 1", secret.Version, err)
	}
}

func TestLogFailureDuringAWriteKeepsItsOutcome(t *testing.T) {
	handler, log := newRestrictedHandler(t, "write:*")
	handler.store = &failingStore{getError: func() error { log.Err = errors.New("disk is full"); return client.ErrIndeterminate }}
	if status := sendRequest(handler, "PUT", "secret/data/a", testBody).Code; status != StatusIndeterminate {
		t.Errorf("status is %d, expected %d", status, StatusIndeterminate)
	}
}

func TestAnonymousRecordsAreLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 7
		log := &gatewaytest.Log{}
		handler := NewHandler(&clienttest.MemoryStore{}, gatewaytest.Tokens{}, log, 1)
		for range anonymousRecordsPerSecond + excessCount {
			sendRequest(handler, "GET", "secret/data/a", "")
		}
		time.Sleep(time.Second)
		sendRequest(handler, "GET", "secret/data/a", "")
		if count := len(log.Records); count != anonymousRecordsPerSecond+1 || log.Records[count-1].OmittedCount != excessCount {
			t.Errorf("%d records, and the last is %+v; expected %d omitted requests", count, log.Records[count-1], excessCount)
		}
	})
}
