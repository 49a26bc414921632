package transport

// Shares of a server's connection limit. Neither one host without a certificate
// nor one certificate can occupy all connections.
const (
	handshakeShareDivisor = 16
	peerShareDivisor      = 4
)

// A quota limits a count for each key. The server's mutex guards it.
type quota[Key comparable] struct {
	limit  int
	counts map[Key]int
}

func newQuota[Key comparable](limit int) quota[Key] {
	return quota[Key]{limit: max(limit, 1), counts: map[Key]int{}}
}

// acquireUnit returns false if key is at the limit.
func (q quota[Key]) acquireUnit(key Key) bool {
	if q.counts[key] >= q.limit {
		return false
	}
	q.counts[key]++
	return true
}

func (q quota[Key]) releaseUnit(key Key) {
	if q.counts[key]--; q.counts[key] == 0 {
		delete(q.counts, key)
	}
}
