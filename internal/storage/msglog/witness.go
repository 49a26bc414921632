package msglog

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// maxWitnessedCount keeps a request far below the size limit of a frame.
const maxWitnessedCount = 4096

// maxWitnessedPeerCount is the size of the peer table from which a witness omits the incarnation of an
// unknown receiver. Every segment repeats that table, and a lying sender can name any receiver.
const maxWitnessedPeerCount = 16384

// WitnessRequest asks a node to log the material that its caller is about to send to another group.
type WitnessRequest struct{ Sends []Material }

// GetType implements [protocol.Request].
func (*WitnessRequest) GetType() protocol.Type { return protocol.TypeWitnessSends }

// Code implements [codec.Message].
func (r *WitnessRequest) Code(c *codec.Codec) {
	codec.List(c, &r.Sends, func(material *Material, c *codec.Codec) {
		// Only a record that is being decoded is still zero.
		var encoding []byte
		if material.IsSent {
			encoding = new(receiptEncoder).encodeReceipt(material)
		}
		if c.Bytes(&encoding); !material.IsSent {
			var err error
			*material, err = decodeReceipt(encoding)
			isRemote := material.Purpose == PurposeReturn || material.Purpose == PurposeRebuild
			c.Require(err == nil && material.IsSent && isRemote && material.Peer.Role == identity.RoleNode)
			c.Require(len(material.Rebuild.Helpers) <= placement.ShareThreshold)
		}
	})
	c.Require(len(r.Sends) <= maxWitnessedCount)
}

// LogRemoteSends logs sends, which all go to one node of another group. It returns once they are
// durable here and at a third node. Two nodes of different groups can lose their disks together,
// and the log of that witness then still has their exchange.
func (w *Writer) LogRemoteSends(ctx context.Context, sends []Material) (err error) {
	if err := w.AppendContributionsIf(sends, nil); err != nil {
		return err
	}
	waitForSync := w.StartSync()
	for chunk := range slices.Chunk(sends, maxWitnessedCount) {
		if err == nil && w != nil && w.callWitness != nil {
			err = w.callWitness(ctx, chunk[0].Peer.Node, &WitnessRequest{chunk})
		}
	}
	return errors.Join(err, waitForSync(ctx))
}

// AppendWitnessedSends logs the request of sender.
func (w *Writer) AppendWitnessedSends(sender identity.Peer, request *WitnessRequest) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.checkAvailabilityLocked(); err != nil {
		return err
	}
	for index := range request.Sends {
		material := &request.Sends[index]
		// A new reference appends the definition of its peer.
		from, to := w.referencePeerLocked(&sender), w.referenceReceiverLocked(&material.Peer)
		w.block.data = binary.AppendUvarint(append(w.block.data, byte(KindWitnessedSend)), uint64(from))
		w.block.appendMaterial(to, material)
	}
	return nil
}

// referenceReceiverLocked omits the name of receiver, which does not identify a node.
func (w *Writer) referenceReceiverLocked(receiver *identity.Peer) PeerReference {
	node := identity.Peer{Role: identity.RoleNode, Node: receiver.Node, Incarnation: receiver.Incarnation}
	if _, isDefined := w.peerIndexes[node]; !isDefined && len(w.peers) >= maxWitnessedPeerCount {
		return ReferenceNode(node.Node)
	}
	return w.referencePeerLocked(&node)
}
