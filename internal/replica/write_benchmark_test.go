package replica_test

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
)

// benchmarkWrite holds the messages that one node receives for a write.
type benchmarkWrite struct {
	store  *register.StoreRequest // nil on a spare
	accept register.AcceptRequest
}

// createWrite returns the write that follows state, and applies it to state.
func (n *benchmarkNode) createWrite(number int, state *register.State, birth register.Timestamp) benchmarkWrite {
	path := formatPath(number)
	key := n.options.Map.HashPath(path)
	command := &register.Command{
		Kind: register.CommandPut, Birth: birth, IssuedAt: birth,
		Locations: register.GetHomeLocations(n.options.Map.Get().GetPrimaries(key)),
	}
	_, _ = rand.Read(command.WriteID[:])
	state.Apply(command)
	ballot := register.Ballot{Time: birth + 1, Proposer: mathrand.Uint64()}
	write := benchmarkWrite{accept: register.AcceptRequest{Path: path, Proposal: register.Proposal{
		Ballot: ballot, State: *state, Signature: register.Signature{Signer: register.SignerID{1}},
	}}}
	if slot := sharing.Slot(placement.GetPositions(key, 0).FindPosition(0)); slot < placement.SlotsPerStripe {
		stripe, _ := n.options.Map.FindStripe(key, 0)
		header := register.ItemHeader{
			Key: key, WriteID: command.WriteID, Birth: birth, Stripe: uint8(stripe), Slot: slot,
		}
		item := register.Item{ItemHeader: header, Data: make([]byte, meanItemSize)}
		item.Digests[slot] = sharing.HashItem(item.WriteID, stripe, slot, item.Data)
		write.store = &register.StoreRequest{Item: item}
		write.store.Path, write.store.Ballot = path, ballot
	}
	return write
}

// BenchmarkWrite passes overwrites of 50,000 secrets through the handlers, the sweep and the compaction
// of one node. Run it with a count in -benchtime, and -replica.records 0.
func BenchmarkWrite(b *testing.B) {
	const secretCount, writesPerSync, writesPerSweep = 50_000, 64, 2048
	const interval = register.Timestamp(3 * time.Hour / time.Microsecond / secretCount)
	n, now := openBenchmarkNode(b), time.Duration(0)
	n.options.GetTime = func() time.Duration { return now }
	n.options.GetEpoch = func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true }
	n.options.OnCommit = func(placement.KeyID, replica.Stripe, bool) {}
	opened, err := replica.Open(n.options)
	require.NoError(b, err)
	opened.MarkReady()
	checkVote := func(vote *register.Vote) {
		if !vote.IsGranted {
			b.Errorf("vote is %+v, expected a granted one", vote)
		}
	}
	states, birth := make([]register.State, secretCount), register.Timestamp(time.Now().UnixMicro())
	writes := make([]benchmarkWrite, writesPerSweep)
	var cpuTime time.Duration
	b.ReportAllocs()
	for start := -secretCount; start < b.N; start += len(writes) {
		b.StopTimer()
		for index := range writes {
			number := secretCount + start + index
			if birth += interval; number >= secretCount {
				number = mathrand.IntN(secretCount)
			}
			writes[index] = n.createWrite(number, &states[number], birth)
		}
		if start < 0 { // The first versions are not measured.
			b.ResetTimer()
			cpuTime = 0
		}
		b.StartTimer()
		cpuTime -= getCPUTime(b)
		for index := range writes {
			write, proposal := &writes[index], &writes[index].accept.Proposal
			notice := register.CommitNotice{Path: write.accept.Path, Ballot: proposal.Ballot, Proposal: proposal}
			if write.store != nil {
				opened.HandleStore(write.store, checkVote)
				opened.HandleAccept(&write.accept, checkVote)
				notice.Proposal = nil
			}
			require.NoError(b, opened.HandleCommit(&notice))
			if index%writesPerSync == 0 {
				require.NoError(b, n.storage.Sync(b.Context()))
			}
		}
		now += time.Second
		opened.Sweep(0)
		cpuTime += getCPUTime(b)
	}
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N), "CPU-µs/op")
}
