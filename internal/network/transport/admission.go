package transport

import (
	"net/netip"
	"slices"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// maxNodeConnectionCount bounds the connections, and thus the buffers, of one node's certificate.
// A node's pool needs 2.
const maxNodeConnectionCount = 8

// Shares of a server's connection limit. Neither one host without a certificate
// nor one certificate can occupy all connections.
const (
	handshakeShareDivisor = 16
	peerShareDivisor      = 4
	// allHandshakesDivisor gives the share of all connections without a certificate.
	allHandshakesDivisor = 4
)

// A quota limits a count for each key. The server's mutex guards it.
type quota[Key comparable] struct {
	limit  int
	counts map[Key]int
}

func newQuota[Key comparable](limit int) quota[Key] {
	return quota[Key]{limit: max(limit, 1), counts: map[Key]int{}}
}

// acquireUnit returns false if key is at the limit.
func (q quota[Key]) acquireUnit(key Key) bool {
	if q.counts[key] >= q.limit {
		return false
	}
	q.counts[key]++
	return true
}

func (q quota[Key]) releaseUnit(key Key) {
	if q.counts[key]--; q.counts[key] == 0 {
		delete(q.counts, key)
	}
}

// addNodeConnectionLocked closes the oldest connection of a node that exceeds maxNodeConnectionCount.
// A refusal of the newest would exclude an honest node while its earlier connections are half-open.
func (s *Server) addNodeConnectionLocked(node identity.Peer, conn tcp.Conn) {
	conns := s.nodeConns[node]
	if len(conns) == maxNodeConnectionCount {
		s.conns[conns[0]].closeQueues()
		_ = conns[0].Close()
		conns = slices.Delete(conns, 0, 1)
	}
	s.nodeConns[node] = append(conns, conn)
}

// removeNodeConnectionLocked has no effect for a connection that is not in s.nodeConns.
func (s *Server) removeNodeConnectionLocked(peer identity.Peer, conn tcp.Conn) {
	s.nodeConns[peer] = slices.DeleteFunc(s.nodeConns[peer], func(other tcp.Conn) bool { return other == conn })
	if len(s.nodeConns[peer]) == 0 {
		delete(s.nodeConns, peer)
	}
}

// admitHandshakeLocked returns false if conn must be closed.
//
// Invariant: unfinished handshakes exclude no address that has fewer than another. At a limit of the server, a new
// connection replaces the oldest handshake of an address that has the most.
func (s *Server) admitHandshakeLocked(conn tcp.Conn) bool {
	source, limit := getSourceAddress(conn), s.options.maxConnectionCount
	if len(s.handshakes[source]) >= max(limit/handshakeShareDivisor, 1) {
		return false
	}
	if len(s.conns) >= limit || s.handshakeCount >= max(limit/allHandshakesDivisor, 1) {
		busiest := s.findBusiestSourceLocked(source)
		if busiest == source {
			return false
		}
		evicted := s.handshakes[busiest][0]
		s.removeHandshakeLocked(evicted)
		delete(s.conns, evicted)
		_ = evicted.Close()
	}
	s.handshakes[source] = append(s.handshakes[source], conn)
	s.handshakeCount++
	return true
}

// findBusiestSourceLocked returns source unless another address has more handshakes.
func (s *Server) findBusiestSourceLocked(source netip.Addr) netip.Addr {
	maxCount := len(s.handshakes[source])
	for address, conns := range s.handshakes {
		if len(conns) > maxCount {
			source, maxCount = address, len(conns)
		}
	}
	return source
}

// removeHandshakeLocked returns false if conn has been evicted.
func (s *Server) removeHandshakeLocked(conn tcp.Conn) bool {
	source := getSourceAddress(conn)
	index := slices.Index(s.handshakes[source], conn)
	if index < 0 {
		return false
	}
	if s.handshakes[source] = slices.Delete(s.handshakes[source], index, index+1); len(s.handshakes[source]) == 0 {
		delete(s.handshakes, source)
	}
	s.handshakeCount--
	return true
}
