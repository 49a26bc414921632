package repair

import (
	"context"
	"crypto/sha256"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// CallFunc sends request to node and decodes its answer into reply.
type CallFunc = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error

// DescribeRequest asks a node of any group which items of Names it holds durably.
type DescribeRequest struct{ Names []sharing.WriteName }

// GetType implements [protocol.Request].
func (*DescribeRequest) GetType() protocol.Type { return protocol.TypeDescribeItems }

// Code implements [codec.Message].
func (m *DescribeRequest) Code(c *codec.Codec) {
	codec.List(c, &m.Names, (*sharing.WriteName).Code)
	c.Require(len(m.Names) <= maxBatchSize)
}

// DescribeReply has one element for each name.
type DescribeReply struct {
	Items []ItemDescription
	// IsCatchingUp is true if the node stores no item yet.
	IsCatchingUp bool
}

// Code implements [codec.Message].
func (m *DescribeReply) Code(c *codec.Codec) {
	c.Bool(&m.IsCatchingUp)
	codec.List(c, &m.Items, func(item *ItemDescription, c *codec.Codec) {
		if c.Bool(&item.IsPresent); item.IsPresent {
			codec.Index(c, &item.Slot, placement.SlotsPerStripe)
			c.Array(item.Fingerprint[:])
		}
	})
}

// ItemDescription identifies an item without revealing it.
type ItemDescription struct {
	IsPresent bool
	Slot      sharing.Slot
	// Fingerprint covers the stripe's index, birth and digests, so it is equal in all its genuine items.
	Fingerprint [sha256.Size]byte
}

func (a *Agent) describeItem(name sharing.WriteName, itemBuffer []byte) (description ItemDescription, stripe uint8) {
	item, isPresent := a.Replica.ReadItem(name.Key, name.WriteID, itemBuffer)
	if !isPresent {
		return ItemDescription{}, 0
	}
	clear(item.Data)
	return ItemDescription{IsPresent: true, Slot: item.Slot, Fingerprint: computeFingerprint(item, itemBuffer)}, item.Stripe
}

func computeFingerprint(item *register.Item, buffer []byte) [sha256.Size]byte {
	return sha256.Sum256(appendMetadata(append(buffer[:0], item.Stripe), item))
}

// ConfirmReturnedItem reports whether another member of the group of sender holds an item with the
// digests of item.
func (a *Agent) ConfirmReturnedItem(ctx context.Context, sender placement.NodeID, item *register.Item) bool {
	names, fingerprint := []sharing.WriteName{{Key: item.Key, WriteID: item.WriteID}}, computeFingerprint(item, nil)
	for _, member := range placement.GetPositions(item.Key, sender.Group) {
		witness := placement.NodeID{Group: sender.Group, Member: member}
		if witness == sender || !a.IsReachable(witness) {
			continue
		}
		if items := callDescribe(ctx, a.Call, witness, names); items != nil && items[0].Fingerprint == fingerprint {
			return true
		}
	}
	return false
}

// HandleDescribe answers request.
func (a *Agent) HandleDescribe(ctx context.Context, request *DescribeRequest) (*DescribeReply, error) {
	reply := &DescribeReply{Items: make([]ItemDescription, len(request.Names)), IsCatchingUp: !a.Replica.IsReady()}
	buffer := acquireBatchBuffer()
	defer buffer.releaseBuffer()
	itemBuffer := buffer.allocateBytes(replica.ItemBufferSize)
	a.Gate.RunEach(len(request.Names), func(index int) {
		reply.Items[index], _ = a.describeItem(request.Names[index], itemBuffer)
	})
	return reply, a.Sync(ctx)
}

// callDescribe returns nil if node does not answer.
func callDescribe(
	ctx context.Context,
	call CallFunc,
	node placement.NodeID,
	names []sharing.WriteName,
) []ItemDescription {
	var reply DescribeReply
	if call(ctx, node, &DescribeRequest{Names: names}, &reply) != nil || len(reply.Items) != len(names) {
		return nil
	}
	return reply.Items
}

// describeBatch holds one [DescribeRequest] for each of nodes.
type describeBatch struct {
	nodes   []placement.NodeID
	queries map[placement.NodeID]*describeQuery
}

type describeQuery struct {
	names      []sharing.WriteName
	results    []*ItemDescription
	isAnswered bool
}

// addName has [describeBatch.sendQueries] store in result what node holds of name.
func (b *describeBatch) addName(node placement.NodeID, name sharing.WriteName, result *ItemDescription) {
	if b.queries == nil {
		b.queries = map[placement.NodeID]*describeQuery{}
	}
	if b.queries[node] == nil {
		b.queries[node], b.nodes = new(describeQuery), append(b.nodes, node)
	}
	query := b.queries[node]
	query.names, query.results = append(query.names, name), append(query.results, result)
}

// addGroup adds name for each member of group.
func (b *describeBatch) addGroup(group placement.GroupID, name sharing.WriteName, results *stripeCopy) {
	for position, member := range placement.GetPositions(name.Key, group) {
		b.addName(placement.NodeID{Group: group, Member: member}, name, &results[position])
	}
}

// sendQueries leaves the results of a node unchanged if describeItems returns nil for it.
func (b *describeBatch) sendQueries(
	runAll func(count int, task func(index int)), describeItems func(placement.NodeID, []sharing.WriteName) []ItemDescription,
) {
	runAll(len(b.nodes), func(index int) {
		query := b.queries[b.nodes[index]]
		items := describeItems(b.nodes[index], query.names)
		for itemIndex, item := range items {
			*query.results[itemIndex] = item
		}
		query.isAnswered = items != nil
	})
}

func (b *describeBatch) hasAnswered(node placement.NodeID) bool {
	return b.queries[node] != nil && b.queries[node].isAnswered
}

// runDescribeBatch leaves the results of a node that does not answer unchanged.
func (a *Agent) runDescribeBatch(ctx context.Context, batch *describeBatch) {
	ctx, cancel := a.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	batch.sendQueries(a.RunAll, func(node placement.NodeID, names []sharing.WriteName) []ItemDescription {
		if node != a.Self {
			return callDescribe(ctx, a.Call, node, names)
		}
		reply, err := a.HandleDescribe(ctx, &DescribeRequest{Names: names})
		if err != nil {
			return nil
		}
		return reply.Items
	})
}

// stripeCopy holds, by position, what the members of one group have reported of a stripe.
type stripeCopy [placement.GroupSize]ItemDescription

// noPosition is the omittedPosition that omits no member.
const noPosition = -1

// getSlots returns the slots of the items with fingerprint, without the member at omittedPosition.
// A home counts only for its own slot.
func (c *stripeCopy) getSlots(fingerprint [sha256.Size]byte, omittedPosition int) (slots sharing.SlotSet) {
	for position, item := range c {
		if item.IsPresent && item.Fingerprint == fingerprint && position != omittedPosition &&
			(position >= placement.SlotsPerStripe || position == int(item.Slot)) {
			slots = slots.Add(item.Slot)
		}
	}
	return slots
}

// replacesItem reports whether c makes item redundant: its home has it, or local repair can
// restore it whichever one member has lied.
func (c *stripeCopy) replacesItem(stripe uint8, item ItemDescription) bool {
	if c[item.Slot] == item {
		return true
	}
	for position := range c {
		if !sharing.IsDecodable(int(stripe), c.getSlots(item.Fingerprint, position)) {
			return false
		}
	}
	return true
}

// findFingerprint returns a fingerprint that two members report, and so an honest one.
func (c *stripeCopy) findFingerprint() (fingerprint [sha256.Size]byte, isFound bool) {
	for position, item := range c {
		for _, other := range c[:position] {
			if item.IsPresent && other.IsPresent && item.Fingerprint == other.Fingerprint {
				return item.Fingerprint, true
			}
		}
	}
	return fingerprint, false
}

// Handoff names a stripe of a write that is handed off.
type Handoff struct {
	Key    placement.KeyID
	Value  *register.Value
	Stripe uint8
}

// handoffCopies holds what the handoff group, the source, and the primary group have reported of one stripe.
type handoffCopies struct{ source, target stripeCopy }

// CheckReturns reports whether each of handoffs may end. It sends one request to each member of their groups, so
// handoffs may have up to 1,024 elements. The proposer of a [register.CommandEndHandoff] must not take a node's word.
func CheckReturns(ctx context.Context, call CallFunc, runAll func(count int, task func(index int)), handoffs []Handoff) (mayEnd []bool) {
	var batch describeBatch
	copies := make([]handoffCopies, len(handoffs))
	for index, handoff := range handoffs {
		location, name := &handoff.Value.Locations[handoff.Stripe], sharing.WriteName{Key: handoff.Key, WriteID: handoff.Value.WriteID}
		batch.addGroup(location.GetHolder(), name, &copies[index].source)
		batch.addGroup(location.PrimaryGroup, name, &copies[index].target)
	}
	batch.sendQueries(runAll, func(node placement.NodeID, names []sharing.WriteName) []ItemDescription {
		return callDescribe(ctx, call, node, names)
	})
	mayEnd = make([]bool, len(handoffs))
	for index := range handoffs {
		mayEnd[index] = copies[index].permitsEnd(&handoffs[index], batch.hasAnswered)
	}
	return mayEnd
}

// permitsEnd reports whether the primary group has all 7 items of the handoff group, or 6 and a member that may
// receive the other, or can restore a stripe that the handoff group cannot. 6 items are decodable without that of a
// lying member.
func (c *handoffCopies) permitsEnd(handoff *Handoff, hasAnswered func(placement.NodeID) bool) bool {
	key, stripe, location := handoff.Key, int(handoff.Stripe), &handoff.Value.Locations[handoff.Stripe]
	sourceAnswerCount := 0
	for member := range placement.AllMembers.All() {
		if hasAnswered(placement.NodeID{Group: location.GetHolder(), Member: member}) {
			sourceAnswerCount++
		}
	}
	fingerprint, isFound := c.source.findFingerprint()
	if !isFound {
		fingerprint, isFound = c.target.findFingerprint()
	}
	copied := c.target.getSlots(fingerprint, noPosition)
	isSourceLost := !sharing.IsDecodable(stripe, c.source.getSlots(fingerprint, noPosition))
	missing, positions := sharing.AllSlots&^copied, placement.GetPositions(key, location.PrimaryGroup)
	isRepairable := missing.Count() <= 1
	for slot := range missing.All() {
		_, hasReceiver := location.PrimarySpares.FindReceiver(key, location.PrimaryGroup, slot, func(node placement.NodeID) bool {
			return hasAnswered(node) && !c.target[positions.FindPosition(node.Member)].IsPresent
		})
		isRepairable = isRepairable && hasReceiver
	}
	return isFound && sourceAnswerCount >= placement.MinActiveMemberCount &&
		(isRepairable || isSourceLost && sharing.IsDecodable(stripe, copied))
}
