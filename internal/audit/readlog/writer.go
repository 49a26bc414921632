package readlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// By default, a read log takes at most 1/defaultSizeDivisor of its file system.
	defaultSizeDivisor = 20
	// The read log yields at twice the reserve at which a collector defers the logs that it receives.
	maxLowSpace     = 4 << 30
	lowSpaceDivisor = 4
	// maxFileCount files share the size limit.
	maxFileCount = 256
)

// Writer appends to the read log in one directory. Its methods must not run concurrently.
type Writer struct {
	Directory string
	// MaxSize bounds all files together. 0 selects 5% of the file system.
	MaxSize int64

	// getSpace replaces [diskio.GetSpace] in tests.
	getSpace func(path string) (availableBytes, totalBytes int64, err error)
	// activePath is the file to which this process appends, or "". The file of another life may have a torn end.
	activePath string
}

type fileList struct {
	// paths is ordered by age.
	paths      []string
	sizes      map[string]int64
	totalSize  int64
	lastNumber int64
}

func (w *Writer) listFiles() (list fileList, err error) {
	entries, err := os.ReadDir(w.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return list, nil
	}
	list.sizes = map[string]int64{}
	for _, entry := range entries {
		match := fileNamePattern.FindStringSubmatch(entry.Name())
		if info, err := entry.Info(); err == nil && match != nil {
			path := filepath.Join(w.Directory, entry.Name())
			list.paths, list.sizes[path] = append(list.paths, path), info.Size()
			list.totalSize += info.Size()
			list.lastNumber, _ = strconv.ParseInt(match[1], 10, 64) // 10 digits always fit.
		}
	}
	return list, err
}

func (w *Writer) measureSpace() (maxSize int64, isLow bool, err error) {
	getSpace := w.getSpace
	if getSpace == nil {
		getSpace = diskio.GetSpace
	}
	availableBytes, totalBytes, err := getSpace(filepath.Dir(w.Directory))
	isLow = availableBytes < min(maxLowSpace, totalBytes/lowSpaceDivisor)
	return cmp.Or(w.MaxSize, totalBytes/defaultSizeDivisor), isLow, err
}

// RemoveOldestFiles applies the size limit. It also frees a file system that is nearly full, because the
// cluster's writes eventually stop while no collector takes its logs.
func (w *Writer) RemoveOldestFiles() error {
	list, err := w.listFiles()
	for _, path := range list.paths {
		maxSize, isLow, err := w.measureSpace()
		if err != nil || !isLow && list.totalSize <= maxSize {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
		list.totalSize -= list.sizes[path]
	}
	return err
}

// AddSegments makes the extracts of the segments among files durable. After an error, the read log lacks some of
// them, which a query reports as a gap.
func (w *Writer) AddSegments(ctx context.Context, files []string) error {
	if len(files) == 0 {
		return nil
	}
	maxSize, isLow, err := w.measureSpace()
	if err != nil || isLow {
		return cmp.Or(err, errors.New("the disk is nearly full"))
	}
	output := &fileAppender{writer: w, maxFileSize: maxSize / maxFileCount}
	var extractions errgroup.Group
	extractions.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		if segment, isSegment := msglog.ParseSegmentName(file); isSegment && ctx.Err() == nil {
			extractions.Go(func() error {
				extract, err := ExtractSegment(segment)
				if extract == nil {
					return err
				}
				return output.appendFrame(encodeFrame(extract))
			})
		}
	}
	return errors.Join(extractions.Wait(), output.closeFile(), ctx.Err())
}

// fileAppender is the output of one call of [Writer.AddSegments].
type fileAppender struct {
	writer      *Writer
	maxFileSize int64

	mutex    sync.Mutex
	file     *os.File
	fileSize int64
}

func (a *fileAppender) appendFrame(frame []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.file == nil {
		if err := a.openFile(); err != nil {
			return err
		}
	}
	_, err := a.file.Write(frame)
	if a.fileSize += int64(len(frame)); err != nil || a.fileSize >= a.maxFileSize {
		a.writer.activePath = ""
		return errors.Join(err, a.closeFile())
	}
	return nil
}

func (a *fileAppender) openFile() error {
	w := a.writer
	list, err := w.listFiles()
	if err != nil {
		return err
	}
	var isActive bool
	if a.fileSize, isActive = list.sizes[w.activePath]; !isActive {
		if err := msglog.CreateDirectory(w.Directory); err != nil {
			return err
		}
		w.activePath = filepath.Join(w.Directory, fmt.Sprintf(fileNameFormat, list.lastNumber+1))
	}
	if a.file, err = os.OpenFile(w.activePath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil || isActive {
		return err
	}
	return atomicfile.SyncDirectory(w.Directory)
}

func (a *fileAppender) closeFile() error {
	if a.file == nil {
		return nil
	}
	err := errors.Join(a.file.Sync(), a.file.Close())
	if a.file = nil; err != nil {
		a.writer.activePath = ""
	}
	return err
}
