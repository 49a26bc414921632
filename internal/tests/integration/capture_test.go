package integration

import (
	"bytes"
	"crypto/subtle"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/epochs"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// capturedMessage is the body of a request or reply that a proxy passed to receiver.
type capturedMessage struct {
	sender      identity.Peer
	receiver    placement.NodeID
	messageType protocol.Type
	isReply     bool
	body        []byte
}

type viewName struct {
	node  placement.NodeID
	epoch placement.Epoch
}

// capture records all that nodes receive, independently of their logs, and their
// epoch keys. A nil capture records nothing.
type capture struct {
	mutex    sync.Mutex
	messages []capturedMessage
	// views maps a viewName to its *epochs.View.
	views sync.Map
}

func (c *capture) getViewObserver(node placement.NodeID) func(*epochs.View) {
	if c == nil {
		return nil
	}
	return func(view *epochs.View) { c.views.LoadOrStore(viewName{node, view.Epoch}, view) }
}

func (c *capture) getView(t *testing.T, node placement.NodeID, epoch placement.Epoch) *epochs.View {
	t.Helper()
	view, isFound := c.views.Load(viewName{node, epoch})
	if !isFound {
		t.Fatalf("node %v sealed a message in epoch %v without a view of it", node, epoch)
	}
	return view.(*epochs.View)
}

func (c *capture) addMessage(message capturedMessage) {
	message.body = bytes.Clone(message.body)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.messages = append(c.messages, message)
}

func (c *capture) addRequest(receiver placement.NodeID, request *transport.Request) {
	if c != nil {
		c.addMessage(capturedMessage{sender: request.Peer, receiver: receiver, messageType: protocol.Type(request.Type), body: request.Body})
	}
}

func (c *capture) addReply(responder placement.NodeID, request *transport.Request, body []byte) {
	if c != nil && request.Peer.Role == identity.RoleNode && len(body) > 0 {
		sender := identity.Peer{Role: identity.RoleNode, Node: responder}
		c.addMessage(capturedMessage{sender: sender, receiver: request.Peer.Node, messageType: protocol.Type(request.Type), isReply: true, body: body})
	}
}

// listMessages returns the messages so far, with sealed bodies replaced by their plaintext.
func (c *capture) listMessages(t *testing.T) (messages []capturedMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, message := range c.messages {
		if message.messageType.IsRepair() || message.messageType == protocol.TypeReturn {
			var envelope repair.Envelope
			require.NoError(t, codec.Decode(message.body, &envelope))
			associatedData := []byte{byte(message.messageType), byte(message.sender.Node.Member), byte(message.receiver.Member), 0}
			if message.isReply {
				associatedData = []byte{byte(message.messageType), byte(message.receiver.Member), byte(message.sender.Node.Member), 1}
			}
			var err error
			message.body, err = c.getView(t, message.sender.Node, envelope.Epoch).OpenRepairInPlace(associatedData, bytes.Clone(envelope.Sealed))
			require.NoError(t, err)
		}
		messages = append(messages, message)
	}
	return messages
}

// contributionReply has the layout of a reply to protocol.TypeContribute.
type contributionReply struct{ terms [][]byte }

func (r *contributionReply) Code(c *codec.Codec) {
	codec.List(c, &r.terms, func(term *[]byte, c *codec.Codec) { codeContribution(c, term, new(sharing.StripeDigests)) })
}

// codeContribution decodes one element of such a reply. Only that of the first helper sets digests.
func codeContribution(c *codec.Codec, term *[]byte, digests *sharing.StripeDigests) {
	if c.Bytes(term); len(*term) == 0 {
		codec.Uint(c, new(uint32)) // The size of an item above the order's limit.
		return
	}
	const birthSize, digestSize = 8, len(sharing.Digest{})
	var metadata []byte
	if c.Bytes(&metadata); len(metadata) == birthSize+len(digests)*digestSize {
		for slot := range digests {
			digests[slot] = sharing.Digest(metadata[birthSize+slot*digestSize:])
		}
	}
	new(sharing.Form).Code(c)
}

// listPayloads returns the items or contributions in m, some of which may be empty.
func (m *capturedMessage) listPayloads(t *testing.T) [][]byte {
	switch {
	case m.messageType == protocol.TypeStore && !m.isReply:
		var request register.StoreRequest
		require.NoError(t, codec.Decode(m.body, &request))
		return [][]byte{request.Item.Data}
	case m.messageType == protocol.TypeContribute && m.isReply:
		var reply contributionReply
		require.NoError(t, codec.Decode(m.body, &reply))
		return reply.terms
	case m.messageType == protocol.TypeRebuildContribute && m.isReply:
		var reply rebuild.Contributions
		require.NoError(t, codec.Decode(m.body, &reply))
		return reply.Terms
	default:
		return nil
	}
}

// multiplyItem multiplies item by an element of GF(2^16), as docs/reference/sharing-format.md
// defines it, without the product's arithmetic.
func multiplyItem(coefficient uint16, item []byte) []byte {
	multiplyBytes := func(a, b byte) (product byte) {
		for ; b != 0; a, b = a<<1^a>>7*0x1d, b>>1 {
			product ^= a * (b & 1)
		}
		return product
	}
	product, half := make([]byte, len(item)), len(item)/2
	low, high := byte(coefficient), byte(coefficient>>8)
	for index := range half {
		square := multiplyBytes(high, item[half+index])
		product[index] = multiplyBytes(low, item[index]) ^ multiplyBytes(square, 0x20)
		product[half+index] = multiplyBytes(low, item[half+index]) ^ multiplyBytes(high, item[index]) ^ square
	}
	return product
}

func addItems(first, second []byte) []byte {
	sum := make([]byte, len(first))
	subtle.XORBytes(sum, first, second)
	return sum
}
