package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
	"sharevault/internal/knownbugtest"
)

func TestInitAcceptsRegionsThatForceThreeStripesIntoOne(t *testing.T) {
	options := createExample(t)
	options.Directory = t.TempDir()
	for index := range options.Inventory.Sites[1:] {
		options.Inventory.Sites[index].Region = "large"
	}
	_, err := WriteFiles(options)
	require.NoError(t, err)
	clusterMap, err := config.LoadMap(filepath.Join(options.Directory, MapFile))
	require.NoError(t, err)
	stripeCount := 0
	for _, group := range clusterMap.Ranges[0] {
		if clusterMap.Sites[clusterMap.GetSite(group)].Region == "large" {
			stripeCount++
		}
	}
	knownbugtest.ExpectSymptom(t, "k40-contradicting-documents", stripeCount == 3, "one region has %d stripes of key range 0", stripeCount)
}
