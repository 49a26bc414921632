package codec

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 65 {
		values := []uint64{1<<shift - 1, 1 << shift}
		for range 100 {
			values = append(values, random.Uint64()>>shift)
		}
		for _, value := range values {
			prefix := make([]byte, 1, 1+random.IntN(12))
			require.Equal(t, binary.AppendUvarint([]byte{0}, value), appendVarint(prefix, value))

			// Random bytes follow the encoding, or replace its end.
			input := binary.AppendUvarint(nil, value)
			input = binary.LittleEndian.AppendUint64(input[:len(input)-random.IntN(2)], random.Uint64())
			input = input[:len(input)-random.IntN(9)]
			expectedValue, expectedSize := binary.Uvarint(input)
			actualValue, actualSize := decodeVarint(input)
			require.Equal(t, []any{expectedValue, expectedSize}, []any{actualValue, actualSize}, "input %x", input)
		}
	}
}
