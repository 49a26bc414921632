package audit

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

var (
	savedWriteCount = flag.Int("audit.writes", 1_000_000, "live writes in the saved state of BenchmarkDesignLoad")
	loadSeconds     = flag.Int("audit.seconds", 30, "seconds of load in BenchmarkDesignLoad")
	rebuiltCount    = flag.Int("audit.stripes", roundStripeCount, "rebuilt stripes in BenchmarkDesignLoad")
	loadFactor      = flag.Int("audit.load", 1, "multiple of the design load in BenchmarkDesignLoad")
	partitionText   = flag.String("audit.partition", "", "partition of the collector in BenchmarkDesignLoad")
	rackItemCount   = flag.Int("audit.repairs", roundRepairCount, "repaired items in BenchmarkDesignLoad")
)

// The design load. Rates are per second.
const (
	designGroupCount   = 60
	designGatewayCount = 12
	designReadRate     = 20_000
	designWriteRate    = 4_000
	designRefreshRate  = 150
	// countedMessageRate is the number of message records of one node.
	countedMessageRate = 130
	roundSeconds       = 5
	roundRepairCount   = 250_000
	roundStripeCount   = 10_000
)

// designLoad writes the logs of a cluster at the design size.
type designLoad struct {
	*fixture
	continuous *Continuous
	gateways   []party
	// untouched holds the indexes of the saved writes that are neither erased nor repaired.
	untouched []int
	// lateSends are logged in the next round, as a delay in shipping would have it.
	lateSends []payload
	report    *Report
	// elapsedSeconds is the wall-clock time of the rounds of the last phase.
	elapsedSeconds float64
	// phase labels the samples of a profile.
	phase string
}

// getSavedID returns IDs that ascend with index, and are uniform.
func getSavedID(index int) (id sharing.WriteID) {
	binary.BigEndian.PutUint64(id[:], uint64(index)*(math.MaxUint64/uint64(*savedWriteCount)))
	binary.BigEndian.PutUint64(id[8:], rand.NewPCG(uint64(index), 0).Uint64())
	return id
}

// createDesignItem selects the holder and the digest from id.
func (l *designLoad) createDesignItem(id sharing.WriteID, index int) (p payload) {
	named := getItem(uint8(index))
	group := int(id[8+named.stripe])%(designGroupCount/placement.StripeCount)*placement.StripeCount + int(named.stripe)
	member := (int(id[12+named.stripe]) + int(named.slot)) % placement.GroupSize
	p.receiver = getNodeParty(placement.NodeID{Group: placement.GroupID(group), Member: placement.MemberIndex(member)},
		1)
	p.Key, p.WriteID, p.Stripe, p.Slot, p.Size, p.Digest =
		placement.KeyID(id), id, named.stripe, named.slot, 1088, msglog.Digest(id)
	p.Digest[0] ^= byte(index)
	return p
}

func (l *designLoad) saveWrites() {
	shared := transaction{database: l.continuous.database, batch: l.continuous.database.NewBatch(), isImport: true}
	output := shared.newStateWriter()
	var w write
	for index := range *savedWriteCount {
		id := getSavedID(index)
		if !l.options.Partition.GetCells().ContainsID(id[0]) {
			continue
		}
		w.resetRecord()
		w.key, w.storageEvents = placement.KeyID(id), w.storageEvents[:0]
		for itemIndex := range itemCount {
			p := l.createDesignItem(id, itemIndex)
			w.storageEvents = append(w.storageEvents,
				storageEvent{erasure: erasure{p.receiver, getMicroseconds(l.report.Until)}})
			w.holdings = append(w.holdings, holding{
				item: getItem(uint8(itemIndex)), holder: p.receiver, flags: receivedItem | sentByClient | hasItemDigest,
				itemDigest: digestPrefix(p.Digest[:]),
			})
		}
		w.trackStorage(nil, nil)
		w.client, w.sentAt = l.gateways[0], w.lastFactAt
		if _ = output.setRecord(prefixWrite, id[:], &w.writeRecord); index%100_000 == 0 {
			require.NoError(l.t, output.submitChanges())
		}
	}
	require.NoError(l.t, output.submitChanges())
	l.untouched = rand.Perm(*savedWriteCount)
}

func (l *designLoad) takeSavedID() sharing.WriteID {
	index := l.untouched[0]
	l.untouched = l.untouched[1:]
	return getSavedID(index)
}

// logOverwrite replaces a random saved write. A refresh sends each delta twice, to the same holders.
func (l *designLoad) logOverwrite(isRefresh, isLate bool) {
	previous, id, gateway := l.takeSavedID(), sharing.WriteID(generateID()), l.gateways[rand.IntN(len(l.gateways))]
	if isRefresh {
		copy(id[8:], previous[8:])
	}
	for index := range itemCount {
		p := l.createDesignItem(id, index)
		if p.sender = gateway; isRefresh {
			p.Purpose, p.PreviousWriteID = msglog.PurposeRefresh, previous
			l.logPayloads(p)
		}
		if l.logReceipt(p); isLate {
			l.lateSends = append(l.lateSends, p)
		} else {
			l.logSend(p)
		}
		l.writers[l.createDesignItem(previous, index).receiver].AppendErasure(previous)
	}
}

// logRequests logs the requests of one round.
func (l *designLoad) logRequests() {
	for index, p := range l.lateSends {
		if l.logSend(p); index%20_000 == 0 {
			l.syncLogs()
		}
	}
	l.lateSends = l.lateSends[:0]
	for second := range roundSeconds {
		for index := range *loadFactor * (designWriteRate + designRefreshRate) {
			l.logOverwrite(index < *loadFactor*designRefreshRate, second == roundSeconds-1)
		}
		for range *loadFactor * designReadRate {
			id := getSavedID(rand.IntN(*savedWriteCount))
			for index := range placement.ShareThreshold {
				p := l.createDesignItem(id, index)
				p.Purpose, p.IsSent, p.IsAbbreviated, p.Peer =
					msglog.PurposeRead, true, true, l.gateways[id[9]%designGatewayCount].getPeer()
				require.NoError(l.t, l.writers[p.receiver].AppendMaterial(&p.Material))
			}
		}
		for owner, writer := range l.writers {
			for range countedMessageRate {
				writer.AppendMessage(0, &msglog.Message{Type: protocol.TypeAccept, Size: 1000, Count: 10})
			}
			if signed, isSigned := l.checkpoints.Load(owner); isSigned && owner.isNode() && second < 3 {
				peer := l.getNode(int(owner.Node.Group), (int(owner.Node.Member)+1+3*second)%placement.GroupSize)
				l.writers[peer].AppendReplicatedCheckpoint(owner.getPeer(), signed.(*msglog.Checkpoint))
			}
		}
		l.syncLogs()
	}
}

// logRepairs gives slot 0 of stripe 0 of random saved writes to a spare, under random masks.
func (l *designLoad) logRepairs() {
	template := l.createRepair(sharing.WriteID{}, l.getNode(0, spareMember))
	for index := range roundRepairCount {
		id := l.takeSavedID()
		target, spec := l.createDesignItem(id, 0), template[0].Repair
		target.receiver.Node.Member = (target.receiver.Node.Member + spareMember) % placement.GroupSize
		spec.WriteID, spec.Target.Member, spec.Helpers = id, target.receiver.Node.Member, slices.Clone(spec.Helpers)
		for helper := range spec.Helpers {
			spec.Helpers[helper].Member = l.createDesignItem(id, int(spec.Helpers[helper].Slot)).receiver.Node.Member
		}
		maskIDs := [...]sharing.MaskID{generateID(), generateID(), generateID()}
		for helper, term := range template {
			p := l.createDesignItem(id, int(term.Slot))
			p.sender, p.receiver, p.Purpose, p.Repair, p.Digest =
				p.receiver, target.receiver, msglog.PurposeRepair, spec, generateID()
			p.Form = sharing.Form{Coefficient: term.Coefficient, SpecDigest: sharing.HashSpec(codec.Encode(&spec))}
			for partner := range template {
				if partner != helper {
					p.AddMask(partner, maskIDs[helper+partner-1])
				}
			}
			l.logPayloads(p)
		}
		record := &msglog.RepairCommit{Spec: spec, Confirmed: placement.AllMembers, Digest: target.Digest}
		require.NoError(l.t, l.writers[target.receiver].AppendRepairCommitIf(record, func() bool { return true }))
		if index%20_000 == 0 {
			l.syncLogs()
		}
	}
	l.syncLogs()
}

// logRebuilds restores stripe 0 of random saved writes from 3 sums for each item, with a witness of each send.
func (l *designLoad) logRebuilds() {
	coefficients, orderID := map[[2]int]sharing.Coefficients{}, generateID()
	for index := range roundStripeCount {
		id := l.takeSavedID()
		getHolder := func(p payload) sharing.Holder {
			return sharing.Holder{Node: p.receiver.Node, Incarnation: 1, Stripe: int(p.Stripe), Slot: p.Slot}
		}
		for sumIndex := range 3 * placement.SlotsPerStripe {
			target, omittedStripe := l.createDesignItem(id, sumIndex/3), uint8(1+sumIndex%3)
			spec := sharing.RebuildSpec{RebuildID: orderID, WriteID: id, Target: getHolder(target)}
			var terms []payload
			for itemIndex := placement.SlotsPerStripe; itemIndex < itemCount; itemIndex++ {
				if p := l.createDesignItem(id, itemIndex); p.Slot.IsShare() && p.Stripe != omittedStripe {
					terms, spec.Helpers = append(terms, p), append(spec.Helpers, getHolder(p))
				}
			}
			sum := [2]int{sumIndex / 3, sumIndex % 3}
			if coefficients[sum] == (sharing.Coefficients{}) {
				coefficients[sum], _ = spec.ComputeCoefficients()
			}
			setMasks(terms, func(index, partnerIndex int) sharing.MaskID {
				return sharing.MaskID(hashEncoding(append(id[:], byte(sumIndex), byte(index), byte(partnerIndex))))
			})
			specDigest := sharing.HashSpec(codec.Encode(&spec))
			for helper, p := range terms {
				p.sender, p.receiver, p.Purpose, p.Rebuild = p.receiver, target.receiver, msglog.PurposeRebuild, spec
				p.Coefficient, p.SpecDigest, p.Digest = coefficients[sum][helper], specDigest, generateID()
				l.logPayloads(p)
				witness := l.getNode(int(p.sender.Node.Group), (int(p.sender.Node.Member)+1)%placement.GroupSize)
				p.IsSent, p.Peer = true, p.receiver.getPeer()
				request := &msglog.WitnessRequest{Sends: []msglog.Material{p.Material}}
				require.NoError(l.t, l.writers[witness].AppendWitnessedSends(p.sender.getPeer(), request))
			}
		}
		if index%2000 == 0 {
			l.syncLogs()
		}
	}
	l.syncLogs()
}

func getUsage(t testing.TB) (processorSeconds float64, usage syscall.Rusage) {
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), usage
}

// measureRounds returns the processor time of the rounds that clear the backlog, and of their compactions.
func (l *designLoad) measureRounds() (processorSeconds float64) {
	before, _ := getUsage(l.t)
	startedAt := time.Now()
	for hasBacklog := true; hasBacklog; hasBacklog = l.report.HasBacklog {
		var err error
		pprof.Do(l.t.Context(), pprof.Labels("phase", l.phase), func(ctx context.Context) {
			l.report, err = l.continuous.RunRound(ctx, l.options)
		})
		require.NoError(l.t, err)
		require.NoError(l.t, l.report.checkClaims(), l.report.FormatText())
	}
	l.elapsedSeconds += time.Since(startedAt).Seconds()
	for l.continuous.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	after, _ := getUsage(l.t)
	return after - before
}

// BenchmarkDesignLoad reports the processor time of the continuous audit of 600 nodes, for one
// second of requests, one repaired item and one rebuilt stripe. Run it with -benchtime 1x.
func BenchmarkDesignLoad(b *testing.B) {
	l := &designLoad{fixture: newFixture(b, func(f *fixture) {
		f.groupCount, f.checkpointInterval, f.segmentAge =
			designGroupCount, msglog.DefaultCheckpointInterval, msglog.DefaultSegmentAge
	})}
	for index := range designGatewayCount {
		l.gateways = append(l.gateways, party{Role: identity.RoleClient, Name: fmt.Sprint("gateway-", index)})
		l.openLog(l.gateways[index])
	}
	l.options.Partition = parsePartition(b, *partitionText)
	var err error
	l.continuous, err = OpenContinuous(b.TempDir())
	require.NoError(b, err)
	defer l.continuous.Close()
	l.syncLogs()
	l.measureRounds()
	l.saveWrites()
	l.measureRounds()
	b.ReportMetric(float64(l.report.StateBytes)/float64(*savedWriteCount), "state-B/write")
	measurePhase := func(phase string, roundCount int, logRound func()) (processorSeconds float64) {
		l.phase, l.elapsedSeconds = phase, 0
		for range roundCount {
			logRound()
			processorSeconds += l.measureRounds()
		}
		return processorSeconds
	}
	b.ReportMetric(measurePhase("idle", 1, func() {}), "cpu-s/idle-round")
	b.ReportMetric(measurePhase("load", *loadSeconds/roundSeconds, l.logRequests)/float64(*loadSeconds), "cpu-s/load-s")
	b.ReportMetric(l.elapsedSeconds/float64(*loadSeconds), "wall-s/load-s")
	for _, p := range l.lateSends {
		l.logSend(p)
	}
	b.ReportMetric(1e6*measurePhase("repair", *rackItemCount/roundRepairCount, l.logRepairs)/float64(*rackItemCount),
		"cpu-µs/repair")
	b.ReportMetric(1e6*l.elapsedSeconds/float64(*rackItemCount), "wall-µs/repair")
	partitionCount := writerange.CellCount / l.options.Partition.GetCells().CountCells()
	require.InEpsilon(b, *rackItemCount/partitionCount, l.report.History.RepairCount, 0.05)
	b.ReportMetric(1e6*measurePhase("rebuild", *rebuiltCount/roundStripeCount, l.logRebuilds)/float64(*rebuiltCount),
		"cpu-µs/stripe")
	_, usage := getUsage(b)
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
	b.ReportMetric(float64(l.report.StateBytes)/(1<<20), "state-MiB")
}
