package inventory

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

const (
	// defaultCollectorCount lets the proof survive the loss of one collector.
	defaultCollectorCount = 2
	// collectorPortOffset separates the port of a default collector from that of its map server.
	collectorPortOffset = 10
)

// ListCollectors returns the address of each site's collector, which is empty for a site without
// one. If no site names one, the hosts of the first two map servers each run one.
func (i *Inventory) ListCollectors() []Address {
	collectors := make([]Address, len(i.Sites))
	for index, site := range i.Sites {
		collectors[index] = site.Collector
	}
	if slices.ContainsFunc(collectors, func(address Address) bool { return address != "" }) {
		return collectors
	}
	used, count := i.listAddresses(), 0
	for index, site := range i.Sites {
		if site.MapServer != "" && count < defaultCollectorCount {
			collectors[index] = findFreeAddress(site.MapServer, used)
			used, count = append(used, collectors[index]), count+1
		}
	}
	return collectors
}

// ListCollectorAddresses returns the addresses of [Inventory.ListCollectors] that are not empty.
func (i *Inventory) ListCollectorAddresses() (addresses []string) {
	for _, address := range i.ListCollectors() {
		if address != "" {
			addresses = append(addresses, string(address))
		}
	}
	return addresses
}

func (i *Inventory) listAddresses() (addresses []Address) {
	for _, site := range i.Sites {
		addresses = append(append(addresses, site.MapServer, site.Monitor), site.Gateways...)
		for _, group := range site.Groups {
			for _, member := range group.Members {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return addresses
}

func findFreeAddress(mapServer Address, used []Address) Address {
	host, port := mapServer.GetHost(), mapServer.getPort()
	step := 1
	if port > math.MaxUint16-collectorPortOffset-len(used) {
		step = -1
	}
	for port += step * collectorPortOffset; ; port += step {
		if address := Address(net.JoinHostPort(host, strconv.Itoa(port))); !slices.Contains(used, address) {
			return address
		}
	}
}

// checkCollectorPartitions requires that no write loses its audit with one collector.
func (v *validator) checkCollectorPartitions(i *Inventory) {
	var audited, auditedTwice writerange.CellSet
	isPartitioned := false
	for _, site := range i.Sites {
		isPartial := site.CollectorPartition != writerange.Partition{}
		if isPartitioned = isPartitioned || isPartial; site.Collector != "" {
			cells := site.CollectorPartition.GetCells()
			audited, auditedTwice = audited|cells, auditedTwice|audited&cells
		} else if isPartial {
			v.addViolation(fmt.Sprintf("site %q", site.Name), "has a collector_partition, but no collector")
		}
	}
	if isPartitioned && auditedTwice != writerange.AllCells {
		v.addViolation("collector_partition", "fewer than %d collectors audit %v", defaultCollectorCount, ^auditedTwice)
	}
}
