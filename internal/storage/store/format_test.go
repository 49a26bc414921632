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
	created, err := newSegment(&Options{NodeKey: [32]byte{1}}, 7, [16]byte{2})
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func encodeTestRecords(target *segment) (encoded []byte, records []record) {
	value := record{recordHeader{table: 1, id: ID{3}, valueSize: 5, isBatchStart: true}, 0}
	tombstone := record{recordHeader{table: 1, id: ID{4}, isTombstone: true, deletionSegment: 7}, value.getEncodedSize()}
	encoded = target.cipher.sealRecord(nil, &value, []byte("value"))
	return target.cipher.sealRecord(encoded, &tombstone, nil), []record{value, tombstone}
}

func TestFormatVector(t *testing.T) {
	const (
		expectedName    = "segment-v1-00000007-02000000000000000000000000000000-7d9576673476bc22.log"
		expectedLog     = "59ee9b3052ebb2e2394a02f631ce52cc5482f4bfc724c929fe7b0d6c3b63475b1efcc2c375eb3fcf546f242d6ad7da4c93b3d8ce507a7860b9d8153375e35ae05fa1b69baae8be0ff998cfd8f92dc140b8e421f688ed02970f9175abe8bd19"
		expectedSummary = "110300000000000000000000000000000005000000000000000904000000000000000000000000000000070000003a000000"
	)
	target := newTestSegment(t)
	encoded, records := encodeTestRecords(target)
	if target.logPath != expectedName {
		t.Errorf("file name = %s, expected %s", target.logPath, expectedName)
	}
	if actual := hex.EncodeToString(encoded); actual != expectedLog {
		t.Errorf("log = %s, expected %s", actual, expectedLog)
	}
	if actual := hex.EncodeToString(encodeSummary(records)); actual != expectedSummary {
		t.Errorf("summary plaintext = %s, expected %s", actual, expectedSummary)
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
	f.Add(encoded[:headerSize+2])
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := scanSegment(&segmentReader{file: bytesFile{data: data}, size: int64(len(data))}, target.cipher)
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
	f.Add(encodeSummary(records))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		if parsed, err := parseSummary(nil, plaintext); err == nil && !bytes.Equal(encodeSummary(parsed), plaintext) {
			t.Fatalf("summary %x changes when encoded again", plaintext)
		}
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add(newTestSegment(f).logPath)
	f.Add("segment-v2-unknown")
	f.Fuzz(func(t *testing.T, fileName string) {
		name, extension, err := parseFileName(fileName)
		if err == nil && extension != "" && name.formatFileName(extension) != fileName {
			t.Fatalf("file name %q changes when formatted again", fileName)
		}
	})
}
