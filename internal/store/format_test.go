package store

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
)

func newTestSegment(t testing.TB) *segment {
	t.Helper()
	name := segmentName{format: currentFormat, number: 7, salt: [16]byte{2}}
	created, err := newSegment(&Options{NodeKey: [32]byte{1}}, name)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func encodeTestRecords(target *segment) (encoded []byte, records []record) {
	value := record{recordHeader{table: 1, id: ID{3}, valueSize: 5, isBatchStart: true, format: currentFormat}, 0}
	deletion := recordHeader{table: 1, id: ID{4}, isTombstone: true, deletionSegment: 7, format: currentFormat}
	tombstone := record{deletion, value.getEncodedSize()}
	encoded = target.cipher.sealRecord(nil, &value, []byte("value"))
	return target.cipher.sealRecord(encoded, &tombstone, nil), []record{value, tombstone}
}

// The vector was computed from docs/storage.md with Python's cryptography package.
func TestFormatVector(t *testing.T) {
	const (
		expectedName = "segment-v2-00000007-02000000000000000000000000000000-0c348b6104575a93.log"
		expectedLog  = "86b7004743c69259dde26c1c0158b535d660dd7f4e1aafe66612ebc6674e0cd90c115e6b88459e1f21e7b81d" +
			"03698b70e31624e3917729d83b45a301c8d24b438a1ee41d25b090f73bdb830df167674e0df967160ffc7c"
		expectedSummary = "110300000000000000000000000000000005090400000000000000000000000000000007"
	)
	target := newTestSegment(t)
	encoded, records := encodeTestRecords(target)
	if target.logPath != expectedName {
		t.Errorf("file name = %s, expected %s", target.logPath, expectedName)
	}
	if actual := hex.EncodeToString(encoded); actual != expectedLog {
		t.Errorf("log = %s, expected %s", actual, expectedLog)
	}
	if actual := hex.EncodeToString(encodeSummary(records, currentFormat)); actual != expectedSummary {
		t.Errorf("summary plaintext = %s, expected %s", actual, expectedSummary)
	}
}

// A header has a short tag, so the tag of the value must also cover the table and the ID.
func TestValueIsBoundToItsTableAndID(t *testing.T) {
	target := newTestSegment(t)
	encoded, records := encodeTestRecords(target)
	written := records[0]
	for _, claimed := range []recordHeader{written.recordHeader, {table: 2, id: written.id}, {table: 1, id: ID{3, 1}}} {
		_, err := target.cipher.openValue(bytes.Clone(encoded[:written.getEncodedSize()]), claimed.table, &claimed.id, 0)
		if (err == nil) != (claimed == written.recordHeader) {
			t.Errorf("openValue(table %d, ID %x) returned error %v", claimed.table, claimed.id, err)
		}
	}
}

func TestIndexMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var actual index
	expected := map[ID]location{}
	for step := range 200_000 {
		id := ID{0, byte(random.IntN(2)), 9: byte(random.IntN(256)), 15: byte(random.IntN(8))}
		expectedPrevious, expectedExists := expected[id]
		var previous location
		var exists bool
		// Alternating phases make the buckets grow and shrink.
		if isGrowing := step/20_000%2 == 0; isGrowing == (random.IntN(20) > 0) {
			expected[id] = location{1 + segmentHandle(random.Uint32N(maxHandleCount-1)), random.Uint32N(maxSegmentSize), random.Uint32N(uint32(maxRecordSize) + 1)}
			previous, exists = actual.setLocation(id, expected[id])
		} else {
			delete(expected, id)
			previous, exists = actual.removeLocation(id)
		}
		if previous != expectedPrevious || exists != expectedExists || actual.count != len(expected) {
			t.Fatalf("step %d: previous %v, count %d; expected %v, %d", step, previous, actual.count, expectedPrevious, len(expected))
		}
	}
}

// bytesFile is a File that supports only ReadAt.
type bytesFile struct {
	File
	data []byte
}

func (f bytesFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func FuzzScanSegment(f *testing.F) {
	target := newTestSegment(f)
	encoded, written := encodeTestRecords(target)
	f.Add(encoded)
	f.Add(encoded[:longHeaderSize+2])
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := scanSegment(bytesFile{data: data}, &target.cipher, int64(len(data)))
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range result.records {
			if !slices.Contains(written, found) {
				t.Fatalf("scan returned %+v, which was never written", found)
			}
		}
	})
}

func FuzzParseSummary(f *testing.F) {
	_, records := encodeTestRecords(newTestSegment(f))
	records[1].offset += 100 // A damaged header leaves such a gap.
	f.Add(encodeSummary(records, format1))
	f.Add(encodeSummary(records, currentFormat))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		for _, format := range []formatVersion{format1, currentFormat} {
			parsed, err := (&recordCursor{summary: plaintext, format: format}).collectRecords(nil)
			if err != nil {
				continue
			}
			reparsed, err := (&recordCursor{summary: encodeSummary(parsed, format), format: format}).collectRecords(nil)
			if err != nil || !slices.Equal(reparsed, parsed) {
				t.Fatalf("summary %x of format %d changes when encoded again: %v", plaintext, format, err)
			}
		}
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add(newTestSegment(f).logPath)
	f.Add("segment-v3-unknown")
	f.Fuzz(func(t *testing.T, fileName string) {
		name, extension, err := parseFileName(fileName)
		if err == nil && extension != "" && name.formatFileName(extension) != fileName {
			t.Fatalf("file name %q changes when formatted again", fileName)
		}
	})
}
