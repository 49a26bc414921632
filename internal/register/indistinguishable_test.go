package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
)

// observedOperation records every reply that an operation receives.
type observedOperation struct {
	Operation
	replies []observedReply
}

type observedReply struct {
	node     placement.NodeID
	encoding []byte
}

func (o *observedOperation) HandleReply(node placement.NodeID, call Call, reply codec.Message) {
	o.replies = append(o.replies, observedReply{node, codec.Encode(reply)})
	o.Operation.HandleReply(node, call, reply)
}

func (c *scriptedCluster) observeOperation(operation Operation) []observedReply {
	observed := &observedOperation{Operation: operation}
	c.runOperation(observed)
	return observed.replies
}

// One member answers on both sides of a partition, with a separate state on each: it lies, or it is a
// replaced machine that still runs. Each side then receives exactly the replies of a run without such a
// member, in which it must succeed. No rule of a reader or writer can therefore prevent the stale read.
func TestMemberOnBothSidesOfAPartitionIsIndistinguishableFromCrashes(t *testing.T) {
	partitioned := newClusterWithSecret(t, "first")
	layout := partitioned.clusterMap.GetLayout(partitioned.clusterMap.HashPath(scenarioPath))
	duplicated := layout.GetNode(0, 0)
	isOnReaderSide := func(node placement.NodeID) bool {
		return node.Group == layout.Primaries[1] || node.Group == duplicated.Group && getPosition(&layout, node) < placement.SharesPerStripe
	}
	runDelete := func(c *scriptedCluster) []observedReply {
		command := makePut(2, 20)
		command.Kind = CommandDelete
		c.isCutOff = func(node placement.NodeID) bool { return isOnReaderSide(node) && node != duplicated }
		writer := NewWriter(c, c.clusterMap, scenarioPath, command, nil, false)
		replies := c.observeOperation(writer)
		require.Equal(t, StatusApplied, writer.GetResult().Status)
		return replies
	}
	runRead := func(c *scriptedCluster) []observedReply {
		c.isCutOff = func(node placement.NodeID) bool { return !isOnReaderSide(node) }
		reader := NewReader(c, c.clusterMap, scenarioPath, false)
		replies := c.observeOperation(reader)
		require.Equal(t, "first", string(reader.GetResult().Secret))
		return replies
	}
	// One site and 3 nodes have crashed, and a write quorum remains.
	expectedWriterReplies := runDelete(newClusterWithSecret(t, "first"))
	// All but 8 share holders and their site are destroyed.
	expectedReaderReplies := runRead(newClusterWithSecret(t, "first"))

	initialRecord := partitioned.records[duplicated]
	require.Equal(t, expectedWriterReplies, runDelete(partitioned))
	partitioned.records[duplicated] = initialRecord
	require.Equal(t, expectedReaderReplies, runRead(partitioned))
}
