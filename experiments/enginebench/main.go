// Command enginebench compares the log with Pebble behind replica.Storage. Each
// phase is one process. See journal/storage.md.
//
//	enginebench log|pebble|pebble-blobs DIRECTORY write|open|erase|fill COUNT
package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sharevault/internal/heap"
	"sharevault/internal/replica"
	"sharevault/internal/store"
)

type engine interface {
	replica.Storage
	io.Closer
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func makeID(number, version int) store.ID {
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, uint64(number)<<16|uint64(version)))
	return store.ID(digest[:])
}

func readCounter(file, name string) (value float64) {
	_, field, _ := strings.Cut(string(requireValue(os.ReadFile(file))), name+":")
	requireValue(fmt.Sscan(field, &value))
	return value
}

func getCPUSeconds() float64 {
	var usage unix.Rusage
	requireNoError(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func measurePhase(name string, count int, runPhase func()) {
	start, cpuSeconds, writtenBytes := time.Now(), getCPUSeconds(), readCounter("/proc/self/io", "wchar")
	runPhase()
	var diskBytes int64
	for _, entry := range requireValue(os.ReadDir(os.Args[2])) {
		if information, err := entry.Info(); err == nil {
			diskBytes += information.Size()
		}
	}
	fmt.Printf("%s %s: %.1f s, %.1f CPU-µs and %.0f written bytes per operation, %.2f GB stored, peak RSS %.0f MiB\n", os.Args[1], name,
		time.Since(start).Seconds(), (getCPUSeconds()-cpuSeconds)*1e6/float64(count), (readCounter("/proc/self/io", "wchar")-writtenBytes)/float64(count),
		float64(diskBytes)/1e9, readCounter("/proc/self/status", "VmHWM")/1024)
}

func waitUntilDurable(storage engine) {
	durable := make(chan struct{})
	storage.OnDurable(func() { close(durable) })
	<-durable
}

func writeSecrets(storage engine, count int) {
	versions, record, item := make([]uint8, count), make([]byte, 150), make([]byte, 1770)
	writeSecret := func(number int) {
		key, version := makeID(number, 0), int(versions[number])
		versions[number]++
		_, _ = storage.Get(0, key) // The first version has no record.
		for range 3 {
			requireNoError(storage.Put(0, key, record))
		}
		if id := makeID(number, version+1); number%10 < 7 {
			storage.Has(1, id)
			requireNoError(storage.Put(7, id, record[:80]))
			requireNoError(storage.Put(1, id, item))
			requireNoError(storage.Delete(7, id))
			if version > 0 {
				requireNoError(storage.Delete(1, makeID(number, version)))
			}
		}
		if rand.IntN(256) == 0 {
			waitUntilDurable(storage)
		}
	}
	repeatCall := func(name string, call func(int)) {
		measurePhase(name, count, func() {
			for number := range count {
				call(number)
			}
		})
	}
	repeatCall("insert", writeSecret)
	repeatCall("overwrite", func(int) { writeSecret(rand.IntN(count)) })
	repeatCall("read", func(int) {
		number := rand.IntN(count/10)*10 + rand.IntN(4)
		requireValue(storage.Get(0, makeID(number, 0)))
		requireValue(storage.Get(1, makeID(number, int(versions[number]))))
	})
}

func main() {
	heap.SetGrowth(heap.NodeGrowthPercent, heap.MinNodeGrowthBytes)
	name, directory, phase, count := os.Args[1], os.Args[2], os.Args[3], requireValue(strconv.Atoi(os.Args[4]))
	requireNoError(os.MkdirAll(directory, 0o700))
	for _, path := range requireValue(filepath.Glob(filepath.Join(directory, "*"))) {
		file := requireValue(os.Open(path))
		requireNoError(file.Sync())
		requireNoError(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireNoError(file.Close())
	}
	var storage engine
	options := store.Options{Directory: directory}
	if phase == "erase" {
		options.ErasureDelay = time.Nanosecond
	}
	measurePhase("open", count, func() {
		if name == "log" {
			storage = requireValue(store.Open(options))
		} else {
			storage = openPebble(directory, name == "pebble-blobs")
		}
	})
	switch phase {
	case "write":
		writeSecrets(storage, count)
	case "open":
		measurePhase("record scan", count, func() {
			var visitedCount atomic.Int64
			requireNoError(storage.VisitValues(context.Background(), 0, 4, func(_ store.ID, _ []byte, err error) error {
				visitedCount.Add(1)
				return err
			}))
			if int(visitedCount.Load()) != count {
				panic(fmt.Sprintf("visited %d records, expected %d", visitedCount.Load(), count))
			}
		})
	case "erase":
		measurePhase("erase", count, func() {
			if log, isLog := storage.(*store.Store); isLog {
				for statistics := log.GetStatistics(); statistics.DiskBytes > statistics.LiveBytes*1015/1000; statistics = log.GetStatistics() {
					time.Sleep(100 * time.Millisecond)
				}
			} else {
				requireNoError(storage.(*pebbleStore).eraseObsoleteValues())
			}
		})
	case "fill":
		// The memory of both engines depends on the number of records, and little on their size.
		measurePhase("fill", count, func() {
			for number := range count {
				if requireNoError(storage.Put(0, makeID(number, 0), nil)); number%16384 == 0 {
					waitUntilDurable(storage)
				}
			}
		})
	}
	requireNoError(storage.Close())
}
