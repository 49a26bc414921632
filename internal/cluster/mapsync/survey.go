package mapsync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	// surveyTimeout bounds the wait for the map versions of the nodes.
	surveyTimeout = 10 * time.Second
	// maxPendingSurveyCount bounds the nodes that a survey calls at once.
	maxPendingSurveyCount = 1024
	// witnessCount members of a group include an honest one.
	witnessCount = 2
)

// ErrForkedMap reports two lineages of the map, or a map service that has another one than the nodes.
var ErrForkedMap = errors.New("the cluster has two maps with one version, or from two map services")

// ErrTooFewAnswers reports a survey that too few nodes have answered, of which none has a later or another map.
var ErrTooFewAnswers = errors.New("too few nodes answer")

func newForkError(node placement.NodeID, version uint64) error {
	return fmt.Errorf("%w: node %v has another version %d; run `sharevault map recover`", ErrForkedMap, node, version)
}

// SurveyNodes returns the map version and fingerprint of each of nodes that answers.
func (e *Exchanger) SurveyNodes(ctx context.Context, nodes []placement.NodeID) map[placement.NodeID]Offer {
	return e.offerToNodes(ctx, nodes, Offer{Version: math.MaxUint64})
}

// offerToNodes returns the reply to request of each of nodes that answers.
func (e *Exchanger) offerToNodes(
	ctx context.Context, nodes []placement.NodeID, request Offer,
) map[placement.NodeID]Offer {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	replies := map[placement.NodeID]Offer{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxPendingSurveyCount)
	for _, node := range nodes {
		calls.Go(func() error {
			var reply Offer
			err := rpc.CallNode(ctx, e.Pool, node, transport.PriorityClient, new(request), &reply)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[node] = reply
			}
			return err
		})
	}
	_ = calls.Wait() // replies omits the nodes that failed.
	return replies
}

// CheckAnsweringSites returns an error unless replies has memberCount members of a group in at least
// half of the sites of clusterMap.
func CheckAnsweringSites(clusterMap *placement.Map, replies map[placement.NodeID]Offer, memberCount int) error {
	var usedSites, answeringSites placement.SiteSet
	answerCounts := make([]int, len(clusterMap.Groups))
	for node := range clusterMap.AllNodes() {
		usedSites = usedSites.Add(clusterMap.GetSite(node.Group))
		if _, hasAnswered := replies[node]; hasAnswered {
			answerCounts[node.Group]++
		}
		if answerCounts[node.Group] >= memberCount {
			answeringSites = answeringSites.Add(clusterMap.GetSite(node.Group))
		}
	}
	siteCount, expectedCount := bits.OnesCount64(uint64(answeringSites)), (bits.OnesCount64(uint64(usedSites))+1)/2
	if siteCount < expectedCount {
		return fmt.Errorf("this machine reaches a group in %d sites, expected at least %d", siteCount, expectedCount)
	}
	return nil
}

// AdoptLatestMap asks every node and installs the latest map of those that answer, or fails if they
// are too few. The others may have a later one; see [Exchanger.FindLatestMap].
func (e *Exchanger) AdoptLatestMap(ctx context.Context) error {
	_, _, err := e.adoptSurveyedMap(ctx)
	return err
}

// adoptSurveyedMap implements [Exchanger.AdoptLatestMap], and returns the map with the replies of its nodes.
func (e *Exchanger) adoptSurveyedMap(ctx context.Context) (*placement.Map, map[placement.NodeID]Offer, error) {
	used, replies := e.surveyLatestMap(ctx)
	isLater := func(reply Offer) bool { return reply.Version > used.Version }
	if node, isFound := findWitness(used, replies, isLater); isFound {
		return nil, nil, fmt.Errorf("node %v has cluster map version %d, which too few nodes have confirmed",
			node, replies[node].Version)
	}
	isForked := func(reply Offer) bool { return used.IsForkedFrom(reply.Version, reply.Fingerprint) }
	if err := checkSurveyCoverage(used, replies); err != nil {
		// The other members of its group may be unreachable, so one node suffices to prevent a waiver.
		for node, reply := range replies {
			if isLater(reply) || isForked(reply) {
				return nil, nil, fmt.Errorf("%w, and node %v has another cluster map, of version %d", err, node, reply.Version)
			}
		}
		return nil, nil, fmt.Errorf("%w: %w", ErrTooFewAnswers, err)
	}
	if node, isFound := findWitness(used, replies, isForked); isFound {
		return nil, nil, newForkError(node, used.Version)
	}
	return used, replies, nil
}

// surveyLatestMap installs each later map that the nodes confirm, and returns the last with the replies of its nodes.
func (e *Exchanger) surveyLatestMap(ctx context.Context) (*placement.Map, map[placement.NodeID]Offer) {
	for {
		used := e.Map.Get()
		replies := e.SurveyNodes(ctx, slices.Collect(used.AllNodes()))
		getVersion := func(node placement.NodeID) uint64 { return replies[node].Version }
		if latest, _ := e.AdoptLaterMap(ctx, used, getVersion); latest == used {
			return used, replies
		}
	}
}

// checkSurveyCoverage fails if so few nodes of clusterMap have answered that this machine may be partitioned.
func checkSurveyCoverage(clusterMap *placement.Map, replies map[placement.NodeID]Offer) error {
	memberCount := placement.MinActiveMemberCount
	if 2*len(replies) >= len(slices.Collect(clusterMap.AllNodes())) {
		memberCount = witnessCount // The groups may need new addresses to become active.
	}
	return CheckAnsweringSites(clusterMap, replies, memberCount)
}

// findWitness returns one of witnessCount members of a group whose replies satisfy isMatch.
func findWitness(clusterMap *placement.Map, replies map[placement.NodeID]Offer, isMatch func(Offer) bool) (placement.NodeID, bool) {
	matchCounts := make([]int, len(clusterMap.Groups))
	for node := range clusterMap.AllNodes() {
		if reply, hasAnswered := replies[node]; hasAnswered && isMatch(reply) {
			if matchCounts[node.Group]++; matchCounts[node.Group] == witnessCount {
				return node, true
			}
		}
	}
	return placement.NodeID{}, false
}
