package transport

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// revocationWitnessCount exceeds the number of members of one group that may lie.
const revocationWitnessCount = 2

// errCertificateRevoked is not exported, because the word of one node must classify no error.
var errCertificateRevoked = errors.New("the node reports that the certificate is revoked")

// revocationTracker concludes from the refusals of nodes that the pool's certificate is revoked.
//
// Invariant: only the latest dial of a link that still redials counts, and only together with that of another
// member of its group. So no liar causes the conclusion, and it ends once a new certificate is loaded.
type revocationTracker struct {
	revocationMutex  sync.Mutex
	isRevoked        atomic.Bool
	establishedCount atomic.Int32
}

// IsRevoked reports whether two members of one group refuse the pool's certificate as revoked. It takes no lock.
func (p *Pool) IsRevoked() bool { return p.isRevoked.Load() }

// HasConnection reports whether a node has accepted the certificate on a connection that is still open.
func (p *Pool) HasConnection() bool { return p.establishedCount.Load() > 0 }

// recordRevocation belongs to the goroutine that dials and reads.
func (l *link) recordRevocation(isRevoked bool) {
	if l.isRevoked.Swap(isRevoked) == isRevoked {
		return
	}
	l.pool.revocationMutex.Lock()
	defer l.pool.revocationMutex.Unlock()
	witnessCounts, hasWitnesses := map[placement.GroupID]int{}, false
	for peer := range l.pool.iteratePeers() {
		if peer.foreground.isRevoked.Load() || peer.background.isRevoked.Load() {
			witnessCounts[peer.node.Group]++
			hasWitnesses = hasWitnesses || witnessCounts[peer.node.Group] >= revocationWitnessCount
		}
	}
	l.pool.isRevoked.Store(hasWitnesses)
}

// sendRevocation does not block. If the frame is lost, the dialer's next connection gets another.
func (c *secureConn) sendRevocation() {
	if _, err := c.tlsConn.Write(appendFrame(nil, frame{kind: kindRevoked})); err == nil {
		_, _ = c.socket.sendRecords(false)
	}
}
