package transport

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// revocationWitnessCount exceeds the number of members of one group that may lie.
const revocationWitnessCount = 2

// errCertificateRevoked is not exported, because the word of one node must classify no error.
var errCertificateRevoked = errors.New("the node reports that the certificate is revoked")

// revocationTracker concludes from the refusals of nodes that the pool's certificate is revoked.
//
// Invariant: only the latest dial of a link that still redials counts, and only together with that of another
// member of its group, and only for the credentials that it presented. So no liar causes the conclusion, and it
// ends at once when a new certificate is loaded.
type revocationTracker struct {
	revocationMutex  sync.Mutex
	revoked          atomic.Pointer[identity.Snapshot]
	establishedCount atomic.Int32
}

// IsRevoked reports whether two members of one group refuse the pool's certificate as revoked. It takes no lock.
func (p *Pool) IsRevoked() bool { return p.revoked.Load() == p.credentials.GetSnapshot() }

// HasConnection reports whether a node has accepted the certificate on a connection that is still open.
func (p *Pool) HasConnection() bool { return p.establishedCount.Load() > 0 }

// recordRevocation takes the credentials that the node has refused, or nil. It belongs to the goroutine that dials.
func (l *link) recordRevocation(refused *identity.Snapshot) {
	if l.refused.Swap(refused) == refused {
		return
	}
	l.pool.revocationMutex.Lock()
	defer l.pool.revocationMutex.Unlock()
	witnessCounts, current := map[placement.GroupID]int{}, l.pool.credentials.GetSnapshot()
	for peer := range l.pool.iteratePeers() {
		if peer.foreground.refused.Load() != current && peer.background.refused.Load() != current {
			continue
		}
		if witnessCounts[peer.node.Group]++; witnessCounts[peer.node.Group] >= revocationWitnessCount {
			l.pool.revoked.Store(current)
			return
		}
	}
	l.pool.revoked.Store(nil)
}

// sendRevocation does not block. If the frame is lost, the dialer's next connection gets another.
func (c *secureConn) sendRevocation() {
	if _, err := c.tlsConn.Write(appendFrame(nil, frame{kind: kindRevoked})); err == nil {
		_, _ = c.socket.sendRecords(false)
	}
}
