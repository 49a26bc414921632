package migrate

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// faultyProxy answers the first request for path itself.
type faultyProxy struct {
	vault       *mockVault
	path, body  string
	status      int
	hasAnswered atomic.Bool
}

func (p *faultyProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/kv/"+p.path || p.hasAnswered.Swap(true) {
		return p.vault.RoundTrip(request)
	}
	return &http.Response{StatusCode: p.status, Body: io.NopCloser(strings.NewReader(p.body))}, nil
}

func TestVaultImportRetriesTheAnswersOfAProxy(t *testing.T) {
	vault := &mockVault{paths: []string{"a/1", "b/1", "c"}, members: map[string]object{"metadata/c": {"delete_version_after": "1h"}}}
	for _, path := range []string{"metadata/b/", "data/b/1", "metadata/c"} {
		for _, status := range []int{http.StatusOK, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed} {
			for _, body := range []string{`{"message":"no route"}`, `{"data":null,"errors":null}`, `null`, `<html>`} {
				synctest.Test(t, func(t *testing.T) {
					source, err := vault.openSource(t, VaultOptions{})
					require.NoError(t, err)
					source.connection.httpClient.Transport = &faultyProxy{vault: vault, path: path, status: status, body: body}
					require.Regexp(t, `^create a/1\|create b/1\|"c": .*expiry$`,
						strings.Join(listResults(t, Importer{}, source.ReadRecords), "|"), "%s: %d %s", path, status, body)
				})
			}
		}
	}
}

// The bodies are those of Vault 2.0.1, shortened.
func TestVaultReportsAnAbsentSecret(t *testing.T) {
	for _, body := range []string{
		`{"errors":[]}`,
		`{"data":{"data":null,"metadata":{"custom_metadata":null,"deletion_time":"2027-01-08T18:23:06Z","version":1}}}`,
	} {
		response, err := parseVaultResponse(http.StatusNotFound, []byte(body), new(object))
		require.NoError(t, err)
		require.False(t, response.isFound)
	}
}
