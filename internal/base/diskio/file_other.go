//go:build !linux

package diskio

import (
	"errors"
	"os"
	"syscall"
)

// Only the client runs on other systems than Linux. It needs no control of the page cache.

const errCorruptStructure = syscall.EBADMSG

func (*File) readCached([]byte, int64) (count int, isMiss bool) { return 0, false }

func (f *File) syncData() error { return f.File.Sync() }

// SyncFile is [os.File.Sync].
func SyncFile(file *os.File) error { return file.Sync() }

// DropCache fails with [errors.ErrUnsupported].
func (*File) DropCache() error { return errors.ErrUnsupported }

// ReadAhead fails with [errors.ErrUnsupported].
func (*File) ReadAhead(_, _ int64) error { return errors.ErrUnsupported }

// AllocateSpace fails with [errors.ErrUnsupported].
func (*File) AllocateSpace(_, _ int64) error { return errors.ErrUnsupported }

// DeallocateSpace returns [errors.ErrUnsupported].
func (*File) DeallocateSpace(_, _ int64) error { return errors.ErrUnsupported }
