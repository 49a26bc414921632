package integration

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/asn1"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/join"
	"sharevault/internal/provision"
)

// A node presents its joined certificate, which includes the signed request, before it verifies its peer.
func TestPeerWithoutCredentialsGetsNothingFromACollector(t *testing.T) {
	const name = "node-0-0-4"
	d := startServingDeployment(t)
	d.destroyMachine(name)
	provisioner, host := d.issueProvisioner("site-0"), d.getHostDirectory(name)
	d.runJoin(d.createToken(provisioner, name, "a"), host).expectResult(t, exitSuccess, "")

	certificate, _, err := provision.LoadNodeCertificate(host, name)
	require.NoError(t, err)
	var extension []byte
	_, err = asn1.Unmarshal(certificate.Extensions[len(certificate.Extensions)-1].Value, &extension)
	require.NoError(t, err)
	keyIndex := bytes.Index(extension, certificate.PublicKey.(ed25519.PublicKey))
	signedRequest := extension[:keyIndex+ed25519.PublicKeySize+ed25519.SignatureSize]
	tokenSignature := signedRequest[len(signedRequest)-ed25519.SignatureSize:]

	settings, err := config.LoadClient(provisioner)
	require.NoError(t, err)
	authorities, err := identity.LoadAuthorities(settings.TLS.AuthorityFile)
	require.NoError(t, err)
	address := settings.CollectorAddresses[0]
	dialer := &tls.Dialer{Config: identity.NewAnonymousDialConfig(authorities, address, identity.RoleCollector)}
	dialer.Config.ServerName = join.ServerName
	for description, test := range map[string]struct {
		path, userAgent string
		body            []byte
		expectedCode    int
	}{
		"request of the certificate": {join.JoinPath, "", signedRequest, http.StatusForbidden},
		"false proof of the key": {
			join.JoinPath, "", slices.Concat(signedRequest, tokenSignature), http.StatusForbidden,
		},
		"endpoint of a provisioner": {join.CheckPath, "", []byte("{}"), http.StatusForbidden},
		"oversized body":            {join.JoinPath, "", make([]byte, join.MaxRequestSize+1), http.StatusBadRequest},
		"oversized header": {
			join.JoinPath, strings.Repeat("a", 16<<10), nil, http.StatusRequestHeaderFieldsTooLarge,
		},
	} {
		t.Run(description, func(t *testing.T) {
			body := bytes.NewReader(test.body)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+test.path, body)
			require.NoError(t, err)
			request.Header.Set("User-Agent", test.userAgent)
			transport := &http.Transport{DialTLSContext: dialer.DialContext, DisableKeepAlives: true}
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, test.expectedCode, response.StatusCode)
		})
	}
}
