package gateway

import (
	"crypto/tls"
	"net"
	"runtime"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

// LoadSource is the part of [admission.Limiter] that [PaceListener] uses.
type LoadSource interface {
	IsOverloaded() bool
}

// pacedListener returns each connection as a [trackedConnection] whose handshake waits in handshakes.
type pacedListener struct {
	*tcp.Listener
	handshakes *handshakeQueue
}

// PaceListener returns listener with a bound on the handshakes that [ServeHTTPS] runs for it.
func PaceListener(listener *tcp.Listener, load LoadSource) net.Listener {
	return pacedListener{listener, newHandshakeQueue(load, runtime.GOMAXPROCS(0))}
}

// Accept never waits for a handshake, because the kernel's queue is served oldest first and has no timeout.
func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &trackedConnection{TCPConn: conn, handshakes: l.handshakes}, nil
}

// admitHandshake is a [tls.Config.GetConfigForClient], which runs after the ClientHello and before any key exchange.
func admitHandshake(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	if conn, isTracked := hello.Conn.(*trackedConnection); isTracked && conn.handshakes != nil {
		conn.finishHandshake, err = conn.handshakes.acquireSlot(conn.getRoundTripTime())
	}
	return nil, err
}
