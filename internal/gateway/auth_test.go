package gateway

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/gateway/login"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/token/tokentest"
	"github.com/wayward-custody/sharevault/internal/gateway/usage"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// loginFixture is a gateway with the AppRole "app", which may read "a".
type loginFixture struct {
	t        *testing.T
	handler  *Handler
	log      gatewaytest.Log
	secretID string
	// credential and loginBody log in at the role.
	credential login.AppRole
	loginBody  string
	// remoteAddress is the source of each request.
	remoteAddress string
}

func runWithLogins(t *testing.T, limits token.Limits, test func(*testing.T, *loginFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := tokentest.StartCluster(t, 4)
		admin := login.Admin{Registry: cluster.OpenRegistry(cluster.IssueCredentials(tokentest.Operator), 0)}
		rights, err := access.ParseRights("read:a")
		require.NoError(t, err)
		role, err := admin.SetRole(t.Context(), login.Role{
			Name: "app", Method: login.MethodAppRole, Rights: rights, TTL: time.Hour, MaxTTL: 3 * time.Hour,
			Limits: limits,
		})
		require.NoError(t, err)
		f := &loginFixture{t: t, remoteAddress: "192.0.2.1:1"}
		f.secretID, _, err = admin.CreateSecretID(t.Context(), role.Name, 0)
		require.NoError(t, err)
		f.credential = login.AppRole{RoleID: role.ID.String(), SecretID: f.secretID}
		f.loginBody = `{"role_id":"` + role.ID.String() + `\n","secret_id":"` + f.secretID + `\n"}`
		registry := cluster.OpenRegistry(cluster.IssueCredentials(tokentest.Gateway), 0)
		verifier, logger := token.NewVerifier(registry, token.DefaultMaxAge), slog.New(slog.DiscardHandler)
		logins := login.NewService(verifier, logger)
		cluster.StartTask(func() { verifier.Run(t.Context(), logger) })
		cluster.StartTask(func() { logins.Run(t.Context()) })
		f.handler = NewHandler(&clienttest.MemoryStore{}, logins, &f.log, DefaultMaxInFlightCount)
		f.handler.EnableLogins(logins)
		test(t, f)
	})
}

// requireStatus returns the response to a request with the token text.
func (f *loginFixture) requireStatus(expected int, text, method, route, body string) *httptest.ResponseRecorder {
	f.t.Helper()
	request, response := httptest.NewRequest(method, "/v1/"+route, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("X-Vault-Token", text)
	request.RemoteAddr = f.remoteAddress
	f.handler.ServeHTTP(response, request)
	require.Equal(f.t, expected, response.Code, "%s %s answered %s", method, route, response.Body)
	return response
}

func (f *loginFixture) logIn() gjson.Result {
	f.t.Helper()
	return gjson.Get(f.requireStatus(200, "stale", "PUT", "auth/any/mount/login", f.loginBody).Body.String(), "auth")
}

func TestLoginTokenReadsRenewsAndRevokesItself(t *testing.T) {
	runWithLogins(t, token.Limits{}, func(t *testing.T, f *loginFixture) {
		auth := f.logIn()
		text := auth.Get("client_token").Str
		require.EqualValues(t, 3600, auth.Get("lease_duration").Int())
		f.requireStatus(404, text, "GET", "secret/data/a", "")
		f.requireStatus(403, text, "GET", "secret/data/b", "")
		f.requireStatus(403, text, "PUT", "secret/data/a", `{"data":{}}`)
		f.requireStatus(400, text, "PUT", "auth/token/renew-self", `{"increment":-1}`)
		f.requireStatus(400, text, "PUT", "auth/token/renew-self", `{"token":"other"}`)
		f.requireStatus(405, text, "GET", "auth/token/revoke-self", "")
		renewal := f.requireStatus(200, text, "PUT", "auth/token/renew-self", `{"increment":"2h"}`).Body.String()
		require.Equal(t, text, gjson.Get(renewal, "auth.client_token").Str)
		require.InDelta(t, 7200, gjson.Get(renewal, "auth.lease_duration").Int(), 1)
		lookup := f.requireStatus(200, text, "GET", "auth/token/lookup-self", "").Body.String()
		require.InDelta(t, 7200, gjson.Get(lookup, "data.ttl").Int(), 1)
		f.requireStatus(204, text, "POST", "auth/token/revoke-self", "")
		require.Contains(t, f.requireStatus(403, text, "GET", "secret/data/a", "").Body.String(), "invalid token")

		first := f.log.Records[0]
		require.Equal(t, []string{"login", "app", auth.Get("accessor").Str},
			[]string{first.Operation, first.TokenName, first.Accessor})
		require.Len(t, first.Subject, 16)
		for _, record := range f.log.Records {
			require.Equal(t, first.Accessor, record.Accessor)
			require.NotContains(t, string(appendJSON(nil, object{"": record})), f.secretID)
		}
		counts := f.handler.GetMeter().CollectCounts([]string{"app"}, nil)[usage.Account{Name: "app", IsRole: true}]
		require.EqualValues(t, 2, counts[usage.OutcomeRightDenied])
	})
}

func TestMalformedLoginIsRefusedWithoutQuotingIt(t *testing.T) {
	runWithLogins(t, token.Limits{}, func(t *testing.T, f *loginFixture) {
		const route = "auth/approle/login"
		for body, expectedStatus := range map[string]int{
			"": 400, "[]": 400, `{"role_id":"a"}`: 400,
			`{"role_id":1,"secret_id":"SECRET"}`: 400, `{"jwt":"SECRET"}`: 400,
			`{"role":"a","jwt":"SECRET","role_id":"a","secret_id":"SECRET"}`: 400,
			`{"role_id":"a","secret_id":"SECRET"}`:                           403,
			`{"role":"app","jwt":"SECRET"}`:                                  403,
			strings.Repeat(" ", maxLoginSize+1):                              413,
		} {
			body = strings.ReplaceAll(body, "SECRET", f.secretID)
			response := f.requireStatus(expectedStatus, "", "POST", route, body)
			require.NotContains(t, response.Body.String(), f.secretID)
		}
		f.requireStatus(400, "", "POST", route+"?role=a", f.loginBody)
		f.requireStatus(405, "", "GET", route, f.loginBody)
		f.log.Err = http.ErrAbortHandler
		require.NotContains(t, f.requireStatus(503, "", "POST", route, f.loginBody).Body.String(), "svt2.")
	})
}

func TestLimitsOfARoleApplyToItsLoginsAndTokens(t *testing.T) {
	limits := token.Limits{RateLimit: 2, BoundCIDRs: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}
	runWithLogins(t, limits, func(t *testing.T, f *loginFixture) {
		text, allowedAddress := f.logIn().Get("client_token").Str, f.remoteAddress
		f.remoteAddress = "198.51.100.1:1"
		denial := f.requireStatus(403, "", "POST", "auth/approle/login", f.loginBody)
		require.NotContains(t, denial.Body.String(), "svt2.")
		f.requireStatus(403, text, "GET", "secret/data/a", "")
		f.requireStatus(403, text, "POST", "auth/token/revoke-self", "")
		f.remoteAddress = allowedAddress
		time.Sleep(time.Second)
		f.requireStatus(404, text, "GET", "secret/data/a", "")
		f.requireStatus(404, text, "LIST", "secret/metadata/a", "")
		response := f.requireStatus(503, text, "GET", "secret/data/a", "")
		require.Equal(t, "rate-limited", response.Header().Get(ErrorClassHeader))
		f.requireStatus(204, text, "POST", "auth/token/revoke-self", "")
	})
}

func TestIncrementHasTheFormsOfVault(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		``: 0, `null`: 0, `""`: 0, `0`: 0, `90`: 90 * time.Second, `"90"`: 90 * time.Second, `"1h30m"`: 90 * time.Minute,
		`"2d"`: 48 * time.Hour, `18446744073709551615`: login.MaxLifetime,
	} {
		actual, err := parseIncrement(jsontext.Value(text))
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{`-1`, `"-1h"`, `"d"`, `true`, `{}`} {
		_, err := parseIncrement(jsontext.Value(text))
		require.Error(t, err, text)
	}
}
