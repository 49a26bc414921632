package listing

import (
	"context"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// Once a cluster has had the survival goal "region", two groups may be suspended, and a read quorum needs the
// evidence of [suspension.Evidence]. No suspension opens before each group has a map with the goal, and a
// lister counts only the replies under its own map.

// restartDelay is the time after which a call asks all nodes again if their terms permit no read.
const restartDelay = time.Second

var errUnconfirmedTerm = errors.New("no third site has confirmed the suspension state of a read quorum")

func (l *Lister) needsConfirmation() bool { return l.Map.SurvivalGoal != "" }

// askNode is callNode, preceded by the request for the report that belongs to its reply.
func (q *quorumCall[Reply]) askNode(ctx context.Context, node placement.NodeID) (result callResult[Reply]) {
	if result.node = node; q.needsConfirmation() {
		result.err = q.Call(ctx, node, new(suspension.ConfirmRequest), &result.report)
	}
	if result.err == nil {
		result.reply, result.ranges, result.err = q.callNode(ctx, node)
	}
	return result
}

type confirmation struct {
	node   placement.NodeID
	report suspension.Report
}

// askConfirmers asks one available group of each site for its reports. The result is nil if none are needed.
func (q *quorumCall[Reply]) askConfirmers(ctx context.Context) <-chan confirmation {
	if !q.needsConfirmation() {
		return nil
	}
	var sites placement.SiteSet
	confirmations := make(chan confirmation, len(q.Map.Sites)*(placement.AcceptMemberCount+1))
	for group := range placement.GroupID(len(q.Map.Groups)) {
		nodes := q.planGroup(group, time.Now()).candidates
		if site := q.Map.GetSite(group); sites.Contains(site) || q.Map.IsRemoved(group) ||
			len(nodes) < placement.AcceptMemberCount {
			continue
		}
		sites = sites.Add(q.Map.GetSite(group))
		for _, node := range nodes[:min(len(nodes), placement.AcceptMemberCount+1)] {
			go func() {
				result := confirmation{node: node}
				if q.Call(ctx, node, new(suspension.ConfirmRequest), &result.report) == nil {
					confirmations <- result
				}
			}()
		}
	}
	return confirmations
}

// getGroupCount returns the number of groups to ask for a key range. If two have not sufficed, they may be suspended.
func (q *quorumCall[Reply]) getGroupCount(now time.Time) int {
	if q.terms.IsArmed() && now.Sub(q.startedAt) >= hedgeDelay {
		return placement.AcceptGroupCount + 1
	}
	return placement.AcceptGroupCount
}
