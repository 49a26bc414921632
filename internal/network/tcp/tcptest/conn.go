package tcptest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// noDescriptor fails every system call.
const noDescriptor = ^uintptr(0)

// conn is one end of a connection. Its send buffer is unbounded, so a write never blocks.
type conn struct {
	local, remote netip.AddrPort
	peer          *conn
	network       *Network

	mutex     sync.Mutex
	hasChange sync.Cond
	// changeCount counts the broadcasts of hasChange.
	changeCount uint64
	// delayed holds the writes of the peer that wait for the delay of [Network.SetDelay], in order.
	delayed []segment
	// input holds the other bytes that the peer has written. The first arrivedSize of them are readable.
	input       bytes.Buffer
	arrivedSize int
	// isInputEnded becomes true when the peer's close arrives, or at CloseRead.
	isPeerClosed, isInputEnded bool
	// deliveryTime is zero unless input or a close is in transit.
	deliveryTime  time.Time
	isClosed      bool
	readDeadline  time.Time
	deadlineTimer *time.Timer
}

// segment is one write, or the close if isLast is set.
type segment struct {
	data   []byte
	isLast bool
}

func (n *Network) newConnectionPair(source, destination netip.AddrPort) (dialed, accepted *conn) {
	dialed, accepted = &conn{local: source, remote: destination}, &conn{local: destination, remote: source}
	dialed.peer, accepted.peer, dialed.network, accepted.network = accepted, dialed, n, n
	dialed.hasChange.L, accepted.hasChange.L = &dialed.mutex, &accepted.mutex
	return dialed, accepted
}

// applyChange runs change under the mutex, and wakes the reader.
func (c *conn) applyChange(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	c.changeCount++
	c.hasChange.Broadcast()
}

// receiveBytes queues the peer's data, and its close if isLast is set. A closed end discards them.
func (c *conn) receiveBytes(data []byte, isLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var delay time.Duration
	if getDelay := c.network.getDelay.Load(); getDelay != nil {
		delay = (*getDelay)(c.remote.Addr(), c.local.Addr())
	}
	if delay == 0 && len(c.delayed) == 0 {
		c.queueInputLocked(data, isLast)
		return
	}
	c.delayed = append(c.delayed, segment{bytes.Clone(data), isLast})
	// Each timer takes the oldest segment, so that neither equal deadlines nor a lower delay reorder bytes.
	time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queueInputLocked(c.delayed[0].data, c.delayed[0].isLast)
		c.delayed = c.delayed[1:]
	})
}

func (c *conn) queueInputLocked(data []byte, isLast bool) {
	if c.isClosed {
		return
	}
	// The timer of a due delivery may run after this call, and must not deliver data without a delay.
	c.deliverDueInputLocked()
	c.input.Write(data)
	c.isPeerClosed = c.isPeerClosed || isLast
	if c.deliveryTime.IsZero() {
		delay := getDeliveryDelay()
		c.deliveryTime = time.Now().Add(delay)
		time.AfterFunc(delay, func() { c.applyChange(c.deliverDueInputLocked) })
	}
}

func (c *conn) deliverDueInputLocked() {
	if !c.deliveryTime.IsZero() && time.Until(c.deliveryTime) <= 0 {
		c.arrivedSize, c.isInputEnded, c.deliveryTime = c.input.Len(), c.isInputEnded || c.isPeerClosed, time.Time{}
	}
}

func (c *conn) TryRead(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.arrivedSize == 0 && !c.isInputEnded {
		return 0, syscall.EAGAIN
	}
	size := copy(data, c.input.Next(min(len(data), c.arrivedSize)))
	c.arrivedSize -= size
	return size, nil
}

func (c *conn) TryWrite(data []byte) (int, error) {
	c.mutex.Lock()
	isReset := c.isPeerClosed && c.isInputEnded
	c.mutex.Unlock()
	if isReset {
		return 0, syscall.EPIPE
	}
	c.peer.receiveBytes(data, false)
	return len(data), nil
}

func (c *conn) Read(data []byte) (size int, err error) {
	err = rawConn{c}.Read(func(uintptr) bool {
		var readErr error
		size, readErr = c.TryRead(data)
		return !errors.Is(readErr, syscall.EAGAIN)
	})
	if err == nil && size == 0 && len(data) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *conn) Write(data []byte) (int, error) {
	if err := c.checkOpen("write"); err != nil {
		return 0, err
	}
	return c.TryWrite(data)
}

func (c *conn) checkOpen(operation string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return newOperationError(operation, c.remote, net.ErrClosed)
	}
	return nil
}

func (c *conn) Close() error {
	if err := c.checkOpen("close"); err != nil {
		return err
	}
	c.applyChange(func() { c.isClosed = true })
	c.peer.receiveBytes(nil, true)
	return c.SetReadDeadline(time.Time{})
}

func (c *conn) CloseRead() error {
	c.applyChange(func() { c.isInputEnded = true })
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.applyChange(func() {
		if c.deadlineTimer != nil {
			c.deadlineTimer.Stop()
		}
		if c.readDeadline = deadline; !deadline.IsZero() {
			c.deadlineTimer = time.AfterFunc(time.Until(deadline), func() { c.applyChange(func() {}) })
		}
	})
	return nil
}

// SetWriteDeadline has no effect, because a write never blocks.
func (c *conn) SetWriteDeadline(time.Time) error { return nil }

// SetLinger has no effect: a close always delivers the written bytes.
func (c *conn) SetLinger(int) error { return nil }

func (c *conn) SetDeadline(deadline time.Time) error  { return c.SetReadDeadline(deadline) }
func (c *conn) LocalAddr() net.Addr                   { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr                  { return net.TCPAddrFromAddrPort(c.remote) }
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

// rawConn implements [syscall.RawConn]. Its callbacks must use TryRead and TryWrite.
type rawConn struct{ conn *conn }

func (r rawConn) Control(callback func(uintptr)) error {
	return r.Write(func(descriptor uintptr) bool { callback(descriptor); return true })
}

func (r rawConn) Write(callback func(uintptr) bool) error {
	err := r.conn.checkOpen("write")
	if err == nil {
		callback(noDescriptor) // TryWrite never returns EAGAIN.
	}
	return err
}

func (r rawConn) Read(callback func(uintptr) bool) error {
	c := r.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		switch {
		case c.isClosed:
			return newOperationError("read", c.remote, net.ErrClosed)
		case !c.readDeadline.IsZero() && time.Until(c.readDeadline) <= 0:
			return newOperationError("read", c.remote, os.ErrDeadlineExceeded)
		}
		seenChangeCount := c.changeCount
		c.mutex.Unlock()
		isDone := callback(noDescriptor)
		c.mutex.Lock()
		if isDone {
			return nil
		}
		for c.changeCount == seenChangeCount {
			c.hasChange.Wait()
		}
	}
}
