package diskio

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/base/filelock"
)

func createFile(t *testing.T, content []byte) *File {
	t.Helper()
	file, err := OpenFile(filepath.Join(t.TempDir(), "file"), os.O_RDWR|os.O_CREATE)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestReadAtReturnsCachedAndEvictedBytes(t *testing.T) {
	content := bytes.Repeat([]byte("0123456789"), 2000)
	file := createFile(t, content)
	for _, advice := range []int{unix.FADV_NORMAL, unix.FADV_DONTNEED} {
		if err := errors.Join(file.Sync(), unix.Fadvise(file.descriptor, 0, 0, advice)); err != nil {
			t.Fatal(err)
		}
		buffer := make([]byte, 9000)
		if count, err := file.ReadAt(buffer, 4001); err != nil || !bytes.Equal(buffer[:count], content[4001:13001]) {
			t.Errorf("advice %d: ReadAt = %d bytes, %v; expected bytes 4001 to 13000", advice, count, err)
		}
		if count, err := file.ReadAt(buffer, 19000); count != 1000 || !errors.Is(err, io.EOF) {
			t.Errorf("advice %d: ReadAt across the end = %d, %v; expected 1000, EOF", advice, count, err)
		}
	}
}

func TestReadCachedAtReturnsTheBytesOrErrNotCached(t *testing.T) {
	content := bytes.Repeat([]byte("0123456789"), 2000)
	file, buffer := createFile(t, content), make([]byte, len(content))
	if _, err := file.ReadCachedAt(buffer, 0); err != nil || !bytes.Equal(buffer, content) {
		t.Errorf("ReadCachedAt after a write: error = %v, expected the content", err)
	}
	clear(buffer)
	if err := errors.Join(file.Sync(), unix.Fadvise(file.descriptor, 0, 0, unix.FADV_DONTNEED)); err != nil {
		t.Fatal(err)
	}
	// A file system in memory evicts nothing.
	if _, err := file.ReadCachedAt(buffer, 0); !errors.Is(err, ErrNotCached) && (err != nil || !bytes.Equal(buffer, content)) {
		t.Errorf("ReadCachedAt after an eviction: error = %v, expected ErrNotCached or the content", err)
	}
}

func TestClosedFileDoesNotUseReusedDescriptor(t *testing.T) {
	file := createFile(t, []byte("first"))
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	createFile(t, []byte("second"))
	_, readError := file.ReadAt(make([]byte, 5), 0)
	if syncError := file.Sync(); !errors.Is(readError, fs.ErrClosed) || !errors.Is(syncError, fs.ErrClosed) {
		t.Errorf("ReadAt and Sync returned %v and %v, expected %v", readError, syncError, fs.ErrClosed)
	}
}

func TestConcurrentSyncsCompleteAndReuseQueues(t *testing.T) {
	const writerCount = 8
	var writers sync.WaitGroup
	for range writerCount {
		file := createFile(t, nil)
		writers.Go(func() {
			for offset := range int64(100) {
				_, err := file.WriteAt([]byte{1}, offset)
				if err = errors.Join(err, file.Sync()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if count := len(idleQueues.queues); count > writerCount {
		t.Errorf("idle queue count = %d, expected at most %d", count, writerCount)
	}
}

func TestSyncReportsFileWithoutSyncSupport(t *testing.T) {
	file, err := OpenFile(os.DevNull, os.O_WRONLY)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Sync(), file.Close()); !errors.Is(err, unix.EINVAL) {
		t.Errorf("Sync = %v, expected %v", err, unix.EINVAL)
	}
}

func TestSyncFileSyncsFilesAndDirectoriesAndReportsErrors(t *testing.T) {
	for path, expected := range map[string]error{
		createFile(t, []byte{1}).Name(): nil, t.TempDir(): nil, os.DevNull: unix.EINVAL,
	} {
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(SyncFile(file), file.Close()); !errors.Is(err, expected) {
			t.Errorf("SyncFile(%s) = %v, expected %v", path, err, expected)
		}
		if err := SyncFile(file); !errors.Is(err, fs.ErrClosed) {
			t.Errorf("SyncFile(%s) after Close = %v, expected %v", path, err, fs.ErrClosed)
		}
	}
}

func TestCloseReleasesTheLockDespiteAnotherReference(t *testing.T) {
	file := createFile(t, nil)
	if err := file.LockFile(filelock.Mode{}); err != nil {
		t.Fatal(err)
	}
	duplicate, err := unix.Dup(int(file.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(duplicate)
	other, err := OpenFile(file.Name(), os.O_RDONLY)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	if err := other.LockFile(filelock.Mode{IsNonBlocking: true}); !errors.Is(err, filelock.ErrLocked) {
		t.Fatalf("LockFile before Close = %v, expected %v", err, filelock.ErrLocked)
	}
	if err := errors.Join(file.Close(), other.LockFile(filelock.Mode{IsNonBlocking: true})); err != nil {
		t.Fatalf("LockFile after Close = %v, expected nil", err)
	}
}
