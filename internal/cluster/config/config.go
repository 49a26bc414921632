// Package config reads and writes the configuration files of nodes, clients
// and gateways (TOML) and the cluster map (JSON).
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// TLS names the PEM files of one peer.
type TLS struct {
	AuthorityFile   string `toml:"authority_file"`
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
}

// LoadCredentials reads and verifies the three files.
func (t TLS) LoadCredentials() (*identity.Credentials, error) {
	return identity.LoadCredentials(t.AuthorityFile, t.CertificateFile, t.KeyFile)
}

func (t *TLS) resolveFields(directory, keyPrefix string) error {
	return errors.Join(
		resolvePath(directory, keyPrefix+"authority_file", &t.AuthorityFile),
		resolvePath(directory, keyPrefix+"certificate_file", &t.CertificateFile),
		resolvePath(directory, keyPrefix+"key_file", &t.KeyFile),
	)
}

// Node configures a storage node. Its certificate determines its identifier.
type Node struct {
	MapFile       string `toml:"map_file"`
	ListenAddress string `toml:"listen_address"`
	DataDirectory string `toml:"data_directory"`
	NodeKeyFile   string `toml:"node_key_file"`
	// RepairBytesPerSecond limits the repair traffic of the site. 0 selects the default.
	RepairBytesPerSecond int64 `toml:"repair_bytes_per_second,omitempty"`
	// RepairDelay is the time from a member's failure to the repair of its
	// items. 0 selects the default. The file holds it as a duration string.
	RepairDelay time.Duration `toml:"-"`
	// CollectorAddresses, SourceAddress and PartitionFile have the same meaning as in [Client].
	CollectorAddresses []string `toml:"collector_addresses,omitempty"`
	SourceAddress      string   `toml:"source_address,omitempty"`
	PartitionFile      string   `toml:"partition_file,omitempty"`
	TLS                TLS      `toml:"tls"`
}

func (n *Node) resolveFields(directory string) error {
	err := errors.Join(
		resolvePath(directory, "map_file", &n.MapFile),
		validateAddress("listen_address", n.ListenAddress),
		resolvePath(directory, "data_directory", &n.DataDirectory),
		resolvePath(directory, "node_key_file", &n.NodeKeyFile),
		validateSourceAddress("source_address", n.SourceAddress),
		resolveOptionalPath(directory, "partition_file", &n.PartitionFile),
		validateAddresses("collector_addresses", n.CollectorAddresses),
		n.TLS.resolveFields(directory, "tls."),
	)
	if n.RepairBytesPerSecond < 0 {
		err = errors.Join(err, fmt.Errorf("repair_bytes_per_second is %d, expected at least 0", n.RepairBytesPerSecond))
	}
	return err
}

// Client configures a client or an operator.
type Client struct {
	MapFile string `toml:"map_file"`
	// WriterKeyFile is the key ring that authenticates values. Every process that
	// reads or writes a secret or the tokens needs it.
	WriterKeyFile string `toml:"writer_key_file,omitempty"`
	// ItemFormat is the format of the secrets that this client writes. It reads all formats.
	ItemFormat sharing.Format `toml:"item_format,omitempty"`
	// MessageLogDirectory receives one chain of log files for each process. If it is
	// empty, it is [DefaultMessageLogDirectory] beside MapFile.
	MessageLogDirectory string `toml:"message_log_directory,omitempty"`
	// RevocationFile keeps the evidence of replaced nodes across restarts. If it is
	// empty, the file is beside the certificate file.
	RevocationFile string `toml:"revocation_file,omitempty"`
	// SourceAddress is the local IP address of outgoing connections. If it is
	// empty, the kernel selects one.
	SourceAddress string `toml:"source_address,omitempty"`
	// PartitionFile lists emulated network partitions. Only a local cluster
	// without network namespaces sets it.
	PartitionFile string `toml:"partition_file,omitempty"`
	// CollectorAddresses holds the host:port of each collector. Without one, the message log stays here.
	CollectorAddresses []string `toml:"collector_addresses,omitempty"`
	// MapServiceAddresses holds the host:port of each map server.
	MapServiceAddresses []string `toml:"map_service_addresses,omitempty"`
	// DeleteRetentionSeconds is the time for which a secret that this client deletes
	// can be restored. 0 selects the default.
	DeleteRetentionSeconds int64 `toml:"delete_retention_seconds,omitempty"`
	TLS                    TLS   `toml:"tls"`
}

// DefaultMessageLogDirectory is the name of a client's default log directory.
const DefaultMessageLogDirectory = "message-logs"

// GetMessageLogDirectory returns MessageLogDirectory or its default.
func (c *Client) GetMessageLogDirectory() string {
	return cmp.Or(c.MessageLogDirectory, filepath.Join(filepath.Dir(c.MapFile), DefaultMessageLogDirectory))
}

// GetMapCacheFile returns the file that keeps the latest cluster map across restarts.
func (c *Client) GetMapCacheFile() string {
	return strings.TrimSuffix(c.GetRevocationFile(), ".revocations") + ".map"
}

// GetRevocationFile returns RevocationFile or its default.
func (c *Client) GetRevocationFile() string {
	return cmp.Or(c.RevocationFile, c.TLS.CertificateFile+".revocations")
}

func (c *Client) resolveFields(directory, keyPrefix string) error {
	return errors.Join(
		resolvePath(directory, keyPrefix+"map_file", &c.MapFile),
		resolveOptionalPath(directory, keyPrefix+"writer_key_file", &c.WriterKeyFile),
		c.ItemFormat.Validate(),
		resolveOptionalPath(directory, keyPrefix+"message_log_directory", &c.MessageLogDirectory),
		validateSourceAddress(keyPrefix+"source_address", c.SourceAddress),
		resolveOptionalPath(directory, keyPrefix+"partition_file", &c.PartitionFile),
		resolveOptionalPath(directory, keyPrefix+"revocation_file", &c.RevocationFile),
		validateAddresses(keyPrefix+"map_service_addresses", c.MapServiceAddresses),
		validateOptionalRange(keyPrefix+"delete_retention_seconds", c.DeleteRetentionSeconds, 1, 3650*24*60*60),
		validateAddresses(keyPrefix+"collector_addresses", c.CollectorAddresses),
		c.TLS.resolveFields(directory, keyPrefix+"tls."),
	)
}

// Gateway configures an HTTPS gateway.
type Gateway struct {
	ListenAddress        string `toml:"listen_address"`
	HTTPSCertificateFile string `toml:"https_certificate_file"`
	HTTPSKeyFile         string `toml:"https_key_file"`
	AccessLogDirectory   string `toml:"access_log_directory"`
	// AccessLogMaxBytes limits the size of all access log files. With 0, no file is deleted.
	AccessLogMaxBytes int64 `toml:"access_log_max_bytes,omitempty"`
	// MonitoringTokenFile holds the tokens that may read /metrics. If it is empty, none may.
	MonitoringTokenFile string `toml:"monitoring_token_file,omitempty"`
	// TokenMaxAgeSeconds is the age at which the gateway stops using its copy of
	// the token table. 0 selects the default.
	TokenMaxAgeSeconds int64  `toml:"token_max_age_seconds,omitempty"`
	Client             Client `toml:"client"`
}

func (g *Gateway) resolveFields(directory string) error {
	return errors.Join(
		validateAddress("listen_address", g.ListenAddress),
		resolvePath(directory, "https_certificate_file", &g.HTTPSCertificateFile),
		resolvePath(directory, "https_key_file", &g.HTTPSKeyFile),
		resolvePath(directory, "access_log_directory", &g.AccessLogDirectory),
		resolveOptionalPath(directory, "monitoring_token_file", &g.MonitoringTokenFile),
		validateOptionalRange("access_log_max_bytes", g.AccessLogMaxBytes, 1<<20, 1<<50),
		validateOptionalRange("token_max_age_seconds", g.TokenMaxAgeSeconds, 2, 24*60*60),
		g.Client.resolveFields(directory, "client."),
	)
}

func validateOptionalRange(key string, value, minimum, maximum int64) error {
	if value != 0 && (value < minimum || value > maximum) {
		return fmt.Errorf("%s is %d, expected %d to %d, or 0 for the default", key, value, minimum, maximum)
	}
	return nil
}

func validateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port", key, address)
	}
	return nil
}

func validateSourceAddress(key, address string) error {
	if _, err := netip.ParseAddr(address); address != "" && err != nil {
		return fmt.Errorf("%s is %q, expected an IP address", key, address)
	}
	return nil
}

func resolveOptionalPath(directory, key string, path *string) error {
	if *path == "" {
		return nil
	}
	return resolvePath(directory, key, path)
}
