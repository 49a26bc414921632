// Package accesslog writes the record of who accessed which path through a gateway
// or a bulk command, as one JSON object per line, into private files.
package accesslog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// defaultMaxFileSize applies to a log without a size limit.
	defaultMaxFileSize = 64 << 20
	// maxFileCount files share the size limit equally.
	maxFileCount = 64

	// A log is busy for busyInterval after a write.
	busyInterval = 500 * time.Microsecond

	fileNameFormat = "access-v1-%010d.jsonl"
)

var fileNamePattern = regexp.MustCompile(`^access-v1-(\d{10})\.jsonl$`)

// Log is safe for concurrent use. Logs without a size limit can share a directory.
type Log struct {
	directory   string
	maxFileSize int64
	isLimited   bool
	logger      *slog.Logger
	rotations   sync.WaitGroup

	// batchMutex guards openBatch, which is nil or awaits its write, and startedAt of the last batch.
	batchMutex sync.Mutex
	openBatch  *batch
	startedAt  time.Time

	// mutex guards the file, and is acquired before batchMutex.
	mutex sync.Mutex
	// file is nil after a failed rotation.
	file     *os.File
	fileInfo os.FileInfo
	// fileNumber never decreases, so a new file does not take the name of an archived one.
	fileNumber int64
	fileSize   int64
	isFailing  bool
	isClosed   bool
}

// A batch holds the lines that share one system call.
type batch struct {
	lines   *[]byte
	written sync.WaitGroup
	// The first writtenSize bytes of lines are in a file, and err is the result of the rest.
	writtenSize int
	err         error
}

var linesPool = sync.Pool{New: func() any { return new([]byte) }}

// Open starts a new file in directory, which it creates if needed. Unless maxSize
// is 0, the oldest files are removed so that all files together stay below maxSize bytes.
func Open(directory string, maxSize int64, logger *slog.Logger) (*Log, error) {
	log := &Log{directory: directory, maxFileSize: cmp.Or(maxSize/maxFileCount, defaultMaxFileSize), isLimited: maxSize > 0, logger: logger}
	if err := log.startFile(); err != nil {
		return nil, fmt.Errorf("open access log: %w", err)
	}
	return log, nil
}

// Append passes record to the kernel, so that it survives a crash of the process.
// It does not wait for the disk. The first of concurrent callers writes for all.
func (l *Log) Append(record *Record) error {
	l.batchMutex.Lock()
	current, isWriter, isBusy := l.openBatch, l.openBatch == nil, false
	if isWriter {
		current = new(batch)
		current.lines, _ = linesPool.Get().(*[]byte)
		current.written.Add(1)
		now := time.Now()
		l.openBatch, l.startedAt, isBusy = current, now, now.Sub(l.startedAt) < busyInterval
	}
	*current.lines = record.appendLine(*current.lines)
	end := len(*current.lines)
	l.batchMutex.Unlock()
	if isBusy {
		runtime.Gosched() // Runnable requests join the batch.
	}
	if isWriter {
		l.writeOpenBatch()
	}
	if current.written.Wait(); end <= current.writtenSize {
		return nil
	}
	return current.err
}

func (l *Log) writeOpenBatch() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batchMutex.Lock()
	current := l.openBatch
	l.openBatch = nil
	l.batchMutex.Unlock()
	defer current.written.Done()
	if l.isClosed {
		current.err = os.ErrClosed
		return
	}
	for lines := *current.lines; current.writtenSize < len(lines) && current.err == nil; {
		var size int
		size, current.err = l.writeLines(lines[current.writtenSize:])
		current.writtenSize += size
	}
	if current.err != nil && !l.isFailing {
		l.logger.Error("access log is not writable; requests are refused", "error", current.err)
	}
	l.isFailing = current.err != nil
	*current.lines = (*current.lines)[:0]
	linesPool.Put(current.lines)
}

// writeLines writes the first of lines, and as many others as fit into the same file.
func (l *Log) writeLines(lines []byte) (size int, err error) {
	firstSize := int64(bytes.IndexByte(lines, '\n') + 1)
	isDetached := l.file != nil && !l.isFileInPlace()
	if isDetached {
		l.logger.Warn("the active access log file was removed, renamed or changed; starting a new one", "file",
			l.file.Name())
	}
	if isDetached || l.file == nil || l.fileSize > 0 && l.fileSize+firstSize > l.maxFileSize {
		if err := l.startFile(); err != nil {
			return 0, err
		}
	}
	space := min(max(l.maxFileSize-l.fileSize, firstSize), int64(len(lines)))
	size = bytes.LastIndexByte(lines[:space], '\n') + 1
	if _, err := l.file.Write(lines[:size]); err != nil {
		return 0, errors.Join(err, l.file.Truncate(l.fileSize))
	}
	l.fileSize += int64(size)
	return size, nil
}

// isFileInPlace reports whether the name of the active file still leads to it, and
// whether it has the size that the log wrote.
func (l *Log) isFileInPlace() bool {
	info, err := os.Stat(l.file.Name())
	return err == nil && os.SameFile(info, l.fileInfo) && info.Size() == l.fileSize
}

// startFile never continues a file, whose last line may be torn. Syncing and
// removal run in the background, because they can take long.
func (l *Log) startFile() error {
	if previous := l.file; previous != nil {
		l.file = nil
		l.rotations.Go(func() { l.reportFailure(errors.Join(previous.Sync(), previous.Close())) })
	}
	if err := os.MkdirAll(l.directory, 0o700); err != nil {
		return err
	}
	numbers, err := l.listFileNumbers()
	if err != nil {
		return err
	}
	if err := l.createFile(slices.Max(append([]int64{l.fileNumber}, numbers...)) + 1); err != nil {
		return err
	}
	if l.isLimited {
		l.rotations.Go(func() { l.removeOldestFiles(numbers) })
	}
	return nil
}

// createFile makes the first unused number from number on the active file. With
// O_APPEND, a write that follows a truncation leaves no hole.
func (l *Log) createFile(number int64) error {
	file, err := os.OpenFile(l.getFilePath(number), os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return l.createFile(number + 1)
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.fileInfo, l.fileNumber, l.fileSize = file, info, number, 0
	return nil
}

// removeOldestFiles counts bytes, so the small files of restarts displace nothing.
func (l *Log) removeOldestFiles(closedNumbers []int64) {
	remainingSize := l.maxFileSize * (maxFileCount - 1)
	for _, number := range slices.Backward(closedNumbers) {
		// Another rotation or an archiver may have removed the file.
		if info, err := os.Stat(l.getFilePath(number)); err == nil {
			remainingSize -= info.Size()
		}
		if remainingSize < 0 {
			l.reportFailure(os.RemoveAll(l.getFilePath(number)))
		}
	}
}

// listFileNumbers returns the numbers in ascending order.
func (l *Log) listFileNumbers() (numbers []int64, err error) {
	entries, err := os.ReadDir(l.directory)
	for _, entry := range entries {
		if match := fileNamePattern.FindStringSubmatch(entry.Name()); match != nil {
			number, _ := strconv.ParseInt(match[1], 10, 64) // 10 digits always fit.
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (l *Log) getFilePath(number int64) string {
	return filepath.Join(l.directory, fmt.Sprintf(fileNameFormat, number))
}

func (l *Log) reportFailure(err error) {
	if err != nil {
		l.logger.Warn("access log rotation failed", "error", err)
	}
}

// Close syncs and closes the log.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.rotations.Wait()
	if l.file == nil {
		return nil
	}
	return errors.Join(l.file.Sync(), l.file.Close())
}
