package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// RequestWindow is the period that [RequestCounts] cover.
	RequestWindow = 30 * time.Second
	// Above maxFailureFraction, failed requests are a problem. The operation fails if they are also at least
	// minFailureCount, or no request has succeeded.
	maxFailureFraction = 0.01
	minFailureCount    = 3
)

// RequestCounts are a gateway's recent valid requests of one operation.
type RequestCounts struct {
	// AnsweredCount includes the answers "not found" and "conflict".
	AnsweredCount uint64 `json:"answered"`
	// FailedCount counts those that were unavailable, indeterminate or refused for overload.
	FailedCount uint64 `json:"failed"`
}

func (c RequestCounts) getFailureFraction() float64 {
	return float64(c.FailedCount) / float64(max(c.FailedCount+c.AnsweredCount, 1))
}

func (c RequestCounts) hasFailures() bool { return c.getFailureFraction() > maxFailureFraction }

// IsFailing reports whether the operation fails.
func (c RequestCounts) IsFailing() bool {
	return c.hasFailures() && (c.FailedCount >= minFailureCount || c.AnsweredCount == 0)
}

func (c RequestCounts) describeFailures() string {
	return fmt.Sprintf("%d of %d in the last %.0f s", c.FailedCount, c.FailedCount+c.AnsweredCount,
		RequestWindow.Seconds())
}

// Gateway is the state of one gateway.
type Gateway struct {
	URL string `json:"url"`
	// Error is why the gateway's state is unknown. The fields after HasTimedOut are then zero.
	Error string `json:"error,omitempty"`
	// IsUnreachable is true if Error is a failure of the network, and not of a token or a certificate.
	IsUnreachable bool `json:"is_unreachable,omitempty"`
	// HasTimedOut is true if that failure is a timeout, which the observer may have caused.
	HasTimedOut bool `json:"has_timed_out,omitempty"`
	// Problem is why the gateway is not ready, or empty.
	Problem string        `json:"problem,omitempty"`
	Reads   RequestCounts `json:"reads"`
	// Writes includes deletions.
	Writes                       RequestCounts `json:"writes"`
	CertificateExpiryUnixSeconds uint64        `json:"certificate_expiry_unix_seconds,omitempty"`
	// UnreachableCounts has the number of members of each group that the gateway cannot reach.
	UnreachableCounts map[placement.GroupID]int `json:"unreachable_nodes,omitempty"`
}

func (g *Gateway) getAddress() string { return strings.TrimPrefix(g.URL, "https://") }

// isServing is false if the state of g is unknown.
func (g *Gateway) isServing() bool { return g.Error == "" && g.Problem == "" }

// missesGroup reports whether g reaches too few members of some group for a quorum.
func (g *Gateway) missesGroup() bool {
	for _, count := range g.UnreachableCounts {
		if placement.GroupSize-count < placement.MinActiveMemberCount {
			return true
		}
	}
	return false
}

func getReads(gateway *Gateway) RequestCounts  { return gateway.Reads }
func getWrites(gateway *Gateway) RequestCounts { return gateway.Writes }

func (s *Servers) sumRequests(getCounts func(*Gateway) RequestCounts) (total RequestCounts) {
	for index := range s.Gateways {
		counts := getCounts(&s.Gateways[index])
		total.AnsweredCount += counts.AnsweredCount
		total.FailedCount += counts.FailedCount
	}
	return total
}

// SumReads returns the recent reads of all gateways.
func (s *Servers) SumReads() RequestCounts { return s.sumRequests(getReads) }

// SumWrites returns their recent writes.
func (s *Servers) SumWrites() RequestCounts { return s.sumRequests(getWrites) }

// CountServingGateways counts those that are known to be ready.
func (s *Servers) CountServingGateways() (count int) {
	for index := range s.Gateways {
		if s.Gateways[index].isServing() {
			count++
		}
	}
	return count
}

// CountFailingGateways counts the ready gateways at which recent reads or writes have failed.
func (s *Servers) CountFailingGateways() (count int) {
	for index := range s.Gateways {
		if gateway := &s.Gateways[index]; gateway.isServing() && (gateway.Reads.IsFailing() || gateway.Writes.IsFailing()) {
			count++
		}
	}
	return count
}

// AreGatewaysDown reports whether each gateway is unreachable or not ready, and the observer is not the cause.
func (r *Report) AreGatewaysDown() bool { return r.lacksGateway() && !r.HaveGatewaysTimedOut() }

// HaveGatewaysTimedOut reports whether the only gateways that may serve have not answered in time. It is false once
// the nodes confirm the outage: they answer the observer, and none has a worker.
func (r *Report) HaveGatewaysTimedOut() bool {
	isConfirmed := r.ReachableNodeCount > 0 && r.NodeWithoutWorkerCount == r.ReachableNodeCount
	return r.lacksGateway() && !isConfirmed &&
		slices.ContainsFunc(r.Gateways, func(gateway Gateway) bool { return gateway.HasTimedOut })
}

// lacksGateway reports whether each gateway is unreachable or not ready. One that only refuses the
// monitoring token may serve.
func (s *Servers) lacksGateway() bool {
	for _, gateway := range s.Gateways {
		if !gateway.IsUnreachable && gateway.Problem == "" {
			return false
		}
	}
	return len(s.Gateways) > 0
}

func (r *Report) listGatewayProblems() []Problem {
	outageCount := len(r.Gateways) - r.CountServingGateways()
	if outageCount == 0 {
		return nil
	}
	problem := Problem{
		State: StateDegraded,
		Text:  formatQuantity(outageCount, "gateway") + " not ready or not answering",
	}
	if r.AreGatewaysDown() {
		problem.State = StateDown
	} else if r.HaveGatewaysTimedOut() {
		problem.State = StateUnknown
	}
	for _, gateway := range r.Gateways {
		if gateway.isServing() {
			continue
		}
		if host := getHost(gateway.getAddress()); problem.Details == nil && gateway.IsUnreachable {
			problem.Action, problem.Command = "Start the gateway on "+host+":", formatStartCommand(host)
		} else if problem.Details == nil {
			problem.Action = "Read the log of the gateway on " + host + ":"
			problem.Command = formatLogCommand(host, "gateway")
		}
		problem.Details = append(problem.Details,
			gateway.getAddress()+": "+sanitizeText(cmp.Or(gateway.Error, gateway.Problem)))
	}
	return []Problem{problem}
}

// listFailureProblems reports the gateways at which operations, the plural of their name, have failed.
func (s *Servers) listFailureProblems(
	operations string, failingState State, getCounts func(*Gateway) RequestCounts,
) []Problem {
	total := s.sumRequests(getCounts)
	problem := Problem{
		State: StateDegraded, Text: fmt.Sprintf("Failed %s: %s", operations, total.describeFailures()), mayFollowOutage: true,
	}
	if total.IsFailing() {
		problem.State = failingState
	}
	var maxFailedCount uint64
	for index := range s.Gateways {
		counts, address := getCounts(&s.Gateways[index]), s.Gateways[index].getAddress()
		if !counts.hasFailures() {
			continue
		}
		problem.Details = append(problem.Details, address+": "+counts.describeFailures())
		if host := getHost(address); counts.FailedCount > maxFailedCount {
			maxFailedCount = counts.FailedCount
			problem.Action = "Check the load of the gateway on " + host + ", and its routes to the nodes:"
			if s.Gateways[index].missesGroup() {
				problem.Action = "Check the routes from " + host + " to the nodes:"
			}
			problem.Command = formatLogCommand(host, "gateway")
		}
	}
	if problem.Details == nil {
		return nil
	}
	return []Problem{problem}
}
