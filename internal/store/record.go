package store

import "encoding/binary"

const (
	tagSize             = 16
	headerPlaintextSize = 1 + len(ID{}) + 4
	// longHeaderSize is the size of a tombstone, and of the header of a value in format 1.
	longHeaderSize = headerPlaintextSize + tagSize
	// shortHeaderSize is the size of the header of a value in format 2.
	shortHeaderSize = headerPlaintextSize + tagSize/2
	maxRecordSize   = longHeaderSize + MaxValueSize + tagSize

	tableMask      = TableCount - 1
	tombstoneFlag  = 1 << 3
	batchStartFlag = 1 << 4
	corruptFlag    = 1 << 5
)

// recordHeader describes a value or a tombstone.
type recordHeader struct {
	id        ID
	valueSize uint32 // values only
	// deletionSegment is the segment to which a tombstone was first appended.
	// The values that it hides are in that segment or earlier ones.
	deletionSegment segmentNumber
	table           Table
	isTombstone     bool
	// isBatchStart asserts that all earlier bytes of the segment were durable
	// before this record was written.
	isBatchStart bool
	// isCorrupt marks an empty value with an invalid tag. Compaction uses it to
	// carry a corrupt record forward until Scrub reports it.
	isCorrupt bool
	// format is that of the record's segment. It is not encoded.
	format formatVersion
}

// record is a header and its offset in a segment.
type record struct {
	recordHeader
	offset uint32
}

// isCommitMarker reports whether h is a tombstone that deletes nothing. It starts
// a batch, which proves that the previous batch is durable.
func (h *recordHeader) isCommitMarker() bool { return h.isTombstone && h.deletionSegment == 0 }

func (h *recordHeader) getEncodedSize() uint32 {
	if h.isTombstone {
		return uint32(longHeaderSize)
	}
	return h.format.getHeaderSize() + h.valueSize + tagSize
}

func (r *record) getEndOffset() int64 { return int64(r.offset) + int64(r.getEncodedSize()) }

func (r *record) getLocation(owner *segment) location {
	return location{segment: owner.handle, offset: r.offset, size: r.getEncodedSize()}
}

// getFields returns the encoded flags of h, and its value size or deletion segment.
func (h *recordHeader) getFields() (flags uint8, argument uint32) {
	flags, argument = uint8(h.table), h.valueSize
	if h.isTombstone {
		flags, argument = flags|tombstoneFlag, uint32(h.deletionSegment)
	}
	if h.isBatchStart {
		flags |= batchStartFlag
	}
	if h.isCorrupt {
		flags |= corruptFlag
	}
	return flags, argument
}

// setFields is the inverse of getFields.
func (h *recordHeader) setFields(flags uint8, argument uint32) (isValid bool) {
	h.table, h.isTombstone = Table(flags&tableMask), flags&tombstoneFlag != 0
	h.isBatchStart, h.isCorrupt = flags&batchStartFlag != 0, flags&corruptFlag != 0
	if h.isTombstone {
		h.valueSize, h.deletionSegment = 0, segmentNumber(argument)
	} else {
		h.valueSize, h.deletionSegment = argument, 0
	}
	return flags < corruptFlag<<1 && h.valueSize <= MaxValueSize
}

// appendHeader appends the plaintext of h. Its size is fixed, so that a scan can
// test any offset for a header.
func appendHeader(buffer []byte, h *recordHeader) []byte {
	flags, argument := h.getFields()
	buffer = append(append(buffer, flags), h.id[:]...)
	return binary.LittleEndian.AppendUint32(buffer, argument)
}

func parseHeader(plaintext []byte, format formatVersion) (recordHeader, bool) {
	h := recordHeader{id: ID(plaintext[1:]), format: format}
	isValid := h.setFields(plaintext[0], binary.LittleEndian.Uint32(plaintext[1+len(ID{}):]))
	return h, isValid
}
