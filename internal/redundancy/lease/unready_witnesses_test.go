package lease

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
)

func TestOtherWitnessesRecordALeaseIfThreeAreUnready(t *testing.T) {
	c := newTestCluster(referenceTopology, 0)
	q := newQuorum(c.Map, c.Self.Group)
	unreadyGroups := q.selectRecorders(slices.Clone(q.witnesses))[:3]
	c.changeReply = func(node placement.NodeID, reply *catchup.CompareReply) {
		reply.IsReady = !slices.Contains(unreadyGroups, node.Group)
	}
	require.NoError(t, c.openLease(t))

	unreadyGroups = q.witnesses[2:]
	require.ErrorIs(t, c.openLease(t), ErrNoQuorum, "2 ready witnesses are no quorum")
}
