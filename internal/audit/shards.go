package audit

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

const (
	// spillPrefix starts the name of each temporary directory.
	spillPrefix = "sharevault-audit-"
	// shardCount divides the values of a key's first byte. It is part of the state format.
	shardCount = 32
	// residentShardSize lets a round with few records create no file.
	residentShardSize = 1 << 20
	// spillSize is the size at which a worker appends its buffer to a shard file.
	spillSize = 64 << 10
	// defaultMaxLoadSize bounds the facts that one worker holds in memory.
	defaultMaxLoadSize = 32 << 20
	// typicalFactSize is a little below the mean size of a fact.
	typicalFactSize = 80
	// maxBucketBitCount bounds the table of [factReader.sortEntries].
	maxBucketBitCount = 20
	// readBufferSize exceeds the size of any fact.
	readBufferSize = 128 << 10

	// A fact is its key, its kind, the size of its body in 2 bytes, and the body.
	factHeaderSize = len(factKey{}) + 1 + 2
)

func getShardFile(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("%02x.facts", shard))
}

// appendFact appends one fact, whose body must be shorter than 64 KiB.
func appendFact(buffer []byte, key factKey, kind factKind, body codec.Message) []byte {
	buffer = append(append(buffer, key[:]...), byte(kind), 0, 0)
	start := len(buffer)
	buffer = codec.Append(buffer, body)
	binary.BigEndian.PutUint16(buffer[start-2:], uint16(len(buffer)-start))
	return buffer
}

// useSpillFiles calls use with empty shards in a temporary subdirectory of parent. use must close them.
func useSpillFiles(parent string, use func(*shardFiles) error) error {
	directory, err := os.MkdirTemp(parent, spillPrefix)
	if err != nil {
		return fmt.Errorf("create a directory for shards: %w", err)
	}
	defer os.RemoveAll(directory)
	return use(&shardFiles{directory: directory, residentSize: residentShardSize})
}

// shardFiles holds the first facts of each shard in memory, and the others in a file.
type shardFiles struct {
	directory string
	// residentSize bounds the memory of one shard.
	residentSize int
	shards       [shardCount]struct {
		mutex sync.Mutex
		data  []byte
		file  *os.File
	}
}

// appendFacts is safe for concurrent use.
func (f *shardFiles) appendFacts(shard int, facts []byte) (err error) {
	target := &f.shards[shard]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if len(target.data)+len(facts) <= f.residentSize {
		target.data = append(target.data, facts...)
		return nil
	}
	if target.file == nil {
		target.file, err = os.OpenFile(getShardFile(f.directory, shard), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err == nil {
		_, err = target.file.Write(facts)
	}
	return err
}

func (f *shardFiles) closeFiles() (err error) {
	for shard := range f.shards {
		if file := f.shards[shard].file; file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// factSource is the concatenation of data and files.
type factSource struct {
	data  []byte
	files []string
}

func (f *shardFiles) getShard(shard int) factSource {
	source := factSource{data: f.shards[shard].data}
	if file := f.shards[shard].file; file != nil {
		source.files = []string{file.Name()}
	}
	return source
}

// factWriter buffers the facts of one worker.
type factWriter struct {
	files   *shardFiles
	buffers [shardCount][]byte
	err     error
	// foreignCells holds the writes and pads whose facts are omitted.
	foreignCells writerange.CellSet
}

func (w *factWriter) isForeign(key factKey, kind factKind) bool {
	return w.foreignCells.ContainsID(key[0]) && (kind.getFamily() == kindTransfer || kind == kindMaskUse)
}

func (w *factWriter) addFact(key factKey, kind factKind, body codec.Message) {
	if w.isForeign(key, kind) {
		return
	}
	shard := int(key[0]) % shardCount
	w.setBuffer(shard, appendFact(w.buffers[shard], key, kind, body))
}

func (w *factWriter) addEncodedFact(f fact, keyIndex int) {
	if w.isForeign(f.getKey(), f.getKind()) {
		return
	}
	shard := int(f[keyIndex]) % shardCount
	w.setBuffer(shard, append(w.buffers[shard], f...))
}

func (w *factWriter) setBuffer(shard int, buffer []byte) {
	if w.buffers[shard] = buffer; len(buffer) >= spillSize {
		w.flushShard(shard)
	}
}

func (w *factWriter) flushShard(shard int) {
	if w.err == nil && len(w.buffers[shard]) > 0 {
		w.err = w.files.appendFacts(shard, w.buffers[shard])
	}
	w.buffers[shard] = w.buffers[shard][:0]
}

// flushFacts returns the first error of any write.
func (w *factWriter) flushFacts() error {
	for shard := range shardCount {
		w.flushShard(shard)
	}
	return w.err
}

// fact is an encoded fact.
type fact []byte

func (f fact) getKey() factKey   { return factKey(f) }
func (f fact) getKind() factKind { return factKind(f[len(factKey{})]) }

func (f fact) decodeBody(body codec.Message) error { return codec.Decode(f[factHeaderSize:], body) }

// splitFacts returns the facts in a concatenation that [appendFact] produced.
func splitFacts(data []byte) iter.Seq[fact] {
	return func(yield func(fact) bool) {
		for len(data) > 0 {
			size := factHeaderSize + int(binary.BigEndian.Uint16(data[factHeaderSize-2:]))
			if !yield(data[:size]) {
				return
			}
			data = data[size:]
		}
	}
}

// visitFacts calls visit for each fact in source. The fact is valid during the call.
func (r *factReader) visitFacts(source factSource, visit func(fact)) error {
	for f := range splitFacts(source.data) {
		visit(f)
	}
	for _, name := range source.files {
		if r.source == nil {
			r.source = bufio.NewReaderSize(nil, readBufferSize)
		}
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		for r.source.Reset(file); err == nil; {
			var encoding []byte
			if encoding, err = r.source.Peek(factHeaderSize); err == nil {
				encoding, err = r.source.Peek(factHeaderSize + int(binary.BigEndian.Uint16(encoding[factHeaderSize-2:])))
			}
			if err == nil {
				visit(encoding)
				_, err = r.source.Discard(len(encoding))
			}
		}
		if closeError := file.Close(); !errors.Is(err, io.EOF) || r.source.Buffered() > 0 || closeError != nil {
			return fmt.Errorf("read facts in %s: %w", name, errors.Join(err, closeError))
		}
	}
	return nil
}

// factReader groups the facts of a shard by key. It reuses its memory.
type factReader struct {
	// maxLoadSize bounds the facts in memory, unless those of one key exceed it.
	maxLoadSize int64
	// spillDirectory receives the parts of larger shards.
	spillDirectory string
	source         *bufio.Reader
	data           []byte
	entries        []factEntry
	// sorted is reused memory.
	sorted []factEntry
}

// factEntry locates a fact in factReader.data.
type factEntry struct {
	key        [2]uint64
	family     factKind
	start, end int
}

// visitGroups calls visit once for each key and family in source, whose keys select
// the same shard at each byte before keyIndex.
func (r *factReader) visitGroups(source factSource, keyIndex int, visit func([]fact) error) error {
	totalSize := int64(len(source.data))
	for _, file := range source.files {
		information, err := os.Stat(file)
		if err != nil {
			return err
		}
		totalSize += information.Size()
	}
	if totalSize > r.maxLoadSize && keyIndex < len(factKey{}) {
		return r.visitParts(source, keyIndex, visit)
	}
	r.data, r.entries = slices.Grow(r.data[:0], int(totalSize)), r.entries[:0]
	r.entries = slices.Grow(r.entries, int(totalSize/typicalFactSize))
	err := r.visitFacts(source, func(f fact) {
		key := [2]uint64{binary.BigEndian.Uint64(f), binary.BigEndian.Uint64(f[8:])}
		r.entries = append(r.entries, factEntry{key, f.getKind().getFamily(), len(r.data), len(r.data) + len(f)})
		r.data = append(r.data, f...)
	})
	if err != nil {
		return err
	}
	r.sortEntries()
	var group []fact
	for index, entry := range r.entries {
		group = append(group, r.data[entry.start:entry.end])
		if index+1 == len(r.entries) || compareEntries(entry, r.entries[index+1]) != 0 {
			if err := visit(group); err != nil {
				return err
			}
			group = group[:0]
		}
	}
	return nil
}

// sortEntries distributes the entries by the first bytes of their keys, and then sorts each bucket. Most
// buckets have one key, whose facts keep the order of their logs.
func (r *factReader) sortEntries() {
	shift := 64 - min(bits.Len(uint(len(r.entries))), maxBucketBitCount)
	ends := make([]int32, 1<<(64-shift))
	for index := range r.entries {
		ends[r.entries[index].key[0]>>shift]++
	}
	start := int32(0)
	for bucket, count := range ends {
		ends[bucket], start = start, start+count
	}
	r.sorted = slices.Grow(r.sorted[:0], len(r.entries))[:len(r.entries)]
	for _, entry := range r.entries {
		end := &ends[entry.key[0]>>shift]
		r.sorted[*end] = entry
		*end++
	}
	r.entries, r.sorted, start = r.sorted, r.entries, 0
	for _, end := range ends {
		if bucket := r.entries[start:end]; !slices.IsSortedFunc(bucket, compareEntries) {
			slices.SortFunc(bucket, compareEntries)
		}
		start = end
	}
}

// visitParts divides source by the key's byte at keyIndex, and visits each part.
func (r *factReader) visitParts(source factSource, keyIndex int, visit func([]fact) error) error {
	directory, err := os.MkdirTemp(r.spillDirectory, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	parts := &shardFiles{directory: directory}
	err = r.divideFacts(source, keyIndex, parts)
	for shard := 0; shard < shardCount && err == nil; shard++ {
		err = r.visitGroups(parts.getShard(shard), keyIndex+1, visit)
	}
	return err
}

// divideFacts copies each fact to the shard that its key's byte at keyIndex selects, and closes parts.
func (r *factReader) divideFacts(source factSource, keyIndex int, parts *shardFiles) error {
	writer := factWriter{files: parts}
	err := r.visitFacts(source, func(f fact) { writer.addEncodedFact(f, keyIndex) })
	return errors.Join(err, writer.flushFacts(), parts.closeFiles())
}

func newFactReader(maxLoadSize int64, spillDirectory string) factReader {
	return factReader{maxLoadSize: cmp.Or(maxLoadSize, defaultMaxLoadSize), spillDirectory: spillDirectory}
}

func compareEntries(a, b factEntry) int {
	if a.key[0] != b.key[0] {
		return cmp.Compare(a.key[0], b.key[0])
	}
	return cmp.Or(cmp.Compare(a.key[1], b.key[1]), cmp.Compare(a.family, b.family))
}
