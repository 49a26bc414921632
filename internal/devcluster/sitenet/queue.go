package sitenet

import (
	"container/heap"
	"math/bits"
	"time"
)

// delayedPacket is a packet that waits for its delivery time.
type delayedPacket struct {
	deliveryTime time.Duration
	// sequenceNumber keeps packets with equal delivery times in arrival order.
	sequenceNumber uint64
	subnet         int
	content        []byte
}

// delayQueue orders packets by delivery time and reuses their buffers.
type delayQueue struct {
	packets     packetHeap
	pushCount   uint64
	freePackets [bits.UintSize][]*delayedPacket // indexed by log2 of the capacity
}

func getSizeClass(byteCount int) int { return bits.Len(uint(byteCount - 1)) }

// pushPacket copies content, which must not be empty, into the queue.
func (q *delayQueue) pushPacket(content []byte, subnet int, deliveryTime time.Duration) {
	sizeClass := getSizeClass(len(content))
	var packet *delayedPacket
	if free := q.freePackets[sizeClass]; len(free) > 0 {
		packet, q.freePackets[sizeClass] = free[len(free)-1], free[:len(free)-1]
	} else {
		packet = &delayedPacket{content: make([]byte, 0, 1<<sizeClass)}
	}
	q.pushCount++
	*packet = delayedPacket{deliveryTime, q.pushCount, subnet, append(packet.content[:0], content...)}
	heap.Push(&q.packets, packet)
}

// popDuePacket removes the earliest packet if it is due at now, or returns nil.
// The result is valid until the next pushPacket call.
func (q *delayQueue) popDuePacket(now time.Duration) *delayedPacket {
	if next, ok := q.getNextDeliveryTime(); !ok || next > now {
		return nil
	}
	packet := heap.Pop(&q.packets).(*delayedPacket)
	sizeClass := getSizeClass(len(packet.content))
	q.freePackets[sizeClass] = append(q.freePackets[sizeClass], packet)
	return packet
}

func (q *delayQueue) getNextDeliveryTime() (deliveryTime time.Duration, ok bool) {
	if len(q.packets) == 0 {
		return 0, false
	}
	return q.packets[0].deliveryTime, true
}

// packetHeap implements [heap.Interface].
type packetHeap []*delayedPacket

func (h *packetHeap) Len() int        { return len(*h) }
func (h *packetHeap) Swap(i, j int)   { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *packetHeap) Push(packet any) { *h = append(*h, packet.(*delayedPacket)) }

func (h *packetHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	if a.deliveryTime != b.deliveryTime {
		return a.deliveryTime < b.deliveryTime
	}
	return a.sequenceNumber < b.sequenceNumber
}

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
