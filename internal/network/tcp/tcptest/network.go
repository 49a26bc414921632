// Package tcptest provides a network in memory. Its connections block only on condition variables and
// timers, so a cluster on it runs in a [testing/synctest] bubble, where CPU starvation expires no timeout.
package tcptest

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

// DeliveryInterval is the maximum one-way delay without [Network.SetDelay]. Bytes arrive at its multiples, so that a bubble's clock
// advances under a closed-loop load, and the receivers of one instant run in parallel.
const DeliveryInterval = time.Millisecond

const (
	listenBacklog      = 4096
	firstEphemeralPort = 32768
)

// Network connects the addresses of one prefix.
type Network struct {
	defaultSource netip.Addr
	getDelay      atomic.Pointer[func(source, destination netip.Addr) time.Duration]

	mutex     sync.Mutex
	listeners map[netip.AddrPort]*listener
	portCount int
	// dialed holds the dialing end of each connection.
	dialed []*conn
}

// StartNetwork keeps the connections to the addresses of prefix in memory, until the end of t.
// Call it inside the bubble that uses them.
func StartNetwork(t testing.TB, prefix netip.Prefix) *Network {
	t.Helper()
	n := &Network{defaultSource: prefix.Addr(), listeners: map[netip.AddrPort]*listener{}}
	unregister, isRegistered := tcp.RegisterNetwork(prefix, n)
	if !isRegistered {
		t.Fatalf("prefix %v already has a network", prefix)
	}
	t.Cleanup(unregister)
	return n
}

// SetDelay adds the result of getDelay to the delivery of all later bytes. It delays no dial.
func (n *Network) SetDelay(getDelay func(source, destination netip.Addr) time.Duration) {
	n.getDelay.Store(&getDelay)
}

// ListPeers returns the destinations of the open connections from source.
func (n *Network) ListPeers(source netip.Addr) map[netip.AddrPort]bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	peers := map[netip.AddrPort]bool{}
	for _, c := range n.dialed {
		if c.local.Addr() == source && !c.hasClosed() {
			peers[c.remote] = true
		}
	}
	return peers
}

func (c *conn) hasClosed() bool { return c.checkOpen("list") != nil }

func (n *Network) allocatePortLocked(address netip.Addr) netip.AddrPort {
	n.portCount++
	return netip.AddrPortFrom(address, uint16(firstEphemeralPort+n.portCount%firstEphemeralPort))
}

// Listen implements [tcp.VirtualNetwork].
func (n *Network) Listen(address netip.AddrPort) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if address.Port() == 0 {
		address = n.allocatePortLocked(address.Addr())
	}
	if n.listeners[address] != nil {
		return nil, newOperationError("listen", address, os.NewSyscallError("bind", syscall.EADDRINUSE))
	}
	l := &listener{network: n, address: address, backlog: make(chan *conn, listenBacklog)}
	n.listeners[address] = l
	return l, nil
}

// Dial implements [tcp.VirtualNetwork].
func (n *Network) Dial(ctx context.Context, source netip.Addr, destination netip.AddrPort) (tcp.Conn, error) {
	select {
	case <-ctx.Done():
		return nil, newOperationError("dial", destination, ctx.Err())
	case <-time.After(getDeliveryDelay()):
	}
	if !source.IsValid() {
		source = n.defaultSource
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[destination]
	if l == nil || len(l.backlog) == listenBacklog {
		return nil, newOperationError("dial", destination, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	dialed, accepted := n.newConnectionPair(n.allocatePortLocked(source), destination)
	l.backlog <- accepted
	n.dialed = append(n.dialed, dialed)
	return dialed, nil
}

// getDeliveryDelay returns the positive time until the next multiple of DeliveryInterval.
func getDeliveryDelay() time.Duration {
	return DeliveryInterval - time.Duration(time.Now().UnixNano())%DeliveryInterval
}

func newOperationError(operation string, address netip.AddrPort, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: net.TCPAddrFromAddrPort(address), Err: err}
}

type listener struct {
	network *Network
	address netip.AddrPort
	// backlog is written and closed under the network's mutex.
	backlog chan *conn
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, newOperationError("accept", l.address, net.ErrClosed)
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.listeners[l.address] != l {
		return newOperationError("close", l.address, net.ErrClosed)
	}
	delete(l.network.listeners, l.address)
	close(l.backlog)
	for pending := range l.backlog {
		_ = pending.Close() // It is closed only here.
	}
	return nil
}
