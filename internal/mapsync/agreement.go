package mapsync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/rpc"
)

// ErrNoAgreement reports nodes that may have another map than the latest known one.
var ErrNoAgreement = errors.New("not every node has confirmed the latest cluster map")

// EstablishAgreement adopts the latest map of the nodes and sends it to those that have an earlier one.
// It returns [ErrNoAgreement] unless every node outside excludedGroups then has exactly that map.
//
// It must succeed before a map service is formed anew. A publication of the former service may have
// reached any subset of the nodes, so no smaller quorum excludes a later map.
func (e *Exchanger) EstablishAgreement(ctx context.Context, excludedGroups []placement.GroupID) error {
	// Only a service can end an existing fork, so excludedGroups also applies to the other lineage.
	if err := e.AdoptLatestMap(ctx); err != nil && !errors.Is(err, ErrForkedMap) {
		return err
	}
	latest := e.Map.Get()
	nodes := slices.Collect(latest.AllNodes())
	replies := e.SurveyNodes(ctx, nodes)
	outdatedNodes := slices.DeleteFunc(slices.Collect(maps.Keys(replies)), func(node placement.NodeID) bool {
		return replies[node].Version >= latest.Version
	})
	rpc.RunAll(len(outdatedNodes), func(index int) {
		_, _ = e.SendOffer(ctx, outdatedNodes[index], 0) // The next survey shows a failure.
	})
	maps.Copy(replies, e.SurveyNodes(ctx, outdatedNodes))
	unconfirmedNodes := slices.DeleteFunc(nodes, func(node placement.NodeID) bool {
		reply, hasAnswered := replies[node]
		return slices.Contains(excludedGroups, node.Group) ||
			hasAnswered && reply.Version == latest.Version && !latest.IsForkedFrom(reply.Version, reply.Fingerprint)
	})
	if len(unconfirmedNodes) > 0 {
		return fmt.Errorf("%w: the nodes %v are unreachable, or have another map than this machine's version %d", ErrNoAgreement, unconfirmedNodes, latest.Version)
	}
	return nil
}
