package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/tcp"
)

// IsHostSilent reports whether the machine of node gives no answer to a connection request within
// timeout. A machine whose node is stopped, paused or starting refuses or accepts the request. A
// local failure, such as that of name resolution, is no silence.
func (p *Pool) IsHostSilent(ctx context.Context, node placement.NodeID, timeout time.Duration) bool {
	address := p.getAddress(node)
	destination, err := netip.ParseAddrPort(address)
	if err == nil && p.partitions != nil && p.partitions.IsSeparated(destination.Addr()) {
		return true
	}
	conn, err := tcp.Dialer{ConnectTimeout: timeout, SourceAddress: p.options.SourceAddress}.DialTCP(ctx, address)
	if err == nil {
		_ = conn.Close() // It has carried nothing.
		return false
	}
	dialError, isDialError := errors.AsType[*net.OpError](err)
	return isDialError && ctx.Err() == nil && !errors.Is(err, syscall.ECONNREFUSED) &&
		(dialError.Timeout() || errors.Is(err, syscall.EHOSTUNREACH))
}
