package gateway

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

const testToken = "test-token"

var testTokens = gatewaytest.Tokens{testToken: {Name: "test", Rights: access.GetFullRights()}}

func sendRequest(handler http.Handler, method, path, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "/v1/"+path, strings.NewReader(body))
	request.Header.Set("X-Vault-Token", testToken)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func formatEnvelope(value []byte) string {
	return `{"value_base64":"` + base64.StdEncoding.EncodeToString(value) + `"}`
}

func TestRequestSequence(t *testing.T) {
	const data = "secret/data/a/b"
	largestValue := bytes.Repeat([]byte{0xff}, client.MaxSecretSize)
	runSteps(t, newTestHandler(), []step{
		{"GET", data, "", 404, `{"errors":[]}`},
		{"DELETE", data, "", 204, ""},
		{"PATCH", data, `{"data":{"k":1}}`, 404, `{"errors":[]}`},
		{"POST", data, `{"data": {"k": 1e400, "n": {"x": "<", "y": 2}}, "options": {"cas": 0}}`, 200, `"version":1}`},
		{"GET", data, "", 200, `"data":{"data":{"k":1e400,"n":{"x":"<","y":2}},"metadata":{`},
		{"PUT", data, `{"data":{},"options":{"cas":0}}`, 400, "did not match the current version (current version is 1)"},
		{"PATCH", data, `{"data":{"k":null,"n":{"y":[3]}}}`, 200, `"version":2}`},
		{"PATCH", data, `{"data":{"k":1},"options":{"cas":1}}`, 400, "did not match"},
		{"GET", data + "?version=2", "", 200, `{"data":{"n":{"x":"<","y":[3]}},`},
		{"GET", data + "?version=1", "", 404, `{"errors":[]}`},
		{"GET", data + "?version=3", "", 404, `{"errors":[]}`},
		{"GET", data + "?version=x", "", 400, "not a non-negative integer"},
		{"GET", "secret/metadata/a/b", "", 200, `"current_version":2`},
		{"DELETE", data, "", 204, ""},
		{"GET", data, "", 404, `"data":{"data":null,"metadata":{`},
		{"PUT", data, `{"data":` + formatEnvelope(largestValue) + `,"options":{"cas":"2"}}`, 200, `"version":3}`},
		{"GET", data, "", 200, formatEnvelope(largestValue)},
		{"PUT", data, `{"data":` + formatEnvelope(append(largestValue, 0)) + `}`, 400, "invalid secret size"},
		{"PUT", data, `{"data":{"value_base64":""}}`, 400, "invalid secret size"},
		{"PUT", data, strings.Repeat(" ", maxBodySize+1), 413, "exceeds"},
		{"PUT", data, "", 400, "no data provided"},
		{"PUT", data, `{"data":null}`, 400, "no data provided"},
		{"PUT", data, `{"data":[1]}`, 400, "not a JSON object"},
		{"PUT", data, `{"data":{}} x`, 400, "failed to parse JSON"},
		{"PUT", data, "{\"data\":{\"k\":\"\xff\"}}", 400, "not valid UTF-8"},
		{"PUT", data, `{"data":{"k":` + strings.Repeat("[", 64) + strings.Repeat("]", 64) + `}}`, 400, "nesting depth 65"},
		{"PUT", data, `{"data":{},"cas":3}`, 400, "unsupported field"},
		{"PUT", data, `{"data":{},"options":{"CAS":3}}`, 400, "unsupported option"},
		{"PUT", data, `{"data":{},"options":{"cas":-1}}`, 400, "options.cas"},
		{"GET", data, "", 200, `"version":3}`},
		{"GET", "secret/data/a/../b", "", 400, "invalid path"},
		{"GET", "secret/data/a%00", "", 400, "invalid path"},
		{"GET", "secret/data/", "", 400, "invalid path"},
		{"LIST", "secret/metadata/a", "", 200, `"keys":["b"]`},
		{"GET", "secret/data/a/b?list=true", "", 405, "unsupported operation"},
		{"PUT", "secret/metadata/a/b", `{"max_versions":5}`, 204, ""},
		{"GET", "sys/policies", "", 405, "unsupported operation"},
		{"GET", "sys/internal/ui/mounts/secret/a/b", "", 200, `"options":{"version":"2"}`},
		{"GET", "sys/internal/ui/mounts/kv/a", "", 400, "does not exist"},
		{"GET", "auth/token/lookup-self", "", 200, `"id":"test-token"`},
		{"GET", "sys/health", "", 200, `"sealed":false`},
		{"GET", "sys/health?standbyok=true&activecode=299", "", 299, `"sealed":false`},
		{"GET", "sys/health?activecode=x", "", 400, "activecode"},
	})
}

func newTestHandler() *Handler {
	return NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, 1)
}

// step is a request, and the status and a part of the body of its response.
type step struct {
	method, path, body string
	expectedStatus     int
	expectedText       string
}

func runSteps(t *testing.T, handler *Handler, steps []step) {
	t.Helper()
	for index, step := range steps {
		response := sendRequest(handler, step.method, step.path, step.body)
		if response.Code != step.expectedStatus || !strings.Contains(response.Body.String(), step.expectedText) {
			t.Fatalf("step %d: %s %s = %d %.300s, expected %d with %.100s", index, step.method, step.path, response.Code, response.Body, step.expectedStatus, step.expectedText)
		}
		if response.Code != 204 && (!json.Valid(response.Body.Bytes()) || response.Header().Get("Content-Type") != "application/json") {
			t.Fatalf("step %d: response is not application/json", index)
		}
	}
}

func TestHeaders(t *testing.T) {
	testCases := []struct {
		name, path     string
		header         http.Header
		expectedStatus int
	}{
		{"health without token", "sys/health", nil, 200},
		{"no token", "secret/data/a", nil, 403},
		{"wrong token", "secret/data/a", http.Header{"X-Vault-Token": {"wrong"}}, 403},
		{"bearer token", "secret/data/a", http.Header{"Authorization": {"Bearer " + testToken}}, 404},
		{"response wrapping", "secret/data/a", http.Header{"X-Vault-Token": {testToken}, "X-Vault-Wrap-Ttl": {"1m"}}, 400},
	}
	for _, testCase := range testCases {
		request, response := httptest.NewRequest(http.MethodGet, "/v1/"+testCase.path, nil), httptest.NewRecorder()
		request.Header = testCase.header
		NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, 1).ServeHTTP(response, request)
		if response.Code != testCase.expectedStatus {
			t.Errorf("%s: status = %d, expected %d", testCase.name, response.Code, testCase.expectedStatus)
		}
	}
}

// failingStore returns the result of getError from Get and Put.
type failingStore struct {
	clienttest.MemoryStore
	getError func() error
}

func (s *failingStore) GetForUpdate(ctx context.Context, path string) (client.Secret, bool, error) {
	secret, err := s.Get(ctx, path)
	return secret, false, err
}

func (s *failingStore) Get(context.Context, string) (client.Secret, error) {
	return client.Secret{}, s.getError()
}

func (s *failingStore) Put(context.Context, string, []byte) (client.Metadata, error) {
	return client.Metadata{}, s.getError()
}

func TestStoreErrorsAreDistinct(t *testing.T) {
	testCases := []struct {
		method         string
		err            error
		expectedStatus int
		expectedClass  errorClass
	}{
		{"GET", client.ErrUnavailable, 503, classUnavailable},
		{"GET", errors.New("unknown"), 503, classUnavailable},
		{"PATCH", errors.New("unknown"), 503, classUnavailable},
		{"PUT", client.ErrUnavailable, 503, classUnavailable},
		{"PUT", errors.Join(client.ErrUnavailable, client.ErrOverloaded), 503, classOverloaded},
		{"PUT", errors.Join(client.ErrIndeterminate, client.ErrOverloaded), 501, classIndeterminate},
		{"PUT", client.ErrIndeterminate, 501, classIndeterminate},
		{"PUT", errors.New("unknown"), 501, classIndeterminate},
	}
	for _, testCase := range testCases {
		handler := NewHandler(&failingStore{getError: func() error { return testCase.err }}, testTokens, &gatewaytest.Log{}, 1)
		bodies := map[string]string{"PUT": testBody, "PATCH": testBody}
		response := sendRequest(handler, testCase.method, "secret/data/a", bodies[testCase.method])
		if class := errorClass(response.Header().Get(errorClassHeader)); response.Code != testCase.expectedStatus || class != testCase.expectedClass {
			t.Errorf("%s with %v = %d %s, expected %d %s", testCase.method, testCase.err, response.Code, class, testCase.expectedStatus, testCase.expectedClass)
		}
	}
}

func TestInFlightLimitRefusesAtOnce(t *testing.T) {
	var handler *Handler
	var nestedStatus int
	handler = NewHandler(&failingStore{getError: func() error {
		nestedStatus = sendRequest(handler, "DELETE", "secret/data/b", "").Code
		return client.ErrNotFound
	}}, testTokens, &gatewaytest.Log{}, 1)
	sendRequest(handler, "GET", "secret/data/a", "")
	if laterStatus := sendRequest(handler, "DELETE", "secret/data/b", "").Code; nestedStatus != 503 || laterStatus != 204 {
		t.Errorf("statuses during and after a request = %d, %d; expected 503, 204", nestedStatus, laterStatus)
	}
}

// deletingStore deletes a path directly after each read of it.
type deletingStore struct{ clienttest.MemoryStore }

func (s *deletingStore) GetForUpdate(ctx context.Context, path string) (client.Secret, bool, error) {
	secret, err := s.Get(ctx, path)
	return secret, false, errors.Join(err, s.Delete(ctx, path))
}

func TestPatchDoesNotUndoAConcurrentDelete(t *testing.T) {
	store := new(deletingStore)
	handler := NewHandler(store, testTokens, &gatewaytest.Log{}, 1)
	sendRequest(handler, "PUT", "secret/data/a", `{"data":{"password":"deleted"}}`)
	response := sendRequest(handler, "PATCH", "secret/data/a", `{"data":{"k":1}}`)
	if _, err := store.Get(t.Context(), "a"); response.Code != http.StatusNotFound || !errors.Is(err, client.ErrNotFound) {
		t.Errorf("status is %d and a read returns the error %v, expected 404 and ErrNotFound", response.Code, err)
	}
}

func TestConcurrentPatchesLoseNoMember(t *testing.T) {
	const patchCount = 100
	handler := NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, patchCount)
	sendRequest(handler, "PUT", "secret/data/a", `{"data":{}}`)
	var patches sync.WaitGroup
	for index := range patchCount {
		patches.Go(func() { sendRequest(handler, "PATCH", "secret/data/a", fmt.Sprintf(`{"data":{"%d":"set"}}`, index)) })
	}
	patches.Wait()
	if body := sendRequest(handler, "GET", "secret/data/a", "").Body.String(); strings.Count(body, `"set"`) != patchCount {
		t.Errorf("body = %s, expected %d members", body, patchCount)
	}
}

func FuzzWriteRequest(f *testing.F) {
	f.Add(`{"data":{"a":{"b":null}},"options":{"cas":1}}`)
	f.Add(`{"data":{"value_base64":"AA=="}}`)
	f.Fuzz(func(t *testing.T, body string) {
		handler := NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, 1)
		for _, method := range []string{"PUT", "PATCH", "GET"} {
			if response := sendRequest(handler, method, "secret/data/a", body); response.Code > 413 || !json.Valid(response.Body.Bytes()) {
				t.Fatalf("%s = %d %s, expected JSON with a success or an input error", method, response.Code, response.Body)
			}
		}
	})
}

func BenchmarkHandler(b *testing.B) {
	handler := NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, 1)
	bodies := map[string]string{"PUT": `{"data":` + formatEnvelope(make([]byte, 1400)) + `}`}
	for _, method := range []string{"PUT", "GET"} {
		b.Run(method, func(b *testing.B) {
			for b.Loop() {
				sendRequest(handler, method, "secret/data/a", bodies[method])
			}
		})
	}
}
