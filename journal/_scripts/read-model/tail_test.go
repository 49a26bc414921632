package degraded

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/eventqueue"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/quantile"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

type point struct{ p, ms float64 }

var noises = map[string][]point{
	"none":  {{0, .01}, {.9999, .02}},
	"local": {{0, .4}, {.5, 1.1}, {.9, 3}, {.99, 7}, {.9999, 16}},
	"busy":  {{0, .5}, {.5, 3.5}, {.9, 9}, {.99, 20}, {.9999, 50}},
	"echo":  {{0, .3}, {.5, 5.8}, {.9, 31}, {.99, 141}, {.9987, 294}, {.9999, 600}},
}

// drawAt interpolates log delay over log survival.
func drawAt(table []point, u float64) time.Duration {
	u = max(min(u, .9998), 0)
	for i := 1; ; i++ {
		if a, b := table[i-1], table[i]; u <= b.p {
			f := math.Log((1-a.p)/(1-u)) / math.Log((1-a.p)/(1-b.p))
			return time.Duration(a.ms * math.Pow(b.ms/a.ms, f) * 1e6)
		}
	}
}

type setting struct {
	noise                      string
	stall, congested, keepTail bool
	site, dead                 bool
	lack                       float64
}

type world struct {
	setting
	m        *placement.Map
	rng      *rand.Rand
	random   *rand.ChaCha8
	events   eventqueue.Queue[func()]
	now      time.Duration
	rtt      [12]time.Duration
	services [12][10]*Service
	lackedAt [12][10]time.Duration
	secrets  map[placement.KeyID]*testSecret
	budget   register.ReadBudget
	tracker  *replytime.Tracker
	delay    quantile.Tracker
	messages int
}

func (w *world) at(d time.Duration, f func()) { w.events.AddEvent(w.now+d, f) }
func (w *world) noiseDelay() time.Duration    { return drawAt(noises[w.noise], w.rng.Float64()) }
func (w *world) whenRunning(id placement.NodeID, f func()) {
	if phase := w.now % (100 * millisecond); w.stall && id.Member == 3 && phase < 50*millisecond {
		w.at(50*millisecond-phase, f)
	} else if phase := w.now % (250 * millisecond); w.site && id.Group == 4 && phase < 200*millisecond {
		w.at(200*millisecond-phase, f)
	} else {
		f()
	}
}
func (w *world) copyMessage(a, b codec.Message) {
	w.messages++
	if err := codec.Decode(codec.Encode(a), b); err != nil {
		panic(err)
	}
}
func (w *world) batchDelay() time.Duration {
	if w.congested {
		return 2 * millisecond
	}
	return 0
}

func (w *world) answer(id placement.NodeID, request *register.ReadRequest, lacks bool) *register.ReadReply {
	s := w.secrets[request.Key]
	if s == nil {
		return new(register.ReadReply)
	}
	stripe, _ := s.layout.FindStripe(id.Group)
	slot := sharing.Slot(s.layout.Positions[stripe].FindPosition(id.Member))
	reply := register.NewReadReply(&s.records[0], new(register.Retraction), request, register.Voter{Epoch: placement.Epoch{Number: 1}})
	for _, writeID := range reply.ListWriteIDs(request) {
		if slot >= 7 || !slot.IsShare() && request.Degraded == nil {
			break
		}
		if reply.LacksItem = lacks && id.Member == 3; reply.LacksItem {
			break
		}
		item := &register.Item{ItemHeader: register.ItemHeader{Key: request.Key, WriteID: writeID, Stripe: uint8(stripe), Slot: slot}, Data: slices.Clone(s.splits[writeID].Items[stripe][slot])}
		if reply.HelperItems = append(reply.HelperItems, item); slot.IsShare() {
			reply.Shares = append(reply.Shares, register.Share{WriteID: writeID, Stripe: item.Stripe, Slot: slot, Data: item.Data})
		}
	}
	return reply
}

func (w *world) call(id placement.NodeID, call *register.ReadRequest, lacks bool, onReply func(*register.ReadReply)) {
	request, expectedAt, tracked := new(register.ReadRequest), w.now+w.rtt[id.Group]+w.batchDelay(), !call.DependsOnOtherNodes()
	w.copyMessage(call, request)
	if tracked {
		w.tracker.ExpectReply(id, expectedAt)
	}
	w.at(w.rtt[id.Group]/2+w.batchDelay()+w.noiseDelay(), func() {
		w.whenRunning(id, func() {
			w.services[id.Group][id.Member].CompleteRead(identity.RoleClient, msglog.KeyClassUnknown, request, w.answer(id, request, lacks), func(sent *register.ReadReply) {
				reply := new(register.ReadReply)
				w.copyMessage(sent, reply)
				w.at(w.rtt[id.Group]/2, func() {
					if reply.LacksItem {
						w.lackedAt[id.Group][id.Member] = w.now
					}
					if tracked {
						w.tracker.AddReply(id, expectedAt, w.now)
						d := w.now - expectedAt
						if w.tracker.GetEstimate(id, w.now).Tail > 0 {
							d = min(d, w.tracker.GetTolerance())
						}
						w.delay.AddSample(d + w.batchDelay())
					}
					onReply(reply)
				})
			})
		})
	})
}

type wread struct {
	register.Environment
	w              *world
	reader         *register.Reader
	start, latency time.Duration
	timers         int
	lacks          bool
}

func (r *wread) step(f func()) {
	if !r.reader.IsDone() {
		f()
		r.latency = r.GetElapsedTime()
	}
}
func (r *wread) GetPeerState(id placement.NodeID) register.PeerState {
	w := r.w
	e := w.tracker.GetEstimate(id, r.start)
	if w.congested && !(w.keepTail && e.IsFrequent) {
		e = replytime.Estimate{Typical: e.Typical, Tail: e.Typical, IsFrequent: e.Typical > 0}
	}
	if e.Tail > 0 && w.tracker.NeedsProbe(id, r.start) {
		w.call(id, new(register.ReadRequest), false, func(*register.ReadReply) {})
	}
	at := w.lackedAt[id.Group][id.Member]
	return register.PeerState{IsAvailable: !(w.dead && id.Group == 4), Estimate: e, RoundTripTime: w.rtt[id.Group], MayLackItems: at != 0 && w.now-at < 2*time.Second}
}
func (r *wread) GetQueueingDelay() time.Duration { return r.w.delay.GetEstimate() }
func (r *wread) GetTolerance() time.Duration {
	if r.w.congested {
		return 2*r.w.tracker.GetTolerance() + r.w.batchDelay()
	}
	return r.w.tracker.GetTolerance()
}
func (r *wread) GetRandomDelay() time.Duration {
	if t := r.w.delay.GetEstimate(); t >= 12*r.w.tracker.GetMedianDelay() {
		return t
	}
	return 0
}
func (r *wread) GetElapsedTime() time.Duration       { return r.w.now - r.start }
func (*wread) ListConfirmers() []register.Confirmer  { return nil }
func (r *wread) GetReadBudget() *register.ReadBudget { return &r.w.budget }
func (r *wread) FillRandom(b []byte)                 { _, _ = r.w.random.Read(b) }
func (r *wread) Send(id placement.NodeID, call register.Call) {
	r.w.call(id, call.(*register.ReadRequest), r.lacks, func(reply *register.ReadReply) {
		r.step(func() { r.reader.HandleReply(id, call, reply) })
	})
}
func (r *wread) SetTimer(d time.Duration) {
	r.timers++
	n := r.timers
	r.w.at(d, func() {
		if n == r.timers {
			r.step(r.reader.HandleTimer)
		}
	})
}

func pct(v []time.Duration, p float64) float64 {
	slices.Sort(v)
	return float64(v[int(float64(len(v))*p)]) / 1e6
}

func TestTail(t *testing.T) {
	topo := topology.GetReference()
	var sites []placement.Site
	var groups []placement.Group
	for i, s := range topo.Sites {
		sites, groups = append(sites, placement.Site{Name: s.Name, Region: s.Region}), append(groups, placement.Group{Site: i})
	}
	m, err := placement.NewMapByDistance(make([]byte, placement.SaltSize), sites, groups, placement.NewRoundTrips(12, topo.GetRoundTripTime))
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{t: t, clusterMap: m, random: rand.NewChaCha8([32]byte{}), secrets: map[placement.KeyID]*testSecret{}}
	var list []*testSecret
	for range 3000 {
		list = append(list, c.addSecret())
	}
	for _, spec := range strings.Fields(os.Getenv("CASES")) {
		t.Run(spec, func(t *testing.T) {
			t.Parallel()
			has := func(s string) bool { return slices.Contains(strings.Split(spec, ","), s) }
			s := setting{noise: strings.Split(spec, ",")[0], stall: has("stall"), congested: has("congested"), keepTail: has("keeptail")}
			if has("lack") {
				s.lack = .02
			}
			s.site, s.dead = has("site"), has("dead")
			var latencies []time.Duration
			var messages, total int
			var counts register.ReadCounts
			var tol, qd time.Duration
			for site := range 12 {
				w := &world{setting: s, m: m, rng: rand.New(rand.NewPCG(uint64(site), 7)), random: rand.NewChaCha8([32]byte{}), now: time.Second, secrets: c.secrets, tracker: replytime.NewTracker(4 * millisecond)}
				w.delay.Options = quantile.Options{Min: time.Millisecond, Max: time.Second, UpwardDivisor: 20, DownwardDivisor: 4000}
				for id := range m.AllNodes() {
					w.rtt[id.Group] = max(topo.GetRoundTripTime(site, int(id.Group)), 200*time.Microsecond)
					view := &repair.View{Epoch: placement.Epoch{Number: 1}, Members: placement.AllMembers, Keys: testKeys{self: id.Member}}
					w.services[id.Group][id.Member] = NewService(Options{Self: id, Random: w.random, GetView: func() *repair.View { return view }, StartTimer: w.at,
						Notify: func(member placement.MemberIndex, notice *TermNotice) {
							combiner, received := placement.NodeID{Group: id.Group, Member: member}, new(TermNotice)
							w.copyMessage(notice, received)
							w.at(hopTime+w.noiseDelay()/2, func() {
								w.whenRunning(combiner, func() { w.services[id.Group][member].HandleTerms(id.Member, received) })
							})
						}})
				}
				run := func(d time.Duration) {
					end := w.now + d
					for e, at, ok := w.events.TakeEvent(end); ok; e, at, ok = w.events.TakeEvent(end) {
						w.now = at
						e()
					}
					w.now = end
				}
				var reads []*wread
				for w.now < 21*time.Second {
					r := &wread{w: w, start: w.now, lacks: w.rng.Float64() < s.lack}
					r.reader = register.NewReader(r, m, list[w.rng.IntN(len(list))].path, false)
					r.step(r.reader.Start)
					if total++; w.now > 6*time.Second {
						reads = append(reads, r)
					}
					run(time.Duration(w.rng.ExpFloat64() * 3e6))
				}
				tol += w.tracker.GetTolerance() / 12
				qd += w.delay.GetEstimate() / 12
				run(3 * time.Second)
				for _, r := range reads {
					if !r.reader.GetResult().IsAnswered {
						t.Fatal("unanswered")
					}
					latencies = append(latencies, r.latency)
				}
				k := w.budget.GetCounts()
				messages += w.messages
				counts.DegradedCount += k.DegradedCount
				counts.HedgeCount += k.HedgeCount
				counts.RefusalCount += k.RefusalCount
			}
			n := float64(total)
			fmt.Printf("%-46s p50 %5.1f p99 %5.1f msg %4.1f degraded %.2f hedge %.3f refused %.2f homeAlone %.2f tolerance %v qd %v\n", spec, pct(latencies, .5), pct(latencies, .99), float64(messages)/n,
				float64(counts.DegradedCount)/n, float64(counts.HedgeCount)/n, float64(counts.RefusalCount)/n, 0.0, tol.Round(100*time.Microsecond), qd.Round(time.Millisecond))
		})
	}
}
