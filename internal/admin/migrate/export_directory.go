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
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// exportPageSize bounds the secrets in memory, to 64 times this number.
const exportPageSize = 256

// Outcomes of the paths of a [DirectoryExporter].
const (
	OutcomeExported   bulk.Outcome = "exported"
	OutcomeDeleted    bulk.Outcome = "deleted"
	OutcomeUnreadable bulk.Outcome = "unreadable"
)

// ErrCompleteBackup reports a directory that already holds the whole backup that the export would write.
var ErrCompleteBackup = errors.New("holds a complete backup, and export replaces no file")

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
	// The same holds for a key range that stays without a read quorum: see [ExportSummary.UnlistedRanges].
	OnUnreadable func(error)
}

// ExportSummary describes a finished export. It is also valid with [ErrCompleteBackup].
type ExportSummary struct {
	// Counts covers this run, and so omits the ResumedSegmentCount segments of earlier ones.
	Counts              map[bulk.Outcome]int
	ResumedSegmentCount int
	// EarlierUnreadableCount counts the paths that those segments have skipped.
	EarlierUnreadableCount int
	// UnlistedRanges holds the key ranges, of all segments, whose changes the backup may lack.
	UnlistedRanges []int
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
	// isRangeMissing is true if the listing has already waited for a read quorum.
	isRangeMissing bool
}

// segmentExport is the state of one part of the job.
type segmentExport struct {
	number int
	writer *segmentWriter
	// known belongs to the previous backup. changedBuckets holds the buckets that are still to compare.
	known          listing.KnownCommits
	changedBuckets []uint16
	// missingRanges had no read quorum in one of the listings.
	missingRanges listing.RangeSet
	// localStartTime is index.header.StartedTime by the clock of this host, with a monotonic reading.
	localStartTime time.Time
	// mutex guards index.commits, which the listing and the commit of a page extend concurrently.
	mutex sync.Mutex
	index segmentIndex
}

type directoryExport struct {
	*DirectoryExporter
	directory   string
	segments    []*segmentExport
	reportMutex sync.Mutex
	// recipientDigests is the result of hashRecipients.
	recipientDigests []string
	// getQuorumDeadline ends the wait for key ranges without a read quorum. Its first call starts that wait.
	getQuorumDeadline func() time.Time
}

// WriteDirectory writes the segments of e.Shard that directory lacks. With its predecessors, each holds every
// write that was acknowledged before the segment started, or a later state of that path.
func (e *DirectoryExporter) WriteDirectory(ctx context.Context, directory string) (summary ExportSummary, err error) {
	export := &directoryExport{DirectoryExporter: e, directory: directory}
	export.getQuorumDeadline = sync.OnceValue(func() time.Time { return time.Now().Add(e.RetryTimeout) })
	if export.recipientDigests, err = hashRecipients(e.Recipients); err != nil {
		return summary, err
	}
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
	for _, segment := range export.segments {
		summary.addSegment(&segment.index)
	}
	// Another shard may have started at the same time.
	ownSegments, _ := listSegments(e.Shard)
	return summary, errors.Join(export.checkOtherShards(ownSegments), export.syncDirectories())
}

func (s *ExportSummary) addSegment(index *segmentIndex) {
	if s.StartedTime.IsZero() || index.header.StartedTime.Before(s.StartedTime) {
		s.StartedTime = index.header.StartedTime
	}
	s.UnlistedRanges = append(s.UnlistedRanges, index.UnlistedRanges...)
}

// planSegments checks the input before it creates anything, and selects the unfinished segments.
func (e *directoryExport) planSegments() (ExportSummary, error) {
	summary, wasInterrupted := ExportSummary{}, false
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
		if err := e.checkRecipients(finished); err != nil {
			return summary, err
		}
		summary.addSegment(finished)
		summary.EarlierUnreadableCount += finished.UnreadableCount
		summary.ResumedSegmentCount, wasInterrupted = summary.ResumedSegmentCount+1, wasInterrupted || isPublished
	}
	if err := e.checkOtherShards(numbers); err != nil {
		return summary, err
	}
	if len(e.segments) == 0 && !wasInterrupted {
		return summary, errors.Join(fmt.Errorf("%s %w", e.directory, ErrCompleteBackup), e.syncDirectories())
	}
	return summary, os.MkdirAll(e.directory, 0o700)
}

func (e *directoryExport) syncDirectories() error {
	return errors.Join(syncOutputDirectory(e.directory), syncOutputDirectory(filepath.Join(e.directory, "..")))
}

// checkRecipients keeps the invariant that exactly the recipients of an export open every segment of its directory.
func (e *directoryExport) checkRecipients(finished *segmentIndex) error {
	if slices.Equal(finished.Recipients, e.recipientDigests) {
		return nil
	}
	return fmt.Errorf("segment %d of %s is encrypted for other recipients, or by an earlier release; "+
		"give those recipients, or remove the directory", finished.header.Segment, e.directory)
}

// checkOtherShards checks the recipients of the finished segments that are not in ownSegments.
func (e *directoryExport) checkOtherShards(ownSegments []int) error {
	for number := range SegmentCount {
		if slices.Contains(ownSegments, number) {
			continue
		}
		finished, err := loadSegmentIndex(e.directory, number)
		if err == nil {
			err = e.checkRecipients(finished)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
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
	case len(index.Recipients) > 0 && slices.ContainsFunc(e.recipientDigests, func(digest string) bool {
		return !slices.Contains(index.Recipients, digest)
	}):
		return nil, fmt.Errorf("--since %s is not encrypted for each of the recipients, so one of them "+
			"could not restore the increment; take a full backup", e.PreviousDirectory)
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
		ID: rand.Text(), PreviousID: previous.header.ID,
	}, indexSummary: indexSummary{Recipients: e.recipientDigests}}
	var comparison listing.DigestComparison
	err = e.runListing(ctx, segment, func(ctx context.Context, lister *listing.Lister, missing *listing.RangeSet) (err error) {
		segment.localStartTime = time.Now()
		comparison, err = lister.FindChangedBuckets(ctx, listSegmentRanges(segment.number), segment.known, missing)
		return err
	})
	if err != nil {
		return err
	}
	segment.changedBuckets = comparison.Buckets
	segment.index.header.StartedTime = segment.localStartTime.Add(comparison.ClockOffset).UTC()
	for bucket, hashes := range segment.known {
		if _, isChanged := slices.BinarySearch(segment.changedBuckets, bucket); !isChanged {
			segment.index.commits[bucket] = hashes
		}
	}
	segment.writer, err = createSegment(e.directory, &segment.index.header, e.Recipients)
	return err
}

// runListing calls list. If the export skips what is unreadable, it repeats that until the quorum deadline while a
// key range lacks a read quorum, and then adds the range to segment.missingRanges.
func (e *directoryExport) runListing(
	ctx context.Context, segment *segmentExport, list func(context.Context, *listing.Lister, *listing.RangeSet) error,
) error {
	for {
		var missing *listing.RangeSet
		if e.OnUnreadable != nil {
			missing = new(listing.RangeSet)
		}
		err := e.RunLister(ctx, func(ctx context.Context, lister *listing.Lister) error { return list(ctx, lister, missing) })
		if err != nil || missing == nil || *missing == (listing.RangeSet{}) {
			return err
		}
		// The lister has waited before it has given up a range.
		if !time.Now().Before(e.getQuorumDeadline()) {
			for index, bits := range missing {
				segment.missingRanges[index] |= bits
			}
			return nil
		}
	}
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
		err := e.runListing(ctx, segment, func(ctx context.Context, lister *listing.Lister, missing *listing.RangeSet) (err error) {
			changes, err = lister.CompareBuckets(ctx, segment.changedBuckets, segment.known, missing)
			return err
		})
		if err != nil {
			return err
		}
		segment.changedBuckets = segment.changedBuckets[len(changes):]
		var paths []exportedPath
		for _, bucket := range changes {
			segment.addCommits(bucket.Bucket, bucket.Hashes)
			isRangeMissing := segment.missingRanges.HasRange(placement.RangeIndex(bucket.Bucket / listing.BucketsPerRange))
			for _, path := range bucket.Paths {
				paths = append(paths, exportedPath{ChangedPath: path, bucket: bucket.Bucket, isRangeMissing: isRangeMissing})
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
		(!client.IsTransient(err) || item.isRangeMissing || time.Since(item.failedAt) >= e.RetryTimeout):
		e.reportMutex.Lock()
		defer e.reportMutex.Unlock()
		e.OnUnreadable(err)
		item.isSkipped = true
		item.Hashes, outcome = nil, OutcomeUnreadable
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
			segment.index.UnreadableCount++
		}
		segment.addCommits(item.bucket, item.Hashes)
	}
	return err
}

func (e *directoryExport) finishSegment(_ context.Context, part int) error {
	segment := e.segments[part]
	for _, index := range listSegmentRanges(segment.number) {
		if segment.missingRanges.HasRange(index) {
			segment.index.UnlistedRanges = append(segment.index.UnlistedRanges, int(index))
		}
	}
	finishedTime := segment.index.header.StartedTime.Add(time.Since(segment.localStartTime))
	return errors.Join(segment.writer.finishSegment(&segment.index, finishedTime), segment.closeWriter())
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
