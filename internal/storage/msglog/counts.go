package msglog

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// countKey combines the type and the flags of a message.
type countKey struct {
	messageType                protocol.Type
	isSent, isReply, isFailure bool
}

type messageTotal struct {
	count, size uint64
	epoch       placement.Epoch
}

// peerCounts merges the messages of one peer that differ only in size. A peer uses few keys, and a
// search of them touches fewer cache lines than a map does.
type peerCounts struct {
	peer PeerReference
	// totals[index] belongs to keys[index].
	keys   []countKey
	totals []messageTotal
}

func (c *peerCounts) moveTotal(index int, block *blockEncoder) {
	key, total := c.keys[index], &c.totals[index]
	block.appendMessage(c.peer, &Message{
		IsSent: key.isSent, IsReply: key.isReply, IsFailure: key.isFailure, Type: key.messageType,
		Count: total.count, Size: total.size, Epoch: total.epoch,
	})
	*total = messageTotal{}
}

// messageCounts holds the counts of all peers.
type messageCounts struct {
	peers map[PeerReference]*peerCounts
	// activePeers are those with keys.
	activePeers []*peerCounts
}

func (c *messageCounts) ensurePeer(peer PeerReference) *peerCounts {
	if c.peers == nil {
		c.peers = map[PeerReference]*peerCounts{}
	}
	if c.peers[peer] == nil {
		c.peers[peer] = &peerCounts{peer: peer}
	}
	return c.peers[peer]
}

// addMessage counts a message. It first moves a count with another epoch to block.
func (c *messageCounts) addMessage(
	counts *peerCounts, key countKey, size int, epoch placement.Epoch, block *blockEncoder,
) {
	index := slices.Index(counts.keys, key)
	if index < 0 {
		if index = len(counts.keys); index == 0 {
			c.activePeers = append(c.activePeers, counts)
		}
		counts.keys, counts.totals = append(counts.keys, key), append(counts.totals, messageTotal{})
	} else if counts.totals[index].epoch != epoch {
		counts.moveTotal(index, block)
	}
	total := &counts.totals[index]
	total.count, total.size, total.epoch = total.count+1, total.size+uint64(size), epoch
}

func (c *messageCounts) moveCounts(block *blockEncoder) {
	for _, counts := range c.activePeers {
		for index := range counts.keys {
			counts.moveTotal(index, block)
		}
		counts.keys, counts.totals = counts.keys[:0], counts.totals[:0]
	}
	c.activePeers = c.activePeers[:0]
}
