package tcp

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// IsHostSilent reports whether a connection request to address, a host:port, is neither accepted nor
// refused within ConnectTimeout. Any local failure, as of the name resolution, gives false.
func (d Dialer) IsHostSilent(ctx context.Context, address string) bool {
	conn, err := d.DialVerified(ctx, address, func(Conn) error { return nil })
	if err == nil {
		_ = conn.Close() // It has carried nothing.
		return false
	}
	dialError, isDialError := errors.AsType[*net.OpError](err)
	return isDialError && ctx.Err() == nil && !errors.Is(err, syscall.ECONNREFUSED) &&
		(dialError.Timeout() || errors.Is(err, syscall.EHOSTUNREACH))
}
