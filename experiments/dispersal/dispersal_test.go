package dispersal

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"

	"sharevault/internal/codec"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

func requireNoError(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func getCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// runBenchmark also reports CPU time, which other load on the machine affects less.
func runBenchmark(b *testing.B, name string, benchmark func(*testing.B)) {
	b.Run(name, func(b *testing.B) {
		start := getCPUMicroseconds(b)
		benchmark(b)
		b.ReportMetric((getCPUMicroseconds(b)-start)/float64(b.N), "CPU-µs")
	})
}

func BenchmarkSchemes(b *testing.B) {
	splitWithShamir := func(path string, writeID sharing.WriteID, secret []byte) (*sharing.Split, error) {
		return sharing.SplitSecret(rand.Reader, path, writeID, secret)
	}
	for _, size := range []int{256, 4096, 65536} {
		runScheme(b, fmt.Sprint(size, "/shamir/"), size, splitWithShamir, sharing.CombineShares)
		runScheme(b, fmt.Sprint(size, "/dispersal/"), size, SplitSecret, CombineShares)
	}
}

func runScheme(b *testing.B, name string, size int, splitSecret func(string, sharing.WriteID, []byte) (*sharing.Split, error),
	combineShares func(string, sharing.WriteID, []sharing.Share) ([]byte, error),
) {
	secret := make([]byte, size)
	_, _ = rand.Read(secret)
	split, err := splitSecret("path", sharing.WriteID{}, secret)
	requireNoError(b, err)
	runBenchmark(b, name+"split", func(b *testing.B) {
		for b.Loop() {
			_, err := splitSecret("path", sharing.WriteID{}, secret)
			requireNoError(b, err)
		}
	})
	runBenchmark(b, name+"combine", func(b *testing.B) {
		var shares []sharing.Share
		for index := 8; index < 16; index++ {
			shares = append(shares, sharing.Share{Stripe: index / 4, Slot: sharing.Slot(index % 4), Data: split.Items[index/4][index%4]})
		}
		for b.Loop() {
			if actual, err := combineShares("path", sharing.WriteID{}, shares); err != nil || !bytes.Equal(actual, secret) {
				b.Fatal("combined another secret:", err)
			}
		}
	})
	item := &register.Item{Digests: split.Digests[0], Data: split.Items[0][0]}
	storage, err := store.Open(store.Options{Directory: b.TempDir()})
	requireNoError(b, err)
	defer storage.Close()
	runBenchmark(b, name+"node-put", func(b *testing.B) {
		for number := 0; b.Loop(); number++ {
			if !item.MatchesDigest() {
				b.Fatal("digest differs")
			}
			codec.UseEncoding(item, func(data []byte) { requireNoError(b, storage.Put(0, store.ID{byte(number), byte(number >> 8)}, data)) })
			if number%64 == 0 {
				requireNoError(b, storage.Sync(b.Context()))
			}
		}
		b.ReportMetric(float64(len(item.Data)), "item-B")
		b.ReportMetric(float64(storage.GetStatistics().LiveBytes)/float64(storage.Count(0)), "disk-B")
	})
	runBenchmark(b, name+"node-get", func(b *testing.B) {
		for number := 0; b.Loop(); number++ {
			_, err := storage.Get(0, store.ID{byte(number)})
			requireNoError(b, err)
		}
	})
}
