package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestServeHTTPSUsesHybridKeyExchangeAndRejectsPlainHTTP(t *testing.T) {
	// The test server only provides a certificate and a client that trusts it.
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	serveErrors := make(chan error, 1)
	go func(certificate tls.Certificate) {
		getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &certificate, nil }
		serveErrors <- ServeHTTPS(ctx, listener, getCertificate, NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, 1), slog.New(slog.DiscardHandler))
	}(certificateSource.TLS.Certificates[0])
	for scheme, expectedStatus := range map[string]int{"https": http.StatusOK, "http": http.StatusBadRequest} {
		response, err := certificateSource.Client().Get(scheme + "://" + listener.Addr().String() + "/v1/sys/health")
		if err != nil {
			t.Fatal(err)
		}
		if err := response.Body.Close(); err != nil || response.StatusCode != expectedStatus {
			t.Errorf("%s: status = %d, error %v; expected %d", scheme, response.StatusCode, err, expectedStatus)
		}
		if scheme == "https" && response.TLS.CurveID != tls.X25519MLKEM768 {
			t.Errorf("key exchange is %s, expected X25519MLKEM768", response.TLS.CurveID)
		}
	}
	cancel()
	if err := <-serveErrors; err != nil {
		t.Errorf("ServeHTTPS = %v, expected nil after cancellation", err)
	}
}

func TestClientCertificateWithANegativeSerialNumberPassesTheHandshake(t *testing.T) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(0x7a7b7c)}
	encoded, err := x509.CreateCertificate(nil, template, template, publicKey, key)
	require.NoError(t, err)
	// The library creates no such certificate. Only a login verifies its signature.
	encoded[bytes.Index(encoded, template.SerialNumber.Bytes())] |= 0x80

	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	serveErrors := make(chan error, 1)
	go func() {
		getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &certificateSource.TLS.Certificates[0], nil
		}
		serveErrors <- ServeHTTPS(ctx, listener, getCertificate, NewHandler(&clienttest.MemoryStore{}, testTokens, &gatewaytest.Log{}, 1), slog.New(slog.DiscardHandler))
	}()
	defer func() { cancel(); assert.NoError(t, <-serveErrors) }()
	caller := certificateSource.Client()
	caller.Transport.(*http.Transport).TLSClientConfig.Certificates = []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}
	response, err := caller.Get("https://" + listener.Addr().String() + "/v1/sys/health")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestUnusedConnectionIsClosedBeforeTheIdleTimeout(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &certificateSource.TLS.Certificates[0], nil
	}
	settings := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com", MinVersion: tls.VersionTLS13}
	settings.RootCAs.AddCert(certificateSource.Certificate())
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn)}
		go func() {
			_ = ServeHTTPS(t.Context(), listener, getCertificate, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
		}()
		clientSide, err := listener.dialPipe(t.Context(), "", "")
		require.NoError(t, err)
		defer clientSide.Close()
		conn, startedAt := tls.Client(clientSide, settings), time.Now()
		require.NoError(t, conn.HandshakeContext(t.Context()))
		_, err = io.ReadAll(conn)
		require.NoError(t, err)
		// The clients of Go keep an unused connection for 90 s.
		knownbugtest.ExpectSymptom(t, "unused-connection-closes-early", time.Since(startedAt) < 90*time.Second,
			"the gateway closed the connection after %v", time.Since(startedAt))
	})
}
