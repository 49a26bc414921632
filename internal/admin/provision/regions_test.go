package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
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

func TestAddedSiteTakesNoSecondSpellingOfAnOmittedSite(t *testing.T) {
	options := createExample(t)
	file := filepath.Join(options.Directory, MapFile)
	existing, err := config.LoadMap(file)
	require.NoError(t, err)
	existing.Sites = append(existing.Sites, placement.Site{Name: "omitted", Region: "north"})
	require.NoError(t, config.SaveMap(file, existing))
	options.Inventory.Sites = append(options.Inventory.Sites, inventory.Site{Name: "added", Region: "North"})
	_, err = WriteFiles(options)
	require.ErrorContains(t, err, `site "added": region is "North", which differs from "north"`)

	// The region of a site that is not published yet follows the inventory.
	for _, region := range []string{"arctic", "north"} {
		options.Inventory.Sites[len(options.Inventory.Sites)-1].Region = region
		_, err = WriteFiles(options)
		require.NoError(t, err)
		saved, err := config.LoadMapWithAdditions(file)
		require.NoError(t, err)
		require.Equal(t, region, saved.Sites[saved.FindSite("added")].Region)
	}
}

func TestConflictingRegionsAreRefusedUnlessTheMapHasThem(t *testing.T) {
	options := createExample(t)
	file := filepath.Join(options.Directory, MapFile)
	existing, err := config.LoadMap(file)
	require.NoError(t, err)
	options.Inventory.Sites[1].Region, existing.Sites[1].Region = "West", "West"
	require.NoError(t, config.SaveMap(file, existing))
	result, err := WriteFiles(options)
	require.NoError(t, err)
	require.Contains(t, result.RegionProblems, "sharevault map set-site")

	options.Directory = t.TempDir()
	_, err = WriteFiles(options)
	require.ErrorContains(t, err, `site "west-2": region is "West", which differs from "west"`)
	require.NoFileExists(t, filepath.Join(options.Directory, MapFile))
}
