package transport

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

// hasNonBlockingSockets is false where the runtime uses completion ports. Each batch then needs a
// goroutine that may block.
const hasNonBlockingSockets = runtime.GOOS != "windows"

// A socket is the net.Conn below a tls.Conn. After the handshake, it collects
// TLS records in memory, so that one system call sends a batch of them and
// tls.Conn.Write never blocks.
type socket struct {
	tcp.Conn
	rawConn           syscall.RawConn
	receivedByteCount atomic.Uint64
	// virtual is nil for a socket of the kernel.
	virtual tcp.VirtualDescriptor

	// These fields are set before the reader and the writer start.
	isBuffered bool
	beforeRead func()
	gate       *partitionGate // nil unless partitions are emulated

	// The reader owns these fields. readCallback is bound once, because a
	// closure for each read would allocate.
	readCallback func(descriptor uintptr) bool
	readBuffer   []byte
	readSize     int
	readErr      error

	// recordsMutex is required because tls.Conn.Read can write an alert.
	recordsMutex sync.Mutex
	records      *buffer

	// The goroutine that flushes owns these fields.
	writeCallback func(descriptor uintptr) bool
	writeBuffer   *buffer
	writeOffset   int
	mayBlock      bool
	writeErr      error
}

func newSocket(conn tcp.Conn) (*socket, error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s := &socket{Conn: conn, rawConn: rawConn}
	s.virtual, _ = conn.(tcp.VirtualDescriptor)
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	return s, nil
}

func (s *socket) Read(data []byte) (int, error) {
	if s.beforeRead != nil {
		s.beforeRead()
	}
	var err error
	if hasNonBlockingSockets {
		s.readBuffer = data
		err = s.rawConn.Read(s.readCallback)
		s.readBuffer = nil
	} else {
		s.readSize, err = s.Conn.Read(data)
	}
	if s.gate != nil && err == nil {
		err = s.gate.waitUntilConnected(s.rawConn)
	}
	switch {
	case err != nil:
		return 0, err
	case s.readErr != nil:
		return 0, os.NewSyscallError("read", s.readErr)
	case s.readSize == 0 && len(data) > 0:
		return 0, io.EOF
	}
	s.receivedByteCount.Add(uint64(s.readSize))
	return s.readSize, nil
}

// tryRead returns false to wait for data. A non-blocking read never returns EINTR.
func (s *socket) tryRead(descriptor uintptr) bool {
	s.readSize, s.readErr = s.readDescriptor(descriptor, s.readBuffer)
	return !errors.Is(s.readErr, syscall.EAGAIN)
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffered {
		return s.Conn.Write(data)
	}
	s.recordsMutex.Lock()
	records := ensureBuffer(&s.records)
	records.data = append(records.data, data...)
	s.recordsMutex.Unlock()
	return len(data), nil
}

// sendRecords passes the collected records to the kernel. If mayBlock is false
// and the kernel's buffer fills, isComplete is false and the next call continues.
func (s *socket) sendRecords(mayBlock bool) (isComplete bool, err error) {
	if s.gate != nil {
		if isAllowed, err := s.gate.admitWrite(s.rawConn, mayBlock); !isAllowed {
			return false, err
		}
	}
	if s.writeBuffer == nil {
		s.recordsMutex.Lock()
		s.writeBuffer, s.writeOffset, s.records = s.records, 0, nil
		s.recordsMutex.Unlock()
	}
	s.mayBlock = mayBlock
	if err := s.writeRecords(); err != nil {
		return false, err
	}
	if s.writeErr != nil || s.writeOffset < len(s.writeBuffer.getBytes()) {
		return false, os.NewSyscallError("write", s.writeErr)
	}
	releaseBuffer(s.writeBuffer)
	s.writeBuffer = nil
	return true, nil
}

// writeRecords advances writeOffset.
func (s *socket) writeRecords() (err error) {
	if hasNonBlockingSockets {
		return s.rawConn.Write(s.writeCallback)
	}
	if s.mayBlock {
		s.writeOffset, err = s.Conn.Write(s.writeBuffer.getBytes())
	}
	return err
}

// tryWrite returns false to wait for space in the kernel's buffer.
func (s *socket) tryWrite(descriptor uintptr) bool {
	for data := s.writeBuffer.getBytes(); s.writeOffset < len(data); {
		size, err := s.writeDescriptor(descriptor, data[s.writeOffset:])
		if errors.Is(err, syscall.EAGAIN) {
			return !s.mayBlock
		}
		if err != nil {
			s.writeErr = err
			break
		}
		s.writeOffset += size
	}
	return true
}

func (s *socket) readDescriptor(descriptor uintptr, data []byte) (int, error) {
	if s.virtual != nil {
		return s.virtual.TryRead(data)
	}
	return readDescriptor(descriptor, data)
}

func (s *socket) writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	if s.virtual != nil {
		return s.virtual.TryWrite(data)
	}
	return writeDescriptor(descriptor, data)
}

// hasUnsentBytes reports whether the kernel holds bytes that it has not transmitted once.
func (s *socket) hasUnsentBytes() (result bool) {
	_ = s.rawConn.Control(func(descriptor uintptr) { result = getUnsentByteCount(descriptor) > 0 }) // A closed socket has none.
	return result
}
