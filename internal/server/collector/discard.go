package collector

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// unreadRange is the part of a copy that no round has read.
type unreadRange struct {
	file       string
	start, end int64
}

// logTail holds the discardable ranges at the end of one log, in its order.
type logTail struct {
	ranges []unreadRange
	// cut is the selected one, or nil.
	cut *tailCut
}

// tailCut is a frame from which a tail can be discarded.
type tailCut struct {
	tail       *logTail
	rangeIndex int
	offset     int64
	// frameTime ascends within a tail, and byteCount is the size of the tail from the frame on.
	frameTime time.Time
	byteCount int64
}

// discardUnreadFrames discards the latest unread frames of all logs, until the available space is
// spaceFactor times the size of the remaining ones. It returns the number of discarded bytes.
func (s *storage) discardUnreadFrames(getReadSize func(msglog.Segment) int64, spaceFactor float64) (int64, error) {
	getExcessBytes := func(unreadBytes int64) int64 {
		availableBytes, reserveSize := s.space.measureSpace(s.directory)
		if reserveSize == 0 {
			return 0
		}
		// A discarded byte is also an available one.
		return int64((spaceFactor*float64(unreadBytes) + minAuditSpace - float64(availableBytes)) / (spaceFactor + 1))
	}
	// The usual round stops no upload.
	if _, unreadBytes, err := s.listTails(getReadSize); err != nil || unreadBytes == 0 || getExcessBytes(unreadBytes) <= 0 {
		return 0, err
	}
	s.cache.discardMutex.Lock()
	defer s.cache.discardMutex.Unlock()
	tails, unreadBytes, err := s.listTails(getReadSize)
	if err != nil {
		return 0, err
	}
	var cuts []tailCut
	for _, tail := range tails {
		if cuts, err = tail.appendCuts(cuts); err != nil {
			return 0, err
		}
	}
	slices.SortFunc(cuts, func(a, b tailCut) int { return b.frameTime.Compare(a.frameTime) })
	discardedBytes, excessBytes := int64(0), getExcessBytes(unreadBytes)
	for index := 0; index < len(cuts) && discardedBytes < excessBytes; index++ {
		cut := &cuts[index]
		discardedBytes += cut.byteCount - cmp.Or(cut.tail.cut, new(tailCut)).byteCount
		cut.tail.cut = cut
	}
	if discardedBytes > 0 {
		s.cache.generation = rand.Text()
	}
	for _, tail := range tails {
		err = errors.Join(err, tail.applyCut())
	}
	return discardedBytes, err
}

// listTails also returns their total size.
func (s *storage) listTails(getReadSize func(msglog.Segment) int64) (tails []*logTail, unreadBytes int64, err error) {
	segments, err := msglog.ListSegments(s.directory)
	// The chains of a node form one log, and each chain of a client is its own.
	type logName struct {
		directory string
		chain     msglog.ChainID
	}
	tailsByLog := map[logName]*logTail{}
	for _, segment := range segments {
		name := logName{directory: filepath.Dir(segment.File)}
		if !strings.HasPrefix(filepath.Base(name.directory), nodeDirectoryPrefix) {
			name.chain = segment.Chain
		}
		if tailsByLog[name] == nil {
			tailsByLog[name] = new(logTail)
			tails = append(tails, tailsByLog[name])
		}
		tail, unread := tailsByLog[name], unreadRange{segment.File, getReadSize(segment), getFileSize(segment.File)}
		isDiscardable := unread.start < unread.end && s.cache.isDiscardable(segment.File)
		// No frame is discarded before one that stays.
		if !isDiscardable || unread.start > 0 {
			tail.ranges = nil
		}
		if isDiscardable {
			tail.ranges = append(tail.ranges, unread)
		}
	}
	for _, tail := range tails {
		unreadBytes += tail.countBytes()
	}
	return tails, unreadBytes, err
}

func (t *logTail) countBytes() (byteCount int64) {
	for _, unread := range t.ranges {
		byteCount += unread.end - unread.start
	}
	return byteCount
}

func (t *logTail) appendCuts(cuts []tailCut) ([]tailCut, error) {
	remainingBytes := t.countBytes()
	var latestTime time.Time
	for rangeIndex, unread := range t.ranges {
		data, err := unread.readFrames()
		if err != nil {
			return nil, err
		}
		for offset := unread.start; ; {
			size, frameTime := msglog.FindFrameAfter(data, offset, latestTime)
			if data, offset, remainingBytes = data[size:], offset+int64(size), remainingBytes-int64(size); len(data) == 0 {
				break
			}
			latestTime, cuts = frameTime, append(cuts, tailCut{t, rangeIndex, offset, frameTime, remainingBytes})
		}
	}
	return cuts, nil
}

func (r unreadRange) readFrames() ([]byte, error) {
	file, err := os.Open(r.file)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, r.end-r.start)
	_, err = io.ReadFull(io.NewSectionReader(file, r.start, r.end-r.start), data)
	return data, err
}

// applyCut starts with the last copy, so that a crash leaves no copy without the end of its predecessor.
func (t *logTail) applyCut() error {
	for index := len(t.ranges) - 1; t.cut != nil && index >= t.cut.rangeIndex; index-- {
		file := t.ranges[index].file
		if index == t.cut.rangeIndex && t.cut.offset > 0 {
			return os.Truncate(file, t.cut.offset)
		}
		if err := errors.Join(os.Remove(file), atomicfile.SyncDirectory(filepath.Dir(file))); err != nil {
			return err
		}
	}
	return nil
}
