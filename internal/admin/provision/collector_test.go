package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
)

func TestInitAddsDefaultCollectorsToAnEarlierCluster(t *testing.T) {
	options := createExample(t)
	// An earlier release wrote neither the key nor the files of a collector, and no names.
	for file, content := range readFiles(t, options.Directory) {
		path := filepath.Join(options.Directory, file)
		content = regexp.MustCompile(`(?m)^collector_addresses.*$`).ReplaceAllString(content, "")
		if matched, _ := filepath.Match("collector-*", filepath.Base(file)); matched || file == serverNamesFile {
			require.NoError(t, os.Remove(path))
		} else {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	for index := range options.Inventory.Sites {
		options.Inventory.Sites[index].Collector = ""
	}
	options.Inventory.Sites[1].MapServer, options.Inventory.Sites[3].MapServer = "", ""
	options.Inventory.Sites[0].MapServer = "n0.west-1.example.com:8191"
	result, err := WriteFiles(options)
	require.NoError(t, err)
	require.Equal(t, []string{"collector-0", "collector-2"}, result.AddedProcesses)

	// Port 8201 is that of a node.
	expected := []string{"n0.west-1.example.com:8202", "n0.central-1.example.com:8220"}
	bundle := GetBundleDirectory(options.Directory, "n0.west-1.example.com")
	require.Contains(t, readUnitList(bundle), "sharevault-collector@0.service")
	collector, err := config.LoadCollector(GetConfigFile(bundle, "collector-0"))
	require.NoError(t, err)
	_, err = collector.Client.TLS.LoadCredentials()
	require.NoError(t, err)
	require.Equal(t, expected, collector.Client.CollectorAddresses)
	node, err := config.LoadNode(GetConfigFile(bundle, "node-0-0-0"))
	require.NoError(t, err)
	require.Equal(t, expected, node.CollectorAddresses)
	gateway, err := config.LoadGateway(GetConfigFile(options.Directory, "gateway-0"))
	require.NoError(t, err)
	require.Equal(t, expected, gateway.Client.CollectorAddresses)
	monitor, err := config.LoadMonitor(filepath.Join(options.Directory, MonitorFile))
	require.NoError(t, err)
	require.Equal(t, expected, monitor.Client.CollectorAddresses)
}

func TestInitGivesEachCollectorItsPartition(t *testing.T) {
	options := createExample(t)
	sites, partitions := options.Inventory.Sites, []string{"1/2", "2/2", "1/2", "2/2"}
	for index, partition := range partitions {
		require.Equal(t, index == 0, options.Inventory.Validate() == nil, "with %d partitioned collectors", index)
		if index == 0 {
			for index := range sites {
				sites[index].Collector = ""
			}
		}
		sites[index].Collector = inventory.Address(fmt.Sprintf("audit-%d.example.com:8220", index))
		require.NoError(t, sites[index].CollectorPartition.UnmarshalText([]byte(partition)))
	}
	require.NoError(t, options.Inventory.Validate())
	_, err := WriteFiles(options)
	require.NoError(t, err)
	for index, partition := range partitions {
		files, err := filepath.Glob(GetConfigFile(GetBundleDirectory(options.Directory, sites[index].Collector.GetHost()), "collector-*"))
		require.NoError(t, err)
		collector, err := config.LoadCollector(files[0])
		require.NoError(t, err)
		require.Equal(t, partition, collector.Partition.String())
	}
}
