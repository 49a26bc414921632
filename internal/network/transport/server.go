package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"net"
	"net/netip"
	"sync"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// defaultMaxConnectionCount includes connections in their handshake.
const defaultMaxConnectionCount = 16384

// ServerOptions holds the optional settings of a [Server].
type ServerOptions struct {
	// Observer, if set, sees every message.
	Observer Observer
	// IsRevoked, if set, selects the peers whose connections are refused. An open
	// connection of such a peer ends within certificateCheckInterval.
	IsRevoked func(identity.Peer, *x509.Certificate) bool
	// maxConnectionCount replaces defaultMaxConnectionCount.
	maxConnectionCount int
}

// Server accepts connections from peers with a certificate of the cluster's authority.
type Server struct {
	listener    net.Listener
	credentials *identity.Credentials
	handler     func(*Request)
	flusher     *flusher
	options     ServerOptions
	stopChecks  context.CancelFunc
	goroutines  sync.WaitGroup

	mutex sync.Mutex
	// conns has a nil value during a connection's handshake.
	conns    map[tcp.Conn]*inboundSession
	isClosed bool
	// handshakes holds the handshakeCount unfinished ones by source address, oldest first.
	handshakes     map[netip.Addr][]tcp.Conn
	handshakeCount int
	sessions       quota[identity.Peer]
	// nodeConns holds the connections of each node, oldest first.
	nodeConns map[identity.Peer][]tcp.Conn
}

// Listen serves address until [Server.Close]. handler runs on the reader
// goroutine of each connection, in order of arrival. It must not block long,
// because it delays that connection's replies and pings.
func Listen(address string, credentials *identity.Credentials, handler func(*Request), options ServerOptions) (*Server, error) {
	options.maxConnectionCount = cmp.Or(options.maxConnectionCount, defaultMaxConnectionCount)
	listener, err := tcp.ListenStream(address)
	if err != nil {
		return nil, err
	}
	s := &Server{
		listener: listener, credentials: credentials, handler: handler, flusher: newFlusher(), options: options,
		handshakes: map[netip.Addr][]tcp.Conn{},
		sessions:   newQuota[identity.Peer](options.maxConnectionCount / peerShareDivisor),
		conns:      map[tcp.Conn]*inboundSession{},
		nodeConns:  map[identity.Peer][]tcp.Conn{},
	}
	s.goroutines.Go(s.acceptConnections)
	var ctx context.Context
	ctx, s.stopChecks = context.WithCancel(context.Background())
	s.goroutines.Go(func() { repeatTask(ctx, certificateCheckInterval, s.checkCertificates) })
	return s, nil
}

// GetAddress returns the host:port on which s listens.
func (s *Server) GetAddress() string { return s.listener.Addr().String() }

// Close closes all connections, discards queued replies, and waits for running
// handlers to return. A handler must not call it.
func (s *Server) Close() {
	_ = s.listener.Close() // Fails only if it is already closed.
	s.stopChecks()
	s.mutex.Lock()
	s.isClosed = true
	for conn, session := range s.conns {
		if session != nil {
			session.closeQueues()
		}
		_ = conn.Close()
	}
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.flusher.stopWorkers()
}

func (s *Server) acceptConnections() {
	for {
		accepted, err := s.listener.Accept()
		conn, _ := accepted.(tcp.Conn)
		switch {
		case err != nil:
			return
		case s.admitConnection(conn):
			s.goroutines.Go(func() { s.startSession(conn) })
		default:
			_ = conn.Close()
		}
	}
}

func (s *Server) admitConnection(conn tcp.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || !s.admitHandshakeLocked(conn) {
		return false
	}
	s.conns[conn] = nil
	return true
}

func getSourceAddress(conn tcp.Conn) netip.Addr {
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr()
}

func (s *Server) removeSession(conn tcp.Conn, peer identity.Peer) {
	_ = conn.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.conns, conn)
	s.sessions.releaseUnit(peer)
	s.removeNodeConnectionLocked(peer, conn)
}

func (s *Server) startSession(conn tcp.Conn) {
	secure, err := performHandshake(context.Background(), conn, true, s.credentials.GetSnapshot())
	if err == nil && secure.peer.Role != identity.RoleNode && s.isRevoked(secure) {
		secure.sendRevocation()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.removeHandshakeLocked(conn) || err != nil || s.isRevoked(secure) || !s.sessions.acquireUnit(secure.peer) {
		_ = conn.Close()
		delete(s.conns, conn)
		return
	}
	peer, maxBodySize := secure.peer, uint32(GetMaxRequestSize(secure.peer.Role))
	session := newInboundSession(secure, s.flusher, s.options.Observer.bindPeer(peer))
	s.conns[conn] = session
	if peer.Role == identity.RoleNode {
		s.addNodeConnectionLocked(peer, conn)
	}
	// The reader is a new goroutine, because the handshake has grown this one's stack.
	s.goroutines.Go(func() {
		session.serveFrames(s.credentials, maxBodySize, s.handler)
		s.removeSession(conn, peer)
	})
}
