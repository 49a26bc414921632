package provision

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// Kind is the program that a process runs, and the prefix of its name.
type Kind string

// Kinds of processes.
const (
	KindNode      Kind = "node"
	KindGateway   Kind = "gateway"
	KindMapServer Kind = "map"
	KindMonitor   Kind = "monitor"
	KindCollector Kind = "collector"
)

// Process is one server of a cluster.
type Process struct {
	// Name is the base name of the process's files.
	Name    string            `json:"name"`
	Kind    Kind              `json:"kind"`
	Address inventory.Address `json:"address"`
	// node and certificateName are set for KindNode, siteIndex for the other kinds, and httpsNames
	// for KindGateway and KindMonitor.
	node            placement.NodeID
	certificateName string
	// partition is set for KindCollector.
	partition  writerange.Partition
	siteIndex  int
	httpsNames []string
}

// GetNodeName returns node-SITE-GROUP-MEMBER, where GROUP counts within the site. It
// counts removed groups too, so a name never changes or returns.
func GetNodeName(clusterMap *placement.Map, node placement.NodeID) string {
	site, groupIndex := clusterMap.GetSite(node.Group), 0
	for _, earlier := range clusterMap.Groups[:node.Group] {
		if earlier.Site == site {
			groupIndex++
		}
	}
	return fmt.Sprintf("%s-%d-%d-%d", KindNode, site, groupIndex, node.Member)
}

// FindNodes returns the nodes that selector names: GROUP/MEMBER, a node's name,
// its address or its host.
func FindNodes(clusterMap *placement.Map, selector string) ([]placement.NodeID, error) {
	var nodes []placement.NodeID
	for node := range clusterMap.AllNodes() {
		if MatchesSelector(clusterMap, node, clusterMap.GetAddress(node), selector) {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("the cluster map has no node %q; expected GROUP/MEMBER, node-SITE-GROUP-MEMBER, host:port or a host", selector)
	}
	return nodes, nil
}

// MatchesSelector reports whether selector names node while that has address.
func MatchesSelector(clusterMap *placement.Map, node placement.NodeID, address, selector string) bool {
	return slices.Contains([]string{node.String(), GetNodeName(clusterMap, node), address, inventory.Address(address).GetHost()}, selector)
}

// planMap returns the map of hosts. If current is not nil, the result keeps its
// indexes and key ranges, and new groups follow its groups without key ranges.
func planMap(hosts *inventory.Inventory, current *placement.Map) (*placement.Map, error) {
	var planned placement.Map
	if current != nil {
		planned = *current
		planned.Sites, planned.Groups = slices.Clone(current.Sites), slices.Clone(current.Groups)
		if planned.Published == nil {
			planned.Published = &placement.Extent{SiteCount: len(current.Sites), GroupCount: len(current.Groups)}
		}
	}
	var violations error
	for _, site := range hosts.Sites {
		siteIndex := planned.FindSite(site.Name)
		if siteIndex < 0 {
			siteIndex = len(planned.Sites)
			planned.Sites = append(planned.Sites, placement.Site{})
		}
		// A map of an earlier release keeps its conflicting names: their correction needs a running cluster.
		if current == nil || siteIndex >= planned.Published.SiteCount {
			if err := planned.SetSite(siteIndex, placement.Site{Name: site.Name, Region: site.Region}); err != nil {
				violations = errors.Join(violations, fmt.Errorf("site %q: %w", site.Name, err))
			}
		} else if region := planned.Sites[siteIndex].Region; region != site.Region {
			violations = errors.Join(violations, fmt.Errorf("site %q: region is %q, but the cluster map has %q; "+
				"if the map is wrong, first run `sharevault map set-site %[1]s --region %[2]s`, "+
				"and then `sharevault rebalance`",
				site.Name, site.Region, region))
		}
		violations = errors.Join(violations, planGroups(&planned, siteIndex, site))
	}
	if current != nil && violations == nil { // A drained site can return with a spelling that the others have lost.
		violations = planned.CheckAddedSites(current)
	}
	if violations = errors.Join(violations, checkDistinctAddresses(&planned), checkAdditionsListed(hosts, &planned)); violations != nil {
		return nil, violations
	}
	roundTrips, err := getRoundTrips(hosts, &planned)
	if err != nil {
		return nil, err
	}
	if current != nil {
		if goal := hosts.SurvivalGoal; goal != "" && goal != current.GetSurvivalGoal() {
			return nil, fmt.Errorf("survival_goal is %q, but the cluster map has %q; "+
				"first run `sharevault map set-survival-goal %[1]s`", string(goal), current.GetSurvivalGoal())
		}
		if planned.Distance != nil && planned.Distance.RoundTrips.IsNear(roundTrips) {
			roundTrips = nil
		}
		planned.ProposeRoundTrips(roundTrips)
		return &planned, planned.Validate()
	}
	salt := make([]byte, placement.SaltSize)
	rand.Read(salt)
	var created *placement.Map
	if roundTrips == nil {
		created, err = placement.NewMap(salt, planned.Sites, planned.Groups)
	} else {
		created, err = placement.NewMapByDistance(salt, planned.Sites, planned.Groups, roundTrips)
	}
	if err != nil {
		return nil, err
	}
	created.SetDefaultMaxVersions(register.DefaultVersionCount)
	return created, created.SetSurvivalGoal(hosts.SurvivalGoal)
}

// getRoundTrips returns nil if hosts states none. A site that has left the cluster needs none.
func getRoundTrips(hosts *inventory.Inventory, planned *placement.Map) (roundTrips placement.RoundTrips, err error) {
	if !hosts.HasRoundTrips() {
		return nil, nil
	}
	roundTrips = placement.NewRoundTrips(len(planned.Sites), func(first, second int) time.Duration {
		firstName, secondName := planned.Sites[first].Name, planned.Sites[second].Name
		roundTrip, isFound := hosts.FindRoundTrip(firstName, secondName)
		if !isFound && planned.IsSiteInUse(first) && planned.IsSiteInUse(second) {
			err = fmt.Errorf("round_trip_ms lacks the sites %q and %q, which the cluster map has", secondName, firstName)
		}
		return roundTrip
	})
	return roundTrips, err
}

func planGroups(planned *placement.Map, siteIndex int, site inventory.Site) (violations error) {
	knownGroups := listPresentGroups(planned, siteIndex)
	for groupIndex, group := range site.Groups {
		if err := checkNotRemoved(planned, site, groupIndex); err != nil {
			return err
		}
		added := placement.Group{Site: siteIndex, Addresses: listAddresses(group)}
		if groupIndex >= len(knownGroups) {
			if planned.Published != nil {
				added.CertificateName = computeCertificateName(site.Name, added.Addresses)
			}
			planned.Groups = append(planned.Groups, added)
			continue
		}
		for memberIndex, known := range planned.Groups[knownGroups[groupIndex]].Addresses {
			if actual := added.Addresses[memberIndex]; actual != known {
				violations = errors.Join(violations, fmt.Errorf(
					"site %q, group %d, member %d: address is %q, but the cluster map has %q; append new groups, and move a node with `sharevault node replace --inventory`",
					site.Name, groupIndex, memberIndex, actual, known))
			}
		}
	}
	return violations
}

// computeCertificateName is deterministic, so copies of a cluster directory agree on the same machines.
func computeCertificateName(siteName string, addresses [placement.GroupSize]string) string {
	digest := sha256.Sum256(fmt.Append(nil, siteName, addresses))
	return hex.EncodeToString(digest[:8])
}

func listAddresses(group inventory.Group) (addresses [placement.GroupSize]string) {
	for index, member := range group.Members {
		addresses[index] = string(member.Address)
	}
	return addresses
}

// checkNotRemoved fails if the entry groupIndex of site is that of a removed group.
func checkNotRemoved(clusterMap *placement.Map, site inventory.Site, groupIndex int) error {
	isRemoved := func(known placement.Group) bool {
		return known.State == placement.GroupRemoved && known.Addresses == listAddresses(site.Groups[groupIndex])
	}
	if id := slices.IndexFunc(clusterMap.Groups, isRemoved); id >= 0 {
		return fmt.Errorf("site %q, group %d: it was removed from the cluster as group %d; delete the entry, or give it other ports to add it as a new group", site.Name, groupIndex, id)
	}
	return nil
}

// checkGroupIndex fails if the entries of site are shifted, so that group is not at groupIndex.
func checkGroupIndex(clusterMap *placement.Map, site inventory.Site, group placement.GroupID, groupIndex int) error {
	for index, entry := range site.Groups {
		if err := checkNotRemoved(clusterMap, site, index); err != nil && index <= groupIndex {
			return err
		}
		for _, address := range listAddresses(entry) {
			if index != groupIndex && slices.Contains(clusterMap.Groups[group].Addresses[:], address) {
				return fmt.Errorf("site %q, group %d: address %q belongs to the site's group %d in the cluster map; append new groups", site.Name, index, address, groupIndex)
			}
		}
	}
	return nil
}

// checkAdditionsListed fails if hosts lacks an unpublished group of planned, or gives it other addresses.
// Machines may have the group's certificates, so its index is never given to another group.
// It permits the absence of a group that an earlier release added: that release did, and during
// the upgrade no cluster runs that could withdraw the group.
func checkAdditionsListed(hosts *inventory.Inventory, planned *placement.Map) (violations error) {
	for index := len(planned.GetPublished().Groups); index < len(planned.Groups); index++ {
		added := planned.Groups[index]
		isAdded := func(group inventory.Group) bool { return listAddresses(group) == added.Addresses }
		isListed := slices.ContainsFunc(hosts.Sites, func(site inventory.Site) bool { return slices.ContainsFunc(site.Groups, isAdded) })
		if !isListed && added.CertificateName != "" {
			violations = errors.Join(violations, fmt.Errorf(
				"site %q: the inventory lacks the unpublished group %d, whose member 0 is %q; restore its entry, or first withdraw it with `sharevault rebalance --lost-group %[2]d`",
				planned.Sites[added.Site].Name, index, added.Addresses[0]))
		}
	}
	return violations
}

// checkDistinctAddresses detects a renamed site, whose groups would be added again.
func checkDistinctAddresses(planned *placement.Map) error {
	sitesByAddress := map[string]string{}
	for node := range planned.AllNodes() {
		address, site := planned.GetAddress(node), planned.Sites[planned.GetSite(node.Group)].Name
		if other, isUsed := sitesByAddress[address]; isUsed {
			return fmt.Errorf("site %q: address %q already belongs to a node of site %q in the cluster map; "+
				"to rename that site, first run `sharevault map set-site %[3]s --name %[1]s`", site, address, other)
		}
		sitesByAddress[address] = site
	}
	return nil
}

// listPresentGroups returns the groups of site that an inventory lists.
func listPresentGroups(clusterMap *placement.Map, site int) []placement.GroupID {
	return slices.DeleteFunc(clusterMap.ListSiteGroups(site), clusterMap.IsRemoved)
}

func newNodeProcess(clusterMap *placement.Map, node placement.NodeID) Process {
	return Process{
		Name: GetNodeName(clusterMap, node), Kind: KindNode, Address: inventory.Address(clusterMap.GetAddress(node)),
		node: node, certificateName: clusterMap.Groups[node.Group].CertificateName,
	}
}

// FindAddress returns the address that hosts gives to node of clusterMap.
func FindAddress(hosts *inventory.Inventory, clusterMap *placement.Map, node placement.NodeID) (string, error) {
	siteIndex := clusterMap.GetSite(node.Group)
	name, groupIndex := clusterMap.Sites[siteIndex].Name, slices.Index(listPresentGroups(clusterMap, siteIndex), node.Group)
	for _, site := range hosts.Sites {
		if site.Name != name || groupIndex < 0 || groupIndex >= len(site.Groups) {
			continue
		}
		if err := checkGroupIndex(clusterMap, site, node.Group, groupIndex); err != nil {
			return "", err
		}
		address := string(site.Groups[groupIndex].Members[node.Member].Address)
		for other := range clusterMap.AllNodes() {
			if other != node && clusterMap.GetAddress(other) == address {
				return "", fmt.Errorf("the inventory gives node %v the address %q, which node %v has in the cluster map", node, address, other)
			}
		}
		return address, nil
	}
	return "", fmt.Errorf("the inventory has no group %d in site %q, which holds node %v", groupIndex, name, node)
}

// listProcesses returns the processes of hosts, whose map is clusterMap. All but the
// nodes have the names of a new cluster; see [generator.assignNames].
func listProcesses(hosts *inventory.Inventory, clusterMap *placement.Map) (processes []Process) {
	collectors := hosts.ListCollectors()
	for inventoryIndex, site := range hosts.Sites {
		siteIndex := clusterMap.FindSite(site.Name)
		for _, group := range listPresentGroups(clusterMap, siteIndex)[:len(site.Groups)] {
			for member := range placement.AllMembers.All() {
				processes = append(processes, newNodeProcess(clusterMap, placement.NodeID{Group: group, Member: member}))
			}
		}
		for index, address := range site.Gateways {
			processes = append(processes, Process{
				Name: formatServerName(KindGateway, siteIndex, index), Kind: KindGateway, Address: address, siteIndex: siteIndex,
				httpsNames: append([]string{address.GetHost()}, site.GatewayNames...),
			})
		}
		if site.MapServer != "" {
			processes = append(processes, Process{Name: formatServerName(KindMapServer, siteIndex, 0), Kind: KindMapServer, Address: site.MapServer, siteIndex: siteIndex})
		}
		if address := collectors[inventoryIndex]; address != "" {
			processes = append(processes, Process{
				Name: formatServerName(KindCollector, siteIndex, 0), Kind: KindCollector, Address: address, siteIndex: siteIndex,
				partition: site.CollectorPartition,
			})
		}
		if site.Monitor != "" {
			processes = append(processes, Process{
				Name: formatServerName(KindMonitor, siteIndex, 0), Kind: KindMonitor, Address: site.Monitor, siteIndex: siteIndex,
				httpsNames: []string{site.Monitor.GetHost()},
			})
		}
	}
	return processes
}
