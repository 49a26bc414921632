package inventory

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	maxHostNameSize = 253
	// minUnprivilegedPort is the lowest port that Linux lets a process without CAP_NET_BIND_SERVICE bind.
	minUnprivilegedPort = 1024
	// maxViolationCount bounds the length of an error.
	maxViolationCount = 50
)

var (
	// hostNamePattern requires a letter in the last label, so that a mistyped IP
	// address is no host name. Lower case gives each host one spelling.
	hostNamePattern = regexp.MustCompile(`^([a-z0-9][a-z0-9-]{0,62}\.)*([a-z0-9][a-z0-9-]*)?[a-z][a-z0-9-]*$`)
)

// location is the site and rack of a host, and the first entry that states them.
type location struct {
	site, rack, entry string
	isGateway         bool
}

type validator struct {
	inventory        *Inventory
	violations       []error
	entriesByAddress map[Address]string
	locationsByHost  map[string]location
}

func (v *validator) addViolation(entry, format string, arguments ...any) {
	v.violations = append(v.violations, fmt.Errorf("%s: %s", entry, fmt.Sprintf(format, arguments...)))
}

// Validate returns an error with one line for each violation, which names its entry.
func (i *Inventory) Validate() error {
	v := &validator{inventory: i, entriesByAddress: map[Address]string{}, locationsByHost: map[string]location{}}
	if i.StateDirectory == "" {
		v.addViolation("state_directory", "is empty")
	}
	if err := i.SurvivalGoal.Validate(); err != nil {
		v.addViolation("survival_goal", "%v", err)
	}
	if i.ItemFormat.Validate() != nil {
		v.addViolation("item_format", "is %q, expected %q or %q", i.ItemFormat, sharing.FormatCompact, sharing.FormatShamir)
	}
	if delay, err := time.ParseDuration(i.RepairDelay); i.RepairDelay != "" && (err != nil || delay < 0) {
		v.addViolation("repair_delay", "is %q, expected a non-negative duration such as \"30s\"", i.RepairDelay)
	}
	if i.RepairBytesPerSecond < 0 {
		v.addViolation("repair_bytes_per_second", "is %d, expected at least 0", i.RepairBytesPerSecond)
	}
	if len(i.Sites) > placement.MaxSiteCount {
		return fmt.Errorf("site: there are %d sites, expected at most %d", len(i.Sites), placement.MaxSiteCount)
	}
	siteNames, storingSiteCount := map[string]bool{}, 0
	for index, site := range i.Sites {
		entry := fmt.Sprintf("site %q", site.Name)
		if site.Name == "" {
			entry = fmt.Sprintf("site %d", index)
		} else if siteNames[site.Name] {
			v.addViolation(entry, "two sites have this name")
		}
		siteNames[site.Name] = true
		storingSiteCount += min(len(site.Groups), 1)
		v.checkSite(entry, site)
	}
	v.checkRoundTrips(i)
	v.checkCollectorPartitions(i)
	if storingSiteCount < placement.StripeCount {
		v.addViolation("site", "%d sites have a group, expected at least %d", storingSiteCount, placement.StripeCount)
	}
	if count := len(i.ListMapServers()); count != 3 && count != 5 {
		v.addViolation("map_server", "%d sites have a map server, expected 3 or 5", count)
	}
	if excessCount := len(v.violations) - maxViolationCount; excessCount > 0 {
		v.violations = append(v.violations[:maxViolationCount], fmt.Errorf("and %d more violations", excessCount))
	}
	return errors.Join(v.violations...)
}

// CheckSiteNames calls [placement.CheckSiteNames]. It is no part of [Inventory.Validate], because an
// existing cluster needs its inventory until the names in its map are corrected.
func (i *Inventory) CheckSiteNames() error {
	var sites []placement.Site
	for _, site := range i.Sites {
		sites = append(sites, placement.Site{Name: site.Name, Region: site.Region})
	}
	return placement.CheckSiteNames(sites)
}

// ListMapServers returns the address of each map server.
func (i *Inventory) ListMapServers() (addresses []string) {
	for _, site := range i.Sites {
		if site.MapServer != "" {
			addresses = append(addresses, string(site.MapServer))
		}
	}
	return addresses
}

func (v *validator) checkSite(entry string, site Site) {
	if err := placement.ValidateName(site.Name); err != nil {
		v.addViolation(entry, "name %v", err)
	}
	if err := placement.ValidateName(site.Region); err != nil {
		v.addViolation(entry, "region %v", err)
	}
	var racks placement.NameSet
	for index, group := range site.Groups {
		v.checkGroup(fmt.Sprintf("%s, group %d", entry, index), site.Name, group, &racks)
	}
	for index, address := range site.Gateways {
		v.checkProcess(address, location{site: site.Name, isGateway: true, entry: fmt.Sprintf("%s, gateway %d", entry, index)})
	}
	for _, name := range site.GatewayNames {
		if err := validateHost(name); err != nil {
			v.addViolation(entry, "gateway_names: %v", err)
		}
	}
	if site.MapServer != "" {
		v.checkProcess(site.MapServer, location{site: site.Name, entry: entry + ", map_server"})
	}
	if site.Collector != "" {
		v.checkProcess(site.Collector, location{site: site.Name, entry: entry + ", collector"})
	}
	if site.Monitor != "" {
		v.checkProcess(site.Monitor, location{site: site.Name, entry: entry + ", monitor"})
	}
}

func (v *validator) checkGroup(groupEntry, siteName string, group Group, racks *placement.NameSet) {
	if len(group.Members) != placement.GroupSize {
		v.addViolation(groupEntry, "has %d members, expected %d", len(group.Members), placement.GroupSize)
	}
	membersByRack := map[string]int{}
	for index, member := range group.Members {
		entry := fmt.Sprintf("%s, member %d", groupEntry, index)
		if err := racks.AddName(member.Rack); err != nil {
			v.addViolation(entry, "rack %v", err)
		}
		if other, isUsed := membersByRack[member.Rack]; isUsed && member.Rack != "" {
			v.addViolation(entry, "rack %q also holds member %d of this group, expected one member in each rack", member.Rack, other)
		}
		membersByRack[member.Rack] = index
		v.checkProcess(member.Address, location{site: siteName, rack: member.Rack, entry: entry})
	}
}

// checkProcess checks the address of a process at actual, whose rack may be unknown.
func (v *validator) checkProcess(address Address, actual location) {
	if err := address.Validate(); err != nil {
		v.addViolation(actual.entry, "%v", err)
		return
	}
	if address.getPort() < minUnprivilegedPort && !v.inventory.AllowsPrivilegedPorts {
		v.addViolation(actual.entry, "address %q has a port below %d, which the systemd units cannot bind; "+
			"use another port, or grant CAP_NET_BIND_SERVICE and set allow_privileged_ports",
			address, minUnprivilegedPort)
	}
	if other, isUsed := v.entriesByAddress[address]; isUsed {
		v.addViolation(actual.entry, "address %q is also that of %s", address, other)
		return
	}
	v.entriesByAddress[address] = actual.entry
	host := address.GetHost()
	switch known, isKnown := v.locationsByHost[host]; {
	case !isKnown:
		v.locationsByHost[host] = actual
	case v.inventory.AllowsSharedHosts:
	case known.site != actual.site:
		v.addViolation(actual.entry, "host %q is in another site at %s", host, known.entry)
	case actual.isGateway && known.rack != "":
		v.addViolation(actual.entry, "host %q also runs %s, but a gateway sees whole secrets and needs a host without a node", host, known.entry)
	case actual.rack != "" && known.rack != actual.rack:
		v.addViolation(actual.entry, "host %q is in rack %q here, and in rack %q at %s", host, actual.rack, known.rack, known.entry)
	}
}

// Validate accepts only the canonical spelling, so that equal addresses compare equal.
func (a Address) Validate() error {
	host, portText, err := net.SplitHostPort(string(a))
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || net.JoinHostPort(host, strconv.FormatUint(port, 10)) != string(a) {
		return fmt.Errorf("address is %q, expected host:port with a port from 1 to 65535", a)
	}
	return validateHost(host)
}

func validateHost(host string) error {
	ip, err := netip.ParseAddr(host)
	switch {
	case err != nil && (len(host) > maxHostNameSize || !hostNamePattern.MatchString(host)):
		return fmt.Errorf("host is %q, expected an IP address or a DNS name in lower case", host)
	case err != nil:
		return nil
	case ip.IsUnspecified() || ip.IsMulticast() || ip.Zone() != "":
		return fmt.Errorf("host is %q, expected an address that other hosts can dial", host)
	case ip.Unmap().String() != host:
		return fmt.Errorf("host is %q, expected the spelling %q", host, ip.Unmap())
	default:
		return nil
	}
}
