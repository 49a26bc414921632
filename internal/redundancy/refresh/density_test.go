package refresh

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

func TestListAtTheDensityOf400MillionSecrets(t *testing.T) {
	clusterMap := replicatest.NewMap(t, 4)
	self := placement.NodeID{Group: clusterMap.Ranges[0][0]}
	const bucketCount = 8
	holder := &Holder{Replica: replicatest.OpenDense(t, clusterMap, self, bucketCount,
		func(index int, key placement.KeyID) *register.Record {
			return replicatest.CreateRecord(fmt.Sprintf("%0512d", index), key, clusterMap.Ranges[0])
		})}
	request := &ListRequest{DealtBefore: 2}
	paths := map[string]bool{}
	require.NoError(t, keyscan.ScanPages(keyscan.SelectAll(), func(span keyscan.Span) (keyscan.Position, error) {
		request.Span = span
		reply, err := holder.HandleList(request, func(string) bool { return true })
		require.NoError(t, err)
		require.Less(t, len(codec.Encode(reply)), keyscan.MaxPageSize+1024)
		for _, candidate := range reply.Candidates {
			paths[candidate.Path] = true
		}
		return reply.Next, nil
	}))
	require.Equal(t, bucketCount*replicatest.BucketKeyCount, len(paths))
}
