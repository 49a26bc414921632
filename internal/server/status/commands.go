package status

import (
	"fmt"
	"net"

	"github.com/wayward-custody/sharevault/internal/core/placement"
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

func (r *Report) getNodeHost(node placement.NodeID) string {
	return getHost(r.clusterMap.GetAddress(node))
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
		return fmt.Sprintf("tail %s/logs/%s*.log", directoryExpression, kind)
	}
	return fmt.Sprintf(`ssh root@%s 'journalctl -n 50 -u "sharevault-%s@*"'`, host, kind)
}

// formatAuditCommand returns a command that audits the logs of the collector on host. Its bundle's units name it.
func formatAuditCommand(host string) string {
	if isLocalHost(host) {
		return "sharevault audit"
	}
	return fmt.Sprintf(`ssh root@%s 'sharevault audit --map /etc/sharevault/cluster.json --authority /etc/sharevault/ca.pem `+
		`--dir /var/lib/sharevault/collector-$(sed -n "s/^sharevault-collector@//p" /etc/sharevault/units | cut -d. -f1)'`, host)
}

// formatDiskCommand returns a command that shows the I/O stalls of host, and ends the limits of a local cluster.
func formatDiskCommand(host string) string {
	if isLocalHost(host) {
		return "sharevault dev heal; cat /proc/pressure/io"
	}
	return fmt.Sprintf("ssh root@%s 'cat /proc/pressure/io; journalctl -k -p warning -n 20'", host)
}

func formatReplaceCommand(node placement.NodeID) string {
	return fmt.Sprintf("sharevault node replace %v --id TICKET --powered-off", node)
}
