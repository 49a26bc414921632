package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
)

func (d *deployment) killAllNodes() (names []string) {
	for name, server := range d.processes {
		if server.Kind == provision.KindNode {
			require.NoError(d.t, d.getHandle(name).Kill())
			names = append(names, name)
		}
	}
	return names
}

// The service is empty until the first change of the map.
func TestFirstChangeOfTheMapNeedsNoNodes(t *testing.T) {
	d := deployCluster(buildBinary(t))
	d.expectExitCode(exitSuccess, "bootstrap")
	d.killAllNodes()
	arguments := []string{"map", "set-address", "2/5", string(newAddress(d.block.GetNodeAddress(2, 1, 0)))}
	require.Contains(t, d.runCommand(nil, arguments...).stderr.String(), "the map service is empty")
	output := d.expectExitCode(exitSuccess, append(arguments, "--without-nodes")...)
	require.Contains(t, string(output), "published cluster map version 1")
}

// All nodes but one lose their disks, so the cluster is empty and does not serve, like a new one.
func TestBootstrapFormsNoSecondServiceForAnEmptyCluster(t *testing.T) {
	d := deployCluster(buildBinary(t))
	d.expectExitCode(exitSuccess, "bootstrap")
	d.emptyMapServers() // To a command, new servers at other addresses look the same.
	for _, name := range d.killAllNodes() {
		if name == "node-0-0-0" {
			d.startProcess(name, d.executable)
		} else {
			d.startWithEmptyDisk(name)
		}
	}
	require.Contains(t, d.runCommand(nil, "bootstrap").stderr.String(), "--former-servers-stopped")
	d.waitForEmptyMapServers()
	d.expectExitCode(exitSuccess, "map-service", "configure", "--former-servers-stopped")
	d.expectExitCode(exitSuccess, "bootstrap")
}
