package status

import (
	"fmt"
	"net"
	"slices"

	"sharevault/internal/placement"
)

const (
	waitCommand = "sharevault status --wait-healthy 10m"
	// directoryExpression is the default of --dir, for a shell.
	directoryExpression = `"${SHAREVAULT_DIR:-.sharevault}"`
)

// getHost returns address if it has no port.
func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

// isLocalHost reports whether host belongs to a cluster of `dev up`, which has no systemd units.
func isLocalHost(host string) bool { return net.ParseIP(host).IsLoopback() }

// formatStartCommand returns a command that leaves the running processes of host alone.
func formatStartCommand(host string) string {
	if isLocalHost(host) {
		return "sharevault dev up"
	}
	return fmt.Sprintf("ssh root@%s 'xargs systemctl start </etc/sharevault/units'", host)
}

// formatLogCommand returns a command that shows the output of the processes of kind on host.
func formatLogCommand(host, kind string) string {
	if isLocalHost(host) {
		return fmt.Sprintf("tail %s/logs/%s-*.log", directoryExpression, kind)
	}
	return fmt.Sprintf(`ssh root@%s 'journalctl -n 50 -u "sharevault-%s@*"'`, host, kind)
}

func (r *Report) formatReplaceCommand(node placement.NodeID) string {
	site := r.clusterMap.GetSite(node.Group)
	if isLocalHost(r.getNodeHost(node)) {
		groupIndex := slices.Index(r.clusterMap.ListSiteGroups(site), node.Group)
		return fmt.Sprintf("sharevault dev replace node:%d/%d/%d", site, groupIndex, node.Member)
	}
	return fmt.Sprintf(`sharevault node join-token %v --id "$(date +%%F)" --powered-off --config provisioner-%d.toml`+
		" | ssh root@%s RELEASE/install-host --join", node, site, r.getNodeHost(node))
}

func (r *Report) formatRebuildCommand() string {
	stripeCount := r.countFewestStripes(func(group *Group) bool {
		return group.isWiped || group.UndecodableStripeCount > 0 && group.computeCapacity().damagedShareCount == 0
	})
	if stripeCount*placement.SharesPerStripe <= RequiredShareCount {
		return "sharevault rebuild --allow-unverified"
	}
	return "sharevault rebuild"
}

func (r *Report) getNodeHost(node placement.NodeID) string {
	return getHost(r.clusterMap.GetAddress(node))
}

// DescribeNode returns the host and the identifier of node.
func (r *Report) DescribeNode(node placement.NodeID) string {
	return fmt.Sprintf("%s (%v)", r.getNodeHost(node), node)
}
