package provision

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// maxParallelism bounds the processes whose files are written at a time.
const maxParallelism = 64

// createdEntries are the names that a new cluster takes in its directory.
var createdEntries = []string{MapFile, AuthorityFile, ClientFile, OperatorFile, MonitorFile, MonitoringTokenFile, ConfigDirectory, KeyDirectory, BundleDirectory}

// Options configures [WriteFiles].
type Options struct {
	// Directory must exist, and the caller holds its lock.
	Directory string
	Inventory *inventory.Inventory
	// AuthorityKeyFile defaults to the one in Directory. It is read only to issue a certificate.
	AuthorityKeyFile string
	// Local is nil unless all processes run from Directory, on this machine.
	Local *LocalOptions
}

// LocalOptions describes a local cluster, which has no bundles, and whose processes
// dial from their own addresses. Its paths are relative to the cluster directory.
type LocalOptions struct {
	// PartitionFile may be empty.
	PartitionFile string
	LogDirectory  string
}

// Result reports a run of [WriteFiles].
type Result struct {
	IsNewCluster bool `json:"is_new_cluster"`
	// AddedGroups are the groups of an existing cluster that had no files.
	AddedGroups    []placement.GroupID `json:"added_groups"`
	AddedProcesses []string            `json:"added_processes"`
	// RetiredNames are the servers other than nodes that have left the inventory or their hosts.
	RetiredNames []string `json:"retired_names,omitempty"`
	// ChangedHosts are the hosts whose bundles were created or changed.
	ChangedHosts []string  `json:"changed_hosts"`
	Processes    []Process `json:"processes"`
	// Placement is set for a new cluster with round trips.
	Placement *placement.Comparison `json:"placement,omitempty"`
	// HasNewRoundTrips reports round trips that the next rebalancing applies.
	HasNewRoundTrips bool `json:"has_new_round_trips,omitempty"`
	// RegionProblems is the result of [placement.Map.DescribeRegionProblems].
	RegionProblems string `json:"region_problems,omitempty"`
	// CertificateProblems names the certificates that a server cannot use or renew.
	CertificateProblems []string `json:"certificate_problems,omitempty"`
	// SurvivalSummary is the result of [placement.Map.DescribeSurvivalGoal].
	SurvivalSummary string `json:"survival_summary"`
}

// generator writes the files of one cluster directory.
type generator struct {
	Options
	getAuthority func() (*identity.Authority, error)
}

func newGenerator(options Options) *generator {
	return &generator{Options: options, getAuthority: sync.OnceValues(func() (*identity.Authority, error) {
		return identity.LoadAuthority(filepath.Join(options.Directory, AuthorityFile),
			cmp.Or(options.AuthorityKeyFile, filepath.Join(options.Directory, AuthorityKeyFile)))
	})}
}

func (g *generator) getPath(elements ...string) string {
	return filepath.Join(g.Directory, filepath.Join(elements...))
}

// WriteFiles creates the files of the inventory that the directory lacks. It never
// replaces a key, and it assigns key ranges only in a new cluster. It is idempotent.
func WriteFiles(options Options) (*Result, error) {
	if err := options.Inventory.Validate(); err != nil {
		return nil, err
	}
	g := newGenerator(options)
	if !hasFile(g.getPath(MapFile)) {
		return g.createCluster()
	}
	current, err := config.LoadMapWithAdditions(g.getPath(MapFile))
	if err != nil {
		return nil, err
	}
	return g.writeProcesses(current)
}

// createCluster leaves no file after an error.
func (g *generator) createCluster() (result *Result, err error) {
	if g.AuthorityKeyFile != "" {
		return nil, fmt.Errorf("%s holds no cluster, and a new cluster has a new authority; omit --authority-key", g.Directory)
	}
	for _, entry := range createdEntries {
		if hasFile(g.getPath(entry)) {
			return nil, fmt.Errorf("%s exists, but %s does not; restore that file, or use an empty directory for a new cluster", g.getPath(entry), MapFile)
		}
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, RemoveFiles(g.Directory))
		}
	}()
	authority, err := identity.NewAuthority()
	if err != nil {
		return nil, err
	}
	g.getAuthority = func() (*identity.Authority, error) { return authority, nil }
	err = errors.Join(
		authority.Save(g.getPath(AuthorityFile), g.getPath(AuthorityKeyFile)),
		g.issueCertificate(newClientPeer(ClientName), ClientName),
		g.issueCertificate(identity.Peer{Role: identity.RoleOperator, Name: OperatorName}, OperatorName),
		g.createMonitorKeys(),
	)
	if err != nil {
		return nil, err
	}
	return g.writeProcesses(nil)
}

// RemoveFiles deletes all that [WriteFiles] creates, for a cluster that never ran.
func RemoveFiles(directory string) (err error) {
	for _, entry := range createdEntries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry)))
	}
	return err
}

// writeProcesses saves the map after the keys, so a node that the map names has
// received its identity, and is never given the same one again.
func (g *generator) writeProcesses(current *placement.Map) (*Result, error) {
	planned, err := planMap(g.Inventory, current)
	if err != nil {
		return nil, err
	}
	if current == nil && g.Local == nil {
		if err := planned.CheckRegions(); err != nil {
			return nil, err
		}
	}
	result := &Result{IsNewCluster: current == nil, Processes: listProcesses(g.Inventory, planned)}
	if err := g.checkAddedNodes(current, result.Processes); err != nil {
		return nil, err
	}
	var assignedNames map[string]inventory.Address
	if g.Local == nil {
		if assignedNames, result.RetiredNames, err = g.assignNames(result.Processes); err != nil {
			return nil, err
		}
	}
	result.HasNewRoundTrips, result.RegionProblems = planned.ProposedRoundTrips != nil, planned.DescribeRegionProblems()
	result.SurvivalSummary = planned.DescribeSurvivalGoal()
	if current == nil {
		result.Placement = planned.CompareTarget()
		if err := writerkey.CreateFirstRing(g.getPath(WriterKeyFile), writerkey.NewClusterID(planned.Salt)); err != nil {
			return nil, err
		}
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxParallelism)
	for _, process := range result.Processes {
		isKnownNode := process.Kind == KindNode && current != nil && current.HasGroup(process.node.Group)
		needsKeys := !isKnownNode && !hasFile(GetTLSFiles(g.Directory, process.Name).CertificateFile)
		if needsKeys {
			result.AddedProcesses = append(result.AddedProcesses, process.Name)
		}
		tasks.Go(func() error {
			if err := g.writeProcess(process, needsKeys); err != nil {
				return fmt.Errorf("%s: %w", process.Name, err)
			}
			return nil
		})
	}
	if err = tasks.Wait(); g.Local == nil {
		result.CertificateProblems = g.renewExpiredCopies(result.Processes)
	}
	err = errors.Join(err,
		g.saveMonitorConfig(),
		g.saveHTTPSSuccessors(result),
		SaveConfig(g.getPath(ClientFile), g.NewClientConfig(".", ClientName)),
		SaveConfig(g.getPath(OperatorFile), g.NewClientConfig(".", OperatorName)))
	for group := range placement.GroupID(len(planned.Groups)) {
		if current != nil && !current.HasGroup(group) {
			result.AddedGroups = append(result.AddedGroups, group)
		}
	}
	if err == nil && (current == nil || !slices.Equal(planned.Sites, current.Sites) ||
		len(planned.Groups) > len(current.Groups) ||
		!slices.EqualFunc(planned.ProposedRoundTrips, current.ProposedRoundTrips, slices.Equal)) {
		err = config.SaveMap(g.getPath(MapFile), planned)
	}
	if err != nil || g.Local != nil {
		return result, err
	}
	if result.ChangedHosts, err = writeBundles(g.Directory, result.Processes); err != nil {
		return result, err
	}
	prunedHosts, err := pruneBundles(g.Directory, newObsolescenceCheck(planned, result.Processes))
	if err != nil {
		return result, err
	}
	result.ChangedHosts = slices.Compact(slices.Sorted(slices.Values(append(result.ChangedHosts, prunedHosts...))))
	// The names are saved last, so a failed run retires none.
	return result, g.saveNames(assignedNames)
}

// checkAddedNodes fails if a node of processes that current lacks has the certificate of another
// node. Names count within a site, but group indexes follow the order of addition.
func (g *generator) checkAddedNodes(current *placement.Map, processes []Process) (violations error) {
	for _, process := range processes {
		file := GetTLSFiles(g.Directory, process.Name).CertificateFile
		if process.Kind != KindNode || current == nil || current.HasGroup(process.node.Group) || !hasFile(file) {
			continue
		}
		_, peer, err := LoadNodeCertificate(g.Directory, process.Name)
		if err == nil && peer.Node != process.node {
			err = fmt.Errorf("%s names node %v, expected %v; restore the latest %s, or remove the certificate if no machine has it", file, peer.Node, process.node, MapFile)
		} else if err == nil && peer.Name != process.certificateName {
			err = fmt.Errorf("%s was issued for a group with other addresses; restore the latest %s, or remove the certificate", file, MapFile)
		}
		violations = errors.Join(violations, err)
	}
	return violations
}

func (g *generator) writeProcess(process Process, needsKeys bool) error {
	if needsKeys {
		if err := g.createKeys(process); err != nil {
			return err
		}
	}
	file := GetConfigFile(g.Directory, process.Name)
	switch process.Kind {
	case KindNode:
		return SaveConfig(file, g.newNodeConfig(process))
	case KindGateway:
		return errors.Join(g.ensureHTTPSCertificate(process), SaveConfig(file, g.newGatewayConfig(process)))
	case KindMonitor:
		return errors.Join(g.ensureHTTPSCertificate(process), SaveConfig(file, g.newHostedMonitorConfig(process)))
	case KindCollector:
		return SaveConfig(file, g.newCollectorConfig(process))
	default:
		return SaveConfig(file, g.newMapServerConfig(process))
	}
}
