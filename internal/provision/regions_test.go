package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
)

func TestRegionsThatForceThreeStripesIntoOneAreRefusedInANewCluster(t *testing.T) {
	options := createExample(t)
	file := filepath.Join(options.Directory, MapFile)
	existing, err := config.LoadMap(file)
	require.NoError(t, err)
	for index := range options.Inventory.Sites[1:] {
		options.Inventory.Sites[index].Region, existing.Sites[index].Region = "large", "large"
	}
	require.NoError(t, config.SaveMap(file, existing))
	_, err = WriteFiles(options)
	require.NoError(t, err)

	options.Directory = t.TempDir()
	_, err = WriteFiles(options)
	require.ErrorContains(t, err, "one region would hold 3")
	require.NoFileExists(t, filepath.Join(options.Directory, MapFile))
}
