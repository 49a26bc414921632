package rebuild

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const callTimeout = 25 * time.Second

// rebuilder plans and orders the rebuilds of given keys, for an operator or a worker.
// It is safe for concurrent use.
type rebuilder struct {
	Options
	// Map changes only between passes.
	Map         *placement.Map
	Credentials *identity.Credentials
	call        CallFunc
	throttle    *bulk.Throttle
	// scope is nil for an operator, who rebuilds every stripe.
	scope     *workerScope
	startTime time.Time

	mutex  sync.Mutex
	report Report
}

func newRebuilder(
	options Options, clusterMap *placement.Map, credentials *identity.Credentials, call CallFunc, throttle *bulk.Throttle,
) *rebuilder {
	return &rebuilder{
		Options: options, Map: clusterMap, Credentials: credentials, call: call, throttle: throttle, startTime: time.Now(),
		report: Report{Pass: Pass{IncompleteStripeCounts: map[Reason]int{}}},
	}
}

func createCallFunc(opened *coordinator.Coordinator) CallFunc {
	return func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		return rpc.CallNode(ctx, opened.GetPool(), node, transport.PriorityBackground, request, reply)
	}
}

func (r *rebuilder) callNode(
	ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.call(ctx, node, request, reply)
}

func (r *rebuilder) updateReport(update func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.report)
	if r.report.ElapsedSeconds = time.Since(r.startTime).Seconds(); r.OnProgress != nil {
		r.OnProgress(&r.report)
	}
}

func (r *rebuilder) recordFailures(failures map[placement.NodeID]error) {
	for node, err := range failures {
		r.updateReport(func(report *Report) { report.LastError = fmt.Sprintf("node %v: %v", node, err) })
	}
}

// describeKeys asks those of nodes that are in a key's holder and primary groups about the write of each view.
func (r *rebuilder) describeKeys(
	ctx context.Context, nodes []placement.NodeID, suspects []*keyView,
) map[placement.KeyID]*keyView {
	byGroup := map[placement.GroupID]*DescribeRequest{}
	for _, view := range suspects {
		groups := map[placement.GroupID]bool{}
		for _, location := range view.latest.Value.Locations {
			groups[location.PrimaryGroup], groups[location.GetHolder()] = true, true
		}
		for group := range groups {
			if byGroup[group] == nil {
				byGroup[group] = new(DescribeRequest)
			}
			byGroup[group].Writes = append(byGroup[group].Writes, view.getWriteName())
		}
	}
	requests := map[placement.NodeID]protocol.Request{}
	for _, node := range nodes {
		if request := byGroup[node.Group]; request != nil {
			requests[node] = request
		}
	}
	descriptions, failures := callNodes[Inventory](ctx, r.callNode, requests)
	r.recordFailures(failures)
	return groupEntries(descriptions)
}

// planKeys returns the tasks for the writes of suspects, by the descriptions of nodes, the keys with an incomplete
// stripe, and the key of each replaced version that is lost. It ends the handoffs that need no more than that.
func (r *rebuilder) planKeys(
	ctx context.Context, nodes []placement.NodeID, suspects []*keyView,
) (tasks []*plannedTask, incompleteKeys, lostKeys []placement.KeyID) {
	// A description has one write of each key.
	byDepth := map[int][]*keyView{}
	for _, view := range suspects {
		byDepth[view.depth] = append(byDepth[view.depth], view)
	}
	var chunks [][]*keyView
	for _, views := range byDepth {
		chunks = slices.AppendSeq(chunks, slices.Chunk(views, maxDescribeCount))
	}
	for _, chunk := range chunks {
		views, reasonCounts := r.describeKeys(ctx, nodes, chunk), map[Reason]int{}
		var endings []func()
		for _, listed := range chunk {
			view := views[listed.key]
			for stripe, plan := range r.planKey(listed, view) {
				if plan.reason == reasonLost {
					lostKeys = append(lostKeys, listed.key)
					r.updateReport(func(report *Report) { report.addLostVersion(r.Map, view) })
					break
				}
				if plan.reason != "" {
					reasonCounts[plan.reason]++
					incompleteKeys = append(incompleteKeys, listed.key)
				}
				if plan.task != nil {
					plan.task.isReplaced = listed.isReplaced
					tasks = append(tasks, plan.task)
				}
				if plan.endsHandoff {
					endings = append(endings, func() { r.endHandoff(ctx, view, uint8(stripe)) })
				}
			}
		}
		rpc.RunAll(len(endings), func(index int) { endings[index]() })
		r.updateReport(func(report *Report) {
			for reason, count := range reasonCounts {
				report.IncompleteStripeCounts[reason] += count
			}
		})
	}
	return tasks, incompleteKeys, lostKeys
}

// planKey plans each stripe of the write in listed. described is nil if too few members answered.
func (r *rebuilder) planKey(listed, described *keyView) (plans [placement.StripeCount]stripePlan) {
	if described != nil && listed.latest.Ballot.IsAbove(described.latest.Ballot) {
		described.latest = listed.latest
	}
	for stripe := range uint8(placement.StripeCount) {
		switch {
		case described == nil:
			plans[stripe].reason = ReasonGroupDown
		case !listed.isCurrent(described.latest): // A later write committed only after its 28 items were durable.
		case listed.isReplaced && described.isKnownLost(r.Map):
			plans[stripe].reason = reasonLost
		case r.SkipsRemovedGroups && isRemoved(r.Map, described.getHolderGroup(stripe)):
		default:
			p := planner{keyView: described, clusterMap: r.Map, allowsUnverified: r.AllowsUnverified, scope: r.scope}
			plans[stripe] = p.planStripe(stripe)
		}
	}
	return plans
}

func isRemoved(clusterMap *placement.Map, group placement.GroupID) bool {
	return clusterMap.HasGroup(group) && clusterMap.IsRemoved(group)
}

// endHandoff asks a random member of the primary group, among those that described the key.
func (r *rebuilder) endHandoff(ctx context.Context, view *keyView, stripe uint8) {
	primary := view.getStripe(view.latest.Value.Locations[stripe].PrimaryGroup)
	for _, position := range rand.Perm(placement.GroupSize) {
		if node := primary.getNode(position); primary.entries[position] != nil {
			request := &EndHandoffRequest{WriteName: view.getWriteName(), Stripe: stripe}
			if err := r.callNode(ctx, node, request, new(protocol.Empty)); err != nil {
				r.recordFailures(map[placement.NodeID]error{node: err})
			}
			return
		}
	}
}
