package integration

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// A suspended region has a read quorum of some key ranges, and lacks their changes.
func TestIncrementsMissNoChangeOfASuspension(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		c.setMaxVersions(3)
		secrets, chain := c.createSecrets("kept", 20, smallSecretSize), c.newBackupChain()
		inside, outside := c.regionClients[0], c.regionClients[1]
		takeBackup := func(vault *client.Client) {
			c.client = vault
			chain.takeBackup(nil)
			require.Equal(t, secrets, chain.restoreBackup(time.Time{}))
		}
		changeSecrets := func() {
			maps.Copy(secrets, secrets.generateNextVersions())
			c.writeOnce(outside, secrets)
			maps.DeleteFunc(secrets, func(_ string, value []byte) bool { return value == nil })
		}
		takeBackup(inside)
		c.isolateSites(0, 1)
		c.waitForState(suspension.PhaseActive, 0, 1)
		changeSecrets()

		c.client = inside
		exporter, directory := chain.planBackup()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := exporter.WriteDirectory(ctx, directory)
		require.Error(t, err, "the export in the isolated region")
		chain.directories = chain.directories[:1] // The next backup resumes that directory.
		takeBackup(outside)

		changeSecrets()
		c.setPartitions()
		takeBackup(inside)
	})
}
