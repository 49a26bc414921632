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
	names   []sharing.WriteName
	results []*ItemDescription
}

// addName has [Agent.runDescribeBatch] store in result what node holds of name.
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

// runDescribeBatch leaves the results of a node that does not answer unchanged.
func (a *Agent) runDescribeBatch(ctx context.Context, batch *describeBatch) {
	ctx, cancel := a.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	a.RunAll(len(batch.nodes), func(index int) {
		node := batch.nodes[index]
		query := batch.queries[node]
		var items []ItemDescription
		if node != a.Self {
			items = callDescribe(ctx, a.Call, node, query.names)
		} else if reply, err := a.HandleDescribe(ctx, &DescribeRequest{Names: query.names}); err == nil {
			items = reply.Items
		}
		for itemIndex, item := range items {
			*query.results[itemIndex] = item
		}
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

// CheckReturn reports whether the handoff of a stripe of value may end, by the answers of both
// groups: the primary group has all 7 items of the handoff group, or 6 and a member that may receive the
// other, or can restore a stripe that the handoff group cannot. 6 items are decodable without that of a
// lying member. The proposer of a [register.CommandEndHandoff] must not take a node's word for that.
func CheckReturn(ctx context.Context, call CallFunc, runAll func(count int, task func(index int)),
	key placement.KeyID, value *register.Value, stripe uint8,
) bool {
	location := &value.Locations[stripe]
	groups, names := [...]placement.GroupID{
		location.GetHolder(),
		location.PrimaryGroup,
	}, []sharing.WriteName{
		{Key: key, WriteID: value.WriteID},
	}
	var copies [len(groups)]stripeCopy
	var hasAnswered [len(groups)][placement.GroupSize]bool
	runAll(len(groups)*placement.GroupSize, func(index int) {
		side, position := index/placement.GroupSize, index%placement.GroupSize
		node := placement.NodeID{Group: groups[side], Member: placement.GetPositions(key, groups[side])[position]}
		if items := callDescribe(ctx, call, node, names); items != nil {
			copies[side][position], hasAnswered[side][position] = items[0], true
		}
	})
	source, target, sourceAnswerCount := &copies[0], &copies[1], 0
	for _, isAnswered := range hasAnswered[0] {
		if isAnswered {
			sourceAnswerCount++
		}
	}
	fingerprint, isFound := source.findFingerprint()
	if !isFound {
		fingerprint, isFound = target.findFingerprint()
	}
	copied := target.getSlots(fingerprint, noPosition)
	isSourceLost := !sharing.IsDecodable(int(stripe), source.getSlots(fingerprint, noPosition))
	missing, positions := sharing.AllSlots&^copied, placement.GetPositions(key, location.PrimaryGroup)
	isRepairable := missing.Count() <= 1
	for slot := range missing.All() {
		_, hasReceiver := location.PrimarySpares.FindReceiver(key, location.PrimaryGroup, slot, func(node placement.NodeID) bool {
			position := positions.FindPosition(node.Member)
			return hasAnswered[1][position] && !target[position].IsPresent
		})
		isRepairable = isRepairable && hasReceiver
	}
	return isFound && sourceAnswerCount >= placement.MinActiveMemberCount &&
		(isRepairable || isSourceLost && sharing.IsDecodable(int(stripe), copied))
}
