package metrics

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/gateway"
)

const firstToken, secondToken = "AAAAAAAAAAAAAAAAAAAAAAAAAA", "BBBBBBBBBBBBBBBBBBBBBBBBBB"

func createTokenFile(t testing.TB, content string) TokenFile {
	file := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return TokenFile(file)
}

// newTestGateway answers with the error class in the URL's query.
func newTestGateway(tokens TokenFile, readinessProblem string) http.Handler {
	api := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The query states the result.
		if delay, err := time.ParseDuration(request.Header.Get("Delay")); err == nil {
			time.Sleep(delay)
		}
		if class := request.URL.RawQuery; class != "" {
			writer.Header().Set(gateway.ErrorClassHeader, class)
		}
	})
	return InstrumentGateway(api, GatewayOptions{
		Tokens: tokens, GetReadinessProblem: func() string { return readinessProblem }, GetCertificateExpiry: time.Now,
		GetLogBacklogBytes: func() int64 { return 0 },
		GetReadCounts:      func() register.ReadCounts { return register.ReadCounts{DegradedCount: 7} },

		CountUnreachableNodes: func() map[placement.GroupID]int { return nil },
	})
}

func sendRequest(handler http.Handler, method, url, token string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, url, http.NoBody), httptest.NewRecorder()
	request.SetBasicAuth("any", token)
	handler.ServeHTTP(response, request)
	return response
}

func TestScrapeNeedsATokenOfAValidFile(t *testing.T) {
	for name, testCase := range map[string]struct {
		tokens       TokenFile
		presented    string
		expectedCode int
	}{
		"listed token":  {createTokenFile(t, firstToken+"\r\n"+secondToken+"\n"), secondToken, 200},
		"other token":   {createTokenFile(t, firstToken), secondToken, 401},
		"no token":      {createTokenFile(t, firstToken+"\n\n"), "", 401},
		"short token":   {createTokenFile(t, "short"), "short", 401},
		"empty file":    {createTokenFile(t, ""), "", 401},
		"no token file": {"", firstToken, 401},
	} {
		if code := sendRequest(newTestGateway(testCase.tokens, ""), http.MethodGet, MetricsPath, testCase.presented).Code; code != testCase.expectedCode {
			t.Errorf("%s: status is %d, expected %d", name, code, testCase.expectedCode)
		}
	}
}

func TestGatewayThatIsNotReadyIsStillLive(t *testing.T) {
	handler := newTestGateway("", "no token table")
	if liveness, readiness := sendRequest(handler, http.MethodGet, LivenessPath, "").Code, sendRequest(handler, http.MethodGet, ReadinessPath, "").Code; liveness != 200 || readiness != 503 {
		t.Errorf("statuses are %d and %d, expected 200 and 503", liveness, readiness)
	}
}

func TestRequestsAreCountedWithoutTheirText(t *testing.T) {
	handler := newTestGateway(createTokenFile(t, firstToken), "")
	for _, line := range []string{"GET ", "GET ?not-found", "GET ?denied", "PATCH ?unavailable", "CONFIDENTIAL ?confidential"} {
		method, query, _ := strings.Cut(line, " ")
		sendRequest(handler, method, "/v1/secret/data/confidential"+query, "confidential")
	}
	body := sendRequest(handler, http.MethodGet, MetricsPath, firstToken).Body.String()
	for _, expected := range []string{
		DurationName + `_count{operation="read"} 2`, DurationName + `_count{operation="write"} 1`,
		RequestCountName + `{operation="read",outcome="denied"} 1`, RequestCountName + `{operation="write",outcome="unavailable"} 1`,
		RequestCountName + `{operation="other",outcome="invalid"} 1`,
	} {
		if !strings.Contains(body, expected+"\n") {
			t.Errorf("metrics lack %s", expected)
		}
	}
	if strings.Contains(strings.ToLower(body), "confidential") {
		t.Error("metrics contain text of a request")
	}
}

func BenchmarkMeasureRequest(b *testing.B) {
	handler := newTestGateway("", "")
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		request, response := httptest.NewRequest(http.MethodGet, "/v1/secret/data/a", http.NoBody), httptest.NewRecorder()
		for iterations.Next() {
			handler.ServeHTTP(response, request)
		}
	})
}

func TestScrapeHasTheReadCounts(t *testing.T) {
	body := sendRequest(newTestGateway(createTokenFile(t, firstToken), ""), http.MethodGet, MetricsPath, firstToken).Body.String()
	if expected := "sharevault_gateway_degraded_reads_total 7"; !strings.Contains(body, expected) {
		t.Errorf("scrape lacks %q", expected)
	}
}

func TestOnlyRequestsThatCallersAwaitCountAsFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		const url = "/v1/secret/data/path?unavailable"
		late := httptest.NewRequestWithContext(canceled, http.MethodPut, url, http.NoBody)
		late.Header.Set("Delay", minFailureWait.String())
		handler := newTestGateway(createTokenFile(t, firstToken), "")
		for _, request := range []*http.Request{
			httptest.NewRequestWithContext(canceled, http.MethodPut, url, strings.NewReader("{}")),
			httptest.NewRequestWithContext(t.Context(), http.MethodPut, url, iotest.ErrReader(os.ErrDeadlineExceeded)),
			httptest.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader("{}")),
			late,
		} {
			handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		body := sendRequest(handler, http.MethodGet, MetricsPath, firstToken).Body.String()
		require.Contains(t, body, RequestCountName+`{operation="write",outcome="abandoned"} 2`+"\n")
		require.Contains(t, body, RecentCountName+`{operation="write",result="failed"} 2`+"\n")
	})
}
