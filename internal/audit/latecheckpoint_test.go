package audit

import (
	"strings"
	"testing"
	"time"

	"sharevault/internal/knownbugtest"
)

func TestCheckpointLoggedAfterTheTimeMarginViolatesADeclaredLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.TimeMargin = time.Millisecond
	node := f.getNode(1, 1)
	f.deleteLog(node)
	f.declareLog(node, true)
	// The peer is paused for longer than TimeMargin before it logs the checkpoint.
	time.Sleep(10 * f.options.TimeMargin)
	f.replicateLastCheckpoint(node)
	f.openLog(node)
	f.closeLogs()
	claim := f.runAudit().GetClaim(ClaimLogIntegrity)
	knownbugtest.ExpectSymptom(t, "paused-peer-violates-declared-log",
		claim.Status == StatusViolated && strings.Contains(strings.Join(claim.Findings, " "), "which a peer holds"), "log_integrity is %+v", claim)
}
