package config

import (
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// Collector configures a server that receives and audits message logs.
type Collector struct {
	ListenAddress string `toml:"listen_address"`
	DataDirectory string `toml:"data_directory"`
	// NodeTemplateFile is the configuration from which a joining node derives its own. If it is
	// empty, the collector serves no join.
	NodeTemplateFile string `toml:"node_template_file,omitempty"`
	// JoinLimitPeriodSeconds is the period of the limits on joins. 0 selects a day.
	JoinLimitPeriodSeconds int64 `toml:"join_limit_period_seconds,omitempty"`
	// ReadLogMaxBytes bounds the reads that outlast the pruning of the logs. 0 selects 5% of the file system.
	ReadLogMaxBytes int64 `toml:"read_log_max_bytes,omitempty"`
	// Partition holds the writes that the collector audits. The default is all of them.
	Partition writerange.Partition `toml:"partition,omitempty"`
	// Client has the collector's certificate, with which it also fetches the cluster map from nodes.
	Client Client `toml:"client"`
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
		resolveOptionalPath(directory, "node_template_file", &c.NodeTemplateFile),
		validateOptionalRange("join_limit_period_seconds", c.JoinLimitPeriodSeconds, 1, 30*24*60*60),
		validateOptionalRange("read_log_max_bytes", c.ReadLogMaxBytes, 1<<20, 1<<50),
		c.Client.resolveFields(directory, "client."),
	)
}
