package migrate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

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

// finishedPathLog is an append-only file with the path digest of each finished record. Unlike a
// [Position], it includes the records after one that has failed or is still in progress.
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

// containsPath reports whether an earlier run has finished path.
func (l *finishedPathLog) containsPath(path string) bool {
	_, isFound := slices.BinarySearchFunc(l.earlierDigests, hashPath(path), compareDigests)
	return isFound
}

// addPath is safe for concurrent use. The entry survives a kill at once, and a power loss after a sync.
func (l *finishedPathLog) addPath(path string) error {
	digest := hashPath(path)
	_, err := l.file.Write(digest[:])
	return err
}
