package signedset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/codec/codectest"
)

func TestReadTransfersEachEntryOnceAndThenOnlyChanges(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		// The entries fill 3 pages.
		const tokenCount, payloadSize = 300, 32 << 10
		contents := createTokens(tokenCount)
		for index := range contents {
			contents[index].Payload = make([]byte, payloadSize)
		}
		writer, reader := f.openOperator(0), f.openOperator(0)
		require.NoError(t, f.writeContents(writer, contents...))
		time.Sleep(time.Minute)
		measureRead := func(replica *signedset.Replica) (callCount, replySize int64) {
			f.CallCount.Store(0)
			f.ReplySize.Store(0)
			require.NoError(t, f.readEntries(replica))
			return f.CallCount.Load(), f.ReplySize.Load()
		}
		_, replySize := measureRead(reader)
		require.Len(t, reader.ListEntries(signedset.KindToken), tokenCount)
		require.Less(t, replySize, int64(tokenCount*payloadSize*11/10))

		require.NoError(t, f.writeContents(writer, createRevocation(7)))
		callCount, replySize := measureRead(reader)
		require.EqualValues(t, 2*signedset.ReadMemberCount, callCount)
		require.Less(t, replySize, callCount*1024)
		require.True(t, reader.GetEntry(getKey(7)).IsRevocation())

		options := f.CreateOptions(f.IssueCredentials(operatorPeer), 0)
		options.OmitsTokens = true
		callCount, replySize = measureRead(signedset.NewReplica(options))
		require.EqualValues(t, 2*signedset.ReadMemberCount, callCount)
		require.Less(t, replySize, callCount*1024)
	})
}

func TestHorizonDropsExpiredEntriesForGood(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		contents := []signedset.Content{createToken(0), createRevocation(1), createToken(2), createToken(3)}
		for index, expiry := range []uint64{100, 100, 101} {
			contents[index].ExpiryUnixMilliseconds = expiry
		}
		operator, replayed := f.openOperator(0), createToken(1)
		replayed.ExpiryUnixMilliseconds = 100
		require.NoError(t, f.writeContents(operator, contents...))
		require.NoError(t, f.writeContents(operator, signedset.CreateHorizon(0, 100)))
		require.NoError(t, f.writeContents(operator, replayed))
		disks := f.CopyDisks(signedsettest.ListNodes(0, 1, 2, 3)...)
		for _, disk := range disks {
			require.Len(t, disk, 4, "2 tokens, the horizon and the voters")
		}
		f.RestartNodes(disks)
		for _, reader := range []*signedset.Replica{operator, f.openOperator(0)} {
			for index, expectedVersion := range []uint64{0, 0, 1, 1} {
				f.requireVersion(reader, index, expectedVersion)
			}
		}
	})
}

// BenchmarkFirstRead measures the start of a gateway in a cluster with 100,000 tokens. It includes the work
// of the nodes, and round trips of 10 ms.
func BenchmarkFirstRead(b *testing.B) {
	const tokenCount = 100_000
	cluster := signedsettest.StartCluster(b, signedsettest.CreateMap(0, 1))
	options := cluster.CreateOptions(cluster.IssueCredentials(operatorPeer), 0)
	writer := signedset.NewReplica(options)
	require.NoError(b, writer.WriteEntries(b.Context(), writer.SignEntries(createTokens(tokenCount)...)...))
	cluster.ReplySize.Store(0)
	for b.Loop() {
		reader := signedset.NewReplica(options)
		_, err := reader.ReadEntries(b.Context())
		require.NoError(b, err)
		require.Len(b, reader.ListEntries(signedset.KindToken), tokenCount)
	}
	b.ReportMetric(float64(cluster.ReplySize.Load())/float64(b.N)/1e6, "MB-received/op")
}

func FuzzMessages(f *testing.F) {
	reply := new(signedset.Reply)
	reply.SetEntries(signedset.Entry{Content: createToken(1)}, signedset.Entry{Content: createRevocation(2)})
	codectest.FuzzMessages(f, nil, new(signedset.Request), reply)
}
