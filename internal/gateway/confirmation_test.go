package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// hookedBody calls beforeRead before each read.
type hookedBody struct {
	io.Reader
	beforeRead func()
}

func (b hookedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	return b.Reader.Read(buffer)
}

func createHookedRequest(method, path, body, tokenText string, beforeRead func()) *http.Request {
	request := httptest.NewRequest(method, "/v1/"+path, hookedBody{strings.NewReader(body), beforeRead})
	request.Header.Set("X-Vault-Token", tokenText)
	return request
}

// hookedStore calls duringOperation in each read, and before the check that a client makes before it proposes a put.
type hookedStore struct {
	*clienttest.MemoryStore
	duringOperation func()
}

func (s hookedStore) Get(ctx context.Context, path string) (client.Secret, error) {
	s.duringOperation()
	return s.MemoryStore.Get(ctx, path)
}

func (s hookedStore) Put(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	s.duringOperation()
	if coordinator.CheckCaller(ctx) != nil {
		return client.Metadata{}, client.ErrUnavailable
	}
	return s.MemoryStore.Put(ctx, path, value)
}

func TestTokenIsCheckedWhenItsRequestTakesEffect(t *testing.T) {
	otherRights, err := access.ParseRights("read+write:other")
	require.NoError(t, err)
	otherNetwork := token.Limits{BoundCIDRs: []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}}
	for name, changedTokens := range map[string]gatewaytest.Tokens{
		"unchanged": testTokens,
		"revoked":   {},
		"narrowed":  {testToken: {Name: "test", Rights: otherRights}},
		"bound":     {testToken: {Name: "test", Rights: access.GetFullRights(), Limits: otherNetwork}},
	} {
		for _, testCase := range []struct {
			method, path, body string
			isBodySlow         bool
		}{
			{"PUT", dataRoute, `{"data":{}}`, true},
			{"PATCH", dataRoute, `{"data":{}}`, true},
			{"DELETE", metadataRoute, "{}", true},
			{"GET", dataRoute, "{}", true},
			{"GET", metadataRoute, "{}", true},
			{"LIST", "secret/metadata/", "{}", true},
			{"PUT", dataRoute, `{"data":{}}`, false},
			{"GET", dataRoute, "", false},
		} {
			store := hookedStore{new(clienttest.MemoryStore), func() {}}
			_, err := store.Put(t.Context(), "a", []byte("value"))
			require.NoError(t, err)
			handler := NewHandler(&store, testTokens, &gatewaytest.Log{}, 1)
			changeToken := func() { handler.tokens = changedTokens }
			beforeRead := changeToken
			if !testCase.isBodySlow {
				beforeRead, store.duringOperation = func() {}, changeToken
			}
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, createHookedRequest(testCase.method, testCase.path, testCase.body, testToken, beforeRead))
			if name == "unchanged" {
				require.Less(t, response.Code, 300, testCase)
				continue
			}
			require.Contains(t, []int{403, 503}, response.Code, "%s: %v", name, testCase)
			secret, err := store.Get(t.Context(), "a")
			require.NoError(t, err)
			require.EqualValues(t, 1, secret.Version)
		}
	}
}

func TestSlowUploadWithAValidTokenSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response, delayBody := httptest.NewRecorder(), sync.OnceFunc(func() { time.Sleep(readTimeout - time.Second) })
		newTestHandler().ServeHTTP(response, createHookedRequest("PUT", dataRoute, testBody, testToken, delayBody))
		require.Equal(t, http.StatusOK, response.Code)
	})
}

func TestTokenThatExpiresDuringItsRequestReadsNothing(t *testing.T) {
	runWithLogins(t, token.Limits{}, func(t *testing.T, f *loginFixture) {
		grant, err := f.handler.logins.LogIn(t.Context(), f.credential)
		require.NoError(t, err)
		time.Sleep(time.Until(grant.ExpiresAt) - 5*time.Second)
		for _, expectedStatus := range []int{404, 403} {
			response := httptest.NewRecorder()
			f.handler.ServeHTTP(response, createHookedRequest("GET", dataRoute, "", grant.Text, func() { time.Sleep(3 * time.Second) }))
			require.Equal(t, expectedStatus, response.Code)
		}
	})
}

func TestPutReturnsCustomMetadataOnlyToAReader(t *testing.T) {
	for grants, expectedText := range map[string]string{"write:a": `"custom_metadata":null`, "read+write:a": `{"owner":"billing"}`} {
		handler, _ := newRestrictedHandler(t, grants)
		runSteps(t, handler, []step{
			{"POST", metadataRoute, `{"custom_metadata":{"owner":"billing"}}`, 204, ""},
			{"PUT", dataRoute, `{"data":{}}`, 200, expectedText},
		})
	}
}
