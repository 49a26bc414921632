package msglog

import "sync"

// peerCounts merges the messages of one observed peer that differ only in size. It has its own
// mutex, so that connections do not contend for the writer's, which is acquired second.
type peerCounts struct {
	writer *Writer
	peer   PeerReference

	mutex sync.Mutex
	// totals is not empty only while the writer's countedPeers or a running moveCounts has c.
	totals []Message
}

// countMessage adds message to a record that precedes the next periodic checkpoint. It first logs
// a total with another epoch.
func (c *peerCounts) countMessage(message *Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	total := c.ensureTotalLocked(message)
	if total.Epoch != message.Epoch {
		c.writer.AppendMessage(c.peer, total)
		total.Count, total.Size, total.Epoch = 0, 0, message.Epoch
	}
	total.Count, total.Size = total.Count+1, total.Size+message.Size
}

func (c *peerCounts) ensureTotalLocked(message *Message) *Message {
	for index := range c.totals {
		total := &c.totals[index]
		if total.Type == message.Type && total.IsSent == message.IsSent && total.IsReply == message.IsReply &&
			total.IsFailure == message.IsFailure {
			return total
		}
	}
	if len(c.totals) == 0 {
		c.writer.mutex.Lock()
		c.writer.countedPeers = append(c.writer.countedPeers, c)
		c.writer.mutex.Unlock()
	}
	c.totals = append(c.totals, *message)
	total := &c.totals[len(c.totals)-1]
	total.Count, total.Size = 0, 0
	return total
}

// moveCounts logs the totals of all peers.
func (w *Writer) moveCounts() {
	w.mutex.Lock()
	countedPeers := w.countedPeers
	w.countedPeers = nil
	w.mutex.Unlock()
	for _, c := range countedPeers {
		c.mutex.Lock()
		for index := range c.totals {
			w.AppendMessage(c.peer, &c.totals[index])
		}
		c.totals = c.totals[:0]
		c.mutex.Unlock()
	}
}
