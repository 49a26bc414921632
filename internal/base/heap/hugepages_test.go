package heap

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyTheProgramAndAnonymousMemoryAreCollapsed(t *testing.T) {
	const table = `00400000-00402000 r--p 00000000 fe:00 17   /opt/a b/sharevault
00402000-01563000 r-xp 00002000 fe:00 17   /opt/a b/sharevault
02800000-02c00000 rw-p 0241e000 fe:00 17   /opt/a b/sharevault
10000000-10400000 ---p 00000000 00:00 0
10400000-10900000 rw-p 00000000 00:00 0    [anon: Go: heap]
20000000-20400000 r--s 00000000 fe:00 18   /var/lib/segment
30000000-30400000 rw-p 00000000 00:00 0
`
	expected := []mapping{{0x600000, 0x1400000}, {0x10400000, 0x10800000}, {0x30000000, 0x30400000}}
	require.Equal(t, expected, parseMappings(table, "/opt/a b/sharevault"))
}

func TestCollapseKeepsContentAndLeavesSparsePagesUnallocated(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	offset := -uintptr(unsafe.Pointer(&memory[0])) % hugePageSize
	dense, sparse := memory[offset:][:hugePageSize], memory[offset+hugePageSize:][:hugePageSize]
	for index := range dense {
		dense[index] = byte(index)
	}
	sparse[0] = 1
	// A system that always uses huge pages has allocated all of sparse.
	require.NoError(t, unix.Madvise(sparse[os.Getpagesize():], unix.MADV_DONTNEED))

	start := uintptr(unsafe.Pointer(&dense[0]))
	runs := collapseTimes{}.selectRuns(mapping{start, start + 2*hugePageSize}.listDensePages(), time.Now())
	require.Equal(t, []mapping{{start, start + hugePageSize}}, runs)
	runs[0].collapsePages()
	var residency byte
	lastPage := start + 2*hugePageSize - uintptr(os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, lastPage, 1, uintptr(unsafe.Pointer(&residency)))
	require.Zero(t, errno)
	require.Zero(t, residency&1)
	require.Equal(t, []byte{0, 255, 1}, []byte{dense[0], dense[hugePageSize-1], sparse[0]})
}

func TestAdjacentPagesShareACollapseThatIsNotSoonRepeated(t *testing.T) {
	const size = hugePageSize
	times, now := collapseTimes{}, time.Now()
	require.Equal(t, []mapping{{size, 3 * size}, {4 * size, 5 * size}},
		times.selectRuns([]uintptr{size, 2 * size, 4 * size}, now))
	pages := []uintptr{size, 2 * size, 3 * size, 4 * size}
	require.Equal(t, []mapping{{3 * size, 4 * size}}, times.selectRuns(pages, now.Add(collapseInterval)))
	require.Empty(t, times.selectRuns(pages, now.Add(2*collapseInterval)))
	require.Equal(t, []mapping{{size, 5 * size}}, times.selectRuns(pages, now.Add(2*collapseMemoryTime)))
}
