package degraded

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/eventqueue"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	millisecond = time.Millisecond
	tolerance   = 4 * millisecond
	hopTime     = 200 * time.Microsecond
)

// roundTrips is indexed by group.
var roundTrips = [placement.StripeCount]time.Duration{
	12 * millisecond,
	38 * millisecond,
	70 * millisecond,
	90 * millisecond,
}

// cluster runs real readers and services against 4 groups in virtual time.
type cluster struct {
	t           *testing.T
	clusterMap  *placement.Map
	random      *rand.ChaCha8
	events      eventqueue.Queue[func()]
	now         time.Duration
	nodes       [placement.StripeCount][placement.GroupSize]testNode
	secrets     map[placement.KeyID]*testSecret
	budget      register.ReadBudget
	randomDelay time.Duration
	// tracker, if set, supplies the estimates instead of the nodes.
	tracker *replytime.Tracker
	// onNotice, if set, sees and may change each notice.
	onNotice     func(sender, combiner placement.NodeID, notice *TermNotice)
	messageCount int
}

type testNode struct {
	service *Service
	view    *repair.View
	// A dead node is known to be unavailable, and a silent one is not.
	isDead, isSilent, isCatchingUp, lacksItems, isDoubtful bool
	getDelay                                               func() time.Duration
	estimate                                               replytime.Estimate
	changeReply                                            func(*register.ReadReply)
}

type testSecret struct {
	path    string
	layout  placement.Layout
	records [placement.StripeCount]register.Record
	splits  map[sharing.WriteID]*sharing.Split
}

type testKeys struct {
	repair.EpochKeys
	self placement.MemberIndex
}

func (k testKeys) GetPairwiseKey(member placement.MemberIndex) [32]byte {
	return sha256.Sum256([]byte{byte(min(k.self, member)), byte(max(k.self, member))})
}

func newCluster(t *testing.T) *cluster {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, len(groups)), groups)
	require.NoError(t, err)
	c := &cluster{
		t: t, clusterMap: clusterMap, random: rand.NewChaCha8([32]byte{}), now: time.Second,
		secrets: map[placement.KeyID]*testSecret{},
	}
	for id := range clusterMap.AllNodes() {
		n := c.getNode(id)
		n.view = &repair.View{
			Epoch:   placement.Epoch{Number: 1},
			Members: placement.AllMembers,
			Keys:    testKeys{self: id.Member},
		}
		n.getDelay = func() time.Duration { return 0 }
		n.service = NewService(Options{
			Self: id, Random: c.random, GetView: func() *repair.View { return n.view }, StartTimer: c.scheduleEvent,
			Notify: func(member placement.MemberIndex, notice *TermNotice) {
				combiner, received := placement.NodeID{Group: id.Group, Member: member}, new(TermNotice)
				if c.copyMessage(notice, received); c.onNotice != nil {
					c.onNotice(id, combiner, received)
				}
				c.scheduleEvent(
					hopTime+n.getDelay(),
					func() { c.getNode(combiner).service.HandleTerms(id.Member, received) },
				)
			},
		})
	}
	return c
}

func (c *cluster) getNode(id placement.NodeID) *testNode { return &c.nodes[id.Group][id.Member] }

func (c *cluster) scheduleEvent(delay time.Duration, event func()) {
	c.events.AddEvent(c.now+delay, event)
}

func (c *cluster) copyMessage(source, destination codec.Message) {
	c.messageCount++
	require.NoError(c.t, codec.Decode(codec.Encode(source), destination))
}

func (c *cluster) runFor(duration time.Duration) {
	end := c.now + duration
	for event, at, isFound := c.events.TakeEvent(end); isFound; event, at, isFound = c.events.TakeEvent(end) {
		c.now = at
		event()
	}
	c.now = end
}

// addSecret commits version 1 of a new path.
func (c *cluster) addSecret() *testSecret {
	s := &testSecret{path: fmt.Sprint("path-", len(c.secrets)), splits: map[sharing.WriteID]*sharing.Split{}}
	s.layout = c.clusterMap.GetLayout(c.clusterMap.HashPath(s.path))
	c.secrets[s.layout.Key] = s
	proposal := c.newProposal(s, 1)
	for group := range s.records {
		s.records[group].Committed = *proposal
	}
	return s
}

func (c *cluster) newProposal(s *testSecret, version uint64) *register.Proposal {
	value := register.Value{
		Version:   version,
		WriteID:   sharing.WriteID{byte(version)},
		Locations: register.GetHomeLocations(s.layout.Primaries),
	}
	split, err := sharing.SplitSecret(c.random, s.path, value.WriteID, fmt.Append(nil, s.path, version))
	require.NoError(c.t, err)
	s.splits[value.WriteID] = split
	return &register.Proposal{
		Ballot: register.Ballot{Time: register.Timestamp(version)},
		State:  register.State{Value: value},
	}
}

func (s *testSecret) getHome(group placement.GroupID, position int) placement.NodeID {
	stripe, _ := s.layout.FindStripe(group)
	return s.layout.GetNode(stripe, position)
}

func (c *cluster) answerRead(id placement.NodeID, request *register.ReadRequest) *register.ReadReply {
	n, s := c.getNode(id), c.secrets[request.Key]
	if n.isCatchingUp || s == nil {
		return new(register.ReadReply)
	}
	stripe, _ := s.layout.FindStripe(id.Group)
	slot := sharing.Slot(s.layout.Positions[stripe].FindPosition(id.Member))
	reply := register.NewReadReply(&s.records[id.Group], new(register.Retraction), request, register.Voter{Epoch: placement.Epoch{Number: 1}})
	for _, writeID := range reply.ListWriteIDs(request) {
		if slot >= placement.SlotsPerStripe || !slot.IsShare() && request.Degraded == nil {
			break
		}
		if reply.LacksItem = n.lacksItems; n.lacksItems {
			break
		}
		item := &register.Item{
			ItemHeader: register.ItemHeader{Key: request.Key, WriteID: writeID, Stripe: uint8(stripe), Slot: slot},
			Data:       slices.Clone(s.splits[writeID].Items[stripe][slot]),
		}
		if reply.HelperItems = append(reply.HelperItems, item); slot.IsShare() {
			reply.Shares = append(
				reply.Shares,
				register.Share{WriteID: writeID, Stripe: item.Stripe, Slot: slot, Data: item.Data},
			)
		}
	}
	return reply
}

// callNode passes the reply to onReply, unless the node is dead or silent.
func (c *cluster) callNode(id placement.NodeID, call *register.ReadRequest, onReply func(*register.ReadReply)) {
	n, request, expectedAt := c.getNode(id), new(register.ReadRequest), c.now+roundTrips[id.Group]
	c.copyMessage(call, request)
	isTracked := c.tracker != nil && !call.DependsOnOtherNodes()
	if isTracked {
		c.tracker.ExpectReply(id, expectedAt)
	}
	if n.isDead || n.isSilent {
		return
	}
	c.scheduleEvent(roundTrips[id.Group]/2, func() {
		n.service.CompleteRead(identity.RoleClient, msglog.KeyClassUnknown, request, c.answerRead(id, request), func(sent *register.ReadReply) {
			reply := new(register.ReadReply)
			if c.copyMessage(sent, reply); n.changeReply != nil {
				n.changeReply(reply)
			}
			c.scheduleEvent(roundTrips[id.Group]/2+n.getDelay(), func() {
				if isTracked {
					c.tracker.AddReply(id, expectedAt, c.now)
				}
				onReply(reply)
			})
		})
	})
}

// read is the environment and the record of one read.
type read struct {
	register.Environment
	cluster            *cluster
	reader             *register.Reader
	secret             *testSecret
	startedAt, latency time.Duration
	timerCount         int
	// asked holds, by group, the positions that were called, as bits.
	asked     [placement.StripeCount]int
	callCount int
}

func (c *cluster) startRead(s *testSecret, isContended bool) *read {
	r := &read{cluster: c, secret: s, startedAt: c.now}
	r.reader = register.NewReader(r, c.clusterMap, s.path, isContended)
	r.stepReader(r.reader.Start)
	return r
}

// readSecret requires that a read returns version.
func (c *cluster) readSecret(s *testSecret, version uint64) *read {
	r := c.startRead(s, false)
	c.runFor(2 * time.Second)
	r.requireVersion(version)
	return r
}

func (r *read) requireVersion(version uint64) {
	r.cluster.t.Helper()
	require.Equal(r.cluster.t, fmt.Sprint(r.secret.path, version), string(r.reader.GetResult().Secret))
}

func (r *read) stepReader(step func()) {
	if !r.reader.IsDone() {
		step()
		r.latency = r.GetElapsedTime()
	}
}

func (r *read) GetPeerState(id placement.NodeID) register.PeerState {
	c, n := r.cluster, r.cluster.getNode(id)
	state := register.PeerState{
		IsAvailable: !n.isDead, Estimate: n.estimate, MayLackItems: n.isDoubtful, RoundTripTime: roundTrips[id.Group],
	}
	if c.tracker != nil {
		if state.Estimate = c.tracker.GetEstimate(id, c.now); state.IsLate() && c.tracker.NeedsProbe(id, c.now) {
			c.callNode(id, new(register.ReadRequest), func(*register.ReadReply) {})
		}
	}
	return state
}

func (r *read) GetQueueingDelay() time.Duration    { return millisecond }
func (r *read) GetRandomDelay() time.Duration      { return r.cluster.randomDelay }
func (r *read) GetTolerance() time.Duration        { return tolerance }
func (r *read) GetElapsedTime() time.Duration      { return r.cluster.now - r.startedAt }
func (*read) ListConfirmers() []register.Confirmer { return nil }

func (r *read) GetReadBudget() *register.ReadBudget { return &r.cluster.budget }
func (r *read) FillRandom(buffer []byte)            { _, _ = r.cluster.random.Read(buffer) }

func (*read) NewBallot(register.Timestamp) register.Ballot { return register.Ballot{} }
func (*read) GetAuthenticator() register.Authenticator     { return emptySigner{} }

// emptySigner signs the ballot that a read requests after several polls.
type emptySigner struct{ register.Authenticator }

func (emptySigner) SignMessage([]byte) (signature register.Signature, certificate []byte) {
	return signature, nil
}

func (r *read) Send(id placement.NodeID, call register.Call) {
	if _, isSubmission := call.(*register.SubmitRequest); isSubmission {
		return // The cluster has no worker.
	}
	stripe, _ := r.secret.layout.FindStripe(id.Group)
	r.asked[id.Group] |= 1 << r.secret.layout.Positions[stripe].FindPosition(id.Member)
	r.callCount++
	r.cluster.callNode(id, call.(*register.ReadRequest), func(reply *register.ReadReply) {
		r.stepReader(func() { r.reader.HandleReply(id, call, reply) })
	})
}

func (r *read) SetTimer(delay time.Duration) {
	r.timerCount++
	timerIndex := r.timerCount
	r.cluster.scheduleEvent(delay, func() {
		if timerIndex == r.timerCount {
			r.stepReader(r.reader.HandleTimer)
		}
	})
}
