package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"sharevault/internal/identity"
)

const (
	// defaultMaxConnectionCount includes connections in their handshake.
	defaultMaxConnectionCount = 16384
	acceptRetryDelay          = 50 * time.Millisecond
)

// Server accepts connections from peers with a certificate of the cluster's authority.
type Server struct {
	listener           *net.TCPListener
	tlsConfig          *tls.Config
	handler            func(*Request)
	flusher            *flusher
	maxConnectionCount int
	goroutines         sync.WaitGroup

	mutex sync.Mutex
	// conns has a nil value during a connection's handshake.
	conns    map[*net.TCPConn]*inboundSession
	traffic  map[identity.Peer]*trafficCounters
	isClosed bool
}

// Listen serves address until [Server.Close]. handler runs on the reader
// goroutine of each connection, in order of arrival. It must not block long,
// because it delays that connection's replies and pings.
func Listen(address string, credentials *identity.Credentials, handler func(*Request)) (*Server, error) {
	return startServer(address, credentials, handler, defaultMaxConnectionCount)
}

func startServer(address string, credentials *identity.Credentials, handler func(*Request), maxConnectionCount int) (*Server, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAliveConfig}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &Server{
		tlsConfig: newServerTLSConfig(credentials), handler: handler, flusher: newFlusher(), maxConnectionCount: maxConnectionCount,
		conns: map[*net.TCPConn]*inboundSession{}, traffic: map[identity.Peer]*trafficCounters{},
	}
	s.listener, _ = listener.(*net.TCPListener)
	s.goroutines.Go(s.acceptConnections)
	return s, nil
}

// GetAddress returns the host:port on which s listens.
func (s *Server) GetAddress() string { return s.listener.Addr().String() }

// ListTraffic returns the nonzero byte counters in no particular order.
func (s *Server) ListTraffic() []Traffic {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var list []Traffic
	for peer, counters := range s.traffic {
		list = counters.appendTraffic(list, peer)
	}
	return list
}

// Close closes all connections, discards queued replies, and waits for running
// handlers to return. A handler must not call it.
func (s *Server) Close() {
	_ = s.listener.Close() // Fails only if it is already closed.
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
		conn, err := s.listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // For example, the process has no free descriptor.
			time.Sleep(acceptRetryDelay)
		case s.admitConnection(conn):
			s.goroutines.Go(func() { s.startSession(conn) })
		default:
			_ = conn.Close()
		}
	}
}

func (s *Server) admitConnection(conn *net.TCPConn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || len(s.conns) >= s.maxConnectionCount {
		return false
	}
	s.conns[conn] = nil
	return true
}

func (s *Server) removeConnection(conn *net.TCPConn) {
	_ = conn.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.conns, conn)
}

func (s *Server) startSession(conn *net.TCPConn) {
	secure, err := performHandshake(context.Background(), conn, tls.Server, s.tlsConfig)
	if err != nil {
		s.removeConnection(conn)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.traffic[secure.peer] == nil {
		s.traffic[secure.peer] = new(trafficCounters)
	}
	session := newInboundSession(secure, s.flusher, s.traffic[secure.peer])
	s.conns[conn] = session
	// The reader is a new goroutine, because the handshake has grown this one's stack.
	s.goroutines.Go(func() {
		session.serveFrames(s.handler)
		s.removeConnection(conn)
	})
}
