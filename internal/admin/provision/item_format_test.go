package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestItemFormatOfTheInventoryReachesExistingGateways(t *testing.T) {
	options := createExample(t)
	// An inventory without the key leaves the configured format.
	for _, options.Inventory.ItemFormat = range []sharing.Format{sharing.FormatShamir, ""} {
		_, err := WriteFiles(options)
		require.NoError(t, err)
		gateway, err := config.LoadGateway(GetConfigFile(options.Directory, "gateway-0"))
		require.NoError(t, err)
		require.Equal(t, sharing.FormatShamir, gateway.Client.ItemFormat)
	}
}
