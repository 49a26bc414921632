package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

// startCheckedRequest sends a request, and returns its exchange, whose handler has not returned. The
// context of the exchange ends only by HTTP/2 frames, as in a gateway that has not noticed a disconnect.
func startCheckedRequest(ctx context.Context, t *testing.T, isHTTP2 bool) *exchange {
	t.Helper()
	certificateSource := httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = isHTTP2
	certificateSource.StartTLS()
	t.Cleanup(certificateSource.Close)
	tcpListener, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	// The check must work through the listener that a gateway uses.
	listener := PaceListener(tcpListener, new(fakeLoad))
	requests := make(chan *http.Request)
	go func() {
		_ = ServeHTTPS(t.Context(), listener, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &certificateSource.TLS.Certificates[0], nil
		}, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			requests <- request
			<-t.Context().Done()
		}), slog.New(slog.DiscardHandler))
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodDelete, "https://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	go func() {
		if response, err := certificateSource.Client().Do(request); err == nil {
			_ = response.Body.Close()
		}
	}()
	e := &exchange{request: <-requests, arrivedAt: time.Now()}
	require.Equal(t, isHTTP2, e.request.ProtoMajor == 2)
	return e
}

func TestCallerCheckSeesADisconnectBeforeTheContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e := startCheckedRequest(ctx, t, false)
	require.NoError(t, e.checkCaller(t.Context()))
	cancel()
	require.Eventually(t, func() bool { return e.checkCaller(t.Context()) != nil }, 10*time.Second, time.Millisecond)
}

func TestCallerCheckSeesTheResetOfAStream(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e := startCheckedRequest(ctx, t, true)
	require.NoError(t, e.checkCaller(e.request.Context()))
	cancel()
	<-e.request.Context().Done()
	require.ErrorIs(t, e.checkCaller(e.request.Context()), context.Canceled)
}

func TestCallerCheckWaitsUntilReceivedFramesAreProcessed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer peer.Close()
	accepted, err := trackingListener{listener}.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	conn, frame := accepted.(*trackedConnection), []byte("RST_STREAM")
	_, err = peer.Write(frame)
	require.NoError(t, err)
	_, err = io.ReadFull(conn, frame)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 10*inputPollInterval)
	defer cancel()
	require.ErrorIs(t, conn.checkPeer(ctx, true), context.DeadlineExceeded, "the frame is read, but not processed")
	go func() { _, _ = conn.Read(frame) }()
	require.NoError(t, conn.checkPeer(t.Context(), true))
}

func TestHiddenDisconnectIsPresumedAfterTheMaximumAge(t *testing.T) {
	e := startCheckedRequest(t.Context(), t, false)
	e.arrivedAt = time.Now().Add(-maxChangeAge - time.Millisecond)
	require.ErrorIs(t, e.checkCaller(t.Context()), errChangeTooOld)
}
