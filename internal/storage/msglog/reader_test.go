package msglog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// listFrameEnds returns the offset after the header and after each block.
func listFrameEnds(content []byte) (ends []int) {
	for offset := len(segmentMagic); offset < len(content); {
		offset += framePrefixSize + int(binary.BigEndian.Uint32(content[offset:])) + len(Hash{})
		ends = append(ends, offset)
	}
	return ends
}

func TestRecordsRoundTrip(t *testing.T) {
	parsed, err := parseSegment(createSampleSegment(t))
	require.NoError(t, err)
	if expected := slices.Repeat(listSampleRecords(), 2); !reflect.DeepEqual(parsed.records, expected) {
		t.Errorf("records are\n%+v\nexpected\n%+v", parsed.records, expected)
	}
	if parsed.Owner != testNode || parsed.Seal != SealClosed || parsed.IsTorn || parsed.SignedBlockCount != parsed.End.BlockCount {
		t.Errorf("owner is %v and summary is %+v, expected a closed and signed segment of %v", parsed.Owner, parsed.Summary, testNode)
	}
}

// The vector fixes format 1. A change that breaks it needs a new magic.
func TestFormatVector(t *testing.T) {
	content, err := os.ReadFile(filepath.Join("testdata", "format1.bin"))
	require.NoError(t, err)
	parsed, err := parseSegment(content)
	require.NoError(t, err)
	expected := listSampleRecords()
	expected[12].RepairCommit.Key[0] = 2 // Only the formats before 5 have that field.
	if !reflect.DeepEqual(parsed.records, slices.Repeat(expected, 2)) || parsed.Seal != SealClosed {
		t.Errorf("vector has seal %d and records %+v, expected the closed sample", parsed.Seal, parsed.records)
	}
}

// createUnambiguousSegment returns a sample segment in which no intact part of a frame resembles a lost sector.
// The last byte of a segment is zero in 1 of 256 samples, and so are the first 3 bytes of most frames.
func createUnambiguousSegment(t *testing.T) []byte {
	isNearSectorEnd := func(offset int) bool { return offset%sectorSize >= sectorSize-3 }
	for {
		content := createSampleSegment(t)
		if content[len(content)-1] != 0 && !slices.ContainsFunc(listFrameEnds(content), isNearSectorEnd) {
			return content
		}
	}
}

func TestEveryEditedByteIsCorrupt(t *testing.T) {
	content := createUnambiguousSegment(t)
	for offset := range content {
		edited := bytes.Clone(content)
		// The new value is never zero, which at the end of a file is what a crash leaves.
		edited[offset] = max(edited[offset]+1, 1)
		if _, err := parseSegment(edited); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("after an edit at offset %d of %d, the error is %v, expected ErrCorrupt", offset, len(content), err)
		}
	}
}

func TestTornTailIsNotCorrupt(t *testing.T) {
	content := createUnambiguousSegment(t)
	ends := listFrameEnds(content)
	for size := ends[0]; size < len(content); size++ {
		completeCount, isBoundary := slices.BinarySearch(ends, size)
		if !isBoundary {
			completeCount--
		}
		tails := map[string][]byte{"truncated": nil}
		if isBoundary || size%sectorSize == 0 {
			tails["zeroed"] = make([]byte, len(content)-size)
		}
		for name, tail := range tails {
			parsed, err := parseSegment(slices.Concat(content[:size], tail))
			if err != nil || parsed.Seal != SealNone || parsed.IsTorn != (!isBoundary || tail != nil) || parsed.End.BlockCount != uint64(completeCount) {
				t.Fatalf("%s at %d: summary is %+v and error is %v, expected %d complete blocks", name, size, parsed.Summary, err, completeCount)
			}
		}
	}
}

// rehashSegment returns content with the blocks that edit returns, under valid hashes.
func rehashSegment(content []byte, edit func(payloads [][]byte) [][]byte) []byte {
	ends := listFrameEnds(content)
	var payloads [][]byte
	var times []uint64
	for index, end := range ends[1:] {
		payloads = append(payloads, bytes.Clone(content[ends[index]+framePrefixSize:end-len(Hash{})]))
		times = append(times, binary.BigEndian.Uint64(content[ends[index]+4:]))
	}
	edited, hash := bytes.Clone(content[:ends[0]]), Hash(content[ends[0]-len(Hash{}):])
	for index, payload := range edit(payloads) {
		edited = appendFrame(edited, &hash, times[min(index, len(times)-1)], payload)
	}
	return edited
}

func TestRehashedEditFailsTheSignature(t *testing.T) {
	content := createSampleSegment(t)
	if !bytes.Equal(rehashSegment(content, func(payloads [][]byte) [][]byte { return payloads }), content) {
		t.Fatal("rehashing without an edit changes the segment")
	}
	edits := map[string]func([][]byte) [][]byte{
		"remove a block": func(payloads [][]byte) [][]byte { return slices.Delete(payloads, len(payloads)-2, len(payloads)-1) },
		"change a record": func(payloads [][]byte) [][]byte {
			payload := payloads[len(payloads)-2]
			payload[len(payload)-1]++
			return payloads
		},
		"append after the seal": func(payloads [][]byte) [][]byte { return append(payloads, payloads[len(payloads)-2]) },
		"extend the block of the seal": func(payloads [][]byte) [][]byte {
			payloads[len(payloads)-1] = append(payloads[len(payloads)-1], messageTag, 1, 0, 0)
			return payloads
		},
	}
	for name, edit := range edits {
		if _, err := parseSegment(rehashSegment(content, edit)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		}
	}
}

func TestRenamedSegmentIsCorrupt(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, formatSegmentName(ChainID{1}, 0)), createSampleSegment(t), 0o600))
	if _, err := OpenReader(listSegments(t, directory)[0]); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
}

func FuzzSegment(f *testing.F) {
	f.Add(createSampleSegment(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := parseSegment(content); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("error is %v, expected ErrCorrupt", err)
		}
	})
}

// FuzzBlock reaches the record decoder, which the hashes hide from FuzzSegment.
func FuzzBlock(f *testing.F) {
	rehashSegment(createSampleSegment(f), func(payloads [][]byte) [][]byte {
		for _, payload := range payloads {
			f.Add(payload)
		}
		return nil
	})
	f.Add(new(receiptEncoder).encodeReceipt(newItem(1)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var record Record
		for decoder := (blockDecoder{data: payload}); len(decoder.data) > 0; {
			if decoder.readRecord(&record); decoder.hasFailed || record.Kind != KindMaterial {
				continue
			}
			if decoded, err := decodeReceipt(new(receiptEncoder).encodeReceipt(&record.Material)); err != nil || !reflect.DeepEqual(decoded, record.Material) {
				t.Fatalf("material %+v is %+v after a round trip, with error %v", record.Material, decoded, err)
			}
		}
	})
}

func TestSectorLostOutOfOrderIsATornTail(t *testing.T) {
	sample := createSampleSegment(t)
	ends := listFrameEnds(sample)
	syncedSize, payloadEnd := ends[len(ends)-3], ends[len(ends)-2]-len(Hash{})
	payload := bytes.Repeat(sample[syncedSize+framePrefixSize:payloadEnd], 20)
	checkpoint := sample[ends[len(ends)-2]+framePrefixSize : len(sample)-len(Hash{})]
	for name, test := range map[string]struct {
		laterPayloads [][]byte
		// expectedErr is that of a sector that is zeroed, and isUnsigned describes one that has other data.
		expectedErr error
		isUnsigned  bool
	}{
		"last block":                 {nil, nil, true},
		"before a block":             {[][]byte{payload}, nil, true},
		"before its checkpoint":      {[][]byte{payload, checkpoint}, nil, false},
		"before a synced checkpoint": {[][]byte{payload, checkpoint, payload}, ErrCorrupt, false},
	} {
		hash := Hash(sample[syncedSize-len(Hash{}):])
		content := appendFrame(bytes.Clone(sample[:syncedSize]), &hash, 1, payload)
		blockEnd := len(content)
		for _, later := range test.laterPayloads {
			content = appendFrame(content, &hash, 1, later)
		}
		// The first sector of the block may hold only zeros of its prefix.
		for start := (syncedSize + 3) / sectorSize * sectorSize; start < blockEnd-len(Hash{}); start += sectorSize {
			damaged := bytes.Clone(content)
			sector := damaged[max(start, syncedSize):min(start+sectorSize, len(damaged))]
			clear(sector)
			parsed, err := parseSegment(damaged)
			require.ErrorIs(t, err, test.expectedErr, "%s, offset %d", name, start)
			require.Equal(t, err == nil, parsed.IsTorn)
			require.EqualValues(t, len(ends)-3, parsed.End.BlockCount)

			copy(sector, bytes.Repeat([]byte{1}, sectorSize))
			_, err = parseSegment(damaged)
			require.ErrorIs(t, err, ErrCorrupt)
			require.Equal(t, test.isUnsigned, errors.Is(err, ErrUnsignedDamage), "%s, offset %d", name, start)
		}
	}
}
