package replica

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestReadCacheEvictsAndZeroesEntries(t *testing.T) {
	const keyCount, contentByte = 100_000, 0xff
	random, cache := rand.New(rand.NewPCG(1, 1)), new(readCache)
	keys := make([]placement.KeyID, keyCount)
	for index := range keys {
		binary.LittleEndian.PutUint64(keys[index][:], uint64(index)<<8)
		binary.LittleEndian.PutUint64(keys[index][8:], random.Uint64()&0x7f7f7f7f7f7f7f7f)
	}
	getContent := func(index int) []byte { return bytes.Repeat([]byte{contentByte}, 16+index%400) }
	hitCount := 0
	for range 3 * keyCount {
		index := random.IntN(keyCount)
		if content := cache.copyContent(nil, keys[index]); content == nil {
			cache.addEntry(keys[index], getContent(index))
		} else if hitCount++; !bytes.Equal(content, getContent(index)) {
			t.Fatalf("key %d has the content of another", index)
		}
	}
	require.Greater(t, hitCount, keyCount/2)
	for _, key := range keys {
		cache.removeEntry(key)
	}
	for _, chunk := range cache.chunks {
		require.False(t, bytes.Contains(chunk[:cacheChunkSize], getContent(0)))
	}
}
