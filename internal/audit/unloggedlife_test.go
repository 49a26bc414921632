package audit

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestUnloggedLifeBetweenLinkedChainsIsProved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	node := f.getNode(1, 1)
	f.syncLogs()
	f.openLog(node)
	f.promiseEpoch(1, placement.AllMembers)
	f.installEpoch(1, placement.AllMembers)
	require.NoError(t, f.writers[node].Close())
	// A life that cannot create its first segment leaves the same files.
	require.NoError(t, os.Remove(f.listFiles(node)[1]))
	f.openLog(node)
	f.promiseEpoch(1, placement.AllMembers)
	f.installEpoch(1, placement.AllMembers)
	f.closeLogs()

	report := f.runAudit()
	index := slices.IndexFunc(report.Claims, func(claim Claim) bool { return claim.Name == ClaimLogIntegrity })
	status := report.Claims[index].Status
	knownbugtest.ExpectSymptom(t, "unlogged-life-is-proved", status == StatusProved,
		"log_integrity is %v, and no log of %v has an epoch that it joined", status, node)
}
