package replica

import (
	"encoding/binary"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// The read cache is a ring of 16 MiB, which holds about 30,000 compact shares. See journal/node-cpu.md.
const (
	cacheChunkSize  = 64 << 10
	cacheChunkCount = 256
	cacheSetCount   = 1 << 13
	// cacheWayCount slots fill one CPU cache line.
	cacheWayCount = 8
	// An entry is its key, the size of its content and the encoded [settledRead].
	cacheHeaderSize = len(placement.KeyID{}) + 2
	// maxCachedShareSize lets every entry fit into [ItemBufferSize].
	maxCachedShareSize = ItemBufferSize - 512
)

// settledRead is what a plain read returns of a key whose record is settled.
type settledRead struct {
	record   *register.Record
	hasShare bool
	share    register.Share
	digest   sharing.Digest
}

// Code implements [codec.Message].
func (s *settledRead) Code(c *codec.Codec) {
	s.record.Committed.Ballot.Code(c)
	s.record.Committed.State.Value.Code(c)
	if c.Bool(&s.hasShare); s.hasShare {
		s.share.Code(c)
		c.Array(s.digest[:])
	}
}

// readCache saves a repeated read its two store reads. It has no pointers for the garbage
// collector to follow, and zeroes each entry that it drops.
//
// Invariant: an entry equals what the store would return. Each change of a settled record or
// of an item calls [Replica.invalidateRead] with its range locked.
type readCache struct {
	mutex sync.Mutex
	// sets and each chunk are allocated on use.
	sets   *[cacheSetCount][cacheWayCount]cacheSlot
	chunks [cacheChunkCount][]byte
	// chunkIndex selects the chunk that receives the next entry.
	chunkIndex int
}

// cacheSlot is empty if tag is 0.
type cacheSlot struct{ tag, position uint32 }

func (c *readCache) getSet(key placement.KeyID) (set *[cacheWayCount]cacheSlot, tag uint32) {
	return &c.sets[binary.LittleEndian.Uint32(key[8:])%cacheSetCount], binary.LittleEndian.Uint32(key[12:]) | 1
}

// splitCacheEntry returns the key and content of the entry at the start of data.
func splitCacheEntry(data []byte) (key placement.KeyID, content []byte) {
	return placement.KeyID(data), data[cacheHeaderSize:][:binary.LittleEndian.Uint16(data[len(key):])]
}

func (c *readCache) getEntry(slot *cacheSlot) (key placement.KeyID, content []byte) {
	return splitCacheEntry(c.chunks[slot.position/cacheChunkSize][slot.position%cacheChunkSize:])
}

// findEntry returns a nil slot if key has no entry. The caller holds mutex.
func (c *readCache) findEntry(key placement.KeyID) (slot *cacheSlot, content []byte) {
	if c.sets == nil {
		return nil, nil
	}
	set, tag := c.getSet(key)
	for way := range set {
		if set[way].tag == tag {
			if stored, content := c.getEntry(&set[way]); stored == key {
				return &set[way], content
			}
		}
	}
	return nil, nil
}

// copyContent copies the content of the entry of key to buffer. It returns nil if there is none.
func (c *readCache) copyContent(buffer []byte, key placement.KeyID) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot, content := c.findEntry(key); slot != nil {
		return append(buffer[:0], content...)
	}
	return nil
}

func (c *readCache) removeEntry(key placement.KeyID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot, content := c.findEntry(key); slot != nil {
		clear(content)
		*slot = cacheSlot{}
	}
}

// addEntry has no effect if key has an entry, or if its set is full.
func (c *readCache) addEntry(key placement.KeyID, content []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sets == nil {
		c.sets = new([cacheSetCount][cacheWayCount]cacheSlot)
	}
	if slot, _ := c.findEntry(key); slot != nil {
		return
	}
	if len(c.chunks[c.chunkIndex])+cacheHeaderSize+len(content) > cacheChunkSize {
		c.chunkIndex = (c.chunkIndex + 1) % cacheChunkCount
		c.evictChunk()
	}
	chunk := &c.chunks[c.chunkIndex]
	if *chunk == nil {
		*chunk = make([]byte, 0, cacheChunkSize)
	}
	set, tag := c.getSet(key)
	position := uint32(c.chunkIndex*cacheChunkSize + len(*chunk))
	*chunk = binary.LittleEndian.AppendUint16(append(*chunk, key[:]...), uint16(len(content)))
	for way := range set {
		if set[way].tag == 0 {
			set[way], *chunk = cacheSlot{tag, position}, append(*chunk, content...)
			return
		}
	}
	// An empty entry advances the ring, which would otherwise never free a slot of a full table.
	*chunk = (*chunk)[:len(*chunk)+len(content)]
}

// evictChunk empties the chunk at chunkIndex. The caller holds mutex.
func (c *readCache) evictChunk() {
	chunk := c.chunks[c.chunkIndex]
	for offset := 0; offset < len(chunk); {
		key, content := splitCacheEntry(chunk[offset:])
		set, tag := c.getSet(key)
		for way := range set {
			if set[way] == (cacheSlot{tag, uint32(c.chunkIndex*cacheChunkSize + offset)}) {
				set[way] = cacheSlot{}
			}
		}
		offset += cacheHeaderSize + len(content)
	}
	clear(chunk)
	c.chunks[c.chunkIndex] = chunk[:0]
}

// invalidateRead must accompany each change of a settled record of key, and follow each change of
// its items. The caller has locked its range.
func (r *Replica) invalidateRead(key placement.KeyID) {
	r.ranges[key.GetRange()].changeCount++
	r.reads.removeEntry(key)
}

// cacheRead adds read, unless the range of key has changed since it had changeCount.
func (r *Replica) cacheRead(key placement.KeyID, changeCount uint64, read *settledRead) {
	if len(read.share.Data)+len(read.record.Committed.State.CustomMetadata) > maxCachedShareSize {
		return
	}
	codec.UseEncoding(read, func(content []byte) {
		keys := r.lockRange(key)
		defer keys.mutex.Unlock()
		if keys.changeCount == changeCount {
			r.reads.addEntry(key, content)
		}
	})
}
