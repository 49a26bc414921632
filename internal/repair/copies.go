package repair

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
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
type DescribeReply struct{ Items []ItemDescription }

// Code implements [codec.Message].
func (m *DescribeReply) Code(c *codec.Codec) {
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
	input := binary.BigEndian.AppendUint64(append(buffer[:0], item.Stripe), uint64(item.Birth))
	for _, digest := range item.Digests {
		input = append(input, digest[:]...)
	}
	return sha256.Sum256(input)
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
	reply, itemBuffer := &DescribeReply{
		Items: make([]ItemDescription, len(request.Names)),
	}, make(
		[]byte,
		replica.ItemBufferSize,
	)
	a.Gate.RunEach(
		len(request.Names),
		func(index int) { reply.Items[index], _ = a.describeItem(request.Names[index], itemBuffer) },
	)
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

// stripeCopy holds, by position, what the members of one group have reported of a stripe.
type stripeCopy [placement.GroupSize]ItemDescription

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

// ReturnCheck names the handed-off stripe of a value whose return a node claims.
type ReturnCheck struct {
	Key    placement.KeyID
	Value  *register.Value
	Stripe uint8
}

// CheckReturns reports for each of checks whether the handoff may end, by the answers of both groups:
// the primary group has all 7 items of the handoff group, or can restore a stripe that the handoff
// group cannot. The proposer of a [register.CommandEndHandoff] must not take a node's word for that.
// It asks each node once, so checks may have at most the elements of a [DescribeRequest].
func CheckReturns(ctx context.Context, call CallFunc, runAll func(int, func(int)), checks []ReturnCheck) []bool {
	var queries describeQueries
	sources, targets := make([]stripeCopy, len(checks)), make([]stripeCopy, len(checks))
	for index, check := range checks {
		location := &check.Value.Locations[check.Stripe]
		name := sharing.WriteName{Key: check.Key, WriteID: check.Value.WriteID}
		queries.addStripe(name, location.GetHolder(), &sources[index], nil)
		queries.addStripe(name, location.PrimaryGroup, &targets[index], nil)
	}
	answered, results := queries.callNodes(ctx, call, runAll), make([]bool, len(checks))
	for index, check := range checks {
		holder := check.Value.Locations[check.Stripe].GetHolder()
		results[index] = answered[holder].Count() >= placement.MinActiveMemberCount &&
			isReturned(&sources[index], &targets[index], check.Stripe)
	}
	return results
}

func isReturned(source, target *stripeCopy, stripe uint8) bool {
	fingerprint, isFound := source.findFingerprint()
	if !isFound {
		fingerprint, isFound = target.findFingerprint()
	}
	const noPosition = -1
	copied := target.getSlots(fingerprint, noPosition)
	isSourceLost := !sharing.IsDecodable(int(stripe), source.getSlots(fingerprint, noPosition))
	return isFound && (copied == sharing.AllSlots || isSourceLost && sharing.IsDecodable(int(stripe), copied))
}

// describeQueries collects one [DescribeRequest] for each node. The zero value is empty.
type describeQueries struct {
	// nodes is in a fixed order, which a seeded simulation needs.
	nodes   []placement.NodeID
	queries map[placement.NodeID]*describeQuery
}

type describeQuery struct {
	names      []sharing.WriteName
	results    []*ItemDescription
	isAnswered bool
}

// addStripe asks the members of group about name, or only those that a non-nil isAsked selects.
func (d *describeQueries) addStripe(
	name sharing.WriteName, group placement.GroupID, results *stripeCopy, isAsked func(placement.NodeID, int) bool,
) {
	if d.queries == nil {
		d.queries = map[placement.NodeID]*describeQuery{}
	}
	for position, member := range placement.GetPositions(name.Key, group) {
		node := placement.NodeID{Group: group, Member: member}
		if isAsked != nil && !isAsked(node, position) {
			continue
		}
		if d.queries[node] == nil {
			d.queries[node], d.nodes = new(describeQuery), append(d.nodes, node)
		}
		query := d.queries[node]
		query.names, query.results = append(query.names, name), append(query.results, &results[position])
	}
}

// callNodes fills the results, and returns the members of each group that answered.
func (d *describeQueries) callNodes(
	ctx context.Context, call CallFunc, runAll func(int, func(int)),
) map[placement.GroupID]placement.MemberSet {
	runAll(len(d.nodes), func(index int) {
		query := d.queries[d.nodes[index]]
		for itemIndex, item := range callDescribe(ctx, call, d.nodes[index], query.names) {
			*query.results[itemIndex], query.isAnswered = item, true
		}
	})
	answered := map[placement.GroupID]placement.MemberSet{}
	for _, node := range d.nodes {
		if d.queries[node].isAnswered {
			answered[node.Group] = answered[node.Group].Add(node.Member)
		}
	}
	return answered
}
