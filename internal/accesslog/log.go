// Package accesslog writes a gateway's record of who accessed which path, as one
// JSON object per line, into private files.
package accesslog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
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

	fileNameFormat = "access-v1-%010d.jsonl"
)

var fileNamePattern = regexp.MustCompile(`^access-v1-(\d{10})\.jsonl$`)

// Record is one line of the log.
type Record struct {
	Time time.Time `json:"time"`
	// Request is equal in the two records of a write or delete.
	Request       string `json:"request"`
	RemoteAddress string `json:"remote_address"`
	// Accessor and TokenName are empty if the token is unknown.
	Accessor  string `json:"accessor,omitempty"`
	TokenName string `json:"token_name,omitempty"`
	Operation string `json:"operation"`
	Path      string `json:"path,omitempty"`
	Outcome   string `json:"outcome"`
	Status    int    `json:"status,omitempty"`
	Version   uint64 `json:"version,omitempty"`
	// OmittedCount is the number of earlier requests without a known token that a
	// rate limit kept out of the log.
	OmittedCount int64 `json:"omitted_count,omitempty"`
}

// Log is safe for concurrent use. One process writes to a directory at a time.
type Log struct {
	directory   string
	maxFileSize int64
	isLimited   bool
	logger      *slog.Logger
	rotations   sync.WaitGroup

	mutex sync.Mutex
	// file is nil after a failed rotation.
	file      *os.File
	fileSize  int64
	isFailing bool
	isClosed  bool
}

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
// It does not wait for the disk.
func (l *Log) Append(record *Record) error {
	line, err := json.Marshal(record)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return os.ErrClosed
	}
	err = l.writeLine(append(line, '\n'))
	if err != nil && !l.isFailing {
		l.logger.Error("access log is not writable; requests are refused", "error", err)
	}
	l.isFailing = err != nil
	return err
}

func (l *Log) writeLine(line []byte) error {
	if l.file == nil || l.fileSize > 0 && l.fileSize+int64(len(line)) > l.maxFileSize {
		if err := l.startFile(); err != nil {
			return err
		}
	}
	if _, err := l.file.WriteAt(line, l.fileSize); err != nil {
		return errors.Join(err, l.file.Truncate(l.fileSize))
	}
	l.fileSize += int64(len(line))
	return nil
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
	number := slices.Max(append([]int64{0}, numbers...)) + 1
	if l.file, err = os.OpenFile(l.getFilePath(number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	l.fileSize = 0
	if l.isLimited {
		l.rotations.Go(func() { l.removeOldestFiles(numbers) })
	}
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
