package integration

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/epochs"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// lyingMember sends repair messages of its choice under the certificate and the epoch keys of
// one running node. Its cluster needs a capture. The message layouts are independent of package repair.
type lyingMember struct {
	*cluster
	id   placement.NodeID
	pool *transport.Pool
	view *epochs.View
}

// codeFunc is a message with the layout that the function gives it.
type codeFunc func(*codec.Codec)

func (f codeFunc) Code(c *codec.Codec) { f(c) }

func (c *cluster) newLyingMember(id placement.NodeID) *lyingMember {
	l := &lyingMember{cluster: c, id: id, pool: c.openPool(getNodePeer(id))}
	l.waitForEpoch()
	return l
}

// waitForEpoch takes the keys of the epoch of all running members, once each has caught up.
func (l *lyingMember) waitForEpoch() {
	memberCount := len(
		slices.DeleteFunc(l.listRunningNodes(), func(id placement.NodeID) bool { return id.Group != l.id.Group }),
	)
	l.waitForReport("the liar's group has one epoch", func(report *status.Report) bool {
		nodes, servingCount := report.Groups[l.id.Group].Nodes, 0
		if nodes[l.id.Member] == nil {
			return false
		}
		for _, node := range nodes {
			if node != nil && node.IsCaughtUp && node.Epoch == nodes[l.id.Member].Epoch &&
				node.Members.Count() == memberCount {
				servingCount++
			}
		}
		view, isFound := l.options.capture.views.Load(viewName{l.id, nodes[l.id.Member].Epoch})
		l.view, _ = view.(*epochs.View)
		return isFound && servingCount == memberCount
	})
}

// sealBatch returns an envelope with a batch of the one element.
func (l *lyingMember) sealBatch(associatedData []byte, element codeFunc) []byte {
	sealed := l.view.AppendSealedRepair(nil, associatedData, codec.Append([]byte{1}, element))
	return codec.Encode(&repair.Envelope{Epoch: l.view.Epoch, Sealed: sealed})
}

// isTransientRefusal reports whether load alone can cause refusal: a late heartbeat ends the
// epoch, and a slow disk stalls the message log. The member has then not judged the request.
func isTransientRefusal(refusal error) bool {
	return refusal != nil && slices.ContainsFunc([]string{
		repair.ErrEpochMismatch.Error(), msglog.ErrUnavailable.Error(),
		"the epoch of the record is no longer current", "member is catching up", "background requests",
	}, func(text string) bool { return strings.Contains(refusal.Error(), text) })
}

// runInOneEpoch repeats sendRequests until all of its requests were answered in one epoch.
func (l *lyingMember) runInOneEpoch(sendRequests func()) {
	waitUntil(l.t, "the requests share an epoch", func() error {
		epoch := l.view.Epoch
		if sendRequests(); l.view.Epoch != epoch {
			return fmt.Errorf("epoch changed from %v to %v", epoch, l.view.Epoch)
		}
		return nil
	})
}

// callMember is sendRequest, which it repeats in the latest epoch after a transient refusal.
func (l *lyingMember) callMember(member placement.MemberIndex, messageType protocol.Type, request codeFunc) (reply []byte, refusal error) {
	l.t.Helper()
	waitUntil(l.t, fmt.Sprintf("member %d serves message type %d", member, messageType), func() error {
		if reply, refusal = l.sendRequest(member, messageType, request); isTransientRefusal(refusal) {
			l.t.Logf("member %d refused message type %d: %v", member, messageType, refusal)
			l.waitForEpoch()
			return refusal
		}
		return nil
	})
	return reply, refusal
}

// sendRequest returns the encoding of the one element of the reply, or the refusal of member.
func (l *lyingMember) sendRequest(member placement.MemberIndex, messageType protocol.Type, request codeFunc) ([]byte, error) {
	l.t.Helper()
	associatedData := []byte{byte(messageType), byte(l.id.Member), byte(member), 0}
	body, refusal := l.callNode(
		l.pool,
		placement.NodeID{Group: l.id.Group, Member: member},
		messageType,
		l.sealBatch(associatedData, request),
	)
	if refusal != nil {
		return nil, refusal
	}
	var envelope repair.Envelope
	require.NoError(l.t, codec.Decode(body, &envelope))
	associatedData[3] = 1
	plaintext, err := l.view.OpenRepairInPlace(associatedData, envelope.Sealed)
	require.NoError(l.t, err)
	return plaintext[1:], nil
}

// testStripe is the stripe of one secret in the liar's group.
type testStripe struct {
	sharing.WriteName
	path      string
	index     uint8
	positions placement.Positions
}

// findPath returns a path with prefix for which the liar has position.
func (l *lyingMember) findPath(prefix string, position int) string {
	for number := 0; ; number++ {
		path := fmt.Sprintf("%s/%d", prefix, number)
		layout := l.getLayout(path)
		if stripe, isPrimary := layout.FindStripe(l.id.Group); isPrimary &&
			layout.Positions[stripe][position] == l.id.Member {
			return path
		}
	}
}

// getStripe waits until every running member has the commit of the current write of path.
func (c *cluster) getStripe(path string, group placement.GroupID) *testStripe {
	layout, value := c.getLayout(path), c.readValues(secretSet{path: nil})[path]
	stripe, _ := layout.FindStripe(group)
	waitUntil(c.t, "the members have the commit", func() error {
		for id, records := range c.readDisks(listSiteNodes(int(group))...).records {
			if c.nodes[id].cancel != nil && records[path].Committed.State.WriteID != value.WriteID {
				return fmt.Errorf("node %v has not committed write %x", id, value.WriteID)
			}
		}
		return nil
	})
	return &testStripe{
		WriteName: sharing.WriteName{Key: layout.Key, WriteID: value.WriteID},
		path:      path,
		index:     uint8(stripe),
		positions: layout.Positions[stripe],
	}
}

// createStripe writes a secret for which the liar has position, and the writer has used no spare.
func (l *lyingMember) createStripe(prefix string, position int) (stripe *testStripe) {
	path := l.findPath(prefix, position)
	l.writeToHomes(secretSet{path: generateValue(smallSecretSize)})
	return l.getStripe(path, l.id.Group)
}

// getMembers returns the members at positions.
func (s *testStripe) getMembers(positions ...int) (members placement.MemberSet) {
	for _, position := range positions {
		members = members.Add(s.positions[position])
	}
	return members
}

func (s *testStripe) getHomes(slots sharing.SlotSet) (members placement.MemberSet) {
	for slot := range slots.All() {
		members = members.Add(s.positions[slot])
	}
	return members
}

// listHelperSets returns each set of 3 slots that determines slot.
func (s *testStripe) listHelperSets(slot sharing.Slot) (sets []sharing.SlotSet) {
	for slots := range sharing.AllSlots + 1 {
		if _, isFound := sharing.ChooseHelpers(int(s.index), slot, slots, 0); isFound && slots.Count() == 3 &&
			!slots.Contains(slot) {
			sets = append(sets, slots)
		}
	}
	return sets
}

func (l *lyingMember) sendBindings(s *testStripe, members placement.MemberSet, bindings replica.Bindings) {
	for member := range members.All() {
		_, _ = l.callMember(member, protocol.TypeBind, func(c *codec.Codec) {
			s.Code(c)
			bindings.Code(c)
		})
	}
}

// grants is what a liar presents to helpers. tags is indexed by attester, then by helper.
type grants struct {
	members placement.MemberSet
	tags    [placement.GroupSize][placement.GroupSize][16]byte
}

// claimSlot returns the grants of those of members that give one.
func (l *lyingMember) claimSlot(s *testStripe, slot sharing.Slot, members placement.MemberSet) *grants {
	result := new(grants)
	for member := range (members & l.view.Members).All() {
		reply, _ := l.callMember(member, protocol.TypeClaim, func(c *codec.Codec) {
			c.Array([]byte{1})
			s.Code(c)
			codec.Uint(c, &slot)
			codec.Uint(c, new(placement.AllMembers))
		})
		if reply != nil && reply[1] == 1 {
			result.members = result.members.Add(member)
			for helper, tag := range slices.Collect(slices.Chunk(reply[2:], 16)) {
				result.tags[member][helper] = [16]byte(tag)
			}
		}
	}
	return result
}

// codeOrder codes an order for target, with the tags of presented for helper unless that is nil.
func (s *testStripe) codeOrder(
	target repair.Holder,
	helpers sharing.SlotSet,
	presented *grants,
	helper placement.MemberIndex,
) codeFunc {
	return func(c *codec.Codec) {
		s.Code(c)
		c.Array([]byte{s.index, byte(target.Member), byte(target.Slot), byte(helpers.Count())})
		for slot := range helpers.All() {
			c.Array([]byte{byte(s.positions[slot]), byte(slot)})
		}
		if c.Bool(new(presented != nil)); presented != nil {
			codec.Uint(c, &presented.members)
			c.Bool(new(true))
			for attester := range presented.tags {
				c.Array(presented.tags[attester][helper][:])
			}
		}
	}
}

// obtainSlot reports whether the homes of some set of helpers send the liar terms whose sum is the item at slot.
// Tags and masks are valid in one epoch, so a false result counts only within runInOneEpoch.
func (l *lyingMember) obtainSlot(s *testStripe, slot sharing.Slot, presented *grants) bool {
	return slices.ContainsFunc(s.listHelperSets(slot), func(helpers sharing.SlotSet) bool {
		var terms [][]byte
		var digests sharing.StripeDigests
		for helper := range (s.getHomes(helpers) & l.view.Members).All() {
			var term []byte
			reply, refusal := l.callMember(
				helper,
				protocol.TypeContribute,
				s.codeOrder(repair.Holder{Member: l.id.Member, Slot: slot}, helpers, presented, helper),
			)
			require.NoError(l.t, refusal, "contribution of member %d", helper)
			require.NoError(l.t, codec.Decode(reply, codeFunc(func(c *codec.Codec) { codeContribution(c, &term, &digests) })))
			terms = append(terms, term)
		}
		item, err := sharing.SumContributions(terms)
		return err == nil && sharing.HashItem(s.WriteID, int(s.index), slot, item) == digests[slot]
	})
}

// claimAndObtainSlot follows the protocol.
func (l *lyingMember) claimAndObtainSlot(s *testStripe, slot sharing.Slot) (isObtained bool) {
	l.runInOneEpoch(func() { isObtained = isObtained || l.obtainSlot(s, slot, l.claimSlot(s, slot, placement.AllMembers)) })
	return isObtained
}

// orderRebuild has the spare at position rebuild slot, as its owner would, and reports its success.
func (l *lyingMember) orderRebuild(s *testStripe, position int, slot sharing.Slot) bool {
	target := repair.Holder{Member: s.positions[position], Slot: slot}
	reply, _ := l.callMember(target.Member, protocol.TypeRebuild, s.codeOrder(target, s.listHelperSets(slot)[0], nil, 0))
	return reply != nil && reply[0] == 1
}

func (l *lyingMember) orderRelease(s *testStripe, position int) {
	_, _ = l.callMember(s.positions[position], protocol.TypeRelease, s.Code)
}

// silenceOwner keeps the liar's own process from repairing, or copying bindings, and passes all
// other exchanges to handle.
func (l *lyingMember) silenceOwner(t *testing.T, handle func(*exchange)) {
	registerCleanup(t, l.endInterception)
	l.interceptReplies(func(e *exchange) {
		if e.request.Peer.Node == l.id && e.getType() == protocol.TypeInventory {
			e.request.Fail("inventory is withheld")
		} else {
			handle(e)
		}
	})
}

// replaceReply answers e, a repair request to the liar, with element.
func (l *lyingMember) replaceReply(e *exchange, element codeFunc) {
	view, isFound := l.options.capture.views.Load(viewName{l.id, e.getEnvelope().Epoch})
	if !isFound {
		e.request.Fail("epoch is unknown")
		return
	}
	inEpoch := lyingMember{view: view.(*epochs.View)}
	e.request.Reply(
		inEpoch.sealBatch([]byte{byte(e.getType()), byte(e.request.Peer.Node.Member), byte(l.id.Member), 1}, element),
	)
}
