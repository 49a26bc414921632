package provision

import (
	"net"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
)

// configRoot is the path of the cluster directory from [ConfigDirectory]. Relative
// paths let a cluster directory or a bundle move.
const configRoot = ".."

// inventoryKeys are the keys of an existing configuration that follow the inventory.
// The operator's changes of all other keys stay.
var inventoryKeys = []string{
	"listen_address", "advertised_address", "map_service_addresses", "collector_addresses", "gateway_urls",
	"repair_delay", "repair_bytes_per_second", "item_format", "node_template",
}

// SaveConfig creates file, or updates the keys in it that follow the inventory.
func SaveConfig[T config.Settings](file string, settings T) error {
	if hasFile(file) {
		return config.UpdateKeys(file, settings, inventoryKeys)
	}
	return config.Save(file, settings)
}

// NewClientConfig returns a configuration with the credentials name, for a file
// from which root is the path of the cluster directory.
func (o Options) NewClientConfig(root, name string) config.Client {
	client := config.Client{
		MapFile: filepath.Join(root, MapFile), WriterKeyFile: filepath.Join(root, WriterKeyFile),
		MapServiceAddresses: o.Inventory.ListMapServers(), TLS: GetTLSFiles(root, name),
		CollectorAddresses: o.Inventory.ListCollectorAddresses(), ItemFormat: o.Inventory.ItemFormat,
	}
	if o.Local != nil && o.Local.PartitionFile != "" {
		client.PartitionFile = filepath.Join(root, o.Local.PartitionFile)
	}
	return client
}

func (o Options) newServerClientConfig(process Process) config.Client {
	client := o.NewClientConfig(configRoot, process.Name)
	if o.Local != nil {
		client.SourceAddress = process.Address.GetHost()
	}
	return client
}

func (o Options) getStateDirectory(process Process) string {
	if filepath.IsAbs(o.Inventory.StateDirectory) {
		return filepath.Join(o.Inventory.StateDirectory, process.Name)
	}
	return filepath.Join(configRoot, o.Inventory.StateDirectory, process.Name)
}

// getListenAddress selects all interfaces for a DNS name, which may resolve to an
// address that no interface has.
func getListenAddress(address inventory.Address) string {
	if _, err := netip.ParseAddrPort(string(address)); err == nil {
		return string(address)
	}
	_, port, _ := net.SplitHostPort(string(address))
	return ":" + port
}

func (o Options) newNodeConfig(node Process) config.Node {
	client := o.newServerClientConfig(node)
	repairDelay, _ := time.ParseDuration(o.Inventory.RepairDelay) // It is valid or empty.
	return config.Node{
		MapFile: client.MapFile, ListenAddress: getListenAddress(node.Address),
		DataDirectory: o.getStateDirectory(node), NodeKeyFile: GetNodeKeyFile(configRoot, node.Name),
		RepairDelay: repairDelay, RepairBytesPerSecond: o.Inventory.RepairBytesPerSecond,
		SourceAddress: client.SourceAddress, PartitionFile: client.PartitionFile, TLS: client.TLS,
		CollectorAddresses: client.CollectorAddresses,
	}
}

func (o Options) newGatewayConfig(gateway Process) config.Gateway {
	https := GetTLSFiles(configRoot, gateway.Name+httpsSuffix)
	settings := config.Gateway{
		ListenAddress: getListenAddress(gateway.Address), HTTPSCertificateFile: https.CertificateFile, HTTPSKeyFile: https.KeyFile,
		MonitoringTokenFile: filepath.Join(configRoot, MonitoringTokenFile), Client: o.newServerClientConfig(gateway),
	}
	if o.Local != nil {
		settings.AccessLogDirectory = filepath.Join(configRoot, o.Local.LogDirectory, gateway.Name+"-access")
		return settings
	}
	settings.AccessLogDirectory = filepath.Join(o.getStateDirectory(gateway), "access")
	o.setStateFiles(&settings.Client, gateway)
	return settings
}

// setStateFiles moves the files that client writes out of the bundle, which is read-only to process.
func (o Options) setStateFiles(client *config.Client, process Process) {
	state := o.getStateDirectory(process)
	client.MessageLogDirectory = filepath.Join(state, config.DefaultMessageLogDirectory)
	client.RevocationFile = filepath.Join(state, "revocations.pem")
}

func (o Options) newCollectorConfig(collector Process) config.Collector {
	client, state := o.newServerClientConfig(collector), o.getStateDirectory(collector)
	return config.Collector{
		ListenAddress: getListenAddress(collector.Address), DataDirectory: state, Partition: collector.partition,
		NodeTemplate: config.NodeTemplate{
			StateDirectory: o.Inventory.StateDirectory, RepairDelay: o.Inventory.RepairDelay,
			RepairBytesPerSecond: o.Inventory.RepairBytesPerSecond,
		},
		Client: config.Client{
			MapFile: client.MapFile, RevocationFile: filepath.Join(state, "revocations.pem"),
			SourceAddress: client.SourceAddress, PartitionFile: client.PartitionFile, TLS: client.TLS,
			CollectorAddresses: client.CollectorAddresses,
		},
	}
}

func (o Options) newMapServerConfig(server Process) config.MapServer {
	return config.MapServer{
		ListenAddress: getListenAddress(server.Address), AdvertisedAddress: string(server.Address),
		DataDirectory: o.getStateDirectory(server), TLS: GetTLSFiles(configRoot, server.Name),
		CollectorAddresses: o.Inventory.ListCollectorAddresses(),
	}
}
