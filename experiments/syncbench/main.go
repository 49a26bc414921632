// Command syncbench measures the ways to make a small append durable when many
// single-threaded processes share one disk. See journal/fsync.md.
//
//	syncbench DIRECTORY METHOD PROCESS_COUNT SYNCS_PER_SECOND BYTES
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const duration = 2 * time.Second

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type controlBlock struct {
	data                    uint64
	key, writeFlags         uint32
	opcode, priority        uint16
	descriptor              uint32
	buffer, size, offset, _ uint64
	flags, resultDescriptor uint32
}

func runChild(method string, rate, size int) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 500000, 0, 0, 0)
	path := filepath.Join(os.Args[1], strconv.Itoa(os.Getpid()))
	defer os.Remove(path)
	file := requireValue(os.Create(path))
	buffer := requireValue(unix.Mmap(-1, 0, 512<<10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	chunkSize := len(buffer)
	if strings.Contains(method, "small") {
		chunkSize = 16 << 10
	}
	for offset := 0; offset < (rate*3+1)*size && !strings.Contains(method, "grow"); offset += chunkSize {
		requireValue(file.WriteAt(buffer[:chunkSize], int64(offset)))
	}
	_ = file.Sync()
	isDirect := strings.Contains(method, "direct")
	if isDirect {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		file = requireValue(os.OpenFile(path, os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0))
	}
	descriptor := int(file.Fd())
	var context uintptr
	syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0)
	eventDescriptor := requireValue(unix.Eventfd(0, unix.EFD_NONBLOCK))
	events := requireValue(os.NewFile(uintptr(eventDescriptor), "").SyscallConn())
	block := new(controlBlock)
	start := time.Unix(0, requireValue(strconv.ParseInt(os.Getenv("START"), 10, 64)))
	time.Sleep(time.Until(start))
	var before, after unix.Rusage
	_ = unix.Getrusage(0, &before)
	var output []string
	interval := time.Second / time.Duration(rate)
	for offset, due := 0, start.Add(rand.N(interval)); time.Since(start) < duration; offset, due = offset+size, due.Add(interval) {
		time.Sleep(time.Until(due))
		startedAt := time.Now()
		switch {
		case method == "none":
		case strings.Contains(method, "aio"):
			*block = controlBlock{opcode: 3, descriptor: uint32(descriptor), flags: 1, resultDescriptor: uint32(eventDescriptor)}
			if isDirect {
				block.opcode, block.buffer, block.size, block.offset = 1, uint64(uintptr(unsafe.Pointer(&buffer[0]))), uint64(size), uint64(offset)
			} else if strings.Contains(method, "pwrite") {
				requireValue(unix.Pwrite(descriptor, buffer[:size], int64(offset)))
			} else {
				syscall.RawSyscall6(unix.SYS_PWRITE64, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(size), uintptr(offset), 0, 0)
			}
			isSubmitted := false
			_ = events.Read(func(uintptr) bool {
				if !isSubmitted {
					if _, _, errno := syscall.RawSyscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
						panic(errno)
					}
					isSubmitted = true
					return false
				}
				var event [4]int64
				count, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
				if event[2] < 0 {
					panic(event[2])
				}
				return count == 1
			})
		default:
			requireValue(unix.Pwrite(descriptor, buffer[:size], int64(offset)))
			if !isDirect {
				requireValue(0, unix.Fdatasync(descriptor))
			}
		}
		output = append(output, strconv.Itoa(int(time.Since(startedAt).Microseconds())))
	}
	_ = unix.Getrusage(0, &after)
	time.Sleep(300 * time.Millisecond)
	fmt.Println((after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1000, strings.Join(output, " "))
}

// getWorkerMicroseconds returns the CPU time of the kernel's worker threads.
func getWorkerMicroseconds() (total int) {
	for _, path := range requireValue(filepath.Glob("/proc/[0-9]*/comm")) {
		if name, _ := os.ReadFile(path); strings.HasPrefix(string(name), "kworker") {
			statistics, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "schedstat"))
			var nanoseconds int
			_, _ = fmt.Sscan(string(statistics), &nanoseconds)
			total += nanoseconds / 1000
		}
	}
	return total
}

func main() {
	if os.Getenv("START") != "" {
		runChild(os.Args[2], requireValue(strconv.Atoi(os.Args[4])), requireValue(strconv.Atoi(os.Args[5])))
		return
	}
	start := time.Now().Add(2500 * time.Millisecond)
	outputs := make([][]byte, requireValue(strconv.Atoi(os.Args[3])))
	var children sync.WaitGroup
	for i := range outputs {
		children.Go(func() {
			command := exec.Command(os.Args[0], os.Args[1:]...)
			command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1", fmt.Sprint("START=", start.UnixNano())), os.Stderr
			outputs[i] = requireValue(command.Output())
		})
	}
	time.Sleep(time.Until(start))
	workerTime := -getWorkerMicroseconds()
	time.Sleep(time.Until(start.Add(duration)))
	workerTime += getWorkerMicroseconds()
	children.Wait()
	var processTime int
	var latencies []int
	for _, output := range outputs {
		fields := strings.Fields(string(output))
		processTime += requireValue(strconv.Atoi(fields[0]))
		for _, field := range fields[1:] {
			latencies = append(latencies, requireValue(strconv.Atoi(field)))
		}
	}
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%-12s %6d syncs/s, CPU-µs %4d + %4d in kernel workers, p50 %5d µs, p99 %5d µs\n",
		os.Args[2], count/int(duration.Seconds()), processTime/count, workerTime/count, latencies[count/2], latencies[count*99/100])
}
