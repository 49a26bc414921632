package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportCheckReportsADeniedRead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case strings.Contains(request.URL.Path, "/ui/mounts/"):
			fmt.Fprint(writer, `{"data":{"path":"kv/","options":{"version":"2"}}}`)
		case request.URL.Query().Has("list"):
			fmt.Fprint(writer, `{"data":{"keys":["a"]}}`)
		default:
			http.Error(writer, `{"errors":["permission denied"]}`, http.StatusForbidden)
		}
	}))
	defer server.Close()
	t.Setenv("VAULT_ADDR", server.URL)
	t.Setenv("VAULT_TOKEN", "token")
	t.Setenv("VAULT_CACERT", "")
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs([]string{"import", "--check", "--from-vault", "kv"})
	root.SetErr(&output)
	err := root.ExecuteContext(t.Context())
	require.Error(t, err)
	require.Contains(t, output.String(), `"a": permission denied`)
	require.Equal(t, exitPermissionDenied, getExitCode(err))
}
