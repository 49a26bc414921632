package store

// offsetGranularity is below the size of every record, so no two share a bit of an offsetSet.
const offsetGranularity = 32

const _ = uint(longHeaderSize - offsetGranularity)

// offsetSet is a bitmap of the offsets of records in one segment.
type offsetSet []uint64

func locateOffset(offset uint32) (wordIndex int, mask uint64) {
	bitIndex := offset / offsetGranularity
	return int(bitIndex / 64), 1 << (bitIndex % 64)
}

func (s *offsetSet) addOffset(offset uint32) {
	wordIndex, mask := locateOffset(offset)
	if wordIndex >= len(*s) {
		*s = append(*s, make([]uint64, wordIndex+1-len(*s))...)
	}
	(*s)[wordIndex] |= mask
}

func (s *offsetSet) containsOffset(offset uint32) bool {
	wordIndex, mask := locateOffset(offset)
	return wordIndex < len(*s) && (*s)[wordIndex]&mask != 0
}
