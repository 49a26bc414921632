package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

// DefaultSiteCount is the smallest number of sites that accepts all writes while
// one site is down.
const DefaultSiteCount = 5

// minLinkMegabitsPerSecond keeps the serialization time of a packet below 1 s.
const minLinkMegabitsPerSecond = 1

// Placement selects how a new cluster assigns its key ranges.
type Placement string

// The placements.
const (
	PlacementDistance Placement = "distance"
	PlacementUniform  Placement = "uniform"
)

// Options configures [Up]. A zero field selects the default for a new cluster
// and the recorded value for an existing one. Any other value must equal the
// recorded one, except for Executable.
type Options struct {
	Directory string
	// Executable is the sharevault binary. The default is the running program.
	Executable string
	// SiteCount defaults to all sites of Topology, or else [DefaultSiteCount].
	SiteCount int
	// GroupsPerSite defaults to 1.
	GroupsPerSite int
	// Topology names the sites. With UseNamespaces it also sets their delays,
	// and it defaults to the reference topology.
	Topology *topology.Topology
	// Placement defaults to [PlacementDistance] with a topology. [PlacementUniform] has a higher read
	// floor, and lets two sites share fewer secrets; use it for comparison. See journal/placement.md.
	Placement Placement
	// SurvivalGoal is that of a new cluster. A change of the map sets that of an existing one.
	SurvivalGoal placement.SurvivalGoal
	// UseNamespaces gives each site a network namespace. It needs root.
	UseNamespaces bool
	// LinkMegabitsPerSecond caps the traffic that leaves each site. It needs
	// UseNamespaces.
	LinkMegabitsPerSecond float64
}

// getInitialSettings returns the settings and the topology of a new cluster.
// Without UseNamespaces, only the sites of the topology are valid.
func (o Options) getInitialSettings() (settings, *topology.Topology, error) {
	sites, defaultSiteCount := o.Topology, DefaultSiteCount
	if sites != nil {
		defaultSiteCount = len(sites.Sites)
	} else if o.UseNamespaces {
		sites = topology.GetReference()
	}
	defaultPlacement := PlacementUniform
	if sites != nil {
		defaultPlacement = PlacementDistance
	} else if o.Placement == PlacementDistance {
		return settings{}, nil, fmt.Errorf("--placement %s needs --topology or --netns", o.Placement)
	}
	initial := settings{
		Placement:             cmp.Or(o.Placement, defaultPlacement),
		FormatVersion:         settingsFormatVersion,
		initialGoal:           o.SurvivalGoal,
		SiteCount:             cmp.Or(o.SiteCount, defaultSiteCount),
		GroupsPerSite:         cmp.Or(o.GroupsPerSite, 1),
		UseNamespaces:         o.UseNamespaces,
		LinkMegabitsPerSecond: o.LinkMegabitsPerSecond,
	}
	if err := initial.validateSettings(); err != nil {
		return settings{}, nil, err
	}
	if initial.UseNamespaces {
		if err := sitenet.CheckPrivileges(); err != nil {
			return settings{}, nil, err
		}
	}
	if sites != nil {
		selected, err := sites.SelectFirstSites(initial.SiteCount)
		return initial, selected, err
	}
	sites = &topology.Topology{}
	for site := range initial.SiteCount {
		sites.Sites = append(sites.Sites, newGenericSite(site))
	}
	return initial, sites, nil
}

func (s settings) validateSettings() error {
	linkCap := s.LinkMegabitsPerSecond
	switch {
	case s.FormatVersion != settingsFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", s.FormatVersion, settingsFormatVersion)
	case s.SiteCount < placement.StripeCount || s.SiteCount > sitenet.MaxSiteCount:
		return fmt.Errorf("--sites is %d, expected %d to %d", s.SiteCount, placement.StripeCount, sitenet.MaxSiteCount)
	case s.GroupsPerSite < 1 || s.GroupsPerSite > sitenet.MaxGroupsPerSite:
		return fmt.Errorf("--groups-per-site is %d, expected 1 to %d", s.GroupsPerSite, sitenet.MaxGroupsPerSite)
	case !slices.Contains([]Placement{"", PlacementDistance, PlacementUniform}, s.Placement):
		return fmt.Errorf("--placement is %q, expected %s or %s", s.Placement, PlacementDistance, PlacementUniform)
	case linkCap != 0 && (linkCap < minLinkMegabitsPerSecond || math.IsNaN(linkCap) || math.IsInf(linkCap, 0)):
		return fmt.Errorf("--link-mbit is %g, expected a finite value of at least %d", linkCap, minLinkMegabitsPerSecond)
	case linkCap != 0 && !s.UseNamespaces:
		return errors.New("--link-mbit needs --netns")
	default:
		return nil
	}
}

// checkOptions returns an error if options contradict the existing cluster.
func (c *Cluster) checkOptions(options Options) error {
	err := errors.Join(
		checkOption("--sites", options.SiteCount, c.settings.SiteCount),
		checkOption("--groups-per-site", options.GroupsPerSite, c.settings.GroupsPerSite),
		checkOption("--netns", options.UseNamespaces, c.settings.UseNamespaces),
		checkOption("--link-mbit", options.LinkMegabitsPerSecond, c.settings.LinkMegabitsPerSecond),
		checkOption("--placement", options.Placement, cmp.Or(c.settings.Placement, PlacementUniform)),
		c.checkTopology(options.Topology),
	)
	if err != nil {
		return fmt.Errorf("%s holds a cluster with other settings; omit the options or use another --dir: %w", c.directory, err)
	}
	return nil
}

func checkOption[T comparable](name string, requested, recorded T) error {
	var unset T
	if requested != unset && requested != recorded {
		return fmt.Errorf("%s is %v, but the cluster has %v", name, requested, recorded)
	}
	return nil
}

func (c *Cluster) checkTopology(requested *topology.Topology) error {
	if requested == nil {
		return nil
	}
	selected, err := requested.SelectFirstSites(c.settings.SiteCount)
	if err != nil {
		return err
	}
	clusterMap, err := config.LoadMap(c.getPath(provision.MapFile))
	if err != nil {
		return err
	}
	if !slices.Equal(selected.Sites, clusterMap.Sites[:c.settings.SiteCount]) ||
		c.topology != nil && !reflect.DeepEqual(selected.RoundTripMilliseconds, c.topology.RoundTripMilliseconds) {
		return errors.New("--topology differs from the topology of the cluster")
	}
	return nil
}
