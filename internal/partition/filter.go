package partition

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// RefreshInterval is the maximum age of the table that a [Filter] applies.
const RefreshInterval = 25 * time.Millisecond

// DialFunc opens a TCP connection, like [net.Dialer.DialContext].
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Filter applies a partition file to the connections that one process dials.
// The accepting side needs no filter, because the dialing side suspends both
// directions. The file is read on demand, so an idle process does no work.
type Filter struct {
	file   string
	source netip.Addr

	refreshMutex sync.Mutex
	snapshot     atomic.Pointer[snapshot]
}

type snapshot struct {
	table    Table
	loadTime time.Time
}

// NewFilter returns the filter of a process whose address is source. The zero
// source is outside every isolated set.
func NewFilter(file string, source netip.Addr) *Filter {
	filter := &Filter{file: file, source: source}
	filter.snapshot.Store(&snapshot{})
	return filter
}

// WrapDial returns a function that dials with dial. While a partition lies
// between the two ends, dials, reads and writes block as if packets were
// dropped. They continue without data loss when the partition heals.
func (f *Filter) WrapDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		// A host name parses to the zero address, which is outside every set.
		destination, _ := netip.ParseAddrPort(address)
		if err := f.waitUntilConnected(destination.Addr(), ctx.Err); err != nil {
			return nil, err
		}
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &filteredConnection{Conn: connection, filter: f, destination: destination.Addr()}, nil
	}
}

// waitUntilConnected blocks while destination is separated from the source,
// unless getError returns an error.
func (f *Filter) waitUntilConnected(destination netip.Addr, getError func() error) error {
	for f.getTable().IsSeparated(f.source, destination) {
		if err := getError(); err != nil {
			return err
		}
		time.Sleep(RefreshInterval)
	}
	return nil
}

func (f *Filter) getTable() Table {
	if current := f.snapshot.Load(); time.Since(current.loadTime) < RefreshInterval {
		return current.table
	}
	f.refreshMutex.Lock()
	defer f.refreshMutex.Unlock()
	current := f.snapshot.Load()
	if time.Since(current.loadTime) < RefreshInterval {
		return current.table
	}
	next := &snapshot{table: current.table, loadTime: time.Now()}
	// An unreadable file leaves the previous table in force.
	if table, err := Load(f.file); err == nil {
		next.table = table
	}
	f.snapshot.Store(next)
	return next.table
}

type filteredConnection struct {
	net.Conn
	filter      *Filter
	destination netip.Addr

	isClosed      atomic.Bool
	readDeadline  atomic.Pointer[time.Time]
	writeDeadline atomic.Pointer[time.Time]

	// heldBytes arrived during a partition, in a Read that then timed out.
	readMutex sync.Mutex
	heldBytes []byte
}

func (c *filteredConnection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if len(c.heldBytes) > 0 {
		if err := c.waitUntilConnected(&c.readDeadline); err != nil {
			return 0, err
		}
		byteCount := copy(buffer, c.heldBytes)
		c.heldBytes = c.heldBytes[byteCount:]
		return byteCount, nil
	}
	byteCount, readErr := c.Conn.Read(buffer)
	if err := c.waitUntilConnected(&c.readDeadline); err != nil {
		c.heldBytes = append(c.heldBytes, buffer[:byteCount]...)
		return 0, err
	}
	return byteCount, readErr
}

func (c *filteredConnection) Write(buffer []byte) (int, error) {
	if err := c.waitUntilConnected(&c.writeDeadline); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

func (c *filteredConnection) waitUntilConnected(deadline *atomic.Pointer[time.Time]) error {
	return c.filter.waitUntilConnected(c.destination, func() error {
		if c.isClosed.Load() {
			return net.ErrClosed
		}
		if limit := deadline.Load(); limit != nil && !limit.IsZero() && time.Now().After(*limit) {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
}

func (c *filteredConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

func (c *filteredConnection) SetDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	c.writeDeadline.Store(&deadline)
	return c.Conn.SetDeadline(deadline)
}

func (c *filteredConnection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *filteredConnection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	return c.Conn.SetWriteDeadline(deadline)
}
