package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACorruptCopyCountsAsDamaged(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]int64{"lagging": 0, "corrupt": 1} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			// The node's own copy of its open segment is now longer than that of the collector.
			c.advanceClock()
			files := c.listFiles(c.getNode(0, 0))
			source := files[len(files)-1]
			c.options.LogDirectories = append(c.options.LogDirectories, filepath.Dir(source))
			c.runRounds()
			if expectedCount > 0 {
				copyFile := filepath.Join(c.collectedDirectory, filepath.Base(source))
				content, err := os.ReadFile(copyFile)
				require.NoError(t, err)
				content[len(content)-1] ^= 1
				require.NoError(t, os.WriteFile(copyFile, content, 0o600))
			}
			require.Equal(t, expectedCount, c.runRounds().Read.DamagedCopyCount)
		})
	}
}
