package migrate

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

// ChainOptions selects what to restore from backup directories.
type ChainOptions struct {
	Identities []age.Identity
	Selection  Selection
	Shard      bulk.Shard
	// AsOf, unless it is zero, excludes the files that were finished after it.
	AsOf time.Time
	// RestoresDestroyed includes the secrets that a later backup shows as destroyed.
	RestoresDestroyed bool
}

// backupDirectory has a file for each segment of the shard.
type backupDirectory struct {
	name  string
	files []*chainFile
}

type chainFile struct {
	segmentFile
	backup *backupDirectory
	// previous is nil in a full backup.
	previous *chainFile
}

// Chain is a set of backups of one cluster, in which every file is authentic and has its predecessor.
type Chain struct {
	options ChainOptions
	// segments has an element for each segment of the shard.
	segments []segmentHistory
	// IgnoredFiles holds the age files below the directories that are no segment, such as single-file backups.
	IgnoredFiles []string
	// UncheckedSelection holds the selections that match nothing, unless in a segment that is not given.
	UncheckedSelection Selection
	// isSelectionChecked saves a later pass the search of the other shards.
	isSelectionChecked bool
}

// OpenChain reads every backup in directories to its end. Each is a backup, or holds backups at any depth.
func OpenChain(ctx context.Context, directories []string, options ChainOptions) (*Chain, error) {
	segments, err := listSegments(options.Shard)
	if err != nil {
		return nil, err
	}
	search := backupSearch{hasBackup: map[string]bool{}}
	if err := search.findBackups(directories, segments); err != nil {
		return nil, err
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, backup := range search.backups {
		for index, file := range backup.files {
			readers.Go(func() (err error) {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				file.segmentFile, err = readSegment(file.name, segments[index], options.Identities,
					func([]byte) error { return context.Cause(ctx) })
				return err
			})
		}
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	if err := linkFiles(search.backups); err != nil {
		return nil, err
	}
	chain := &Chain{options: options, IgnoredFiles: search.ignoredFiles}
	for index := range segments {
		var files []*chainFile
		for _, backup := range search.backups {
			files = append(files, backup.files[index])
		}
		history, err := selectFiles(files, options.AsOf, time.Now())
		if err != nil {
			return nil, err
		}
		chain.segments = append(chain.segments, history)
	}
	return chain, nil
}

// backupSearch visits every directory once, however many links name it.
type backupSearch struct {
	// hasBackup has the resolved name of each visited directory, and whether that is or holds a backup.
	hasBackup    map[string]bool
	backups      []*backupDirectory
	ignoredFiles []string
}

// findBackups refuses a backup that lacks the file of one of segments.
func (s *backupSearch) findBackups(directories []string, segments []int) error {
	for _, directory := range directories {
		if hasBackup, err := s.searchDirectory(directory); err != nil {
			return err
		} else if !hasBackup {
			return fmt.Errorf("%s is no backup directory, and holds none", directory)
		}
	}
	for _, backup := range s.backups {
		for _, segment := range segments {
			name := getSegmentFile(backup.name, segment, segmentSuffix)
			if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("the backup %s is incomplete, because %s is missing; finish its export, "+
					"or leave it and its successors out", backup.name, filepath.Base(name))
			}
			backup.files = append(backup.files, &chainFile{segmentFile: segmentFile{name: name}, backup: backup})
		}
	}
	return nil
}

// searchDirectory follows every link, and also descends into a backup.
func (s *backupSearch) searchDirectory(directory string) (hasBackup bool, err error) {
	resolved, err := filepath.Abs(directory)
	if err == nil {
		resolved, err = filepath.EvalSymlinks(resolved)
	}
	if hasBackup, isVisited := s.hasBackup[resolved]; err != nil || isVisited {
		return hasBackup, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return false, err
	}
	s.hasBackup[resolved] = slices.ContainsFunc(entries, isSegmentEntry)
	if s.hasBackup[resolved] {
		s.backups = append(s.backups, &backupDirectory{name: directory})
	}
	for _, entry := range entries {
		if isSegmentEntry(entry) || entry.Name() == "lost+found" {
			continue
		}
		name := filepath.Join(directory, entry.Name())
		information, err := os.Stat(name)
		if err != nil {
			return false, err
		}
		if information.IsDir() {
			hasBackupBelow, err := s.searchDirectory(name)
			if err != nil {
				return false, err
			}
			s.hasBackup[resolved] = s.hasBackup[resolved] || hasBackupBelow
		} else if filepath.Ext(name) == segmentSuffix {
			s.ignoredFiles = append(s.ignoredFiles, name)
		}
	}
	return s.hasBackup[resolved], nil
}

func isSegmentEntry(entry fs.DirEntry) bool {
	isSegment, _ := filepath.Match("[0-9][0-9]"+segmentSuffix, entry.Name())
	isIndex, _ := filepath.Match("[0-9][0-9]"+indexSuffix, entry.Name())
	return isSegment || isIndex
}

func parseBackupRecord(line []byte) (record backupRecord, err error) {
	if json.Unmarshal(line, &record) != nil {
		return record, errors.New("the segment is damaged: a line is no record") // The decoder's message quotes the input.
	}
	return record, nil
}

// linkFiles sets the predecessor of each file.
func linkFiles(backups []*backupDirectory) error {
	type fileKey struct {
		segment int
		id      string
	}
	files, first := map[fileKey]*chainFile{}, backups[0].files[0]
	for _, backup := range backups {
		for _, file := range backup.files {
			key := fileKey{file.header.Segment, file.header.ID}
			if other := files[key]; other != nil {
				return fmt.Errorf("%s and %s are the same segment, expected each backup once", other.name, file.name)
			} else if file.header.Cluster != first.header.Cluster {
				return fmt.Errorf("%s and %s belong to different clusters", first.name, file.name)
			}
			files[key] = file
		}
	}
	for _, backup := range backups {
		for _, file := range backup.files {
			file.previous = files[fileKey{file.header.Segment, file.header.PreviousID}]
			if file.previous == nil && file.header.PreviousID != "" {
				return fmt.Errorf("the chain has a missing link: %s, of %s, follows a backup that is not given",
					file.name, file.header.StartedTime.Format(time.RFC3339))
			}
		}
	}
	return checkBackupOrder(backups)
}

// checkBackupOrder refuses a backup that precedes itself, as it does if two have exchanged a file.
func checkBackupOrder(backups []*backupDirectory) error {
	isOrdered := map[*backupDirectory]bool{}
	var visitBackup func(backup *backupDirectory) error
	visitBackup = func(backup *backupDirectory) error {
		if isFinished, isVisited := isOrdered[backup]; isFinished {
			return nil
		} else if isVisited {
			return fmt.Errorf("the backup %s has files of an earlier or a later one", backup.name)
		}
		isOrdered[backup] = false
		for _, file := range backup.files {
			if file.previous != nil {
				if err := visitBackup(file.previous.backup); err != nil {
					return err
				}
			}
		}
		isOrdered[backup] = true
		return nil
	}
	for _, backup := range backups {
		if err := visitBackup(backup); err != nil {
			return err
		}
	}
	return nil
}

// GetClusterID returns the ID of the cluster that was backed up.
func (c *Chain) GetClusterID() string { return c.segments[0].selected.header.Cluster }

// GetDescription identifies the records of c in a state file.
func (c *Chain) GetDescription() string {
	hash := sha256.New()
	for _, segment := range c.segments {
		_, _ = hash.Write([]byte(segment.selected.header.ID))
	}
	return fmt.Sprintf("backup %.8x", hash.Sum(nil))
}

// SelectedBackup describes the files of one directory whose state a restore yields.
type SelectedBackup struct {
	Directory string
	// LinkCount is the number of backups from a full one to this one.
	LinkCount, SegmentCount int
	// StartedTime is the earliest start of those segments, and FinishedTime their latest end.
	StartedTime, FinishedTime time.Time
}

// ListSelectedBackups has several elements if backups overlap in time, or if AsOf is within one.
func (c *Chain) ListSelectedBackups() (backups []SelectedBackup) {
	for _, segment := range c.segments {
		file := segment.selected
		index := slices.IndexFunc(backups, func(backup SelectedBackup) bool { return backup.Directory == file.backup.name })
		if index < 0 {
			index = len(backups)
			backups = append(backups, SelectedBackup{
				Directory: file.backup.name, LinkCount: len(file.listLinks()), StartedTime: file.header.StartedTime,
			})
		}
		backup := &backups[index]
		backup.SegmentCount++
		if file.header.StartedTime.Before(backup.StartedTime) {
			backup.StartedTime = file.header.StartedTime
		}
		backup.FinishedTime = getLaterTime(backup.FinishedTime, file.trailer.FinishedTime)
	}
	return backups
}
