// Package inventory reads the operator's description of a cluster: its sites,
// racks and hosts, and the processes on them.
package inventory

import (
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// DefaultStateDirectory is the directory that the systemd units make writable.
const DefaultStateDirectory = "/var/lib/sharevault"

// Inventory is the content of an inventory file.
type Inventory struct {
	FormatVersion int `toml:"format_version"`
	// StateDirectory holds one directory for each process of a host. A relative
	// path is relative to the host's bundle.
	StateDirectory string `toml:"state_directory,omitempty"`
	// AllowsSharedHosts lets one host span racks and sites, and run a gateway beside
	// nodes, for a test cluster.
	AllowsSharedHosts bool `toml:"allow_shared_hosts,omitempty"`
	// AllowsPrivilegedPorts permits ports below 1024, which the systemd units lack the capability to bind.
	AllowsPrivilegedPorts bool `toml:"allow_privileged_ports,omitempty"`
	// SurvivalGoal is that of a new cluster. Unless it is empty, an existing cluster must have it.
	SurvivalGoal placement.SurvivalGoal `toml:"survival_goal,omitempty"`
	// ItemFormat is copied to each configuration of a client, a gateway or an operator.
	ItemFormat sharing.Format `toml:"item_format,omitempty"`
	// RepairDelay and RepairBytesPerSecond are copied to each node's configuration.
	RepairDelay          string `toml:"repair_delay,omitempty"`
	RepairBytesPerSecond int64  `toml:"repair_bytes_per_second,omitempty"`
	Sites                []Site `toml:"site"`
}

// Site is a failure domain with its own network.
type Site struct {
	Name   string `toml:"name"`
	Region string `toml:"region"`
	// RoundTripMilliseconds is optional, and has the names of other sites as keys.
	RoundTripMilliseconds map[string]float64 `toml:"round_trip_ms,inline,omitempty"`
	// MapServer, Monitor and Collector are optional. See [Inventory.ListCollectors].
	Collector Address `toml:"collector,omitempty"`
	// CollectorPartition holds the writes that Collector audits. The default is all of them.
	CollectorPartition writerange.Partition `toml:"collector_partition,omitempty"`
	MapServer          Address              `toml:"map_server,omitempty"`
	Monitor            Address              `toml:"monitor,omitempty"`
	Gateways           []Address            `toml:"gateways,omitempty"`
	// GatewayNames are further names in the gateways' HTTPS certificates, such as
	// that of a load balancer.
	GatewayNames []string `toml:"gateway_names,omitempty"`
	Groups       []Group  `toml:"group"`
}

// Group lists the members of a repair group in the order of their indexes.
type Group struct {
	Members []Member `toml:"members,inline,multiline"`
}

// Member is one storage node.
type Member struct {
	Rack    string  `toml:"rack"`
	Address Address `toml:"address"`
}

// Address is the host:port at which other processes reach a process.
type Address string

// GetHost returns the host name or IP address of a valid address.
func (a Address) GetHost() string {
	host, _, _ := net.SplitHostPort(string(a))
	return host
}

// getPort returns the port of a valid address.
func (a Address) getPort() int {
	_, portText, _ := net.SplitHostPort(string(a))
	port, _ := strconv.Atoi(portText)
	return port
}

// Load reads and validates an inventory file.
func Load(file string) (*Inventory, error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read inventory: %w", err)
	}
	inventory, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("inventory %s: %w", file, err)
	}
	return inventory, nil
}

// Parse decodes and validates an inventory. Its error names every violation.
func Parse(content []byte) (*Inventory, error) {
	inventory := &Inventory{StateDirectory: DefaultStateDirectory}
	if err := config.DecodeDocument(content, inventory); err != nil {
		return nil, err
	}
	if err := inventory.Validate(); err != nil {
		return nil, err
	}
	return inventory, nil
}
