// Command crashfs mounts IMAGE_DIRECTORY at MOUNT_POINT, with only the durability that POSIX requires.
//
// SIGUSR1 is a power loss: unsynced sectors and directory entries are discarded, all or at random, and
// later calls fail. The unmount writes the remaining state to IMAGE_DIRECTORY.
// The file IMAGE_DIRECTORY.fault holds "OPERATIONS ERRNO PROBABILITY DELAY_MILLISECONDS".
package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const sectorSize = 512

type fileState struct {
	inodeNumber             uint64
	data, durableData       []byte
	dirtySectors            map[int]bool
	entries, durableEntries map[string]*fileState
}

type faultSetting struct {
	operations        string
	errno             int
	probability       float64
	delayMilliseconds int
}

type fileNode struct {
	fs.Inode
	*fileState
}

var (
	mutex                                 sync.Mutex
	isPoweredOff                          bool
	fault                                 atomic.Pointer[faultSetting]
	inodeCount                            atomic.Uint64
	droppedSectorCount, droppedEntryCount int
	// ignoresSync is the negative control: with it, the test must fail.
	ignoresSync = os.Getenv("IGNORE_SYNC") == "1"
)

func newFileState(isDirectory bool) *fileState {
	state := &fileState{inodeNumber: inodeCount.Add(1), dirtySectors: map[int]bool{}}
	if isDirectory {
		state.entries, state.durableEntries = map[string]*fileState{}, map[string]*fileState{}
	}
	return state
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func loadImage(path string, isDirectory bool) *fileState {
	state := newFileState(isDirectory)
	if !isDirectory {
		data, err := os.ReadFile(path)
		checkError(err)
		state.data, state.durableData = data, slices.Clone(data)
		return state
	}
	entries, err := os.ReadDir(path)
	checkError(err)
	for _, entry := range entries {
		state.entries[entry.Name()] = loadImage(path+"/"+entry.Name(), entry.IsDir())
	}
	state.durableEntries = maps.Clone(state.entries)
	return state
}

func resizeData(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

// persistChanges makes each unsynced change durable with the given probability.
func (s *fileState) persistChanges(probability float64) {
	names := map[string]*fileState{}
	maps.Copy(names, s.entries)
	maps.Copy(names, s.durableEntries)
	for name := range names {
		switch {
		case s.entries[name] == s.durableEntries[name]:
		case rand.Float64() >= probability:
			droppedEntryCount++
		case s.entries[name] == nil:
			delete(s.durableEntries, name)
		default:
			s.durableEntries[name] = s.entries[name]
		}
	}
	if rand.Float64() < probability {
		s.durableData = resizeData(s.durableData, len(s.data))
	}
	for sector := range s.dirtySectors {
		if start := sector * sectorSize; rand.Float64() >= probability {
			droppedSectorCount++
		} else if start < min(len(s.data), len(s.durableData)) {
			copy(s.durableData[start:], s.data[start:min(start+sectorSize, len(s.data))])
		}
	}
	s.dirtySectors = map[int]bool{}
}

func (s *fileState) saveImage(path string, probability float64) {
	s.persistChanges(probability)
	if s.entries == nil {
		checkError(os.WriteFile(path, s.durableData, 0o600))
		return
	}
	checkError(os.Mkdir(path, 0o700))
	for name, child := range s.durableEntries {
		child.saveImage(path+"/"+name, probability)
	}
}

func runOperation(name string, operation func() syscall.Errno) syscall.Errno {
	if setting := fault.Load(); strings.Contains(setting.operations, name) && rand.Float64() < setting.probability {
		for remaining := setting.delayMilliseconds; remaining > 0 && *fault.Load() == *setting; remaining -= 50 {
			time.Sleep(50 * time.Millisecond)
		}
		if setting.errno != 0 {
			return syscall.Errno(setting.errno)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	if isPoweredOff {
		return syscall.EIO
	}
	return operation()
}

func (s *fileState) getType() uint32 {
	if s.entries != nil {
		return syscall.S_IFDIR
	}
	return syscall.S_IFREG
}

func (s *fileState) fillAttributes(out *fuse.Attr) {
	out.Mode, out.Size, out.Nlink, out.Ino = s.getType()|0o600, uint64(len(s.data)), 1, s.inodeNumber
	if out.Mtime = uint64(time.Now().Unix()); s.entries != nil {
		out.Mode |= 0o100
	}
}

func (n *fileNode) newChild(ctx context.Context, state *fileState, out *fuse.EntryOut) *fs.Inode {
	state.fillAttributes(&out.Attr)
	return n.NewInode(ctx, &fileNode{fileState: state}, fs.StableAttr{Mode: state.getType(), Ino: state.inodeNumber})
}

func (n *fileNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	mutex.Lock()
	defer mutex.Unlock()
	if n.entries[name] == nil {
		return nil, syscall.ENOENT
	}
	return n.newChild(ctx, n.entries[name], out), 0
}

func (n *fileNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	mutex.Lock()
	defer mutex.Unlock()
	n.fillAttributes(&out.Attr)
	return 0
}

func (s *fileState) markDirty(start, end int) {
	for sector := start / sectorSize; sector*sectorSize < end; sector++ {
		s.dirtySectors[sector] = true
	}
}

func (n *fileNode) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	return runOperation("truncate", func() syscall.Errno {
		if size, hasSize := in.GetSize(); hasSize {
			n.markDirty(int(size), len(n.data))
			n.data = resizeData(n.data, int(size))
		}
		n.fillAttributes(&out.Attr)
		return 0
	})
}

type directoryHandle struct {
	node    *fileNode
	entries []fuse.DirEntry
	index   int
}

func (n *fileNode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return &directoryHandle{node: n}, 0, 0
}

func (h *directoryHandle) Seekdir(_ context.Context, offset uint64) syscall.Errno {
	h.index = int(offset)
	return 0
}

func (h *directoryHandle) Readdirent(context.Context) (entry *fuse.DirEntry, errno syscall.Errno) {
	if h.index == 0 {
		errno = runOperation("list", func() syscall.Errno {
			h.entries = nil
			for name, child := range h.node.entries {
				h.entries = append(h.entries, fuse.DirEntry{Name: name, Mode: child.getType(), Ino: child.inodeNumber, Off: uint64(len(h.entries) + 1)})
			}
			return 0
		})
	}
	if errno == 0 && h.index < len(h.entries) {
		entry = &h.entries[h.index]
		h.index++
	}
	return entry, errno
}

func (h *directoryHandle) Fsyncdir(ctx context.Context, flags uint32) syscall.Errno {
	return h.node.Fsync(ctx, nil, flags)
}

// Fsync discards the dirty sectors after an EIO, like Linux after it has evicted their pages.
func (n *fileNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	time.Sleep(rand.N(6 * time.Millisecond))
	errno := runOperation("sync", func() syscall.Errno {
		if !ignoresSync {
			n.persistChanges(1)
		}
		return 0
	})
	mutex.Lock()
	defer mutex.Unlock()
	if errno == syscall.EIO && !isPoweredOff {
		clear(n.dirtySectors)
		n.data = resizeData(slices.Clone(n.durableData), len(n.data))
	}
	return errno
}

func (n *fileNode) addEntry(ctx context.Context, name string, state *fileState, out *fuse.EntryOut) (child *fs.Inode, errno syscall.Errno) {
	errno = runOperation("create", func() syscall.Errno {
		if n.entries[name] != nil {
			return syscall.EEXIST
		}
		n.entries[name], child = state, n.newChild(ctx, state, out)
		return 0
	})
	return child, errno
}

func (n *fileNode) Create(ctx context.Context, name string, _, _ uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, errno := n.addEntry(ctx, name, newFileState(false), out)
	return child, nil, fuse.FOPEN_DIRECT_IO, errno
}

func (n *fileNode) Mkdir(ctx context.Context, name string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, newFileState(true), out)
}

func (n *fileNode) Link(ctx context.Context, target fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, target.(*fileNode).fileState, out)
}

func (n *fileNode) Unlink(_ context.Context, name string) syscall.Errno {
	return runOperation("unlink", func() syscall.Errno {
		if child := n.entries[name]; child == nil {
			return syscall.ENOENT
		} else if len(child.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		delete(n.entries, name)
		return 0
	})
}

func (n *fileNode) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *fileNode) Rename(_ context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	return runOperation("rename", func() syscall.Errno {
		if flags != 0 {
			return syscall.EINVAL
		}
		child := n.entries[name]
		delete(n.entries, name)
		parent.(*fileNode).entries[newName] = child
		return 0
	})
}

func (n *fileNode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (n *fileNode) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	count := 0
	errno := runOperation("read", func() syscall.Errno {
		count = copy(buffer, n.data[min(int(offset), len(n.data)):])
		return 0
	})
	return fuse.ReadResultData(buffer[:count]), errno
}

func (n *fileNode) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (count uint32, errno syscall.Errno) {
	errno = runOperation("write", func() syscall.Errno {
		n.data = resizeData(n.data, max(len(n.data), int(offset)+len(data)))
		count = uint32(copy(n.data[offset:], data))
		n.markDirty(int(offset), int(offset)+len(data))
		return 0
	})
	return count, errno
}

func (n *fileNode) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	return runOperation("allocate", func() syscall.Errno {
		if mode > 1 {
			return syscall.EOPNOTSUPP
		} else if mode == 0 {
			n.data = resizeData(n.data, max(len(n.data), int(offset+size)))
		}
		return 0
	})
}

func (n *fileNode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	*out = fuse.StatfsOut{Bsize: 4096, Frsize: 4096, Blocks: 1 << 22, Bfree: 1 << 21, Bavail: 1 << 21, NameLen: 255}
	return 0
}

func main() {
	imageDirectory, mountPoint := os.Args[1], os.Args[2]
	root := loadImage(imageDirectory, true)
	fault.Store(&faultSetting{})
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		<-signals
		mutex.Lock()
		defer mutex.Unlock()
		isPoweredOff = true
	}()
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			var setting faultSetting
			text, _ := os.ReadFile(imageDirectory + ".fault")
			fmt.Sscan(string(text), &setting.operations, &setting.errno, &setting.probability, &setting.delayMilliseconds)
			fault.Store(&setting)
		}
	}()
	server, err := fs.Mount(mountPoint, &fileNode{fileState: root}, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, FsName: "crashfs", DisableXAttrs: true, DisableReadDirPlus: true}})
	checkError(err)
	fmt.Println("mounted")
	server.Wait()
	mutex.Lock()
	probability := 1.0
	if isPoweredOff {
		probability = []float64{0, 0, 0.5, 0.9}[rand.IntN(4)]
	}
	checkError(os.RemoveAll(imageDirectory))
	root.saveImage(imageDirectory, probability)
	log.Printf("dropped %d sectors and %d directory entries", droppedSectorCount, droppedEntryCount)
}
