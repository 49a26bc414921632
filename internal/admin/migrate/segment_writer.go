package migrate

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"filippo.io/age"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

// partialSuffix follows the name of a file that is not published yet.
const partialSuffix = ".partial"

// segmentWriter creates the two files of one segment. The segment is finished once its age file has its name.
// The index is durable before that, but gets its name afterwards, so it never describes a missing file.
type segmentWriter struct {
	// baseName lacks the suffix.
	baseName    string
	lock        *stateLock
	file        *os.File
	encrypted   io.WriteCloser
	buffered    *bufio.Writer
	recordCount int
}

// isSegmentFinished also accepts an index whose age file was moved elsewhere, and the reverse.
func isSegmentFinished(directory string, segment int) (bool, error) {
	for _, suffix := range []string{indexSuffix, segmentSuffix} {
		if _, err := os.Lstat(getSegmentFile(directory, segment, suffix)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

// publishIndex names the index of a finished segment, if an interrupted run has not. It reports whether it did.
func publishIndex(baseName string) (isPublished bool, err error) {
	if err = os.Rename(baseName+indexSuffix+partialSuffix, baseName+indexSuffix); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func createSegment(directory string, header *segmentHeader, recipients []age.Recipient) (*segmentWriter, error) {
	w := &segmentWriter{baseName: getSegmentFile(directory, header.Segment, "")}
	var err error
	if w.lock, err = acquireStateLock(w.baseName); err != nil {
		return nil, err
	}
	if err := w.startFile(directory, header, recipients); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *segmentWriter) startFile(directory string, header *segmentHeader, recipients []age.Recipient) error {
	isFinished, err := isSegmentFinished(directory, header.Segment)
	if err != nil {
		return err
	} else if isFinished {
		return errors.New("another export has written " + w.baseName + segmentSuffix)
	}
	w.file, err = os.OpenFile(w.baseName+segmentSuffix+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if w.encrypted, err = age.Encrypt(w.file, recipients...); err != nil {
		return err
	}
	w.buffered = bufio.NewWriter(w.encrypted)
	return json.NewEncoder(w.buffered).Encode(header)
}

func (w *segmentWriter) appendRecord(line []byte) error {
	w.recordCount++
	_, _ = w.buffered.Write(line) // The writer repeats its first error.
	return w.buffered.WriteByte('\n')
}

func (w *segmentWriter) finishSegment(index *segmentIndex, finishedTime time.Time) error {
	trailer := segmentTrailer{
		Format: backupFormatName, RecordCount: w.recordCount, FinishedTime: finishedTime, UnlistedRanges: index.UnlistedRanges,
	}
	encodedIndex, err := index.encodeIndex()
	for _, step := range []func() error{
		func() error { return json.NewEncoder(w.buffered).Encode(trailer) },
		w.buffered.Flush, w.encrypted.Close, w.file.Sync,
		func() error { return atomicfile.Write(w.baseName+indexSuffix+partialSuffix, encodedIndex) },
		func() error { return os.Rename(w.file.Name(), w.baseName+segmentSuffix) },
		func() error { return syncOutputDirectory(filepath.Dir(w.baseName)) },
	} {
		if err == nil {
			err = step()
		}
	}
	if err == nil {
		_, err = publishIndex(w.baseName)
	}
	return err
}

// Close removes an unfinished file.
func (w *segmentWriter) Close() error {
	var err error
	if w.file != nil {
		err = w.file.Close()
		_ = os.Remove(w.file.Name()) // Absent after its rename.
	}
	return errors.Join(err, w.lock.Close())
}

// syncOutputDirectory accepts a network mount that cannot sync a directory.
func syncOutputDirectory(directory string) error {
	err := atomicfile.SyncDirectory(directory)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
