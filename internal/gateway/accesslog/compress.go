package accesslog

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/base/filelock"
	"github.com/wayward-custody/sharevault/internal/base/timing"
)

const (
	compressedSuffix = ".gz"
	partialSuffix    = ".partial"
	// After each chunk, the compression pauses for pauseFactor times its duration. A request thus never waits long
	// for its processor, and a backlog takes at most a quarter of one.
	chunkSize   = 64 << 10
	pauseFactor = 3
)

// StartCompression replaces each closed file of the directory by a gzip file, now and after each rotation, in
// the background. It must be called at most once, before [Log.Close].
func (l *Log) StartCompression() {
	ctx, cancel := context.WithCancel(context.Background())
	l.stopCompression = cancel
	l.compression.Go(func() {
		for {
			select {
			case <-l.hasRotated:
				l.compressClosedFiles(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
}

func (l *Log) compressClosedFiles(ctx context.Context) {
	numbers, err := listFileNumbers(l.directory)
	l.reportFailure(err)
	// The highest number may belong to a file that is not locked yet.
	for _, number := range numbers[:max(len(numbers)-1, 0)] {
		err := l.compressFile(ctx, getFilePath(l.directory, number))
		if ctx.Err() != nil {
			return
		}
		// The file may be compressed, archived or active.
		if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, unix.EWOULDBLOCK) {
			l.reportFailure(err)
		}
	}
}

// lockFile excludes the compression of a file that another [Log] is writing, until [closeLockedFile].
func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

func closeLockedFile(file *os.File) error {
	_ = filelock.UnlockDescriptor(int(file.Fd())) // A file system may have no locks.
	return file.Close()
}

// compressFile removes path only once its copy is durable. A crash may leave both.
func (l *Log) compressFile(ctx context.Context, path string) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	defer closeLockedFile(source) //nolint:errcheck // The file is only read.
	if err := lockFile(source); err != nil {
		return err
	}
	partial, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if err = writeCompressed(ctx, partial, source); err == nil {
		err = partial.Sync()
	}
	if err := errors.Join(err, partial.Close()); err != nil {
		return err
	}
	l.removalMutex.Lock()
	defer l.removalMutex.Unlock()
	// The size limit or an archiver may have removed the file.
	if _, err := os.Stat(path); err != nil {
		return err
	}
	if err := os.Rename(partial.Name(), path+compressedSuffix); err != nil {
		return err
	}
	if err := l.syncDirectory(l.directory); err != nil {
		return err
	}
	return os.Remove(path)
}

func writeCompressed(ctx context.Context, destination io.Writer, source io.Reader) error {
	compressor := gzip.NewWriter(destination)
	for {
		startedAt := time.Now()
		if _, err := io.CopyN(compressor, source, chunkSize); errors.Is(err, io.EOF) {
			return compressor.Close()
		} else if err != nil {
			return err
		}
		if err := timing.SleepFor(ctx, pauseFactor*time.Since(startedAt)); err != nil {
			return err
		}
	}
}
