package refresh

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// The homes have the items of a put from before the cutoff, and its accept arrives after the pass.
func TestPassOmitsAPutThatIsAcceptedAfterItsScan(t *testing.T) {
	c := newMemoryCluster(t)
	proposal := c.storeWrite(dueAge)
	report := c.runPass()
	knownbugtest.ExpectSymptom(t, "refresh-misses-secrets-after-partition", report.IsComplete() && report.RefreshedCount == 0, "report is %+v", report)
	c.chosen = *proposal
	c.mergeRecord(register.Record{Committed: c.chosen}, isAnyNode)
	c.verifyPassRefreshesSecret()
}

func TestPassWithAnOutdatedMapIsIncomplete(t *testing.T) {
	c := newMemoryCluster(t)
	require.True(t, c.runPass().IsComplete())
	for _, holder := range c.holders {
		holder.Replica.Map = placement.NewLiveMap(c.dealer.Map.CreateSuccessor())
	}
	report := c.runPass()
	require.False(t, report.IsComplete())
	require.Contains(t, report.LastError, "the map is changing")
}
