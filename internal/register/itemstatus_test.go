package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/sharing"
)

func TestClassifierOfManyItemsFindsEveryDecision(t *testing.T) {
	var state State
	getWriteID := func(index int) sharing.WriteID { return sharing.WriteID{byte(index * 37), 1} }
	for index := range 100 {
		state.Apply(&Command{Kind: CommandPut, WriteID: getWriteID(index), Birth: 1})
	}
	classifier := state.NewItemClassifier(minIndexedItemCount)
	for index := range 200 {
		item := &ItemHeader{WriteID: getWriteID(index), Birth: 1}
		status := classifier.ClassifyItem(item, 0, 0)
		require.Equal(t, state.ClassifyItem(item, 0, 0), status, "write %d", index)
		require.Equal(t, index < 99, status == ItemObsolete, "write %d", index)
	}
}
