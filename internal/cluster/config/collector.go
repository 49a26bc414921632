package config

import (
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// Collector configures a server that receives and audits message logs.
type Collector struct {
	ListenAddress string `toml:"listen_address"`
	DataDirectory string `toml:"data_directory"`
	// ReadLogMaxBytes bounds the reads that outlast the pruning of the logs. 0 selects 5% of the file system.
	ReadLogMaxBytes int64 `toml:"read_log_max_bytes,omitempty"`
	// Partition holds the writes that the collector audits. The default is all of them.
	Partition writerange.Partition `toml:"partition,omitempty"`
	// NodeTemplate is what a joining node receives.
	NodeTemplate NodeTemplate `toml:"node_template,omitempty"`
	// Client has the collector's certificate, with which it also fetches the cluster map from nodes.
	Client Client `toml:"client"`
}

// NodeTemplate holds the settings of the inventory that every node has. A zero field selects its default.
type NodeTemplate struct {
	StateDirectory       string `json:"state_directory"         toml:"state_directory,omitempty"`
	RepairDelay          string `json:"repair_delay"            toml:"repair_delay,omitempty"`
	RepairBytesPerSecond int64  `json:"repair_bytes_per_second" toml:"repair_bytes_per_second,omitempty"`
}

type collectorDocument struct {
	header
	Collector
}

// LoadCollector reads and validates a collector's file. All paths in the result are absolute.
func LoadCollector(file string) (*Collector, error) {
	var document collectorDocument
	if err := loadDocument(file, &document, document.resolveFields); err != nil {
		return nil, err
	}
	return &document.Collector, nil
}

func (c *Collector) resolveFields(directory string) error {
	return errors.Join(
		validateAddress("listen_address", c.ListenAddress),
		resolvePath(directory, "data_directory", &c.DataDirectory),
		validateOptionalRange("read_log_max_bytes", c.ReadLogMaxBytes, 1<<20, 1<<50),
		c.Client.resolveFields(directory, "client."),
	)
}
