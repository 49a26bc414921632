package maintenance

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// SyncResult reports a run of [SyncJoinedNodes].
type SyncResult struct {
	// UpdatedNames are the nodes whose certificates have changed.
	UpdatedNames []string `json:"updated_nodes"`
	// IsComplete is false if too few nodes have answered to find every join.
	IsComplete bool `json:"is_complete"`
}

// SyncJoinedNodes copies the certificates of joined nodes from the cluster into directory, whose lock the caller holds.
func SyncJoinedNodes(ctx context.Context, collector *status.Collector, directory string) (SyncResult, error) {
	clusterMap := collector.GetMap()
	ownMap, err := config.LoadMapWithAdditions(filepath.Join(directory, provision.MapFile))
	if err != nil {
		return SyncResult{}, err
	}
	if !bytes.Equal(ownMap.Salt, clusterMap.Salt) {
		return SyncResult{}, fmt.Errorf("%s belongs to another cluster than the configuration", directory)
	}
	evidence, isComplete := enrollment.FetchEvidence(ctx, collector.GetPool(), clusterMap)
	result := SyncResult{UpdatedNames: []string{}, IsComplete: isComplete}
	for node := range clusterMap.AllNodes() {
		// A certificate of the authority comes from a cluster directory, which has its keys.
		certificate := evidence[node].Certificate
		if identity.ListJoins(certificate) == nil {
			continue
		}
		isChanged, err := provision.AdoptJoinedCertificate(directory, clusterMap, certificate)
		if err != nil {
			return result, fmt.Errorf("record the join of node %v: %w", node, err)
		}
		if isChanged {
			result.UpdatedNames = append(result.UpdatedNames, provision.GetNodeName(clusterMap, node))
		}
	}
	return result, nil
}
