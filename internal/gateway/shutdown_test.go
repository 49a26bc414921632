package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts in-memory connections, on which a synctest bubble can block.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.connections; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	// The relay buffers like a socket. Otherwise the TLS close alerts of both ends can block each other.
	clientEnd, clientRelay := net.Pipe()
	serverEnd, serverRelay := net.Pipe()
	relayBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go relayBytes(clientRelay, serverRelay)
	go relayBytes(serverRelay, clientRelay)
	l.connections <- serverEnd
	return clientEnd, nil
}

func TestShutdownAnswersEveryRequestInFlight(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &certificateSource.TLS.Certificates[0], nil
	}
	expectedStatuses := map[time.Duration]int{maxChangeAge: http.StatusOK, time.Hour: http.StatusServiceUnavailable}
	for requestDuration, expectedStatus := range expectedStatuses {
		synctest.Test(t, func(t *testing.T) {
			ctx, startShutdown := context.WithCancel(t.Context())
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				startShutdown()
				select {
				case <-time.After(requestDuration):
				case <-request.Context().Done():
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
			})
			listener, serveErrors := &pipeListener{connections: make(chan net.Conn)}, make(chan error, 1)
			go func() {
				serveErrors <- ServeHTTPS(ctx, listener, getCertificate, handler, slog.New(slog.DiscardHandler))
			}()
			transport := certificateSource.Client().Transport.(*http.Transport).Clone()
			transport.DialContext = listener.dialPipe
			response, err := (&http.Client{Transport: transport}).Get("https://example.com/")
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expectedStatus, response.StatusCode)
			require.NoError(t, <-serveErrors)
		})
	}
}
