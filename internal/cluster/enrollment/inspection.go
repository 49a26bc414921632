package enrollment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// exclusionTimeout bounds the wait until a group has formed an epoch without a machine that is off.
	exclusionTimeout = 10 * time.Second
	pollInterval     = 200 * time.Millisecond
)

// NodeEvidence holds the latest evidence of each node that was replaced.
type NodeEvidence map[placement.NodeID]revocation.Evidence

// FetchEvidence asks each group about its own members, and another group about those of a group without a majority.
// isComplete is false if no group has one.
func FetchEvidence(
	ctx context.Context, pool *transport.Pool, clusterMap *placement.Map,
) (evidence NodeEvidence, isComplete bool) {
	evidence = NodeEvidence{}
	groups := listGroups(clusterMap, func(placement.GroupID) bool { return true })
	silentGroups := evidence.addGroups(ctx, pool, clusterMap, groups, revocation.ListMembers)
	index := slices.IndexFunc(
		groups,
		func(group placement.GroupID) bool { return !slices.Contains(silentGroups, group) },
	)
	if index < 0 {
		return evidence, false
	}
	listDonors := func(placement.GroupID) []placement.NodeID { return revocation.ListMembers(groups[index]) }
	return evidence, len(evidence.addGroups(ctx, pool, clusterMap, silentGroups, listDonors)) == 0
}

func listGroups(clusterMap *placement.Map, isSelected func(placement.GroupID) bool) (groups []placement.GroupID) {
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		if !clusterMap.IsRemoved(group) && isSelected(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// addGroups adds the evidence about groups, and returns those about which no majority of the donors has answered.
func (e NodeEvidence) addGroups(
	ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, groups []placement.GroupID,
	listDonors func(placement.GroupID) []placement.NodeID,
) (silentGroups []placement.GroupID) {
	var mutex sync.Mutex
	rpc.RunAll(len(groups), func(index int) {
		group, donors := groups[index], listDonors(groups[index])
		latest, answerCount := revocation.SurveyGroup(ctx, pool, clusterMap, group, donors)
		mutex.Lock()
		defer mutex.Unlock()
		for member := range placement.AllMembers.All() {
			e.addEvidence(placement.NodeID{Group: group, Member: member}, latest[member])
		}
		if answerCount <= len(donors)/2 {
			silentGroups = append(silentGroups, group)
		}
	})
	return silentGroups
}

func (e NodeEvidence) addEvidence(node placement.NodeID, evidence revocation.Evidence) {
	if evidence.Incarnation > e[node].Incarnation {
		e[node] = evidence
	}
}

// findIncarnation returns the incarnation that the token with key grants node, and whether a machine has used it.
func (e NodeEvidence) findIncarnation(
	node placement.NodeID, key identity.TokenKey,
) (incarnation placement.Incarnation, isUsed bool, err error) {
	latest := e[node]
	hasToken := func(join identity.Join) bool { return join.TokenID == key.GetID() }
	switch slices.IndexFunc(identity.ListJoins(latest.Certificate), hasToken) {
	case -1:
		return max(latest.Incarnation, 1) + 1, false, nil
	case 0:
		return latest.Incarnation, true, nil
	default:
		return 0, false, fmt.Errorf(
			"%w: this --id belongs to a machine before incarnation %d of node %v; use a new --id",
			ErrConflict,
			latest.Incarnation,
			node,
		)
	}
}

// inspectNode returns the evidence about the groups of provisioner. Unless the token with key has been used, it
// requires that the group serves without node. The provisioner calls it to fail early, and the collector to decide.
// beforeCount precedes the fetch of the joins that count toward the limits.
func inspectNode(
	ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, provisioner identity.Peer,
	node placement.NodeID, key identity.TokenKey, beforeCount func() error,
) (NodeEvidence, error) {
	if err := provisioner.CheckNode(node); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDenied, err)
	}
	if !clusterMap.HasGroup(node.Group) || clusterMap.IsRemoved(node.Group) {
		return nil, fmt.Errorf("%w: the cluster map has no group %d", ErrConflict, node.Group)
	}
	// The certificate may name a planned group whose index a group of another site has taken since.
	groups := listGroups(clusterMap, provisioner.JoinRights.CoversGroup)
	for _, group := range groups {
		if clusterMap.GetSite(group) != clusterMap.GetSite(node.Group) {
			return nil, fmt.Errorf("%w: %v covers the groups %d and %d of different sites; issue it again",
				ErrDenied, provisioner, node.Group, group)
		}
	}
	survey := revocation.SurveyNodes(ctx, pool, clusterMap, node, nil)
	if err := survey.CheckMajority(); err != nil {
		return nil, fmt.Errorf("%w: %w; the nodes also refuse a revoked certificate", ErrUnavailable, err)
	}
	if err := survey.CheckClock(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	evidence := NodeEvidence{node: revocation.FindLatestEvidence(survey.Evidence)}
	incarnation, isUsed, err := evidence.findIncarnation(node, key)
	if err != nil || isUsed {
		return evidence, err
	}
	state, err := waitForAbsence(ctx, pool, node)
	if err != nil {
		return nil, err
	}
	// Evidence under a retired authority still revokes, although no node can pass it on.
	if known := state.GetIncarnation(node.Member); known >= incarnation {
		return nil, fmt.Errorf("%w: the group of node %v knows incarnation %d, but the nodes proved only %d; "+
			"repeat the command, or replace the node as an operator", ErrConflict, node, known, incarnation-1)
	}
	if err := beforeCount(); err != nil {
		return nil, err
	}
	witnesses := state.listWitnesses(node.Group)
	listDonors := func(placement.GroupID) []placement.NodeID { return witnesses }
	if silentGroups := evidence.addGroups(ctx, pool, clusterMap, groups, listDonors); len(silentGroups) > 0 {
		return nil, fmt.Errorf("%w: group %d did not list the joins of the groups %v",
			ErrUnavailable, node.Group, silentGroups)
	}
	return evidence, nil
}

func waitForAbsence(ctx context.Context, pool *transport.Pool, node placement.NodeID) (*GroupState, error) {
	for deadline := time.Now().Add(exclusionTimeout); ; {
		state := FetchGroupState(ctx, pool, node.Group)
		_, err := state.GetAbsence(node)
		mayPass := state.countAnswers() >= placement.MinActiveMemberCount
		if !errors.Is(err, ErrUnavailable) || !mayPass || time.Now().After(deadline) ||
			timing.SleepFor(ctx, pollInterval) != nil {
			return &state, err
		}
	}
}
