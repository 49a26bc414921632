package gateway

import (
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

const (
	// handshakesPerProcessor leaves the TLS handshakes of a second about a tenth of each processor.
	handshakesPerProcessor = 200
	// Callers may open handshakeBurst connections at once, but not while requests are refused. That
	// allowance returns in burstRefillTime.
	burstRefillTime      = 10 * time.Second
	handshakeBurst       = 1024
	steadyHandshakeBurst = 32
	// A connection that has waited for lateAcceptDelay shows an overload whose requests do not reach the client.
	lateAcceptDelay = 100 * time.Millisecond
	// maxAcceptDelay bounds the wait in the kernel's accept queue under overload. In a
	// longer queue, every request would reach its timeout during or just after its handshake.
	maxAcceptDelay = time.Second
)

// LoadSource is the part of [admission.Limiter] that [PaceListener] uses.
type LoadSource interface {
	IsOverloaded() bool
	IsShedding() bool
}

// pacedListener limits the rate of handshakes under overload. Callers open a connection for each late
// response, and those handshakes would otherwise displace the requests on established connections. It
// closes the excess at once, because a wait would hide the backlog from admission control, and a caller
// that queues its requests for a connection learns of the overload only from a failed dial.
// See journal/overload.md.
type pacedListener struct {
	*tcp.Listener
	load                      LoadSource
	burstBudget, steadyBudget *rate.Limiter
}

// PaceListener returns listener. While load is overloaded, it closes the connections that exceed a
// rate or have waited too long.
func PaceListener(listener *tcp.Listener, load LoadSource) net.Listener {
	handshakeRate := rate.Limit(handshakesPerProcessor * runtime.GOMAXPROCS(0))
	return pacedListener{
		Listener: listener, load: load,
		burstBudget:  rate.NewLimiter(rate.Every(burstRefillTime/handshakeBurst), handshakeBurst),
		steadyBudget: rate.NewLimiter(handshakeRate, steadyHandshakeBurst),
	}
}

// Accept returns a [*net.TCPConn], which [trackingListener] needs for the check of a disconnect.
func (l pacedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.admitConnection(getReceiveAge(conn)) {
			return conn, nil
		}
		_ = conn.Close() // Nothing was read or written.
	}
}

func (l pacedListener) admitConnection(acceptDelay time.Duration) bool {
	isOverloaded, isLate := l.load.IsOverloaded(), acceptDelay >= lateAcceptDelay
	switch {
	case isOverloaded && acceptDelay > maxAcceptDelay:
		return false
	case !l.load.IsShedding() && (l.burstBudget.Allow() || !isOverloaded && !isLate):
		return true
	case isLate || !l.steadyBudget.Allow():
		return false
	default:
		// A gateway that is out of CPU time thus starts one handshake in each round of its scheduler.
		runtime.Gosched()
		return true
	}
}

// getReceiveAge returns the time since conn was established or last received data, or 0 if unknown.
func getReceiveAge(conn *net.TCPConn) time.Duration {
	info, err := getTCPInfo(conn)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
