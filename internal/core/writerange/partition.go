// Package writerange divides the write IDs into the partitions that collectors audit.
package writerange

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

// CellCount is the number of the smallest partitions. The first 4 bits of an ID select its cell.
const CellCount = 16

// CellSet is a bit set of cells.
type CellSet uint16

// AllCells holds every write.
const AllCells CellSet = 1<<CellCount - 1

// ContainsCell reports whether s has the cell with index.
func (s CellSet) ContainsCell(index int) bool { return s>>index&1 != 0 }

// ContainsID reports whether s has the IDs that start with firstByte.
func (s CellSet) ContainsID(firstByte byte) bool { return s.ContainsCell(int(firstByte) / CellCount) }

// CountCells returns the size of s.
func (s CellSet) CountCells() int { return bits.OnesCount16(uint16(s)) }

// ListPartitions returns the fewest partitions whose union is s.
func (s CellSet) ListPartitions() (partitions []Partition) {
	for depth := uint8(0); 1<<depth <= CellCount; depth++ {
		for index := range uint8(1 << depth) {
			if next := (Partition{index, depth}); next.GetCells()&^s == 0 {
				partitions, s = append(partitions, next), s&^next.GetCells()
			}
		}
	}
	return partitions
}

// String returns a list such as "2/2, 1/4".
func (s CellSet) String() string {
	var names []string
	for _, partition := range s.ListPartitions() {
		names = append(names, partition.String())
	}
	return strings.Join(names, ", ")
}

// Partition is one of 1, 2, 4, 8 or 16 equal ranges of write IDs. The zero value has all of them.
type Partition struct {
	// index counts from 0, among 2 to the power of depth partitions.
	index, depth uint8
}

// ParsePartition reads the form "NUMBER/COUNT". The empty text is "1/1".
func ParsePartition(text string) (Partition, error) {
	if text == "" {
		return Partition{}, nil
	}
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.ParseUint(numberText, 10, 8)
	count, countErr := strconv.ParseUint(countText, 10, 8)
	if numberErr != nil || countErr != nil || number < 1 || number > count ||
		count > CellCount || count&(count-1) != 0 {
		return Partition{}, fmt.Errorf(
			"partition is %q, expected NUMBER/COUNT with a COUNT of 1, 2, 4, 8 or 16, and a NUMBER from 1 to COUNT",
			text)
	}
	return Partition{uint8(number - 1), uint8(bits.TrailingZeros64(count))}, nil
}

// GetCells returns the cells of p.
func (p Partition) GetCells() CellSet {
	size := CellCount >> p.depth
	return CellSet(uint32(1)<<size-1) << (int(p.index) * size)
}

func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.index+1, 1<<p.depth) }

// MarshalText implements [encoding.TextMarshaler].
func (p Partition) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Partition) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePartition(string(text))
	return err
}

// MarshalBinary implements [encoding.BinaryMarshaler] with the text of p.
func (p Partition) MarshalBinary() ([]byte, error) { return p.MarshalText() }

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (p *Partition) UnmarshalBinary(data []byte) error { return p.UnmarshalText(data) }
