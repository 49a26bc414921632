package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestInventoryNeitherChangesNorOverstatesTheSurvivalGoal(t *testing.T) {
	options := createExample(t)
	options.Inventory.SurvivalGoal = placement.GoalRegion
	_, err := WriteFiles(options)
	require.ErrorContains(t, err, "first run `sharevault map set-survival-goal region`")

	options.Directory = t.TempDir()
	_, err = WriteFiles(options)
	require.ErrorContains(t, err, `survival goal "region": the sites outside region`)
	require.NoFileExists(t, filepath.Join(options.Directory, MapFile))

	options.Inventory.SurvivalGoal = "zone"
	_, err = WriteFiles(options)
	require.ErrorContains(t, err, `survival_goal: is "zone"`)

	options.Inventory.SurvivalGoal = placement.GoalSite
	result, err := WriteFiles(options)
	require.NoError(t, err)
	require.Contains(t, result.SurvivalSummary, "would stop the writes of")
	created, err := config.LoadMap(filepath.Join(options.Directory, MapFile))
	require.NoError(t, err)
	require.Empty(t, created.SurvivalGoal)
}
