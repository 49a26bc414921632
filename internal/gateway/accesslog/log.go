// Package accesslog writes the record of who accessed which path through a gateway
// or a bulk command, as one JSON object per line, into private files.
package accesslog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

const (
	// defaultMaxFileSize applies to a log without a size limit.
	defaultMaxFileSize = 64 << 20
	// maxFileCount files share the size limit equally.
	maxFileCount = 64

	fileNameFormat = "access-v1-%010d.jsonl"
)

var fileNamePattern = regexp.MustCompile(`^access-v1-(\d{10})\.jsonl(\.gz)?$`)

// Log is safe for concurrent use. Logs without a size limit can share a directory.
type Log struct {
	Queue
	directory   string
	maxFileSize int64
	isLimited   bool
	logger      *slog.Logger
	rotations   sync.WaitGroup
	syncFile    func(*os.File) error

	// hasRotated wakes the compression. stopCompression is nil without one.
	hasRotated      chan struct{}
	compression     sync.WaitGroup
	stopCompression func()
	// removalMutex keeps the size limit from missing or counting twice a file that changes its name.
	removalMutex sync.Mutex

	mutex sync.Mutex
	// file is nil after a failed rotation.
	file     *os.File
	fileInfo os.FileInfo
	// fileNumber never decreases, so a new file does not take the name of an archived one.
	fileNumber int64
	fileSize   int64
	// isNameDurable is true once the directory entries that lead to file are synced.
	isNameDurable bool
	isFailing     bool
	isClosed      bool
}

// Open starts a new file in directory, which it creates if needed. Unless maxSize
// is 0, the oldest files are removed so that all files together stay below maxSize bytes.
func Open(directory string, maxSize int64, logger *slog.Logger) (*Log, error) {
	log := &Log{directory: directory, maxFileSize: cmp.Or(maxSize/maxFileCount, defaultMaxFileSize), isLimited: maxSize > 0, logger: logger}
	log.syncFile, log.WriteLines, log.MaxBatchSize = diskio.SyncFile, log.writeBatch, log.maxFileSize
	log.hasRotated = make(chan struct{}, 1)
	if err := log.startFile(); err != nil {
		return nil, fmt.Errorf("open access log: %w", err)
	}
	return log, nil
}

func (l *Log) writeBatch(lines []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return os.ErrClosed
	}
	err := l.writeLines(lines)
	if err != nil && !l.isFailing {
		l.logger.Error("access log is not writable; requests are refused", "error", err)
	}
	l.isFailing = err != nil
	return err
}

func (l *Log) writeLines(lines []byte) error {
	isDetached := l.file != nil && !l.isFileInPlace()
	if isDetached {
		l.logger.Warn("the active access log file was removed, renamed or changed; starting a new one", "file",
			l.file.Name())
	}
	if isDetached || l.file == nil || l.fileSize > 0 && l.fileSize+int64(len(lines)) > l.maxFileSize {
		if err := l.startFile(); err != nil {
			return err
		}
	}
	_, err := l.file.Write(lines)
	if err == nil {
		err = l.syncActiveFile()
	}
	if err != nil {
		return errors.Join(err, l.file.Truncate(l.fileSize))
	}
	l.fileSize += int64(len(lines))
	return nil
}

// syncActiveFile also syncs the name of a new file, and that of its directory, which may be as new.
func (l *Log) syncActiveFile() error {
	if err := l.syncFile(l.file); err != nil || l.isNameDurable {
		return err
	}
	if err := l.syncDirectory(l.directory); err != nil {
		return err
	}
	// A parent that this user cannot read belongs to whoever has created the directory.
	if err := l.syncDirectory(filepath.Join(l.directory, "..")); err != nil && !errors.Is(err, os.ErrPermission) {
		return err
	}
	l.isNameDurable = true
	return nil
}

func (l *Log) syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(l.syncFile(directory), directory.Close())
}

// isFileInPlace reports whether the name of the active file still leads to it, and
// whether it has the size that the log wrote.
func (l *Log) isFileInPlace() bool {
	info, err := os.Stat(l.file.Name())
	return err == nil && os.SameFile(info, l.fileInfo) && info.Size() == l.fileSize
}

// startFile never continues a file, whose last line may be torn. Removal
// runs in the background, because it can take long.
func (l *Log) startFile() error {
	if previous := l.file; previous != nil {
		l.file = nil
		l.reportFailure(closeLockedFile(previous))
	}
	if err := os.MkdirAll(l.directory, 0o700); err != nil {
		return err
	}
	numbers, err := listFileNumbers(l.directory)
	if err != nil {
		return err
	}
	if err := l.createFile(slices.Max(append([]int64{l.fileNumber}, numbers...)) + 1); err != nil {
		return err
	}
	if l.isLimited {
		l.rotations.Go(func() { l.removeOldestFiles(numbers) })
	}
	select {
	case l.hasRotated <- struct{}{}:
	default:
	}
	return nil
}

// createFile makes the first unused number from number on the active file. With
// O_APPEND, a write that follows a truncation leaves no hole.
func (l *Log) createFile(number int64) error {
	file, err := os.OpenFile(getFilePath(l.directory, number), os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return l.createFile(number + 1)
	} else if err != nil {
		return err
	}
	// A file system without locks also fails the lock of the compression, which then leaves each file as it is.
	if errors.Is(lockFile(file), unix.EWOULDBLOCK) {
		return errors.Join(file.Close(), l.createFile(number+1))
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.fileInfo, l.fileNumber, l.fileSize, l.isNameDurable = file, info, number, 0, false
	return nil
}

// removeOldestFiles counts bytes, so the small files of restarts displace nothing.
func (l *Log) removeOldestFiles(closedNumbers []int64) {
	l.removalMutex.Lock()
	defer l.removalMutex.Unlock()
	remainingSize := l.maxFileSize * (maxFileCount - 1)
	for _, number := range slices.Backward(closedNumbers) {
		for _, suffix := range []string{"", compressedSuffix} {
			// Another rotation or an archiver may have removed the file.
			path := getFilePath(l.directory, number) + suffix
			if info, err := os.Stat(path); err == nil {
				remainingSize -= info.Size()
			}
			if remainingSize < 0 {
				l.reportFailure(os.RemoveAll(path))
			}
		}
	}
}

// listFileNumbers returns each number once, in ascending order.
func listFileNumbers(directory string) (numbers []int64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if match := fileNamePattern.FindStringSubmatch(entry.Name()); match != nil {
			number, _ := strconv.ParseInt(match[1], 10, 64) // 10 digits always fit.
			numbers = append(numbers, number)
		}
	}
	return slices.Compact(numbers), err
}

func getFilePath(directory string, number int64) string {
	return filepath.Join(directory, fmt.Sprintf(fileNameFormat, number))
}

func (l *Log) reportFailure(err error) {
	if err != nil {
		l.logger.Warn("access log rotation failed", "error", err)
	}
}

// Close closes the log.
func (l *Log) Close() error {
	_ = l.releasePending().WaitUntilDurable() // writeBatch reports a failure.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	if l.stopCompression != nil {
		l.stopCompression()
	}
	l.compression.Wait()
	l.rotations.Wait()
	if l.file == nil {
		return nil
	}
	return closeLockedFile(l.file)
}
