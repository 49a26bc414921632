package migrate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"sharevault/client"
	"sharevault/internal/atomicfile"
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
	file *os.File
	// earlierDigests is sorted, and holds the entries of earlier runs.
	earlierDigests []pathDigest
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

// hashCondition differs from the digest of every valid path, which has no control character.
func hashCondition(path string, condition client.Condition) pathDigest {
	return hashPath(fmt.Sprintf("%s\x00%d %d", path, condition.Version, condition.State))
}

func (l *finishedPathLog) containsDigest(digest pathDigest) bool {
	_, isFound := slices.BinarySearchFunc(l.earlierDigests, digest, compareDigests)
	return isFound
}

// containsPath reports whether an earlier run has finished path, or has started a write of it.
func (l *finishedPathLog) containsPath(path string) bool { return l.containsDigest(hashPath(path)) }

// isLaterChange reports whether the state of path that condition names is later than an earlier run's import of it.
func (l *finishedPathLog) isLaterChange(path string, condition client.Condition) bool {
	return l.containsPath(path) && !l.containsDigest(hashCondition(path, condition))
}

// addDigest is safe for concurrent use. The entry survives a kill at once, and a power loss after a sync.
func (l *finishedPathLog) addDigest(digest pathDigest) error {
	if l.containsDigest(digest) {
		return nil
	}
	_, err := l.file.Write(digest[:])
	return err
}

func (l *finishedPathLog) addPath(path string) error { return l.addDigest(hashPath(path)) }

// addWrite precedes the write, whose result this run may never learn.
func (l *finishedPathLog) addWrite(path string, condition client.Condition) error {
	if condition.Version > 0 {
		if err := l.addDigest(hashCondition(path, condition)); err != nil {
			return err
		}
	}
	return l.addPath(path)
}
