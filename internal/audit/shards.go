package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"sharevault/internal/codec"
)

const (
	// shardCount is the number of values of a key's first byte.
	shardCount = 256
	// spillSize is the size at which a worker appends its buffer to a shard file.
	spillSize = 16 << 10
	// defaultPassSize bounds the facts that one worker holds in memory.
	defaultPassSize = 32 << 20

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

// shardFiles holds the facts of one run. Each append is atomic.
type shardFiles [shardCount]*os.File

func createShardFiles(directory string) (*shardFiles, error) {
	files := new(shardFiles)
	for shard := range files {
		var err error
		if files[shard], err = os.OpenFile(getShardFile(directory, shard), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return nil, errors.Join(err, files.closeFiles())
		}
	}
	return files, nil
}

func (f *shardFiles) closeFiles() (err error) {
	for _, file := range f {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// factWriter buffers the facts of one worker.
type factWriter struct {
	files   *shardFiles
	buffers [shardCount][]byte
	err     error
}

func (w *factWriter) addFact(key factKey, kind factKind, body codec.Message) {
	shard := int(key[0])
	if w.buffers[shard] = appendFact(w.buffers[shard], key, kind, body); len(w.buffers[shard]) >= spillSize {
		w.flushShard(shard)
	}
}

func (w *factWriter) flushShard(shard int) {
	if w.err == nil && len(w.buffers[shard]) > 0 {
		_, w.err = w.files[shard].Write(w.buffers[shard])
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

// factReader groups the facts of a shard by key. It reuses its memory.
type factReader struct {
	passSize int64
	source   bufio.Reader
	data     []byte
	entries  []factEntry
}

// factEntry locates a fact in factReader.data. prefix is a part of the key.
type factEntry struct {
	prefix     uint64
	start, end int
}

// visitGroups calls visit once for each key and family in files. It reads the files
// once for each passSize bytes that they hold, and keeps a part of the keys each time.
func (r *factReader) visitGroups(files []string, visit func([]fact) error) error {
	var totalSize int64
	for _, file := range files {
		information, err := os.Stat(file)
		if err != nil {
			return err
		}
		totalSize += information.Size()
	}
	passCount := uint64((totalSize + r.passSize - 1) / r.passSize)
	for pass := range passCount {
		r.data, r.entries = r.data[:0], r.entries[:0]
		for _, file := range files {
			if err := r.loadFacts(file, pass, passCount); err != nil {
				return fmt.Errorf("read facts in %s: %w", file, err)
			}
		}
		if err := r.visitLoadedGroups(visit); err != nil {
			return err
		}
	}
	return nil
}

func (r *factReader) loadFacts(name string, pass, passCount uint64) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if r.source.Size() == 0 {
		r.source = *bufio.NewReaderSize(file, 256<<10)
	}
	for r.source.Reset(file); ; {
		header, err := r.source.Peek(factHeaderSize)
		if len(header) == 0 && errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		prefix, size := binary.BigEndian.Uint64(header[8:]), factHeaderSize+int(binary.BigEndian.Uint16(header[factHeaderSize-2:]))
		encoding, err := r.source.Peek(size)
		if err != nil {
			return err
		}
		if prefix%passCount == pass {
			r.entries = append(r.entries, factEntry{prefix, len(r.data), len(r.data) + size})
			r.data = append(r.data, encoding...)
		}
		_, _ = r.source.Discard(size) // Peek has buffered these bytes.
	}
}

func (r *factReader) compareEntries(a, b factEntry) int {
	if a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	first, second := fact(r.data[a.start:a.end]), fact(r.data[b.start:b.end])
	return cmp.Or(bytes.Compare(first[:8], second[:8]), cmp.Compare(first.getKind().getFamily(), second.getKind().getFamily()))
}

func (r *factReader) visitLoadedGroups(visit func([]fact) error) error {
	slices.SortFunc(r.entries, r.compareEntries)
	var group []fact
	for index, entry := range r.entries {
		group = append(group, r.data[entry.start:entry.end])
		if index+1 == len(r.entries) || r.compareEntries(entry, r.entries[index+1]) != 0 {
			if err := visit(group); err != nil {
				return err
			}
			group = group[:0]
		}
	}
	return nil
}
