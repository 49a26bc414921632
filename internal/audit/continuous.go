package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// roundDuration is the span of each log that a round with a backlog reads. It bounds the memory of a round.
	roundDuration = 10 * time.Second
	// pollInterval is the pause of [Run] while it waits for logs.
	pollInterval = 500 * time.Millisecond
	// flushTimeout makes a round fail whose state cannot be written.
	flushTimeout = 2 * time.Minute
)

// Continuous audits logs as they arrive, and keeps its result in a state directory.
// A crash loses at most the last round. It is not safe for concurrent use.
type Continuous struct {
	// IsUploading, if set, reports the files that a round must not prune yet.
	IsUploading func(file string) bool
	// AfterLastRead, if set, is called when a round without a backlog has read the logs, before it evaluates them.
	AfterLastRead func()
	// AfterSave, if set, receives for each segment file the number of its bytes that the durable state has consumed.
	AfterSave func(readSizes map[string]int64)
	// BeforePrune, if set, receives the files that a round is about to delete.
	BeforePrune func(ctx context.Context, files []string)
	// AfterPrune, if set, receives the cursor of each partly read segment file. It may call [msglog.ReleaseBlocks].
	AfterPrune func(cursors map[string]*msglog.Cursor)

	directory string
	// previewDirectory, if set, holds the database instead of directory, and is temporary.
	previewDirectory string
	lock             *os.File
	database         *pebble.DB
	fileSystem       *manifestFS
	// corruptFile is set once a read or a compaction has found a corrupt block. No round starts after that.
	corruptFile atomic.Pointer[string]
	// cursors lets a round continue inside a segment without reading its start again.
	cursors map[msglog.ChainID]*msglog.Cursor
	// noticedAt is described at [round.isPersistent].
	noticedAt   map[any]time.Time
	maxGapCount int
	assignment  assignment
	// snapshotChains holds the chains with which a preview has started, and is nil for the owner of the state.
	snapshotChains map[msglog.ChainID]chainState

	// inputMutex is held while a round reads segments or has temporary files. It guards readChains.
	inputMutex sync.Mutex
	// readChains is at least as far as the database and the running round. It is nil until it is loaded.
	readChains map[msglog.ChainID]chainState
}

// OpenContinuous creates directory if it is absent, and locks it until [Continuous.Close].
func OpenContinuous(directory string) (*Continuous, error) { return openState(directory, false) }

func openState(directory string, isPreview bool) (*Continuous, error) {
	c := &Continuous{directory: directory, maxGapCount: retainedGapCount}
	if err := c.openFiles(isPreview); err != nil {
		return nil, errors.Join(fmt.Errorf("open audit state in %s: %w", directory, err), c.Close())
	}
	return c, nil
}

func (c *Continuous) openFiles(isPreview bool) (err error) {
	if err = os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	if !isPreview {
		if c.lock, err = lockFile(c.directory, os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return err
		}
		// A killed round has left its temporary files.
		removeEntries(c.directory, spillPrefix)
		if err = createPreviewLock(c.directory); err == nil {
			c.database, err = c.openDatabase(privateFS{vfs.Default}, filepath.Join(c.directory, databaseDirectory), false)
		}
		return err
	}
	if lock, err := lockPreviews(c.directory, syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		removeEntries(c.directory, previewPrefix)
		_ = lock.Close() // The file was only locked.
	}
	if c.lock, err = lockPreviews(c.directory, syscall.LOCK_SH); err != nil {
		return err
	}
	if c.previewDirectory, err = os.MkdirTemp(c.directory, previewPrefix); err != nil {
		return err
	}
	target := filepath.Join(c.previewDirectory, databaseDirectory)
	if err = copySnapshot(c.directory, target); err == nil {
		c.database, err = c.openDatabase(privateFS{vfs.Default}, target, true)
	}
	return err
}

// Close releases the state directory.
func (c *Continuous) Close() (err error) {
	if c.database != nil {
		err = c.closeDatabase()
	}
	if c.previewDirectory != "" {
		err = errors.Join(err, os.RemoveAll(c.previewDirectory))
	}
	if c.lock != nil {
		err = errors.Join(err, c.lock.Close())
	}
	return err
}

// RunRound audits the next blocks of each log, saves the result, and deletes the files that
// the saved state replaces. The report covers the whole history up to [Report.Until], which is
// as late as the logs permit. If [Report.HasBacklog] is true, the next round should follow at
// once. Of options, it uses Map, which must be current, Authorities, LogDirectories, TimeMargin,
// Partition and Peers. After an error, another round may succeed.
func (c *Continuous) RunRound(ctx context.Context, options Options) (*Report, error) {
	a, err := c.runRound(ctx, Options{
		Map: options.Map, Authorities: options.Authorities, LogDirectories: options.LogDirectories,
		TimeMargin: options.TimeMargin, Partition: options.Partition, Peers: options.Peers,
	}, nil, false)
	if err != nil {
		return nil, err
	}
	c.assignment.addRound(a.startedAt, a.report.Own)
	if err := c.flushState(ctx); err != nil {
		return &a.report, err
	}
	if c.AfterSave != nil {
		c.AfterSave(a.listReadSizes())
	}
	return &a.report, c.publishState(ctx, a.report.PrunableFiles, func() {
		if c.AfterPrune != nil {
			c.AfterPrune(a.listReleasableCursors())
		}
	})
}

func (c *Continuous) flushState(ctx context.Context) error {
	flushed, err := c.database.AsyncFlush()
	if err != nil {
		return fmt.Errorf("save the audit state: %w", err)
	}
	// On a full disk, the database logs the failure and retries.
	select {
	case <-flushed:
		return nil
	case <-time.After(flushTimeout):
		return fmt.Errorf("the audit state was not saved within %v; check the disk of %s", flushTimeout, c.directory)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// publishState must follow [Continuous.flushState].
func (c *Continuous) publishState(ctx context.Context, prunableFiles []string, afterPrune func()) error {
	if c.IsUploading != nil {
		prunableFiles = slices.DeleteFunc(slices.Clone(prunableFiles), c.IsUploading)
	}
	if c.BeforePrune != nil {
		if c.BeforePrune(ctx, prunableFiles); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return publishSnapshot(c.database, c.directory, prunableFiles, afterPrune)
}

// runWithState is [Run] with Options.StateDirectory.
func runWithState(ctx context.Context, options Options) (report *Report, err error) {
	startedAt := time.Now()
	if options.Until.IsZero() {
		options.Until = startedAt
	}
	c, err := openState(options.StateDirectory, options.IsPreview)
	if errors.Is(err, errLocked) {
		c, err = openState(options.StateDirectory, true)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	var read ReadCounts
	path := newPathQuery(&options)
	// The last round decides the facts that waited for the proof to reach their time.
	for isLast := false; ; {
		a, err := c.runRound(ctx, options, path, isLast)
		if err != nil {
			return nil, err
		}
		report = &a.report
		if read.addCounts(&report.Read); isLast && !report.HasBacklog {
			break
		}
		isWaiting := a.round.ProvedUntil < a.until && time.Since(startedAt) < options.MaxWait
		if isLast = !report.HasBacklog && !isWaiting; isWaiting && !report.HasBacklog {
			if err := timing.SleepFor(ctx, pollInterval); err != nil {
				return nil, err
			}
		}
	}
	report.Read, report.Seconds = read, time.Since(startedAt).Seconds()
	if c.previewDirectory != "" {
		report.PrunableFiles = nil
		return report, nil
	}
	if err := c.flushState(ctx); err != nil {
		return report, err
	}
	if !options.ShouldPrune {
		return report, c.publishState(ctx, nil, func() {})
	}
	return report, c.publishState(ctx, report.PrunableFiles, func() {})
}
