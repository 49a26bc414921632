package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatementWithoutAccessToLogsExcusesNoDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	node := f.getNode(1, 1)
	f.storeWrite()
	f.closeLogs()
	_, err := Declare(Declaration{Subject: node.getPeer(), IsLoss: true, Operator: f.operator, OutputDirectory: f.directory})
	require.NoError(t, err)
	f.deleteLog(node)
	checkReport(t, f.runAudit(), statuses{ClaimSecrecy: StatusGap, ClaimLogIntegrity: StatusGap})
	// This signer sees that the audited directory lacks the log.
	f.declareLog(node, true)
	checkReport(t, f.runAudit(), reconstructed)
}
