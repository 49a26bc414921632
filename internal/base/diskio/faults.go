package diskio

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// BadSectorDelay is the [ReadError.Duration] from which a failure counts as permanent.
	BadSectorDelay = 30 * time.Second
	// A fault is measured at most once in minObservationInterval. One observation adds at most
	// maxObservationCredit to its duration, and one after observationTimeout starts again at 0.
	minObservationInterval = 500 * time.Millisecond
	maxObservationCredit   = 6 * time.Second
	observationTimeout     = 2 * time.Minute

	// ProbeSuffix follows the path of an unreadable file in the name of its temporary probe file.
	ProbeSuffix = ".probe"
	probeSize   = 4 << 10
)

var (
	// ErrUnreadable reports a failed read. It proves nothing about the stored bytes.
	ErrUnreadable = errors.New("disk read failed")
	// ErrBadSector reports an [ErrUnreadable] that has lasted for [BadSectorDelay] on a working disk.
	ErrBadSector = errors.New("sector is permanently unreadable")
)

// ReadError is the failure of a [CheckedReader]. It matches [ErrUnreadable], and may match [ErrBadSector].
type ReadError struct {
	Cause error
	// Duration is the time for which every read of one range of the file has failed, while
	// the disk has read other data. It is 0 during a fault of the whole disk.
	Duration time.Duration
}

func (e *ReadError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause and the classification of e.
func (e *ReadError) Unwrap() []error {
	if e.Duration >= BadSectorDelay {
		return []error{e.Cause, ErrUnreadable, ErrBadSector}
	}
	return []error{e.Cause, ErrUnreadable}
}

// GetFaultDuration returns the [ReadError.Duration] in err, or 0.
func GetFaultDuration(err error) time.Duration {
	if readError := (*ReadError)(nil); errors.As(err, &readError) {
		return readError.Duration
	}
	return 0
}

// byteRange is the range of one read.
type byteRange struct{ start, end int64 }

func (r byteRange) containsRange(other byteRange) bool {
	return r.start <= other.start && other.end <= r.end
}

// readFault is the history of one range that has failed at each attempt.
type readFault struct {
	mutex       sync.Mutex
	failedRange byteRange
	duration    time.Duration
	observedAt  time.Time
}

// readFaults maps a path to its *readFault. It outlives open files, so that the duration
// of a fault grows across the attempts to open a store or a log.
var readFaults sync.Map

// CheckedReader reads a file, and distinguishes bad sectors from transient errors. The
// duration of a fault grows only while its caller repeats the read.
type CheckedReader struct {
	File io.ReaderAt
	Path string
	// CreateProbe returns an empty, unlinked file that it has created at path.
	CreateProbe func(path string) (ProbeFile, error)
}

// ProbeFile is the part of a [File] that tests whether its disk works.
type ProbeFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	DropCache() error
}

// NewCheckedReader returns the reader of a file of the operating system.
func NewCheckedReader(file *os.File) CheckedReader {
	return CheckedReader{File: file, Path: file.Name(), CreateProbe: createProbe}
}

func createProbe(path string) (ProbeFile, error) {
	file, err := OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC|flagNoFollow)
	if err != nil {
		return nil, err
	}
	_ = os.Remove(path) // The next probe reuses a file that remains.
	return file, nil
}

// ReadAt implements [io.ReaderAt]. Each error but [io.EOF] is a [*ReadError].
func (r CheckedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(buffer, offset)
	return count, r.ClassifyResult(offset, len(buffer), err)
}

// ClassifyResult records that a read of size bytes at offset has returned err. It converts each
// error but [io.EOF] and [ErrNotCached] to a [*ReadError].
func (r CheckedReader) ClassifyResult(offset int64, size int, err error) error {
	attempted := byteRange{offset, offset + int64(size)}
	switch {
	case err == nil || errors.Is(err, io.EOF):
		r.recordSuccess(attempted)
		return err
	case errors.Is(err, ErrNotCached):
		return err
	case isMediaError(err):
		return &ReadError{Cause: err, Duration: r.measureFault(attempted)}
	default:
		return &ReadError{Cause: err}
	}
}

// isMediaError reports whether a device or a file system uses err for damaged data.
func isMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorruptStructure)
}

func (r CheckedReader) recordSuccess(succeeded byteRange) {
	value, _ := readFaults.Load(r.Path)
	if fault, exists := value.(*readFault); exists {
		fault.mutex.Lock()
		defer fault.mutex.Unlock()
		if succeeded.containsRange(fault.failedRange) {
			readFaults.Delete(r.Path)
		}
	}
}

// measureFault returns the [ReadError.Duration] of a read of failed.
func (r CheckedReader) measureFault(failed byteRange) time.Duration {
	value, _ := readFaults.LoadOrStore(r.Path, &readFault{failedRange: failed, observedAt: time.Now()})
	fault, _ := value.(*readFault)
	fault.mutex.Lock()
	defer fault.mutex.Unlock()
	elapsed := time.Since(fault.observedAt)
	if elapsed < minObservationInterval && fault.duration < BadSectorDelay {
		return 0
	}
	// The probe precedes the repeated reads, so the end of a transient fault cannot pass both tests.
	isProved := elapsed < observationTimeout && r.probeDisk() == nil && r.isFailing(fault.failedRange)
	if fault.observedAt = time.Now(); !isProved {
		fault.failedRange, fault.duration = failed, 0
		return 0
	}
	fault.duration += min(elapsed, maxObservationCredit)
	if failed != fault.failedRange && !r.isFailing(failed) {
		return 0
	}
	if fault.failedRange.containsRange(failed) {
		fault.failedRange = failed
	}
	return fault.duration
}

func (r CheckedReader) isFailing(tested byteRange) bool {
	_, err := r.File.ReadAt(make([]byte, tested.end-tested.start), tested.start)
	return isMediaError(err)
}

// probeDisk writes a page beside the file, and reads it from the disk.
func (r CheckedReader) probeDisk() error {
	file, err := r.CreateProbe(r.Path + ProbeSuffix)
	if err != nil {
		return err
	}
	// A compressing file system would store zeros as a hole, which needs no disk read.
	page := make([]byte, probeSize)
	_, _ = rand.Read(page) // It never fails.
	_, err = file.WriteAt(page, 0)
	if err = errors.Join(err, file.Sync(), file.DropCache()); err == nil {
		_, err = file.ReadAt(page, 0)
	}
	return errors.Join(err, file.Close())
}
