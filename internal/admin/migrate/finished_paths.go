package migrate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

const (
	finishedPathsSuffix = ".finished"
	finishedPathsHeader = "sharevault finished paths 1\n"
	pathDigestSize      = 12
)

type pathDigest [pathDigestSize]byte

func hashPath(path string) pathDigest {
	digest := sha256.Sum256([]byte(path))
	return pathDigest(digest[:])
}

func compareDigests(left, right pathDigest) int { return bytes.Compare(left[:], right[:]) }

// finishedPathLog is an append-only file with the path digest of each record that may be finished,
// and a digest of each state that a write was to replace. Unlike a [Position], it includes the
// records after one that has failed or is still in progress.
type finishedPathLog struct {
	file syncedFile
	// earlierDigests is sorted, and holds the entries of earlier runs.
	earlierDigests []pathDigest
	hasSynced      atomic.Bool
	mutex          sync.Mutex
	// err fails every later append, which would follow a partial or lost entry.
	err error
}

type syncedFile interface {
	io.WriteCloser
	Sync() error
}

// openFinishedPathLog loads or creates file. If shouldReset is true, it discards the entries.
func openFinishedPathLog(file string, shouldReset bool) (*finishedPathLog, error) {
	data, err := atomicfile.Read(file)
	entries, hasHeader := bytes.CutPrefix(data, []byte(finishedPathsHeader))
	switch {
	case errors.Is(err, fs.ErrNotExist), hasHeader && shouldReset:
		entries, err = nil, atomicfile.Write(file, []byte(finishedPathsHeader))
	case err == nil && !hasHeader:
		err = fmt.Errorf("%s is not a list of finished paths of format version 1", file)
	}
	if err != nil {
		return nil, err
	}
	entries = entries[:len(entries)/pathDigestSize*pathDigestSize] // A crash can leave a partial entry.
	log := &finishedPathLog{earlierDigests: make([]pathDigest, 0, len(entries)/pathDigestSize)}
	for entry := range slices.Chunk(entries, pathDigestSize) {
		log.earlierDigests = append(log.earlierDigests, pathDigest(entry))
	}
	slices.SortFunc(log.earlierDigests, compareDigests)
	if err := os.Truncate(file, int64(len(finishedPathsHeader)+len(entries))); err != nil {
		return nil, err
	}
	log.file, err = os.OpenFile(file, os.O_WRONLY|os.O_APPEND, 0)
	return log, err
}

// hashWriteStart differs from the digest of every valid path, which has no control character.
func hashWriteStart(path string) pathDigest { return hashPath(path + "\x00") }

// versionState is the latest version of a path, and whether that is not deleted.
type versionState struct {
	version   uint64
	hasSecret bool
}

func hashCondition(path string, condition versionState) pathDigest {
	stateCode := 2 // The codes are part of format 1.
	if condition.hasSecret {
		stateCode = 1
	}
	return hashPath(fmt.Sprintf("%s\x00%d %d", path, condition.version, stateCode))
}

func (l *finishedPathLog) containsDigest(digest pathDigest) bool {
	_, isFound := slices.BinarySearchFunc(l.earlierDigests, digest, compareDigests)
	return isFound
}

// containsPath reports whether an earlier run has called addPath for path.
func (l *finishedPathLog) containsPath(path string) bool { return l.containsDigest(hashPath(path)) }

// hashSettingsStart differs from hashWriteStart, because a change of the settings says nothing about the value.
func hashSettingsStart(path string) pathDigest { return hashPath(path + "\x00settings") }

func hashSettings(path string, settings client.Settings) pathDigest {
	return hashPath(fmt.Sprintf("%s\x00settings %d %d", path, settings.Revision, settings.UpdatedAt.UnixMicro()))
}

// areSettingsLater reports whether settings may follow an earlier run's import of path: that run has finished
// the path, or has started to write it without having to replace these settings.
func (l *finishedPathLog) areSettingsLater(path string, settings client.Settings) bool {
	isStarted := l.containsDigest(hashWriteStart(path)) || l.containsDigest(hashSettingsStart(path))
	return l.containsPath(path) || isStarted && !l.containsDigest(hashSettings(path, settings))
}

// isLaterChange reports whether the state of path that condition names is later than an earlier run's import of it.
func (l *finishedPathLog) isLaterChange(path string, condition versionState) bool {
	return l.containsPath(path) || l.containsDigest(hashWriteStart(path)) && !l.containsDigest(hashCondition(path, condition))
}

// appendDigests returns once digests are durable. It is safe for concurrent use.
func (l *finishedPathLog) appendDigests(digests ...pathDigest) error {
	var entries []byte
	for _, digest := range slices.DeleteFunc(digests, l.containsDigest) {
		entries = append(entries, digest[:]...)
	}
	// An earlier run may have ended between an append and its sync.
	if len(entries) == 0 && l.hasSynced.Load() {
		return nil
	}
	l.mutex.Lock()
	if l.err == nil {
		_, l.err = l.file.Write(entries)
	}
	l.mutex.Unlock()
	syncErr := l.file.Sync() // The file system combines concurrent syncs.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = cmp.Or(l.err, syncErr)
	l.hasSynced.Store(l.err == nil)
	return l.err
}

// addPath records that path is finished. An acknowledged write needs no such entry,
// because it has raised the version above that of each recorded condition.
func (l *finishedPathLog) addPath(path string) error { return l.appendDigests(hashPath(path)) }

// addWrite precedes the write, whose result this run may never learn.
func (l *finishedPathLog) addWrite(path string, condition versionState) error {
	if condition.version == 0 {
		return l.appendDigests(hashWriteStart(path))
	}
	return l.appendDigests(hashCondition(path, condition), hashWriteStart(path))
}

// addSettingsWrite precedes the first write of a record that is to replace settings, which may be its put.
func (l *finishedPathLog) addSettingsWrite(path string, settings client.Settings) error {
	return l.appendDigests(hashSettings(path, settings), hashSettingsStart(path))
}
