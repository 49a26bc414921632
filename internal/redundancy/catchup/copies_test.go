package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// Release 669c360 acknowledged a write before any commit, so no ballot may omit a copy of its proposal.
func TestRecoveryKeepsAProposalOfAnEarlierRelease(t *testing.T) {
	c := newTestCluster(t)
	// The encoding by 669c360 of a record that has accepted writeBallot.
	encoded := slices.Concat([]byte{byte(len(c.path))}, []byte(c.path), make([]byte, 47), []byte{1, 1}, make([]byte, 50))
	for _, node := range listGroupNodes(0) {
		require.NoError(t, c.disks[node].Put(replica.TableRecords, store.ID(c.liveMap.Get().HashPath(c.path)), encoded))
	}
	c.startNodes(listGroupNodes(0))
	c.runAttempts()
	// When group 0 recovers, the copies in group 3 are the only source.
	for _, group := range []placement.GroupID{3, 0} {
		c.rollBackNodes(listGroupNodes(group))
		c.runAttempts()
		require.Len(t, c.listReadyNodes(listGroupNodes(group)), placement.GroupSize)
		for _, node := range listGroupNodes(group) {
			require.Equal(t, writeBallot, c.getRecord(node).GetLatest().Ballot, "node %v", node)
		}
	}
}
