package writerange

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionsOfOneCountHaveEachIDOnce(t *testing.T) {
	for count := 1; count <= CellCount; count *= 2 {
		for firstByte := range 256 {
			for number := 1; number <= count; number++ {
				text := fmt.Sprintf("%d/%d", number, count)
				partition, err := ParsePartition(text)
				require.NoError(t, err)
				require.Equal(t, text, partition.GetCells().String())
				require.Equal(t, firstByte*count/256 == number-1, partition.GetCells().ContainsID(byte(firstByte)))
			}
		}
	}
	require.Equal(t, AllCells, Partition{}.GetCells())
	require.Equal(t, "2/2, 1/4", CellSet(0xff0f).String())
}

func TestInvalidPartitionIsRefused(t *testing.T) {
	for _, text := range []string{"1", "0/2", "3/2", "1/3", "1/32", "1/0", "-1/2", "1/2/4", " 1/2", "257/2"} {
		require.ErrorContains(t, new(Partition).UnmarshalText([]byte(text)), "expected NUMBER/COUNT", text)
	}
}
