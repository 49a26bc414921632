package metrics

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"sharevault/internal/access"
	"sharevault/internal/clienttest"
	"sharevault/internal/gateway"
	"sharevault/internal/gateway/gatewaytest"
	"sharevault/internal/identity"
	"sharevault/internal/status"
	"sharevault/internal/token"
)

func TestTokenAboveItsLimitIsRefusedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := identity.NewAuthority()
		require.NoError(t, err)
		credentials, err := authority.Issue(identity.Peer{Role: identity.RoleOperator, Name: "operator"})
		require.NoError(t, err)
		store, log := &clienttest.MemoryStore{}, &gatewaytest.Log{}
		registry := token.Registry{Store: store, Credentials: credentials}
		rights, err := access.ParseRights("read:app")
		require.NoError(t, err)
		text, record, err := registry.CreateToken(t.Context(), "billing", rights, time.Hour, 10)
		require.NoError(t, err)
		verifier := token.NewVerifier(registry, token.DefaultMaxAge)
		go verifier.Run(t.Context(), slog.New(slog.DiscardHandler))
		synctest.Wait()
		options := newTestOptions(createTokenFile(t, firstToken), "")
		options.APITokens, options.LogDirectories = verifier.IterateTokens, map[string]string{"access": t.TempDir()}
		handler := InstrumentGateway(t.Context(), gateway.NewHandler(store, verifier, log, 1), options)
		readPath := func(text, path string) *httptest.ResponseRecorder {
			request := httptest.NewRequest(http.MethodGet, "/v1/secret/data/"+path, http.NoBody)
			request.Header.Set("X-Vault-Token", text)
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			return response
		}

		for range 5 {
			require.Equal(t, http.StatusNotFound, readPath(text, "app/a").Code)
			require.Equal(t, http.StatusForbidden, readPath(text, "other").Code)
		}
		for range 1000 {
			response := readPath(text, "app/a")
			require.Equal(t, http.StatusTooManyRequests, response.Code)
			require.Equal(t, "1", response.Header().Get("Retry-After"))
			require.Contains(t, response.Body.String(), "sharevault token limit "+record.Accessor)
			require.True(t, gateway.IsRefusal(&http.Response{Header: response.Header()}))
		}
		require.Len(t, log.Records, 10+100, "records of limited requests are bounded")
		for index := range 3 {
			require.Equal(t, http.StatusForbidden, readPath(fmt.Sprintf("svt1.%064d", index), "app/a").Code)
		}

		body := sendRequest(handler, http.MethodGet, MetricsPath, firstToken).Body.String()
		for name, expected := range map[string]int{"requests": 10, "denied": 5, "limited": 1000} {
			require.Contains(
				t,
				body,
				fmt.Sprintf(
					"gateway_token_%s_total{accessor=%q,name=\"billing\"} %d\n",
					name,
					record.Accessor,
					expected,
				),
			)
		}
		require.Equal(t, 5, strings.Count(body, "\nsharevault_gateway_token_"), "an unknown token adds no series")
		require.Contains(t, body, `sharevault_gateway_file_system_available_bytes{log="access"}`)
		require.NotContains(t, body, text)
		problems, err := promlint.New(strings.NewReader(body)).Lint()
		require.NoError(t, err)
		require.Empty(t, problems)
	})
}

func TestRefusalCountsAsSlowAndAsRecentFor30Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestGateway(t, createTokenFile(t, firstToken), "no token table")
		fetchStatus := func() (result status.Gateway) {
			require.NoError(
				t,
				json.Unmarshal(sendRequest(handler, http.MethodGet, StatusPath, firstToken).Body.Bytes(), &result),
			)
			return result
		}
		time.Sleep(time.Minute + time.Second/2)
		for _, line := range []string{"GET ", "GET ?denied", "GET ?invalid", "PUT ?unavailable", "DELETE ?overloaded"} {
			method, query, _ := strings.Cut(line, " ")
			sendRequest(handler, method, "/v1/secret/data/a"+query, "")
		}
		body := sendRequest(handler, http.MethodGet, RequestMetricsPath, firstToken).Body.String()
		require.Contains(t, body, DurationName+`_sum{operation="write"} 5`+"\n")

		time.Sleep(status.RequestWindow - time.Second)
		require.Equal(t, status.Gateway{
			Problem: "no token table",
			Reads: status.RequestCounts{
				AnsweredCount: 1,
				DeniedCount:   1,
			},
			Writes: status.RequestCounts{FailedCount: 2},
		}, fetchStatus())
		time.Sleep(time.Second)
		require.Equal(t, status.Gateway{Problem: "no token table"}, fetchStatus())
		require.Equal(t, http.StatusUnauthorized, sendRequest(handler, http.MethodGet, StatusPath, secondToken).Code)
	})
}
