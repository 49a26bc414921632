package failover

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// surveyTimeout bounds the wait for nodes that the transport does not know to be unreachable.
const surveyTimeout = time.Second

// Survey holds the status of each node that has answered one request, by group and member.
type Survey [][placement.GroupSize]*suspension.Status

// Surveyor sends requests to many nodes at once.
type Surveyor struct {
	Pool    transport.Caller
	Runtime timing.Runtime
}

// SurveyNodes sends request to nodes of clusterMap. It returns once all have answered or failed, after
// surveyTimeout, or once isSufficient, which may be nil, accepts the answers.
func (s Surveyor) SurveyNodes(
	ctx context.Context, clusterMap *placement.Map, nodes iter.Seq[placement.NodeID], request *suspension.Request,
	isSufficient func(Survey) bool,
) Survey {
	var mutex sync.Mutex
	survey, changed, body := make(Survey, len(clusterMap.Groups)), timing.NewSignal(), codec.Encode(request)
	callCount, replyCount, isFinished := 0, 0, false
	for node := range nodes {
		callCount++
		s.Pool.Send(node, uint8(request.GetType()), transport.PriorityClient, body, func(reply []byte, err error) {
			status := new(suspension.Status)
			isValid := err == nil && codec.Decode(reply, status) == nil
			mutex.Lock()
			if replyCount++; isValid && !isFinished {
				survey[node.Group][node.Member] = status
			}
			mutex.Unlock()
			s.Runtime.SendSignal(changed)
		})
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for isWaiting := true; ; isWaiting = s.Runtime.WaitForSignal(ctx, changed, timing.NoTimeout) {
		mutex.Lock()
		isFinished = !isWaiting || replyCount == callCount || isSufficient != nil && isSufficient(survey)
		isDone := isFinished
		mutex.Unlock()
		if isDone {
			return survey
		}
	}
}

// GetWitnessed returns the highest promise and the highest state that two members of a group report.
func (s Survey) GetWitnessed() (witnessed suspension.Register) {
	for _, statuses := range s {
		var registers suspension.GroupRegisters
		for member, status := range statuses {
			if status != nil {
				registers[member] = &status.Register
			}
		}
		witnessed.Merge(new(registers.GetWitnessed()))
	}
	return witnessed
}

// nodeFilter reports whether a caught-up node counts.
type nodeFilter func(node placement.NodeID, status *suspension.Status) bool

func (s Survey) countMembers(group placement.GroupID, isCounted nodeFilter) (count int) {
	for member := range placement.AllMembers.All() {
		status := s[group][member]
		if status != nil && status.IsReady && isCounted(placement.NodeID{Group: group, Member: member}, status) {
			count++
		}
	}
	return count
}
