package register

// An experiment: the read latency of the real state machines in virtual time, on the
// reference topology. See journal/contended-reads.md.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strconv"
	"testing"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/sharing"
	"sharevault/internal/sim/eventqueue"
	"sharevault/internal/topology"
)

func getKnob(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return value
	}
	return fallback
}

type modelKey struct {
	records  map[placement.NodeID]Record
	syncedAt map[placement.NodeID]time.Duration
	reserved map[placement.NodeID]time.Duration
	queue    []func(*ProposerResult, int)
	commands []Command
	isActive bool
	hints    [2][12]int
}

type latencyModel struct {
	events     eventqueue.Queue[func()]
	now        time.Duration
	random     *rand.Rand
	clusterMap *placement.Map
	sites      *topology.Topology
	keys       map[string]*modelKey
	splits     map[sharing.WriteID]*sharing.Split
	clock      Timestamp
	readCalls  int
	isOld      bool
	jitter     float64
	sync       float64
}

func (m *latencyModel) drawDelay(meanMilliseconds float64) time.Duration {
	return time.Duration((0.5 + 0.5*m.random.ExpFloat64()) * meanMilliseconds * 1e6)
}

type modelRun struct {
	*latencyModel
	site      int
	path      string
	startedAt time.Duration
	operation Operation
	timerID   int
	outbox    []scriptedMessage
	onDone    func()
}

func (r *modelRun) getRoundTrip(node placement.NodeID) time.Duration {
	return r.sites.GetRoundTripTime(r.site, int(node.Group)) + 300*time.Microsecond
}
func (r *modelRun) GetPeerState(node placement.NodeID) PeerState {
	return PeerState{IsAvailable: true, RoundTripTime: r.getRoundTrip(node)}
}
func (r *modelRun) GetQueueingDelay() time.Duration { return 10 * time.Millisecond }
func (r *modelRun) GetElapsedTime() time.Duration   { return r.now - r.startedAt }
func (r *modelRun) NewBallot(floor Timestamp) Ballot {
	r.clock = max(r.clock, floor, Timestamp(r.now.Microseconds())) + 1
	return Ballot{Time: r.clock}
}
func (r *modelRun) Send(node placement.NodeID, call Call) {
	r.outbox = append(r.outbox, scriptedMessage{node, call})
}
func (r *modelRun) Notify(node placement.NodeID, notice protocol.Request) {
	delay := 5 * time.Millisecond
	if notice.GetType() == protocol.TypeCommit {
		delay = r.drawDelay(20)
	} else {
		delay += 40 * time.Millisecond // It must not overtake its prepare.
	}
	r.events.AddEvent(r.now+delay+r.getRoundTrip(node)/2, func() { r.serve(node, notice, nil) })
}
func (r *modelRun) SetTimer(delay time.Duration) {
	r.timerID++
	id := r.timerID
	r.events.AddEvent(r.now+delay+r.drawDelay(0.5), func() {
		if id == r.timerID {
			r.step(r.operation.HandleTimer)
		}
	})
}

func (r *modelRun) step(action func()) {
	if r.operation.IsDone() {
		return
	}
	action()
	var trips []time.Duration
	for index, message := range r.outbox {
		if index == 0 || message.node.Group != r.outbox[index-1].node.Group {
			trips = append(trips, r.getRoundTrip(message.node))
		}
	}
	slices.Sort(trips)
	for _, message := range r.outbox {
		kind, trip, slack := message.request.GetType(), r.getRoundTrip(message.node), time.Duration(0)
		critical := trips[len(trips)-1]
		if (kind == protocol.TypeAccept || kind == protocol.TypePrepare) && len(trips) > 3 {
			critical = trips[2]
		}
		if kind == protocol.TypeRead {
			r.readCalls++
		}
		if len(r.outbox) >= 8 && r.isOld {
			slack = max((critical-trip).Abs()*3/4-3*time.Millisecond, 0)
		} else if len(r.outbox) >= 8 && kind != protocol.TypeRead {
			slack = max(critical-trip, 0) / 2
		}
		if _, isDelegate := r.operation.(*Proposer); !isDelegate {
			slack = min(slack, time.Duration(r.random.ExpFloat64()*15e6)) // Another message flushes it.
		}
		r.events.AddEvent(r.now+slack+trip/2+r.drawDelay(r.jitter), func() {
			r.serve(message.node, message.request, func(reply codec.Message, wait time.Duration) {
				r.events.AddEvent(r.now+wait+trip/2+r.drawDelay(r.jitter), func() {
					r.step(func() { r.operation.HandleReply(message.node, message.request.(Call), reply) })
				})
			})
		})
	}
	if r.outbox = nil; r.operation.IsDone() {
		r.onDone()
	}
}

func (m *latencyModel) getKey(path string) *modelKey {
	if m.keys[path] == nil {
		m.keys[path] = &modelKey{records: map[placement.NodeID]Record{}, syncedAt: map[placement.NodeID]time.Duration{}, reserved: map[placement.NodeID]time.Duration{}}
	}
	return m.keys[path]
}

func (r *modelRun) serve(node placement.NodeID, request protocol.Request, reply func(codec.Message, time.Duration)) {
	key := r.getKey(r.path)
	record, voter, wait := key.records[node], Voter{Epoch: placement.Epoch{Number: 1}}, r.drawDelay(r.sync)
	prepare := func(request *PrepareRequest) {
		vote := &Vote{Voter: voter, IsReady: true}
		if !request.IsDeferential {
			key.reserved[node] = r.now + 400*time.Millisecond
		}
		if request.Ballot != (Ballot{}) && (!request.IsDeferential || !record.HasUnresolvedPromise() && r.now >= key.reserved[node]) {
			vote.IsGranted, vote.Latest = record.Prepare(request.Ballot), new(*record.GetLatest())
		}
		vote.Floor = record.GetFloor()
		reply(vote, wait)
	}
	switch request := request.(type) {
	case *StoreRequest:
		prepare(&request.PrepareRequest)
	case *PrepareRequest:
		prepare(request)
	case *AcceptRequest:
		key.syncedAt[node] = r.now + wait
		reply(&Vote{Voter: voter, IsReady: true, IsGranted: record.Accept(&request.Proposal), Floor: record.GetFloor()}, wait)
	case *WithdrawNotice:
		record.Withdraw(request.Ballot)
	case *CommitNotice:
		if request.State != nil {
			record.Learn(&Proposal{Ballot: request.Ballot, State: *request.State})
		} else if record.GetLatest().Ballot == request.Ballot {
			record.Learn(record.GetLatest())
		}
	case *SubmitRequest:
		key.commands = append(key.commands, request.Command)
		key.queue = append(key.queue, func(result *ProposerResult, index int) { reply(result.GetReply(index), 0) })
		if !key.isActive {
			r.runDelegate(int(node.Group), r.path)
		}
	case *ReadRequest:
		if r.now < key.syncedAt[node] {
			if voter = (Voter{}); getKnob("WAITSYNC", 0) == 1 && record.Accepted != nil {
				r.events.AddEvent(key.syncedAt[node], func() { r.serve(node, request, reply) })
				return
			}
		}
		answer := NewReadReply(&record, request, voter)
		layout := r.clusterMap.GetLayout(request.Key)
		stripe, _ := layout.FindStripe(node.Group)
		if slot := layout.Positions[stripe].FindPosition(node.Member); slot < 4 {
			for _, id := range answer.ListWriteIDs(request) {
				answer.Shares = append(answer.Shares, Share{WriteID: id, Stripe: uint8(stripe), Slot: sharing.Slot(slot), Data: slices.Clone(r.splits[id].Items[stripe][slot])})
			}
		}
		reply(answer, 0)
		return
	}
	key.records[node] = record
}

func (m *latencyModel) runDelegate(site int, path string) {
	key, count := m.getKey(path), 0
	key.isActive = true
	run := &modelRun{latencyModel: m, site: site, path: path, startedAt: m.now}
	proposer := NewProposer(run, m.clusterMap, path, 0, func() []Command { count = len(key.commands); return key.commands })
	run.operation, run.onDone = proposer, func() {
		if proposer.result.IsChosen {
			for index, reply := range key.queue[:count] {
				reply(&proposer.result, index)
			}
			key.queue, key.commands = key.queue[count:], key.commands[count:]
		}
		if key.isActive = false; len(key.queue) > 0 {
			m.runDelegate(site, path)
		}
	}
	run.step(proposer.Start)
}

func TestLatencyModel(t *testing.T) {
	if os.Getenv("MODEL") == "" {
		t.Skip()
	}
	m := &latencyModel{random: rand.New(rand.NewPCG(uint64(getKnob("SEED", 1)), 2)), sites: topology.GetReference(), keys: map[string]*modelKey{}, splits: map[sharing.WriteID]*sharing.Split{},
		isOld: getKnob("OLD", 0) == 1, jitter: getKnob("JITTER", 2), sync: getKnob("SYNC", 5)}
	var sites []placement.Site
	var groups []placement.Group
	for index := range 12 {
		sites, groups = append(sites, placement.Site{Name: fmt.Sprint(index), Region: fmt.Sprint(index / 4)}), append(groups, placement.Group{Site: index})
	}
	var err error
	if m.clusterMap, err = placement.NewMap(make([]byte, placement.SaltSize), sites, groups); err != nil {
		t.Fatal(err)
	}
	cumulative, sum := make([]float64, 500000), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -getKnob("ZIPF", 0.99))
		cumulative[rank] = sum
	}
	step, threshold := int(getKnob("STEP", 8)), int(getKnob("THRESHOLD", 9))
	var latencies [2][]time.Duration
	rate, count := getKnob("RATE", 5000), int(getKnob("COUNT", 100000))
	for index := range count {
		m.events.AddEvent(time.Duration(float64(index)/rate*1e9), func() {
			rank := sort.SearchFloat64s(cumulative, m.random.Float64()*sum)
			// Keys rotate, so that a run averages over the placements of the hottest ones.
			path := fmt.Sprint(rank, "/", int(getKnob("SEED", 1)))
			run := &modelRun{latencyModel: m, site: m.random.IntN(12), path: path, startedAt: m.now}
			kind := min(1, m.random.IntN(6)) // 0 is a write.
			hint := &m.getKey(path).hints[kind][run.site]
			finish := func(isContended bool) {
				if *hint = max(*hint-1, 0); isContended {
					*hint = min(*hint+step+1, 31)
				}
				if index > count/5 {
					latencies[kind] = append(latencies[kind], run.GetElapsedTime())
				}
			}
			if kind == 1 {
				reader := NewReader(run, m.clusterMap, path, *hint >= threshold)
				run.operation, run.onDone = reader, func() { finish(reader.result.IsContended) }
			} else {
				command := Command{Kind: CommandPut, Birth: run.NewBallot(0).Time}
				random := rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(index >> 16)})
				_, _ = random.Read(command.WriteID[:])
				m.splits[command.WriteID], _ = sharing.SplitSecret(random, path, command.WriteID, []byte("x"))
				writer := NewWriter(run, m.clusterMap, path, command, m.splits[command.WriteID], *hint >= 9)
				run.operation, run.onDone = writer, func() { finish(writer.result.IsContended) }
			}
			run.step(run.operation.Start)
		})
	}
	for end := time.Duration(float64(count)/rate*1e9) + 2*time.Second; ; {
		event, at, isFound := m.events.TakeEvent(end)
		if m.now = at; !isFound {
			break
		}
		event()
	}
	for kind, name := range []string{"write", "read"} {
		list := latencies[kind]
		slices.Sort(list)
		fmt.Printf("%s n=%d p50=%d p99=%.1f p99.9=%d; ", name, len(list), list[len(list)/2].Milliseconds(), list[len(list)*99/100].Seconds()*1e3, list[len(list)*999/1000].Milliseconds())
	}
	fmt.Printf("calls/read=%.1f\n", float64(m.readCalls)/float64(count)*1.2)
}
