package tcp

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// Conn is a [*net.TCPConn], or a connection of a [VirtualNetwork].
type Conn interface {
	net.Conn
	syscall.Conn
	CloseRead() error
	SetLinger(seconds int) error
}

// VirtualNetwork replaces the kernel's network for some addresses. Only tests register one.
// Its connections implement [Conn] and [VirtualDescriptor].
type VirtualNetwork interface {
	Listen(address netip.AddrPort) (net.Listener, error)
	// Dial selects a source address if source is the zero value.
	Dial(ctx context.Context, source netip.Addr, destination netip.AddrPort) (Conn, error)
}

// VirtualDescriptor replaces read(2) and write(2) in the callbacks of a virtual connection's
// [syscall.RawConn]. Like those calls on a non-blocking socket, its methods can return [syscall.EAGAIN].
type VirtualDescriptor interface {
	TryRead(data []byte) (int, error)
	TryWrite(data []byte) (int, error)
}

// virtualNetworks maps a netip.Prefix to its VirtualNetwork.
var virtualNetworks sync.Map

// RegisterNetwork routes [ListenStream] and [Dialer.DialVerified] for the addresses of prefix to network.
// isRegistered is false if prefix already has a network.
func RegisterNetwork(prefix netip.Prefix, network VirtualNetwork) (unregister func(), isRegistered bool) {
	_, isInUse := virtualNetworks.LoadOrStore(prefix, network)
	return func() { virtualNetworks.CompareAndDelete(prefix, network) }, !isInUse
}

// findVirtualNetwork returns nil if address, a host:port, belongs to the kernel's network.
func findVirtualNetwork(address string) (found VirtualNetwork, parsed netip.AddrPort) {
	parsed, _ = netip.ParseAddrPort(address) // No prefix contains the zero address.
	for prefix, network := range virtualNetworks.Range {
		if prefix.(netip.Prefix).Contains(parsed.Addr()) {
			return network.(VirtualNetwork), parsed
		}
	}
	return nil, parsed
}

// ListenStream is [Listen] for a server that needs only a [Conn], which each accepted connection is.
func ListenStream(address string) (net.Listener, error) {
	if network, parsed := findVirtualNetwork(address); network != nil {
		return network.Listen(parsed)
	}
	listener, err := Listen(address)
	if err != nil {
		return nil, err
	}
	return listener, nil
}

// DialVerified connects to address, a host:port. It tries the IP addresses of the host in order, and also
// continues with the next if verify fails, because a stale address can belong to another server.
func (d Dialer) DialVerified(ctx context.Context, address string, verify func(Conn) error) (Conn, error) {
	if network, parsed := findVirtualNetwork(address); network != nil {
		source, _ := netip.ParseAddr(d.SourceAddress) // An empty address selects the default.
		conn, err := network.Dial(ctx, source, parsed)
		if err != nil {
			return nil, err
		}
		if err := verify(conn); err != nil {
			_ = conn.Close() // err is the relevant error.
			return nil, err
		}
		return conn, nil
	}
	return d.dialAddresses(ctx, address, verify)
}
