// Package devcluster runs a cluster of separate processes on one Linux machine
// and injects faults into it.
//
// All state is in one directory, so any process can [Open] a cluster that
// another one started. A lock in that directory serializes the operations.
package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

// Files and subdirectories of a cluster directory.
const (
	settingsFile  = "dev.json"
	topologyFile  = "topology.json"
	tokenFile     = "token"
	dataDirectory = "data"
	logDirectory  = "logs"
	runDirectory  = "run"
	snapshotRoot  = "snapshots"
	partitionFile = runDirectory + "/partitions.json"
	counterFile   = runDirectory + "/traffic"
)

// Each process has its own address, so the ports are constants. They are below
// the ephemeral range.
const (
	nodePort      = 18201
	gatewayPort   = 18200
	mapServerPort = 18210
	collectorPort = 18220
)

// mapServerCount is the number of map servers, which are in the first sites.
const mapServerCount = 3

const settingsFormatVersion = 1

// ErrNoCluster reports a directory in which no cluster was created.
var ErrNoCluster = errors.New("no local cluster")

// settings is the content of settingsFile.
type settings struct {
	FormatVersion         int           `json:"format_version"`
	SiteCount             int           `json:"site_count"`
	GroupsPerSite         int           `json:"groups_per_site"`
	UseNamespaces         bool          `json:"use_namespaces"`
	LinkMegabitsPerSecond float64       `json:"link_megabits_per_second"`
	Block                 sitenet.Block `json:"address_block"`
	Executable            string        `json:"executable"`
	// Placement is that with which the cluster was created. It is empty if uniform was the only one.
	Placement Placement `json:"placement,omitempty"`
	// initialGoal is set only while the cluster is being created. Its map has the goal afterwards.
	initialGoal placement.SurvivalGoal
}

// Cluster controls the local cluster in one directory. It is safe for
// concurrent use.
type Cluster struct {
	directory string
	settings  settings
	token     string
	topology  *topology.Topology
}

// Open returns the cluster in directory, whether or not it is running.
func Open(directory string) (*Cluster, error) {
	absoluteDirectory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: absoluteDirectory}
	content, err := os.ReadFile(c.getPath(settingsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with `sharevault dev up --dir %[2]s`", ErrNoCluster, directory)
	}
	if err != nil {
		return nil, err
	}
	if err = json.Unmarshal(content, &c.settings); err == nil {
		err = errors.Join(c.settings.validateSettings(), c.settings.Block.Validate())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.getPath(settingsFile), err)
	}
	// The file is absent until the cluster has served once.
	token, err := os.ReadFile(c.getPath(tokenFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c.token = strings.TrimSpace(string(token))
	if !c.settings.UseNamespaces {
		return c, nil
	}
	if c.topology, err = topology.Load(c.getPath(topologyFile)); err != nil {
		return nil, err
	}
	if len(c.topology.Sites) != c.settings.SiteCount {
		return nil, fmt.Errorf("%s has %d sites, expected %d", c.getPath(topologyFile), len(c.topology.Sites), c.settings.SiteCount)
	}
	return c, nil
}

// SetExecutable replaces the binary that this Cluster value starts, which is by
// default the one that the last [Up] used. Call it before any other method.
func (c *Cluster) SetExecutable(file string) { c.settings.Executable = file }

// GetSiteCount returns the number of sites.
func (c *Cluster) GetSiteCount() int { return c.settings.SiteCount }

// GetToken returns the gateway token that [Up] generated, which has all rights.
func (c *Cluster) GetToken() string { return c.token }

// GetTopology returns the delays in force, or nil if there are none.
func (c *Cluster) GetTopology() *topology.Topology { return c.topology }

// GetAuthorityFile returns the certificate that signs those of the gateways.
func (c *Cluster) GetAuthorityFile() string { return c.getPath(provision.AuthorityFile) }

// GetClientConfigFile returns the configuration of a client that has no delay
// and is outside every partitioned target.
func (c *Cluster) GetClientConfigFile() string { return c.getPath(provision.ClientFile) }

// GetOperatorConfigFile is like [Cluster.GetClientConfigFile] with the operator role.
func (c *Cluster) GetOperatorConfigFile() string { return c.getPath(provision.OperatorFile) }

// GetSiteClientConfigFile returns the configuration with which a client in the
// calling process has the delays and partitions of site.
func (c *Cluster) GetSiteClientConfigFile(site int) string {
	return c.getPath(provision.ConfigDirectory, fmt.Sprintf("client-%d.toml", site))
}

// GetGatewayURLs returns the base URL of each site's gateway.
func (c *Cluster) GetGatewayURLs() []string {
	urls := make([]string, c.settings.SiteCount)
	for site := range urls {
		urls[site] = "https://" + c.getListenAddress(newGateway(site)).String()
	}
	return urls
}

// GetDataDirectory returns the data directory of node.
func (c *Cluster) GetDataDirectory(node Node) string {
	return c.getPath(dataDirectory, newNode(node).getName())
}

// GetCollectorDirectory returns the data directory of the collector.
func (c *Cluster) GetCollectorDirectory() string {
	return c.getPath(dataDirectory, collectorServer.getName())
}

// GetLogDirectory returns the directory that holds the output of all processes.
func (c *Cluster) GetLogDirectory() string { return c.getPath(logDirectory) }

// ReadTraffic returns the bytes sent between sites since the cluster was created.
func (c *Cluster) ReadTraffic() (*sitenet.Traffic, error) {
	if !c.settings.UseNamespaces {
		return nil, errors.New("only a cluster created with --netns counts traffic")
	}
	return sitenet.ReadTraffic(c.getPath(counterFile), c.settings.SiteCount)
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *Cluster) getListenAddress(s server) netip.AddrPort {
	if s.isGateway {
		return netip.AddrPortFrom(c.settings.Block.GetGatewayAddress(s.Site), gatewayPort)
	}
	if s.isCollector {
		return netip.AddrPortFrom(c.settings.Block.GetCollectorAddress(), collectorPort)
	}
	if s.isMapServer {
		return netip.AddrPortFrom(c.settings.Block.GetMapServerAddress(s.Site), mapServerPort)
	}
	return netip.AddrPortFrom(c.settings.Block.GetNodeAddress(s.Site, s.Group, s.Member), nodePort)
}
