package diskio

import (
	"cmp"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/aio_abi.h.
const (
	opcodeSync           = 2 // IOCB_CMD_FSYNC
	opcodeDataSync       = 3 // IOCB_CMD_FDSYNC
	flagResultDescriptor = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb. Its blank fields are zero.
type controlBlock struct {
	_                [2]uint64
	opcode           uint16
	_                int16
	descriptor       uint32
	_                [4]uint64
	flags            uint32
	resultDescriptor uint32
}

// completionEvent is struct io_event.
type completionEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// syncQueue is a Linux asynchronous I/O context for one sync at a time. A
// kernel thread runs the sync and signals an eventfd, for which the goroutine
// waits in the runtime's network poller.
type syncQueue struct {
	context uintptr
	block   controlBlock
	// signal is the eventfd. The poller is edge-triggered, so its 64-bit counter is never read.
	signal syscall.RawConn
	// isPending is true from a submission until its event is received.
	isPending bool
	event     completionEvent
}

// idleQueues holds at most as many queues as syncs ever ran at once. None is
// destroyed, because io_destroy blocks for tens of milliseconds.
var idleQueues struct {
	mutex  sync.Mutex
	queues []*syncQueue
}

// acquireSyncQueue returns nil if the kernel provides no queue.
func acquireSyncQueue() *syncQueue {
	idleQueues.mutex.Lock()
	defer idleQueues.mutex.Unlock()
	last := len(idleQueues.queues) - 1
	if last < 0 {
		return newSyncQueue()
	}
	queue := idleQueues.queues[last]
	idleQueues.queues = idleQueues.queues[:last]
	return queue
}

// releaseSyncQueue discards a queue whose event the next sync could mistake for its own.
func releaseSyncQueue(queue *syncQueue) {
	if !queue.isPending {
		idleQueues.mutex.Lock()
		idleQueues.queues = append(idleQueues.queues, queue)
		idleQueues.mutex.Unlock()
	}
}

func newSyncQueue() *syncQueue {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(descriptor), "eventfd")
	queue := &syncQueue{block: controlBlock{flags: flagResultDescriptor, resultDescriptor: uint32(descriptor)}}
	if queue.signal, err = file.SyscallConn(); err == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&queue.context)), 0); errno == 0 {
			return queue
		}
	}
	_ = file.Close() // Nothing was written.
	return nil
}

// submitSync starts a sync. After an error, none has started.
func (q *syncQueue) submitSync(opcode uint16, descriptor int) error {
	q.block.opcode, q.block.descriptor = opcode, uint32(descriptor)
	block := &q.block
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		return errno
	}
	q.isPending = true
	return nil
}

// waitForSync returns the result of the submitted sync.
func (q *syncQueue) waitForSync() error {
	var result error
	err := q.signal.Read(func(uintptr) (isDone bool) {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1,
			uintptr(unsafe.Pointer(&q.event)), uintptr(unsafe.Pointer(&timeout)), 0)
		switch {
		case errno == unix.EINTR, errno == 0 && count == 0:
			// The kernel returns EINTR only if it has no event.
			return false
		case errno != 0:
			result = errno
		case q.event.result < 0:
			result = syscall.Errno(-q.event.result)
		}
		q.isPending = errno != 0
		return true
	})
	return cmp.Or(err, result)
}
