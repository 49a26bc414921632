package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/store"
)

func BenchmarkPut(b *testing.B) {
	for _, recordsPerSync := range []int{1, 16, 64, 256} {
		b.Run(fmt.Sprintf("records_per_sync=%d", recordsPerSync), func(b *testing.B) {
			s, value := openStore(b, store.Options{Directory: b.TempDir()}), makeValue(0, 370)
			for number := 1; b.Loop(); number++ {
				require.NoError(b, s.Put(0, makeID(number), value))
				if number%recordsPerSync == 0 {
					require.NoError(b, s.Sync(b.Context()))
				}
			}
		})
	}
}

func BenchmarkGet(b *testing.B) {
	const recordCount = 50_000
	for _, size := range []int{170, 370} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			s, ids := openStore(b, store.Options{Directory: b.TempDir()}), make([]store.ID, recordCount)
			for number := range ids {
				ids[number] = makeID(number)
				if require.NoError(b, s.Put(0, ids[number], makeValue(number, size))); number%1000 == 999 {
					require.NoError(b, s.Sync(b.Context()))
				}
			}
			for b.Loop() {
				if _, err := s.Get(0, ids[rand.IntN(recordCount)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkReadEach reads one in 9 records, as each owner of a repair does, in batches of 512.
func BenchmarkReadEach(b *testing.B) {
	const recordCount, stride, batchSize = 200_000, 9, 512
	s := openStore(b, store.Options{Directory: b.TempDir()})
	var ids []store.ID
	for number := range recordCount {
		require.NoError(b, s.Put(0, makeID(number), makeValue(number, 370)))
		if number%stride == 0 {
			ids = append(ids, makeID(number))
		}
		if number%10_000 == 9999 {
			require.NoError(b, s.Sync(b.Context()))
		}
	}
	checkRead := func(_ int, _ []byte, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	options := store.ReadOptions{Buffer: make([]byte, 1024)}
	for _, isBatched := range []bool{false, true} {
		b.Run(fmt.Sprintf("batched=%t", isBatched), func(b *testing.B) {
			for count := 0; count < b.N; count += batchSize {
				batch := ids[count%(len(ids)-batchSize):][:batchSize]
				if isBatched {
					s.ReadEach(0, batch, checkRead)
					continue
				}
				for index, id := range batch {
					value, err := s.Read(0, id, options)
					checkRead(index, value, err)
				}
			}
		})
	}
}
