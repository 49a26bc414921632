package maintenance

import (
	"context"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"sync"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
	"sharevault/internal/revocation"
	"sharevault/internal/status"
)

// evidenceFile, in a cluster directory, caches what the nodes know of replacements.
const evidenceFile = recordDirectory + "/evidence.pem"

// SyncJoinedNodes copies the certificates of joined nodes from the cluster into directory, whose lock
// the caller holds. It returns the names of the nodes that changed, and the number of nodes that answered.
func SyncJoinedNodes(
	ctx context.Context, collector *status.Collector, directory string,
) (names []string, replyCount int, err error) {
	clusterMap, pool := collector.GetMap(), collector.GetPool()
	evidence := revocation.NewList(revocation.Options{
		Map: placement.NewLiveMap(clusterMap), Credentials: pool.GetCredentials(),
		File: filepath.Join(directory, evidenceFile), OnRevocation: func(identity.Peer, *x509.Certificate) {},
	})
	if err := evidence.LoadFile(); err != nil {
		return nil, 0, err
	}
	// The evidence of one node shortens the replies of all others, which are asked also if this fails.
	_ = evidence.PullAllFromNode(ctx, pool, placement.NodeID{})
	var mutex sync.Mutex
	var pulls sync.WaitGroup
	for node := range clusterMap.AllNodes() {
		pulls.Go(func() {
			if evidence.PullAllFromNode(ctx, pool, node) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replyCount++
			}
		})
	}
	pulls.Wait()
	for node := range clusterMap.AllNodes() {
		// The authority's certificates come from the cluster directory, which has their keys.
		certificate := evidence.GetCertificate(node)
		if identity.ListJoins(certificate) == nil {
			continue
		}
		isChanged, err := provision.AdoptNodeCertificate(directory, clusterMap, certificate)
		if err != nil {
			return nil, 0, fmt.Errorf("record the join of node %v: %w", node, err)
		}
		if isChanged {
			names = append(names, provision.GetNodeName(clusterMap, node))
		}
	}
	return names, replyCount, nil
}
