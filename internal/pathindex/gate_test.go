package pathindex

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/background"
)

func TestMergesPassTheGateInShortSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pathCount = 4 * maxPendingCount
		gate, err := background.NewGate(2) // It runs one task at a time.
		require.NoError(t, err)
		index := New(t.TempDir())
		index.Gate = gate
		turnCount := 0
		gate.RunEach(1, func(int) {
			go func() { _ = index.Run(t.Context(), newRandomLoad(pathCount, nil)) }()
			synctest.Wait()
		})
		for ; index.Scan("", func(*Cursor) {}) != nil; turnCount++ {
			gate.RunEach(1, func(int) { time.Sleep(time.Millisecond) })
		}
		require.GreaterOrEqual(t, turnCount, pathCount/mergeStepEntryCount)
	})
}
