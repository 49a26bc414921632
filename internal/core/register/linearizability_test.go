package register

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const scenarioPath = "scenario"

// scriptedCluster is an [Environment] of 40 acceptors that answer in order. It
// holds one path.
type scriptedCluster struct {
	clusterMap  *placement.Map
	records     map[placement.NodeID]Record
	items       map[placement.NodeID][]Item
	retractions [placement.StripeCount][placement.GroupSize]Retraction
	// isCutOff selects the nodes that are unavailable, and drops the messages to them.
	isCutOff func(node placement.NodeID) bool
	// isLost selects further messages to drop, without a failure report.
	isLost   func(node placement.NodeID, request protocol.Request) bool
	messages []scriptedMessage
	now      time.Duration
	clock    Timestamp
	// wallTimes holds the wall clock of each group.
	wallTimes   [placement.StripeCount]Timestamp
	budget      ReadBudget
	spareBudget SpareBudget
	// epochChangeCounts holds the number of epochs that each group has ended.
	epochChangeCounts map[placement.GroupID]uint64
}

type scriptedMessage struct {
	node    placement.NodeID
	request protocol.Request
}

func newScriptedCluster(t *testing.T) *scriptedCluster {
	t.Helper()
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	if err != nil {
		t.Fatal(err)
	}
	return &scriptedCluster{clusterMap: clusterMap, records: map[placement.NodeID]Record{}, items: map[placement.NodeID][]Item{}}
}

func (c *scriptedCluster) GetPeerState(node placement.NodeID) PeerState {
	return PeerState{IsAvailable: c.isCutOff == nil || !c.isCutOff(node)}
}

func (c *scriptedCluster) GetQueueingDelay() time.Duration       { return 0 }
func (c *scriptedCluster) GetRandomDelay() time.Duration         { return 0 }
func (c *scriptedCluster) GetTolerance() time.Duration           { return 0 }
func (c *scriptedCluster) GetElapsedTime() time.Duration         { return c.now }
func (c *scriptedCluster) SetTimer(time.Duration)                {}
func (c *scriptedCluster) Send(node placement.NodeID, call Call) { c.Notify(node, call) }

func (*scriptedCluster) ListConfirmers() []Confirmer { return nil }

func (c *scriptedCluster) GetSpareBudget() *SpareBudget { return &c.spareBudget }

func (c *scriptedCluster) GetReadBudget() *ReadBudget { return &c.budget }
func (c *scriptedCluster) FillRandom(buffer []byte)   { buffer[0] = 1 }

func (c *scriptedCluster) GetAuthenticator() Authenticator { return lengthAuthenticator{} }
func (c *scriptedCluster) SubmitLocally(LocalSubmission)   {}

// lengthAuthenticator signs with the length of a message, and accepts every signature.
type lengthAuthenticator struct{}

func (lengthAuthenticator) MayPropose(string) bool                       { return true }
func (lengthAuthenticator) MayRead(string) bool                          { return true }
func (lengthAuthenticator) MaySubmit(string, *Command) bool              { return true }
func (a lengthAuthenticator) GetRights() Rights                          { return a }
func (lengthAuthenticator) VerifyCertificate([]byte) ([]SignerID, error) { return []SignerID{{}}, nil }

func (lengthAuthenticator) SignMessage(message []byte) (Signature, []byte) {
	return Signature{Signer: SignerID{byte(len(message))}}, []byte{1}
}

func (a lengthAuthenticator) VerifySignature([]byte, *Signature, []byte) (Rights, error) {
	return a, nil
}

func (c *scriptedCluster) NewBallot(floor Timestamp) Ballot {
	c.clock = max(c.clock, floor) + 1
	return Ballot{Time: c.clock}
}

func (c *scriptedCluster) Notify(node placement.NodeID, request protocol.Request) {
	if c.GetPeerState(node).IsAvailable && (c.isLost == nil || !c.isLost(node, request)) {
		c.messages = append(c.messages, scriptedMessage{node, request})
	}
}

// runOperation runs operation until it ends. After 10 timers its process dies.
func (c *scriptedCluster) runOperation(operation Operation) {
	operation.Start()
	for timerCount := 0; ; timerCount++ {
		for ; len(c.messages) > 0; c.messages = c.messages[1:] {
			message := c.messages[0]
			if reply := c.serveRequest(message.node, message.request); reply != nil && !operation.IsDone() {
				operation.HandleReply(message.node, message.request.(Call), reply)
			}
		}
		if operation.IsDone() || timerCount == 10 {
			return
		}
		c.now += tickInterval
		operation.HandleTimer()
	}
}

func (c *scriptedCluster) serveRequest(node placement.NodeID, request protocol.Request) codec.Message {
	record, voter := c.records[node], Voter{Epoch: placement.Epoch{Number: 1 + c.epochChangeCounts[node.Group]}}
	defer func() { c.records[node] = record }()
	retraction := &c.retractions[node.Group%placement.StripeCount][node.Member]
	hasItem := func(writeID sharing.WriteID) bool {
		return slices.ContainsFunc(c.items[node], func(item Item) bool { return item.WriteID == writeID })
	}
	switch request := request.(type) {
	case *StoreRequest:
		c.items[node] = append(c.items[node], request.Item)
		vote := &Vote{Voter: voter, IsReady: true, IsGranted: record.Prepare(request.Ballot), Certificate: []byte{1}}
		new(record).ReportProposals(vote, hasItem)
		return vote
	case *PrepareRequest:
		vote := &Vote{
			Voter: voter, IsReady: true, IsGranted: record.Prepare(request.Ballot),
			WallTime: c.wallTimes[node.Group%placement.StripeCount], Certificate: []byte{1},
		}
		new(record).ReportProposals(vote, hasItem)
		return vote
	case *ItemCheckRequest:
		report := &ItemReport{Epoch: voter.Epoch}
		for _, item := range c.items[node] {
			if item.WriteID == request.WriteID {
				report.Slots = report.Slots.Add(item.Slot)
			}
		}
		return report
	case *AcceptRequest:
		if request.IsChosen {
			record.Learn(&request.Proposal)
		}
		stripe, isPrimary := c.clusterMap.FindStripe(c.clusterMap.HashPath(request.Path), node.Group)
		if isPrimary && request.ItemEpochs.IsOutdated(stripe, voter.Epoch) {
			return &Vote{Voter: voter, IsReady: true}
		}
		isGranted := retraction.AcceptProposal(&record, request)
		vote := &Vote{Voter: voter, IsReady: true, IsGranted: isGranted, RevokesWrite: record.RevokesWriteOf(request)}
		if request.IsChosen {
			vote.Floor = record.GetFloor()
		}
		return vote
	case *WithdrawNotice:
		if request.IsRetraction {
			retraction.RetractBallot(request.Ballot)
		}
	case *CommitNotice:
		if request.Proposal != nil {
			record.Learn(request.Proposal)
		} else if record.GetLatest().Ballot == request.Ballot {
			record.Learn(record.GetLatest())
		}
	case *ReadRequest:
		reply := NewReadReply(&record, retraction, request, voter)
		reply.Certificate = []byte{1}
		for _, item := range c.items[node] {
			if item.IsShare() {
				reply.Shares = append(reply.Shares, Share{WriteID: item.WriteID, Stripe: item.Stripe, Slot: item.Slot, Data: append([]byte(nil), item.Data...)})
			}
		}
		return reply
	}
	return nil
}

func (c *scriptedCluster) writeSecret(t *testing.T, command Command, secret string) Outcome {
	t.Helper()
	split, err := sharing.SplitSecret(rand.NewChaCha8([32]byte{secret[0]}), scenarioPath, command.WriteID, []byte(secret))
	if err != nil {
		t.Fatal(err)
	}
	writer := NewWriter(c, c.clusterMap, scenarioPath, command, split, false)
	c.runOperation(writer)
	return writer.GetResult().Outcome
}

func (c *scriptedCluster) expectSecret(t *testing.T, step, expected string) {
	t.Helper()
	reader := NewReader(c, c.clusterMap, scenarioPath, true)
	if c.runOperation(reader); !reader.GetResult().IsAnswered || string(reader.GetResult().Secret) != expected {
		t.Fatalf("%s returned %+v, expected secret %q", step, reader.GetResult(), expected)
	}
}

// TestMinorityAcceptDoesNotReappear is CASSANDRA-12126. A writer dies after one
// voter has accepted. A read and a failed check-and-set exclude its write, so a
// later operation that reaches the voter must not revive it.
func TestMinorityAcceptDoesNotReappear(t *testing.T) {
	for position := range placement.SlotsPerStripe {
		c := newScriptedCluster(t)
		layout := c.clusterMap.GetLayout(c.clusterMap.HashPath(scenarioPath))
		voter := layout.GetNode(position%placement.StripeCount, position)
		c.writeSecret(t, makePut(1, 10), "first")

		c.isLost = func(node placement.NodeID, request protocol.Request) bool {
			return request.GetType() != protocol.TypeStore && node != voter
		}
		c.writeSecret(t, makePut(2, 10), "second")
		if accepted := c.records[voter].Accepted; accepted == nil || accepted.State.Version != 2 {
			t.Fatalf("voter %v has accepted %+v, expected version 2", voter, accepted)
		}

		c.isLost, c.isCutOff = nil, func(node placement.NodeID) bool { return node == voter }
		c.expectSecret(t, "the read without the voter", "first")
		if outcome := c.writeSecret(t, makeCheckAndSet(3, 2), "third"); outcome != (Outcome{StatusConflict, 1}) {
			t.Fatalf("check-and-set on version 2 gives %+v, expected a conflict with version 1", outcome)
		}

		c.isCutOff = nil
		c.expectSecret(t, "the read with the voter", "first")
		if outcome := c.writeSecret(t, makeCheckAndSet(4, 1), "fourth"); outcome != (Outcome{StatusApplied, 2}) {
			t.Fatalf("check-and-set on version 1 gives %+v, expected version 2", outcome)
		}
		c.expectSecret(t, "the last read", "fourth")
	}
}

func TestReadWithoutEstimatesNeedsOnlyTheFastestGroups(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.writeSecret(t, makePut(1, 1), "value")
	for first := range placement.GroupID(placement.StripeCount) {
		for second := range first {
			cluster.isLost = func(node placement.NodeID, _ protocol.Request) bool {
				return node.Group != first && node.Group != second
			}
			startedAt, reader := cluster.now, NewReader(cluster, cluster.clusterMap, scenarioPath, false)
			if cluster.runOperation(reader); string(reader.GetResult().Secret) != "value" || cluster.now != startedAt {
				t.Errorf("read from groups %d and %d returned %+v after %v, expected the secret before any timer", first, second, reader.GetResult(), cluster.now-startedAt)
			}
		}
	}
}
