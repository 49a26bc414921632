package migrate

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestVaultTLSFollowsTheEnvironment(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"data":{"path":"kv/","options":{"version":"2"}}}`)
	}))
	server.TLS, server.Config.ErrorLog = &tls.Config{ClientAuth: tls.RequireAnyClientCert}, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	directory, certificate := t.TempDir(), identity.EncodeCertificate(server.Certificate())
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	certificateFile, keyFile := filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem")
	require.NoError(t, os.WriteFile(certificateFile, certificate, 0o600))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))

	type variables = map[string]string
	for name, testCase := range map[string]struct {
		changes       variables
		expectedError string
	}{
		"directory":             {},
		"file before directory": {changes: variables{"VAULT_CACERT": certificateFile, "VAULT_CAPATH": t.TempDir()}},
		"text before directory": {changes: variables{"VAULT_CACERT_BYTES": string(certificate), "VAULT_CAPATH": t.TempDir()}},
		"server name":           {changes: variables{"VAULT_TLS_SERVER_NAME": "example.com"}},
		"wrong server name":     {variables{"VAULT_TLS_SERVER_NAME": "vault.invalid"}, "not vault.invalid"},
		"no authority":          {variables{"VAULT_CAPATH": ""}, "unknown authority"},
		"empty directory":       {variables{"VAULT_CAPATH": t.TempDir()}, "no file holds a certificate"},
		"no client key":         {variables{"VAULT_CLIENT_KEY": ""}, "expected both or neither"},
		"no client certificate": {variables{"VAULT_CLIENT_CERT": "", "VAULT_CLIENT_KEY": ""}, "server is unavailable"},
	} {
		environment := variables{"VAULT_CAPATH": directory, "VAULT_CLIENT_CERT": certificateFile, "VAULT_CLIENT_KEY": keyFile}
		maps.Copy(environment, testCase.changes)
		settings, err := LoadVaultTLS(func(name string) string { return environment[name] })
		if err == nil {
			_, err = OpenVaultSource(t.Context(), VaultOptions{Address: server.URL, Location: "kv", TLS: settings})
		}
		if testCase.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, name)
		}
	}
}
