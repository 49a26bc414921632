package mapsync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// A generation starts like a ballot of Paxos. The nodes promise to install no earlier map, and report theirs.
// A node **supports** the generation if it has promised, and the generation's base derives from its map. No map
// that the base lacks was, or will ever be, installed on a supporter. Two sets of nodes matter:
//
//   - A publication is acknowledged by a quorum. If the other nodes are none, the base has every such change.
//   - A move takes effect when the new group inherits the votes of 7 members in each of 3 previous groups, which
//     have installed it. If 2 of the 4 groups have quorumMemberCount supporters, no omitted move has done so.
//     The previous groups then have every vote, and the holders of such a move may revert it. The exception is an
//     omitted map that removes both of those groups, after which the other two suffice; see [canReplaceSupporters].
const supportingGroupCount = placement.StripeCount - placement.WriteGroupCount + 1

var (
	// ErrTooFewSupporters reports nodes that may have an acknowledged change which a generation would omit.
	ErrTooFewSupporters = errors.New("too many nodes are unreachable, or have another cluster map")
	// ErrRollbackRisk reports a key range that may have moved under a map which a generation would omit.
	ErrRollbackRisk = errors.New("secrets can return to older versions, permanently")
)

// Waiver holds the losses that an operator accepts at the start of a generation.
type Waiver struct {
	// OmittedGroups may have acknowledged changes of the map that no other node has.
	OmittedGroups []placement.GroupID
	// AcceptsDataLoss permits key ranges without enough supporters.
	AcceptsDataLoss bool
}

// PrepareGeneration obtains the promises for a new generation, and returns its first map, unsigned.
// The caller must publish that: the nodes install no map of the present generation any more. It asks for no
// promise unless the nodes that answer would suffice.
func (e *Exchanger) PrepareGeneration(ctx context.Context, waiver Waiver) (*placement.Map, error) {
	installed, replies := e.surveyLatestMap(ctx)
	if err := checkSurveyCoverage(installed, replies); err != nil {
		return nil, err
	}
	for _, group := range waiver.OmittedGroups {
		if !installed.HasGroup(group) {
			return nil, fmt.Errorf("group is %d, expected 0 to %d", group, len(installed.Groups)-1)
		}
	}
	held := e.fetchHeldMaps(ctx, installed, replies)
	base, err := e.selectBase(ctx, installed, held, replies)
	if err != nil {
		return nil, err
	}
	generation, err := chooseGeneration(installed, replies, time.Now())
	if err != nil {
		return nil, err
	}
	first := base.CreateFirstMap(generation)
	if err := installed.CheckSuccessor(first); err != nil {
		return nil, fmt.Errorf("%w: %w; %s", ErrForkedMap, err, localMapRemedy)
	}
	isSupporter := func(node placement.NodeID) bool {
		reply, hasAnswered := replies[node]
		return hasAnswered && reply.MinVersion < first.Version && held.isAncestor(reply, base)
	}
	if err := checkSupporters(base, isSupporter, waiver); err != nil {
		return nil, err
	}
	promise := Offer{Version: math.MaxUint64, MinVersion: first.Version}
	replies = e.offerToNodes(ctx, slices.Collect(installed.AllNodes()), promise)
	if err := checkSupporters(base, isSupporter, waiver); err != nil {
		return nil, fmt.Errorf("the nodes have changed during the command, which must be repeated: %w", err)
	}
	return first, nil
}

// chooseGeneration returns one above those of installed and of each group. It is the Unix time if possible, so
// that operators whose waivers leave them no common node choose different ones, and the later one prevails.
func chooseGeneration(
	installed *placement.Map, replies map[placement.NodeID]Offer, now time.Time,
) (placement.Generation, error) {
	latestVersion := installed.Version
	groupVersions := make([][]uint64, len(installed.Groups))
	for node, reply := range replies {
		groupVersions[node.Group] = append(groupVersions[node.Group], max(reply.Version, reply.MinVersion))
	}
	for _, versions := range groupVersions {
		if slices.Sort(versions); len(versions) >= witnessCount { // A single member may be lying.
			latestVersion = max(latestVersion, versions[len(versions)-witnessCount])
		}
	}
	generation := max(placement.GetGeneration(latestVersion)+1, placement.Generation(max(now.Unix(), 0)))
	if generation >= placement.GetGeneration(math.MaxUint64) {
		return 0, fmt.Errorf("no generation follows cluster map version %d", latestVersion)
	}
	return generation, nil
}

// checkSupporters returns nil if waiver accepts all that a generation with base can lose.
func checkSupporters(base *placement.Map, isSupporter func(placement.NodeID) bool, waiver Waiver) error {
	supporters, others := newQuorumCounter(base), newQuorumCounter(base)
	for node := range base.AllNodes() {
		if isSupporter(node) {
			supporters.addNode(node)
		} else {
			others.addNode(node)
		}
	}
	var omittedGroups []placement.GroupID
	isWaived := true
	for group := range placement.GroupID(len(base.Groups)) {
		if others.hasQuorum() && others.memberCounts[group] >= quorumMemberCount {
			omittedGroups = append(omittedGroups, group)
			isWaived = isWaived && slices.Contains(waiver.OmittedGroups, group)
		}
	}
	if !isWaived {
		return fmt.Errorf("%w: the groups %v may have a change of the map that version %d lacks; "+
			"start them and repeat, or name them in --without-group to discard such a change, "+
			"and with it the later writes if it declared groups lost that now answer",
			ErrTooFewSupporters, omittedGroups, base.Version)
	}
	isSupporting := func(group placement.GroupID) bool { return supporters.memberCounts[group] >= quorumMemberCount }
	for index := range placement.RangeIndex(len(base.Ranges)) {
		for _, primaries := range base.ListVotingGroups(index) {
			unsupported := slices.DeleteFunc(primaries[:], isSupporting)
			supportingCount := placement.StripeCount - len(unsupported)
			if !waiver.AcceptsDataLoss && (supportingCount < supportingGroupCount ||
				supportingCount == supportingGroupCount && canReplaceSupporters(base, unsupported, isSupporting)) {
				return fmt.Errorf("%w: the groups %v may have moved key range %d after version %d; "+
					"start them and repeat, or add --accept-data-loss",
					ErrRollbackRisk, unsupported, index, base.Version)
			}
		}
	}
	return nil
}

// canReplaceSupporters reports whether a group of base without supporters can have inherited a key range from donors
// alone, under an omitted map that removed the other two primary groups. It needs a further site, within the region limit.
func canReplaceSupporters(base *placement.Map, donors []placement.GroupID, isSupporting func(placement.GroupID) bool) bool {
	for target := range placement.GroupID(len(base.Groups)) {
		isInSite := func(donor placement.GroupID) bool { return base.GetSite(donor) == base.GetSite(target) }
		isInOtherRegion := func(donor placement.GroupID) bool { return base.GetRegion(donor) != base.GetRegion(target) }
		if !base.IsRemoved(target) && !isSupporting(target) && !slices.ContainsFunc(donors, isInSite) &&
			(slices.ContainsFunc(donors, isInOtherRegion) || !base.ExceedsRegionLimit(len(donors)+1)) {
			return true
		}
	}
	return false
}
