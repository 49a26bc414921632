package mapsync

import (
	"crypto/sha256"
	"errors"
	"sync"

	"sharevault/internal/placement"
)

// A signature alone does not suffice if its key may be revoked. Honest nodes take no new map
// from such a key, so a map that enough nodes have was published before the revocation.
const (
	// clientConfirmationCount applies to every map of a process that has no list of revoked keys.
	clientConfirmationCount = 2
	// revokedConfirmationCount nodes, in at least revokedSiteCount sites, give a node the map
	// of a revoked signer. That many colluding nodes can already read secrets.
	revokedConfirmationCount = placement.ShareThreshold
	revokedSiteCount         = 2
)

var errUnconfirmed = errors.New("too few nodes have confirmed the cluster map")

// confirmations holds the digest of the latest document that each node has supplied.
type confirmations struct {
	mutex   sync.Mutex
	digests map[placement.NodeID][sha256.Size]byte
}

// addDocument records that node has document, and counts the nodes and sites that have it.
func (c *confirmations) addDocument(clusterMap *placement.Map, node placement.NodeID, document []byte) (nodeCount, siteCount int) {
	digest := sha256.Sum256(document)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.digests == nil {
		c.digests = map[placement.NodeID][sha256.Size]byte{}
	}
	c.digests[node] = digest
	sites := map[int]bool{}
	for other, otherDigest := range c.digests {
		if otherDigest == digest {
			nodeCount, sites[clusterMap.GetSite(other.Group)] = nodeCount+1, true
		}
	}
	return nodeCount, len(sites)
}

// installReply adopts the map in document, which node has, once enough nodes have supplied it.
func (e *Exchanger) installReply(node placement.NodeID, document []byte) error {
	next, err := DecodeSignedMap(e.Credentials.GetAuthorities(), document)
	if err != nil {
		return err
	}
	nodeCount, siteCount := e.confirmations.addDocument(e.Map.Get(), node, document)
	if e.IsRevoked == nil && nodeCount < clientConfirmationCount {
		return errUnconfirmed
	}
	if err := e.checkSigner(next); err != nil && (nodeCount < revokedConfirmationCount || siteCount < revokedSiteCount) {
		return errors.Join(err, errUnconfirmed)
	}
	return e.installMap(next)
}
