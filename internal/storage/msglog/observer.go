package msglog

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// ObserveAll returns an observer that logs every message, with the epoch that
// getEpoch finds in it.
func (w *Writer) ObserveAll(getEpoch func(transport.MessageEvent) placement.Epoch) transport.Observer {
	return func(peer identity.Peer) func(transport.MessageEvent) {
		counts := w.getPeerCounts(peer)
		return func(event transport.MessageEvent) { w.appendEvent(counts, &event, getEpoch(event)) }
	}
}

// ObserveSends returns an observer that logs the sent messages, without epochs.
func (w *Writer) ObserveSends() transport.Observer {
	return func(peer identity.Peer) func(transport.MessageEvent) {
		counts := w.getPeerCounts(peer)
		return func(event transport.MessageEvent) {
			if event.IsSent {
				w.appendEvent(counts, &event, placement.Epoch{})
			}
		}
	}
}

func (w *Writer) getPeerCounts(peer identity.Peer) *peerCounts {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.counts.ensurePeer(w.referencePeerLocked(&peer))
}

// appendEvent adds most messages to a record that precedes the next periodic checkpoint.
func (w *Writer) appendEvent(counts *peerCounts, event *transport.MessageEvent, epoch placement.Epoch) {
	if w == nil {
		return
	}
	messageType := protocol.Type(event.Type)
	// The audit checks the destination of these, so they are as durable as the material after them.
	if messageType.IsRepair() || messageType.IsOperatorRebuild() {
		w.AppendMessage(counts.peer, &Message{
			IsSent: event.IsSent, IsReply: event.IsReply, IsFailure: event.IsFailure,
			Type: messageType, Size: uint64(len(event.Body)), Epoch: epoch,
		})
		return
	}
	w.mutex.Lock()
	if w.admitOptionalRecordLocked() {
		key := countKey{messageType, event.IsSent, event.IsReply, event.IsFailure}
		w.counts.addMessage(counts, key, len(event.Body), epoch, &w.block)
	}
	w.mutex.Unlock()
}
