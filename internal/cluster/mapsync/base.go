package mapsync

import (
	"context"
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// localMapRemedy ends an error about a map that this machine has and the cluster has not.
const localMapRemedy = "use another copy of the cluster directory, " +
	"or an earlier map file without the cache file that ends in .map"

// mapID identifies a signed map.
type mapID struct{ version, fingerprint uint64 }

func getMapID(clusterMap *placement.Map) mapID {
	return mapID{clusterMap.Version, clusterMap.GetFingerprint()}
}

func (m *Offer) getMapID() mapID { return mapID{m.Version, m.Fingerprint} }

// heldMaps holds the maps that the nodes have reported.
type heldMaps map[mapID]*placement.Map

// fetchHeldMaps returns installed, and each map of replies whose signature is valid.
func (e *Exchanger) fetchHeldMaps(
	ctx context.Context, installed *placement.Map, replies map[placement.NodeID]Offer,
) heldMaps {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var ids []mapID
	holders := map[mapID][]placement.NodeID{}
	for node, reply := range replies {
		if id := reply.getMapID(); id.version > 0 && id != getMapID(installed) {
			if holders[id] = append(holders[id], node); len(holders[id]) == 1 {
				ids = append(ids, id)
			}
		}
	}
	fetched := make([]*placement.Map, len(ids))
	rpc.RunAll(len(ids), func(index int) {
		for _, node := range holders[ids[index]] {
			var reply Offer
			if rpc.CallNode(ctx, e.Pool, node, transport.PriorityClient, new(Offer), &reply) != nil {
				continue
			}
			decoded, err := DecodeSignedMap(e.Credentials.GetAuthorities(), reply.Document)
			if err == nil && getMapID(decoded) == ids[index] {
				fetched[index] = decoded
				return
			}
		}
	})
	held := heldMaps{getMapID(installed): installed}
	for index, id := range ids {
		if fetched[index] != nil {
			held[id] = fetched[index]
		}
	}
	return held
}

// isAncestor reports whether base is the map of reply, or supersedes it without reverting a removal or move
// of its own generation. Only an earlier release, or a restored map server, can have forked a generation.
func (h heldMaps) isAncestor(reply Offer, base *placement.Map) bool {
	held := h[reply.getMapID()]
	return reply.Version == 0 || reply.getMapID() == getMapID(base) ||
		held != nil && held.Version < base.Version && held.CheckSuccessor(base) == nil
}

// selectBase returns the map whose content a new generation has. That is installed, which may have changes that
// no node has received, unless a quorum has another lineage or the signer of installed is revoked.
func (e *Exchanger) selectBase(
	ctx context.Context, installed *placement.Map, held heldMaps, replies map[placement.NodeID]Offer,
) (*placement.Map, error) {
	var confirmed *placement.Map // It is the latest map of a quorum.
	for id, candidate := range held {
		holders := newQuorumCounter(installed)
		for node, reply := range replies {
			if reply.getMapID() == id {
				holders.addNode(node)
			}
		}
		if holders.hasQuorum() && (confirmed == nil || id.version > confirmed.Version ||
			id.version == confirmed.Version && candidate == installed) {
			confirmed = candidate
		}
	}
	if confirmed == installed {
		return installed, nil
	}
	switch err := e.CheckInstalledSigner(ctx, installed, nil); {
	case confirmed == nil:
		return installed, err
	case errors.Is(err, ErrRevokedSigner):
		return confirmed, nil
	case !held.isAncestor(Offer{Version: confirmed.Version, Fingerprint: confirmed.GetFingerprint()}, installed):
		return confirmed, nil
	case err != nil:
		return nil, err
	}
	return installed, nil
}
