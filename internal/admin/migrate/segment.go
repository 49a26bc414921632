package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// A backup directory has one age file for each segment of the key space. Its plaintext is JSON Lines: a
// segmentHeader, one backupRecord per path, and a segmentTrailer. Each segment names its own predecessor,
// so the processes of one export need not communicate.
const (
	rangesPerSegment = 16
	// SegmentCount is the number of encrypted files in a backup directory.
	SegmentCount = placement.RangeCount / rangesPerSegment

	backupFormatName     = "sharevault-backup"
	segmentFormatVersion = 4
	// minSegmentFormatVersion has the times of the exporting host's clock, and no incarnations.
	minSegmentFormatVersion = 3
	segmentSuffix           = ".age"
)

// Invariant: one digest request covers a segment.
const _ = uint(listing.MaxDigestRangeCount - rangesPerSegment)

type segmentHeader struct {
	Format        string `json:"format"`
	FormatVersion int    `json:"format_version"`
	Cluster       string `json:"cluster"`
	Segment       int    `json:"segment"`
	// ID is random. PreviousID is empty in a full backup.
	ID         string `json:"id"`
	PreviousID string `json:"previous_id,omitempty"`
	// StartedTime precedes the first request for the segment. It is the cluster's time, which no single clock decides.
	StartedTime time.Time `json:"started_time"`
}

type segmentTrailer struct {
	Format      string `json:"format"`
	RecordCount int    `json:"record_count"`
	// FinishedTime follows the last read for the segment.
	FinishedTime time.Time `json:"finished_time"`
	// UnlistedRanges had no read quorum, so the file may lack changes of theirs. The next increment has those.
	UnlistedRanges []int `json:"unlisted_ranges,omitempty"`
}

func getSegmentFile(directory string, segment int, suffix string) string {
	return filepath.Join(directory, fmt.Sprintf("%02d%s", segment, suffix))
}

func listSegmentRanges(segment int) (ranges []placement.RangeIndex) {
	for offset := range rangesPerSegment {
		ranges = append(ranges, placement.RangeIndex(segment*rangesPerSegment+offset))
	}
	return ranges
}

// listSegments returns the segments that start in shard.
func listSegments(shard bulk.Shard) (segments []int, err error) {
	for segment := range SegmentCount {
		if shard.ContainsRange(placement.RangeIndex(segment * rangesPerSegment)) {
			segments = append(segments, segment)
		}
	}
	if len(segments) == 0 {
		return nil, fmt.Errorf("--shard %v has no segment, expected at most %d shards", &shard, SegmentCount)
	}
	return segments, nil
}

func parseSegmentHeader(line []byte, segment int) (header segmentHeader, err error) {
	switch {
	case json.Unmarshal(line, &header) != nil || header.Format != backupFormatName:
		return header, errors.New("the first line is not the header of a backup")
	case header.FormatVersion < minSegmentFormatVersion || header.FormatVersion > segmentFormatVersion || header.ID == "":
		return header, fmt.Errorf("the format version is %d, expected %d to %d",
			header.FormatVersion, minSegmentFormatVersion, segmentFormatVersion)
	case header.Segment != segment:
		return header, fmt.Errorf("the file holds segment %d, expected %d", header.Segment, segment)
	}
	return header, nil
}

// segmentFile describes a file that was read to its end.
type segmentFile struct {
	name    string
	header  segmentHeader
	trailer segmentTrailer
}

// readSegment passes the line of each record of the file name to visit, which must not retain it. The
// lines are authentic, but only the result shows that they are complete.
func readSegment(
	name string, segment int, identities []age.Identity, visit func(line []byte) error,
) (segmentFile, error) {
	input, err := os.Open(name)
	if err != nil {
		return segmentFile{}, err
	}
	defer input.Close()
	file := segmentFile{name: name}
	plaintext, err := decryptFile(input, identities)
	if err == nil {
		err = file.readLines(bufio.NewReaderSize(plaintext, 64<<10), segment, visit)
	}
	if err != nil {
		return segmentFile{}, fmt.Errorf("%s: %w", name, err)
	}
	return file, nil
}

func (f *segmentFile) readLines(input *bufio.Reader, segment int, visit func(line []byte) error) error {
	line, err := readLine(input, nil)
	if err == nil {
		f.header, err = parseSegmentHeader(line, segment)
	}
	for recordCount := 0; err == nil; recordCount++ {
		if line, err = readLine(input, line[:0]); err != nil {
			break
		}
		if bytes.HasPrefix(line, []byte(backupHeaderPrefix)) {
			return f.readTrailer(input, line, recordCount)
		}
		err = visit(line)
		clear(line)
	}
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF has its own description.
		return errors.New("the segment is truncated: it lacks its last line")
	}
	return err
}

func (f *segmentFile) readTrailer(input *bufio.Reader, line []byte, recordCount int) error {
	if json.Unmarshal(line, &f.trailer) != nil || f.trailer.RecordCount != recordCount || f.trailer.FinishedTime.IsZero() {
		return fmt.Errorf("the segment is damaged: its last line does not describe its %d records", recordCount)
	}
	if _, err := input.ReadByte(); err != io.EOF {
		return cmp.Or(err, errors.New("the segment is damaged: data follows its last line"))
	}
	return nil
}
