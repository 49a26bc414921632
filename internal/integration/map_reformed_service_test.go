package integration

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var mapServerNames = []string{"map-1", "map-2", "map-3"}

// emptyMapServers restarts all map servers with empty disks, and waits until they answer.
func (d *deployment) emptyMapServers() {
	for _, name := range mapServerNames {
		require.NoError(d.t, d.getHandle(name).Kill())
	}
	for _, name := range mapServerNames {
		d.startWithEmptyDisk(name)
	}
	d.waitForEmptyMapServers()
}

func (d *deployment) waitForEmptyMapServers() {
	waitForMatch(d.t, "(?s)(not a voter.*){3}", func() string { return d.runCommand(nil, "map-service", "status").stdout.String() })
}

func TestNewMapServiceNeedsAConfirmationAndEveryNode(t *testing.T) {
	d := deployCluster(buildBinary(t))
	d.expectExitCode(exitSuccess, "bootstrap")
	d.emptyMapServers()
	for _, arguments := range [][]string{{"bootstrap"}, {"map-service", "configure"}} {
		require.Contains(t, d.runCommand(nil, arguments...).stderr.String(), "--former-servers-stopped")
	}
	require.NoError(t, d.getHandle("node-2-0-5").Kill())
	arguments := []string{"map-service", "configure", "--former-servers-stopped"}
	require.Regexp(t, `the nodes \[.*2/5.*\] are unreachable`, d.runCommand(nil, arguments...).stderr.String())
	d.waitForEmptyMapServers()

	d.expectExitCode(exitSuccess, append(arguments, "--without-group", "2")...)
	d.expectExitCode(exitSuccess, "map", "set-address", "2/5", string(newAddress(d.block.GetNodeAddress(2, 1, 0))))
}
