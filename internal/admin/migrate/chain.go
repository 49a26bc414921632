package migrate

import (
	"bytes"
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
	"sync"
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
	// AsOf, unless it is zero, excludes the backups that finished after it.
	AsOf time.Time
	// RestoresDestroyed includes the secrets that a later backup shows as destroyed.
	RestoresDestroyed bool
}

// Backup is one directory.
type Backup struct {
	Directory string
	// StartedTime is the earliest start of a segment, and FinishedTime the latest end.
	StartedTime, FinishedTime time.Time
	// files has an element for each segment of the shard.
	files []*chainFile
}

type chainFile struct {
	segmentFile
	backup *Backup
	// previous is nil in a full backup.
	previous *chainFile
}

// Chain is a set of backups of one cluster, in which every file is authentic and has its predecessor.
type Chain struct {
	options ChainOptions
	// Restored is the backup whose state ReadRecords returns.
	Restored *Backup
	// destructions holds what any of the backups shows as destroyed. Versions order the states of a path without a clock.
	destructions map[pathDigest]destruction
	mutex        sync.Mutex
}

// OpenChain reads every backup in directories to its end. Each is a backup, or holds backups.
func OpenChain(ctx context.Context, directories []string, options ChainOptions) (*Chain, error) {
	segments, err := listSegments(options.Shard)
	if err != nil {
		return nil, err
	}
	backups, err := findBackups(directories, segments)
	if err != nil {
		return nil, err
	}
	chain := &Chain{options: options, destructions: map[pathDigest]destruction{}}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, backup := range backups {
		for index, file := range backup.files {
			readers.Go(func() error { return chain.verifyFile(ctx, file, segments[index]) })
		}
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	if err := linkFiles(backups); err != nil {
		return nil, err
	}
	chain.Restored, err = selectBackup(backups, options.AsOf)
	return chain, err
}

// findBackups refuses a backup that lacks the file of one of segments.
func findBackups(directories []string, segments []int) (backups []*Backup, err error) {
	isListed := map[string]bool{}
	for _, argument := range directories {
		found, err := listBackupDirectories(argument, false)
		if err != nil {
			return nil, err
		} else if len(found) == 0 {
			return nil, fmt.Errorf("%s is no backup directory, and holds none", argument)
		}
		for _, directory := range found {
			// A link such as "latest" names a backup a second time.
			resolved, err := filepath.EvalSymlinks(directory)
			if err == nil {
				resolved, err = filepath.Abs(resolved)
			}
			if err != nil {
				return nil, err
			} else if !isListed[resolved] {
				isListed[resolved], backups = true, append(backups, &Backup{Directory: directory})
			}
		}
	}
	for _, backup := range backups {
		for _, segment := range segments {
			name := getSegmentFile(backup.Directory, segment, segmentSuffix)
			if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
				return nil, fmt.Errorf("the backup %s is incomplete, because %s is missing; finish its export, "+
					"or leave it and its successors out", backup.Directory, filepath.Base(name))
			}
			backup.files = append(backup.files, &chainFile{segmentFile: segmentFile{name: name}, backup: backup})
		}
	}
	return backups, nil
}

// listBackupDirectories returns directory if it has a file of a segment, and otherwise those below it that do.
// It follows no link below directory any further than to a backup.
func listBackupDirectories(directory string, isLink bool) (found []string, err error) {
	entries, err := os.ReadDir(directory)
	switch {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(entries, isSegmentEntry):
		return []string{directory}, nil
	case isLink:
		return nil, nil
	}
	for _, entry := range entries {
		name := filepath.Join(directory, entry.Name())
		if information, err := os.Stat(name); err != nil {
			return nil, err
		} else if !information.IsDir() || entry.Name() == "lost+found" {
			continue
		}
		below, err := listBackupDirectories(name, !entry.IsDir())
		if err != nil {
			return nil, err
		}
		found = append(found, below...)
	}
	return found, nil
}

func isSegmentEntry(entry fs.DirEntry) bool {
	isSegment, _ := filepath.Match("[0-9][0-9]"+segmentSuffix, entry.Name())
	isIndex, _ := filepath.Match("[0-9][0-9]"+indexSuffix, entry.Name())
	return isSegment || isIndex
}

func (c *Chain) verifyFile(ctx context.Context, file *chainFile, segment int) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	file.segmentFile, err = readSegment(file.name, segment, c.options.Identities, func(line []byte) error {
		// The search saves decoding the other records.
		if c.options.RestoresDestroyed || !bytes.Contains(line, []byte(`,"destroyed_version":`)) {
			return context.Cause(ctx)
		}
		record, err := parseBackupRecord(line)
		clear(record.Value)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		digest := hashPath(record.Path)
		c.destructions[digest] = c.destructions[digest].addDestruction(record.destruction)
		return err
	})
	return err
}

func parseBackupRecord(line []byte) (record backupRecord, err error) {
	if json.Unmarshal(line, &record) != nil {
		return record, errors.New("the segment is damaged: a line is no record") // The decoder's message quotes the input.
	}
	return record, nil
}

// linkFiles sets the predecessor of each file, and the times of each backup.
func linkFiles(backups []*Backup) error {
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
		backup.StartedTime = slices.MinFunc(backup.files, func(a, b *chainFile) int {
			return a.header.StartedTime.Compare(b.header.StartedTime)
		}).header.StartedTime
		backup.FinishedTime = slices.MaxFunc(backup.files, func(a, b *chainFile) int {
			return a.trailer.FinishedTime.Compare(b.trailer.FinishedTime)
		}).trailer.FinishedTime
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
func checkBackupOrder(backups []*Backup) error {
	isOrdered := map[*Backup]bool{}
	var visitBackup func(backup *Backup) error
	visitBackup = func(backup *Backup) error {
		if isFinished, isVisited := isOrdered[backup]; isFinished {
			return nil
		} else if isVisited {
			return fmt.Errorf("the backup %s has files of an earlier or a later one", backup.Directory)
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

// selectBackup returns the latest backup that finished by asOf. Within a chain, its links decide
// which is the latest, so a clock that was set back hides no increment.
func selectBackup(backups []*Backup, asOf time.Time) (*Backup, error) {
	compareTimes := func(a, b *Backup) int { return a.FinishedTime.Compare(b.FinishedTime) }
	candidates := slices.DeleteFunc(slices.Clone(backups), func(backup *Backup) bool {
		return !asOf.IsZero() && backup.FinishedTime.After(asOf)
	})
	if len(candidates) == 0 {
		return nil, fmt.Errorf("--as-of %s precedes %s, at which the earliest backup finished",
			asOf.Format(time.RFC3339Nano), slices.MinFunc(backups, compareTimes).FinishedTime.Format(time.RFC3339Nano))
	}
	hasSuccessor := map[*Backup]bool{}
	for _, backup := range candidates {
		for file := backup.files[0].previous; file != nil && !hasSuccessor[file.backup]; file = file.previous {
			hasSuccessor[file.backup] = true
		}
	}
	candidates = slices.DeleteFunc(candidates, func(backup *Backup) bool { return hasSuccessor[backup] })
	return slices.MaxFunc(candidates, compareTimes), nil
}

// GetClusterID returns the ID of the cluster that was backed up.
func (c *Chain) GetClusterID() string { return c.Restored.files[0].header.Cluster }

// GetDescription identifies the records of c in a state file.
func (c *Chain) GetDescription() string {
	hash := sha256.New()
	for _, file := range c.Restored.files {
		_, _ = hash.Write([]byte(file.header.ID))
	}
	return fmt.Sprintf("backup %.8x", hash.Sum(nil))
}

// CountLinks returns the number of backups from a full one to c.Restored.
func (c *Chain) CountLinks() (linkCount int) {
	for file := c.Restored.files[0]; file != nil; file = file.previous {
		linkCount++
	}
	return linkCount
}
