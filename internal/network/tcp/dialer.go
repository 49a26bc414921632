package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// Dialer opens connections. Name resolution does not count against ConnectTimeout.
type Dialer struct {
	// ConnectTimeout bounds the attempt on each IP address of a host.
	ConnectTimeout time.Duration
	// SourceAddress is the local IP address, or empty.
	SourceAddress string
	// resolver replaces systemResolver.
	resolver *resolver
}

// dialAddresses returns the first connection for which verify succeeds, and closes the others.
func (d Dialer) dialAddresses(ctx context.Context, address string, verify func(Conn) error) (Conn, error) {
	dialer := net.Dialer{Timeout: d.ConnectTimeout, KeepAliveConfig: keepAliveConfig}
	if d.SourceAddress != "" {
		ip, err := netip.ParseAddr(d.SourceAddress)
		if err != nil {
			return nil, fmt.Errorf("invalid source address: %w", err)
		}
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))
	}
	dialer.Control = func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(descriptor uintptr) {
			replaceBBR(descriptor)
			if d.SourceAddress != "" {
				deferPortSelection(descriptor)
			}
		})
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if d.resolver == nil {
		d.resolver = systemResolver
	}
	ipAddresses, err := d.resolver.resolveHost(ctx, host)
	for _, ipAddress := range ipAddresses {
		conn, dialError := runOverlappingAttempts(ctx, func(ctx context.Context) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port))
		})
		if tcpConn, isConnected := conn.(*net.TCPConn); isConnected {
			if dialError = verify(tcpConn); dialError == nil {
				return tcpConn, nil
			}
			_ = conn.Close() // dialError is the relevant error.
		}
		err = errors.Join(err, dialError)
	}
	return nil, err
}

// DialTLS is [Dialer.DialVerified] with a handshake. It returns a [*tls.Conn], and does
// not set config.ServerName.
func (d Dialer) DialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	var tlsConn *tls.Conn
	_, err := d.DialVerified(ctx, address, func(conn Conn) error {
		tlsConn = tls.Client(conn, config)
		return tlsConn.HandshakeContext(ctx)
	})
	if err != nil {
		return nil, err
	}
	return tlsConn, nil
}
