package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

// ownedEntries are the names that a local cluster creates in its directory, beyond
// those of every cluster.
var ownedEntries = []string{
	topologyFile, tokenFile, dataDirectory, logDirectory, runDirectory, snapshotRoot, statementDirectory, config.DefaultMessageLogDirectory,
}

// GetAuthorityKeyFile returns the authority's private key in the cluster directory.
func GetAuthorityKeyFile(directory string) string {
	return filepath.Join(directory, provision.AuthorityKeyFile)
}

// createFiles writes all files of a new cluster except settingsFile. It leaves
// none of them after an error.
func (c *Cluster) createFiles(sites *topology.Topology, initializeDataDirectory func(string) error) (err error) {
	for _, entry := range append(ownedEntries, provision.MapFile) {
		if _, err := os.Lstat(c.getPath(entry)); err == nil {
			return fmt.Errorf("%s exists, but %s does not; use an empty directory for a new cluster", c.getPath(entry), settingsFile)
		}
	}
	options := c.newProvisionOptions(sites.Sites, c.ListNodes())
	options.Inventory.SurvivalGoal = c.settings.initialGoal
	if c.settings.Placement == PlacementDistance {
		addRoundTrips(options.Inventory, sites)
	}
	if _, err := provision.WriteFiles(options); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, provision.RemoveFiles(c.directory))
			for _, entry := range ownedEntries {
				err = errors.Join(err, os.RemoveAll(c.getPath(entry)))
			}
		}
	}()
	err = errors.Join(os.Mkdir(c.getPath(logDirectory), 0o700), os.Mkdir(c.getPath(runDirectory), 0o700))
	err = errors.Join(err, c.saveSiteClientConfigs(options))
	if err == nil && c.settings.UseNamespaces {
		c.topology = sites
		err = writeJSON(c.getPath(topologyFile), sites)
	}
	if err != nil {
		return err
	}
	return runForNodes(c.listAllServers(), func(s server) error {
		return errors.Join(os.MkdirAll(c.GetDataDirectory(s.Node), 0o700), initializeDataDirectory(c.GetDataDirectory(s.Node)))
	})
}

func addRoundTrips(hosts *inventory.Inventory, sites *topology.Topology) {
	for index, row := range sites.RoundTripMilliseconds {
		hosts.Sites[index].RoundTripMilliseconds = map[string]float64{}
		for earlier, milliseconds := range row[:index] {
			hosts.Sites[index].RoundTripMilliseconds[sites.Sites[earlier].Name] = milliseconds
		}
	}
}

func (c *Cluster) saveSiteClientConfigs(options provision.Options) (err error) {
	for site := range c.settings.SiteCount {
		siteClient := options.NewClientConfig("..", provision.ClientName)
		siteClient.SourceAddress = c.settings.Block.GetSiteClientAddress(site).String()
		err = errors.Join(err, provision.SaveConfig(c.GetSiteClientConfigFile(site), siteClient))
	}
	return err
}

// newProvisionOptions describes the servers of the cluster as an inventory.
func (c *Cluster) newProvisionOptions(sites []placement.Site, nodes []Node) provision.Options {
	hosts := &inventory.Inventory{FormatVersion: config.FormatVersion, StateDirectory: dataDirectory}
	for _, site := range sites {
		hosts.Sites = append(hosts.Sites, inventory.Site{Name: site.Name, Region: site.Region})
	}
	for _, s := range c.listServersWith(nodes) {
		site, address := &hosts.Sites[s.Site], inventory.Address(c.getListenAddress(s).String())
		switch {
		case s.isGateway:
			site.Gateways = append(site.Gateways, address)
		case s.isCollector:
			site.Collector = address
		case s.isMapServer:
			site.MapServer = address
		default:
			if s.Member == 0 {
				site.Groups = append(site.Groups, inventory.Group{})
			}
			group := &site.Groups[len(site.Groups)-1]
			group.Members = append(group.Members, inventory.Member{Rack: fmt.Sprintf("rack-%d", s.Member), Address: address})
		}
	}
	local := &provision.LocalOptions{LogDirectory: logDirectory}
	if !c.settings.UseNamespaces {
		local.PartitionFile = partitionFile
	}
	return provision.Options{Directory: c.directory, Inventory: hosts, Local: local}
}

func (c *Cluster) getConfigFile(s server) string {
	return provision.GetConfigFile(c.directory, s.getName())
}

// renewNodeIdentity gives s the identity of the next machine in its position.
func (c *Cluster) renewNodeIdentity(s server) error {
	options := provision.Options{Directory: c.directory}
	credentials, err := provision.IssueNextIncarnation(options, s.getName())
	if err != nil {
		return err
	}
	return provision.SaveIncarnation(options, s.getName(), credentials)
}

func writeJSON(file string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(file, append(content, '\n'))
}
