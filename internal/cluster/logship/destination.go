package logship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// requestSize is the size from which a request takes no further frame.
const requestSize = 1 << 20

// progress is what one collector has confirmed of one segment.
type progress struct {
	size int64
	// isForeign marks a segment that another holder or cluster wrote, or whose header is damaged.
	isForeign  bool
	isComplete bool
	// directoryID names the collector's data directory for which size and isComplete hold.
	directoryID string
	// cacheGeneration is that of the latest reply. While it is set, the segment is not complete.
	cacheGeneration string
}

// upload is one segment in one round.
type upload struct {
	*progress
	segment    msglog.Segment
	file       io.ReaderAt
	fileSize   int64
	isFinished bool
	// isRetained lets the collector treat its copy as a cache.
	isRetained bool
}

// destination ships a directory to one collector. One goroutine at a time may run its rounds.
type destination struct {
	*client
	shipper *shipper
	wakeups chan struct{}
	// progress is indexed by file, and holds the files of the last round.
	progress     map[string]*progress
	backlogBytes atomic.Int64
	// isAuditLagging is true if the last request failed, or its reply reported a lag.
	isAuditLagging atomic.Bool
	// willRetry is true if another round follows this one.
	willRetry bool
	// isRetaining is true if this process will run that round.
	isRetaining bool
	// cacheGeneration is that of the finished segments of this round that the collector has only cached.
	cacheGeneration string
	// directoryID is that of the collector's latest reply, or empty before the first.
	directoryID string
	// hasReply is true if the collector has answered the latest request of this round.
	hasReply bool
	// isDeferring is true if the collector did not take all frames of the latest upload.
	isDeferring bool
}

// runRound ships the directory, and again if it learns that the collector may have lost what it had confirmed.
func (d *destination) runRound(ctx context.Context) error {
	assumedID := d.directoryID
	err := d.shipDirectory(ctx)
	if err == nil && d.directoryID != assumedID {
		err = d.shipDirectory(ctx)
	}
	return cmp.Or(err, d.shipper.copies.checkCollectorCount(d.address))
}

// shipDirectory ships the segments, oldest first, and then the statements. It sends nothing after an
// error, so the collector never has a segment without the end of the one before, unless it has lost that.
func (d *destination) shipDirectory(ctx context.Context) error {
	segments, err := msglog.ListDirectorySegments(d.shipper.Directory)
	if err != nil {
		return ignoreAbsence(err)
	}
	d.hasReply, d.cacheGeneration = false, ""
	current, backlogBytes := make(map[string]*progress, len(segments)), int64(0)
	for _, segment := range segments {
		state := d.progress[segment.File]
		switch {
		case state != nil && (state.isForeign || state.directoryID == d.directoryID):
		case d.shipper.copies.hasCopy(segment.File, d.address, d.directoryID):
			state = &progress{isComplete: true, directoryID: d.directoryID}
		case err != nil:
			// Verifying the header of each retained segment would delay every command.
			backlogBytes += getFileSize(segment.File)
			continue
		default:
			var readErr error
			state, readErr = d.shipper.newProgress(segment)
			if err = cmp.Or(err, ignoreAbsence(readErr)); readErr != nil {
				continue
			}
		}
		current[segment.File] = state
		if err == nil && !state.isForeign && !state.isComplete {
			// Another process of this holder may have shipped and deleted the file.
			err = ignoreAbsence(d.shipSegment(ctx, segment, state))
		}
		if err != nil && !state.isForeign && !state.isComplete {
			backlogBytes += max(getFileSize(segment.File)-state.size, 0)
		}
	}
	d.progress = current
	d.backlogBytes.Store(backlogBytes)
	if err == nil {
		err = d.shipStatements(ctx)
	}
	if !d.hasReply && d.shipper.copies.hasAnyCopy(d.address) {
		// A collector that defers new frames still has the earlier ones.
		_, renewErr := d.sendRequest(ctx, http.MethodGet, DirectoryPath, nil)
		if renewErr != nil {
			d.shipper.copies.renewCopies(d.address, AppendReply{})
		}
		err = cmp.Or(err, renewErr)
	}
	var latestFile string
	if len(segments) > 0 && d.shipper.self.Role == identity.RoleNode {
		latestFile = segments[len(segments)-1].File
	}
	return errors.Join(err, d.shipper.copies.deleteShippedFiles(latestFile))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func getFileSize(file string) int64 {
	information, err := os.Stat(file)
	if err != nil {
		return 0
	}
	return information.Size()
}

func (s *shipper) newProgress(segment msglog.Segment) (*progress, error) {
	reader, err := msglog.OpenReader(segment)
	// Only clients share a directory with other users.
	if msglog.IsDamage(err) || errors.Is(err, fs.ErrPermission) && s.self.Role != identity.RoleNode {
		return &progress{isForeign: true}, nil
	} else if err != nil {
		return nil, err
	}
	return &progress{isForeign: !reader.GetHeader().Owner.IsSameHolder(s.self)}, reader.Close()
}

// shipSegment sends the frames that the segment has now. It skips the segment of another running process.
func (d *destination) shipSegment(ctx context.Context, segment msglog.Segment, state *progress) error {
	file, err := diskio.OpenFile(segment.File, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	isFinished, err := msglog.IsFinished(file)
	if err != nil || !isFinished && segment.Chain != d.shipper.chain {
		return err
	}
	information, err := file.Stat()
	if err == nil && state.size < information.Size() {
		// A block that a power loss could take from its writer must not reach a collector.
		err = file.Sync()
	}
	if err == nil {
		err = d.sendUpload(ctx, &upload{
			progress: state, segment: segment, file: diskio.NewCheckedReader(file.File), fileSize: information.Size(),
			isFinished: isFinished,
			isRetained: d.isRetaining && d.shipper.copies.canRetain(segment.File, information.ModTime()),
		})
	}
	if state.isForeign = errors.Is(err, ErrForeignSegment); state.isForeign {
		d.isDeferring = false
		d.shipper.Logger.Warn("skipped a segment; it stays for its own cluster", "file", segment.File, "error", err)
		return nil
	}
	// The writer repairs its open segment after a failed write, and nothing repairs a finished one.
	isDamaged := msglog.IsDamage(err)
	if isFinished && err == nil && state.cacheGeneration != "" {
		d.cacheGeneration = cmp.Or(d.cacheGeneration, state.cacheGeneration)
	} else if isFinished && (err == nil || isDamaged) {
		state.isComplete = true
		// A refusal of the first frames names no directory.
		confirmation := collectorCopy{directoryID: cmp.Or(state.directoryID, d.directoryID)}
		d.shipper.copies.addCopy(segment.File, d.address, confirmation, isDamaged)
	}
	if isFinished && isDamaged {
		d.shipper.Logger.Warn("shipped only the valid prefix of a segment", "file", segment.File, "error", err)
		return nil
	}
	return err
}

// sendUpload sends the frames that the collector lacks. For a finished segment that it has only cached, it
// asks whether the copy has been consumed or discarded.
func (d *destination) sendUpload(ctx context.Context, u *upload) error {
	for {
		err := d.sendFrames(ctx, u)
		if !u.isFinished || u.cacheGeneration == "" || u.size == 0 || err != nil && !msglog.IsDamage(err) {
			return err
		}
		// A damaged file is renamed, and so cannot be sent again.
		u.isRetained = u.isRetained && err == nil
		sentSize := u.size
		if requestErr := d.putFrames(ctx, u, nil); requestErr != nil || u.size >= sentSize {
			return cmp.Or(requestErr, err)
		}
	}
}

func (d *destination) sendFrames(ctx context.Context, u *upload) error {
	for u.size < u.fileSize {
		offset := u.size
		frames, err := msglog.ReadFrames(u.file, offset, io.NewSectionReader(u.file, offset, u.fileSize-offset), d.getRequestSize())
		if len(frames.Data) == 0 {
			return err
		}
		err = d.putFrames(ctx, u, frames.Data)
		if d.isDeferring = err != nil || u.size < offset+int64(len(frames.Data)); err != nil {
			return err
		}
	}
	return nil
}

// putFrames offers data at u.size, and updates u from the reply.
func (d *destination) putFrames(ctx context.Context, u *upload, data []byte) error {
	path := fmt.Sprintf("%s%s?%s=%d&%s=%d&%s=%d", SegmentPath, u.segment.GetName(), SizeParameter, u.fileSize,
		OffsetParameter, u.size, GroupCountParameter, len(d.shipper.Map.Get().Groups))
	if d.willRetry {
		path += "&" + BacklogParameter
	}
	if u.isRetained {
		path += "&" + RetainedParameter
	}
	if d.cacheGeneration != "" {
		path += "&" + GenerationParameter + "=" + url.QueryEscape(d.cacheGeneration)
	}
	reply, err := d.sendRequest(ctx, http.MethodPut, path, data)
	if err != nil {
		return err
	}
	if reply.Size < 0 || reply.Size == u.size && len(data) > 0 {
		return fmt.Errorf("the reply to frames at offset %d has size %d", u.size, reply.Size)
	}
	u.size, u.directoryID, u.cacheGeneration = reply.Size, reply.DirectoryID, reply.CacheGeneration
	return nil
}

// getRequestSize offers a deferring collector one frame. Each round repeats a deferred upload, so
// full requests from all senders would occupy a collector that is already behind.
func (d *destination) getRequestSize() int {
	if d.isDeferring && d.willRetry {
		return 1
	}
	return requestSize
}

func (d *destination) sendRequest(ctx context.Context, method, path string, content []byte) (reply AppendReply, err error) {
	if err = d.revocations.AwaitOrders(ctx); err == nil {
		err = d.callCollector(ctx, method, path, content, &reply)
	}
	d.isAuditLagging.Store(err != nil || reply.IsAuditLagging)
	if d.hasReply = err == nil; d.hasReply {
		d.directoryID = reply.DirectoryID
		d.shipper.copies.renewCopies(d.address, reply)
	}
	return reply, err
}

func (d *destination) shipStatements(ctx context.Context) error {
	if d.shipper.self.Role != identity.RoleOperator {
		return nil
	}
	entries, err := os.ReadDir(d.shipper.Directory)
	for _, entry := range entries {
		file := filepath.Join(d.shipper.Directory, entry.Name())
		if err != nil || filepath.Ext(file) != StatementExtension ||
			d.shipper.copies.hasCopy(file, d.address, d.directoryID) {
			continue
		}
		content, sendErr := os.ReadFile(file)
		if sendErr == nil {
			_, sendErr = d.sendRequest(ctx, http.MethodPut, StatementPath, content)
		}
		if err = ignoreAbsence(sendErr); sendErr == nil {
			d.shipper.copies.addCopy(file, d.address, collectorCopy{directoryID: d.directoryID}, false)
		}
	}
	return err
}
