package migrate

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
)

// exportPageSize bounds the secrets in memory, to 64 times this number.
const exportPageSize = 256

// Outcomes of the paths of a [DirectoryExporter].
const (
	OutcomeExported   bulk.Outcome = "exported"
	OutcomeDeleted    bulk.Outcome = "deleted"
	OutcomeUnreadable bulk.Outcome = "unreadable"
)

// DirectoryExporter writes a full backup or an increment to a directory.
type DirectoryExporter struct {
	Limits
	Store Store
	// RunLister is that of the client.
	RunLister  func(ctx context.Context, list func(context.Context, *listing.Lister) error) error
	ClusterID  string
	Recipients []age.Recipient
	Shard      bulk.Shard
	// PreviousDirectory holds the indexes of the previous backup. It is empty for a full backup.
	PreviousDirectory string
	// OnProgress may be nil.
	OnProgress func(*bulk.Progress)
	// OnUnreadable, if set, receives the error of each secret that stays unavailable. The backup then
	// names that path, and the next increment reads it again. Otherwise such a secret fails the export.
	OnUnreadable func(error)
}

// ExportSummary describes a finished export.
type ExportSummary struct {
	// Counts covers this run, and so omits the ResumedSegmentCount segments of earlier ones.
	Counts              map[bulk.Outcome]int
	ResumedSegmentCount int
	// EarlierUnreadableCount counts the paths that those segments have skipped.
	EarlierUnreadableCount int
	// StartedTime is the earliest start of a segment. The backup has every write that was acknowledged before it.
	StartedTime time.Time
}

// exportedPath is an item of the job.
type exportedPath struct {
	listing.ChangedPath
	bucket uint16
	// line is nil if the path was never written.
	line []byte
	// failedAt is the time of the first failed read.
	failedAt  time.Time
	isSkipped bool
}

// segmentExport is the state of one part of the job.
type segmentExport struct {
	number int
	writer *segmentWriter
	// known belongs to the previous backup. changedBuckets holds the buckets that are still to compare.
	known          listing.KnownCommits
	changedBuckets []uint16
	// mutex guards index.commits, which the listing and the commit of a page extend concurrently.
	mutex sync.Mutex
	index segmentIndex
}

type directoryExport struct {
	*DirectoryExporter
	directory   string
	segments    []*segmentExport
	reportMutex sync.Mutex
}

// WriteDirectory writes the segments of e.Shard that directory lacks. With its predecessors, each holds every
// write that was acknowledged before the segment started, or a later state of that path.
func (e *DirectoryExporter) WriteDirectory(ctx context.Context, directory string) (summary ExportSummary, err error) {
	export := &directoryExport{DirectoryExporter: e, directory: directory}
	if summary, err = export.planSegments(); err != nil {
		return summary, err
	}
	defer func() {
		for _, segment := range export.segments {
			err = errors.Join(err, segment.closeWriter())
		}
	}()
	progress, err := bulk.Run(ctx, &bulk.Job[exportedPath]{
		PartCount: len(export.segments), ListPages: export.listChanges, ProcessItem: export.readPath,
		CommitPage: export.writePage, CommitPart: export.finishSegment,
		IsTransient: client.IsTransient, StopsAtFailure: true,
	}, bulk.Options{Throttle: e.getThrottle(), RetryTimeout: e.RetryTimeout, OnProgress: e.OnProgress})
	if summary.Counts = progress.Counts; err != nil {
		return summary, err
	}
	return summary, errors.Join(syncOutputDirectory(directory), syncOutputDirectory(filepath.Join(directory, "..")))
}

// planSegments checks the input before it creates anything, and selects the unfinished segments.
func (e *directoryExport) planSegments() (ExportSummary, error) {
	summary, wasInterrupted := ExportSummary{StartedTime: time.Now()}, false
	numbers, err := listSegments(e.Shard)
	if err != nil {
		return summary, err
	}
	for _, number := range numbers {
		previous, err := e.loadPreviousIndex(number)
		if err != nil {
			return summary, err
		}
		if isFinished, err := isSegmentFinished(e.directory, number); err != nil {
			return summary, err
		} else if !isFinished {
			e.segments = append(e.segments, &segmentExport{number: number})
			continue
		}
		isPublished, err := publishIndex(getSegmentFile(e.directory, number, ""))
		if err != nil {
			return summary, err
		}
		finished, err := loadSegmentIndex(e.directory, number)
		if err != nil || finished.header.PreviousID != previous.header.ID || finished.header.Cluster != e.ClusterID {
			return summary, errors.Join(fmt.Errorf("%s holds another backup, and export replaces no file", e.directory), err)
		}
		if finished.header.StartedTime.Before(summary.StartedTime) {
			summary.StartedTime = finished.header.StartedTime
		}
		summary.EarlierUnreadableCount += finished.unreadableCount
		summary.ResumedSegmentCount, wasInterrupted = summary.ResumedSegmentCount+1, wasInterrupted || isPublished
	}
	if len(e.segments) == 0 && !wasInterrupted {
		return summary, fmt.Errorf("%s holds a complete backup, and export replaces no file", e.directory)
	}
	return summary, os.MkdirAll(e.directory, 0o700)
}

// loadPreviousIndex returns an empty index for a full backup.
func (e *directoryExport) loadPreviousIndex(segment int) (*segmentIndex, error) {
	if e.PreviousDirectory == "" {
		return &segmentIndex{}, nil
	}
	if information, err := os.Stat(e.PreviousDirectory); err == nil && !information.IsDir() {
		return nil, fmt.Errorf(`--since %s is a file, expected a backup directory; export to a name that ends in "/" `+
			"to start a chain", e.PreviousDirectory)
	}
	index, err := loadSegmentIndex(e.PreviousDirectory, segment)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("--since names no complete backup with its indexes: %w", err)
	case err != nil:
		return nil, fmt.Errorf("--since: %w; name an earlier backup, or take a full one", err)
	case index.header.Cluster != e.ClusterID:
		return nil, fmt.Errorf("--since %s is a backup of cluster %s, expected %s; take a full one",
			e.PreviousDirectory, index.header.Cluster, e.ClusterID)
	}
	return index, nil
}

// startSegment finds the changed buckets, and takes the commits of the others from the previous index.
func (e *directoryExport) startSegment(ctx context.Context, segment *segmentExport) error {
	previous, err := e.loadPreviousIndex(segment.number)
	if err != nil {
		return err
	}
	segment.known, segment.index = previous.commits, segmentIndex{commits: listing.KnownCommits{}, header: segmentHeader{
		Format: backupFormatName, FormatVersion: segmentFormatVersion, Cluster: e.ClusterID, Segment: segment.number,
		ID: rand.Text(), PreviousID: previous.header.ID, StartedTime: time.Now().UTC(),
	}}
	err = e.RunLister(ctx, func(ctx context.Context, lister *listing.Lister) (err error) {
		segment.changedBuckets, err = lister.FindChangedBuckets(ctx, listSegmentRanges(segment.number), segment.known)
		return err
	})
	if err != nil {
		return err
	}
	for bucket, hashes := range segment.known {
		if _, isChanged := slices.BinarySearch(segment.changedBuckets, bucket); !isChanged {
			segment.index.commits[bucket] = hashes
		}
	}
	segment.writer, err = createSegment(e.directory, &segment.index.header, e.Recipients)
	return err
}

// listChanges needs no cursor: a retry continues with segment.changedBuckets, and a later run repeats the segment.
func (e *directoryExport) listChanges(
	ctx context.Context, part int, _ string, emit func(bulk.Page[exportedPath]) error,
) error {
	segment := e.segments[part]
	if segment.writer == nil {
		if err := e.startSegment(ctx, segment); err != nil {
			return err
		}
	}
	for len(segment.changedBuckets) > 0 {
		var changes []listing.BucketChanges
		err := e.RunLister(ctx, func(ctx context.Context, lister *listing.Lister) (err error) {
			changes, err = lister.CompareBuckets(ctx, segment.changedBuckets, segment.known)
			return err
		})
		if err != nil {
			return err
		}
		segment.changedBuckets = segment.changedBuckets[len(changes):]
		var paths []exportedPath
		for _, bucket := range changes {
			segment.addCommits(bucket.Bucket, bucket.Hashes)
			for _, path := range bucket.Paths {
				paths = append(paths, exportedPath{ChangedPath: path, bucket: bucket.Bucket})
			}
		}
		const bucketCount = rangesPerSegment * listing.BucketsPerRange
		position := int(changes[0].Bucket) % bucketCount
		page := bulk.Page[exportedPath]{Next: strconv.Itoa(position), Fraction: float64(position) / bucketCount}
		for page.Items = range slices.Chunk(paths, exportPageSize) {
			if err := emit(page); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *directoryExport) readPath(ctx context.Context, item *exportedPath) (bulk.Outcome, error) {
	record, err := readBackupRecord(ctx, e.Store, item.Path)
	if err != nil && item.failedAt.IsZero() {
		item.failedAt = time.Now()
	}
	outcome := OutcomeExported
	switch {
	case errors.Is(err, client.ErrUnavailable) && e.OnUnreadable != nil && ctx.Err() == nil &&
		(!client.IsTransient(err) || time.Since(item.failedAt) >= e.RetryTimeout):
		e.reportMutex.Lock()
		defer e.reportMutex.Unlock()
		e.OnUnreadable(err)
		item.isSkipped = true
		record, item.Hashes, outcome = &backupRecord{Path: item.Path, IsUnreadable: true}, nil, OutcomeUnreadable
	case err != nil || record == nil:
		return "", err
	case record.IsDeleted:
		outcome = OutcomeDeleted
	}
	defer clear(record.Value)
	item.line, err = json.Marshal(record)
	return outcome, err
}

func (e *directoryExport) writePage(_ context.Context, part int, page bulk.Page[exportedPath]) (err error) {
	segment := e.segments[part]
	for _, item := range page.Items {
		if item.line != nil && err == nil {
			err = segment.writer.appendRecord(item.line)
		}
		if clear(item.line); item.isSkipped {
			segment.index.unreadableCount++
		}
		segment.addCommits(item.bucket, item.Hashes)
	}
	return err
}

func (e *directoryExport) finishSegment(_ context.Context, part int) error {
	segment := e.segments[part]
	return errors.Join(segment.writer.finishSegment(&segment.index), segment.closeWriter())
}

func (s *segmentExport) addCommits(bucket uint16, hashes []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index.commits[bucket] = append(s.index.commits[bucket], hashes...)
}

// closeWriter also frees the indexes.
func (s *segmentExport) closeWriter() error {
	writer := s.writer
	if s.writer, s.known, s.index.commits = nil, nil, nil; writer == nil {
		return nil
	}
	return writer.Close()
}
