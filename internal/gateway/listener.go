package gateway

import (
	"net"
	"runtime"
	"time"
)

// congestedAcceptInterval leaves TLS handshakes about a tenth of each processor.
const congestedAcceptInterval = 5 * time.Millisecond

// pacedListener accepts connections slowly under overload. Callers open a
// connection for each late response, and those handshakes would otherwise displace
// the requests on established connections. See journal/overload.md.
type pacedListener struct {
	net.Listener
	isOverloaded func() bool
}

// PaceListener returns listener, slowed down while isOverloaded returns true.
func PaceListener(listener net.Listener, isOverloaded func() bool) net.Listener {
	return pacedListener{Listener: listener, isOverloaded: isOverloaded}
}

func (l pacedListener) Accept() (net.Conn, error) {
	if l.isOverloaded() {
		time.Sleep(congestedAcceptInterval / time.Duration(runtime.GOMAXPROCS(0)))
	}
	return l.Listener.Accept()
}
