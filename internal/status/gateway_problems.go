package status

import (
	"cmp"
	"fmt"
	"strings"
)

const (
	// MaxFailureFraction of the valid requests may fail before an operation counts as failing.
	MaxFailureFraction = 0.01
	// minRefusalCount keeps a few denied requests from marking an idle gateway as refusing.
	minRefusalCount = 20
)

func (c *RequestCounts) addCounts(other RequestCounts) {
	c.AnsweredCount += other.AnsweredCount
	c.FailedCount += other.FailedCount
	c.DeniedCount += other.DeniedCount
}

func (c *RequestCounts) isFailing() bool {
	return float64(c.FailedCount) > MaxFailureFraction*float64(c.FailedCount+c.AnsweredCount)
}

func (c *RequestCounts) describeFailures() string {
	return fmt.Sprintf("%d of %d in %.0f s", c.FailedCount, c.FailedCount+c.AnsweredCount, RequestWindow.Seconds())
}

func (r *Report) sumRequests() (reads, writes RequestCounts) {
	for _, gateway := range r.Gateways {
		reads.addCounts(gateway.Reads)
		writes.addCounts(gateway.Writes)
	}
	return reads, writes
}

// describeOutage returns why g does not serve, or "". A gateway that only fails writes may still serve reads.
func (g *Gateway) describeOutage() string {
	total := g.Reads
	total.addCounts(g.Writes)
	switch {
	case g.Error != "" || g.Problem != "":
		return cmp.Or(g.Error, g.Problem)
	case total.AnsweredCount == 0 && g.Reads.FailedCount+total.DeniedCount >= minRefusalCount:
		return fmt.Sprintf("it refused all %d requests of the last %.0f s, %d of them for their tokens",
			total.FailedCount+total.DeniedCount, RequestWindow.Seconds(), total.DeniedCount)
	default:
		return ""
	}
}

func (g *Gateway) getAddress() string { return strings.TrimPrefix(g.URL, "https://") }

// CountServingGateways counts those that are ready, and have not refused all recent requests.
func (r *Report) CountServingGateways() (count int) {
	for _, gateway := range r.Gateways {
		if gateway.describeOutage() == "" {
			count++
		}
	}
	return count
}

func (r *Report) listGatewayProblems() []Problem {
	problems := r.listOutageProblems()
	reads, writes := r.sumRequests()
	problems = append(problems,
		r.listFailureProblems("reads", reads, StateReadsFailing, func(g *Gateway) RequestCounts { return g.Reads })...)
	problems = append(
		problems,
		r.listFailureProblems(
			"writes",
			writes,
			StateWritesFailing,
			func(g *Gateway) RequestCounts { return g.Writes },
		)...)
	if r.NodeWithoutWorkerCount > 0 {
		problems = append(problems, Problem{
			State: StateDegraded, Text: r.DescribeMissingWorkers(),
			Action: "Start a gateway with all rights, or run this worker:", Command: "sharevault renew-spares",
		})
	}
	return problems
}

func (r *Report) listOutageProblems() []Problem {
	outageCount := len(r.Gateways) - r.CountServingGateways()
	if outageCount == 0 {
		return nil
	}
	problem := Problem{
		State: StateDegraded,
		Text:  fmt.Sprintf("%d of %d gateways not serving", outageCount, len(r.Gateways)),
	}
	if outageCount == len(r.Gateways) {
		problem.State = StateDown
	}
	var reasons []string
	addresses := map[string][]string{}
	for _, gateway := range r.Gateways {
		reason, host := gateway.describeOutage(), getHost(gateway.getAddress())
		if reason == "" {
			continue
		}
		if len(reasons) == 0 && gateway.IsUnreachable {
			problem.Action, problem.Command = fmt.Sprintf("Start the gateway on %s:", host), formatStartCommand(host)
		} else if len(reasons) == 0 {
			problem.Action = fmt.Sprintf("Repair the gateway on %s, where %s. Its log has more:", host, reason)
			problem.Command = formatLogCommand(host, "gateway")
		}
		if addresses[reason] == nil {
			reasons = append(reasons, reason)
		}
		addresses[reason] = append(addresses[reason], gateway.getAddress())
	}
	for _, reason := range reasons {
		problem.Details = append(problem.Details, strings.Join(addresses[reason], ", ")+": "+reason)
	}
	return []Problem{problem}
}

func (r *Report) listFailureProblems(
	operations string, total RequestCounts, failingState State, selectCounts func(*Gateway) RequestCounts,
) []Problem {
	if total.FailedCount == 0 {
		return nil
	}
	problem := Problem{State: StateDegraded, Text: fmt.Sprintf("Failed %s: %s", operations, total.describeFailures())}
	if total.isFailing() {
		problem.State = failingState
	}
	var maxFailedCount uint64
	for _, gateway := range r.Gateways {
		counts, host := selectCounts(&gateway), getHost(gateway.getAddress())
		if counts.FailedCount > 0 {
			problem.Details = append(problem.Details, gateway.getAddress()+": "+counts.describeFailures())
		}
		if counts.FailedCount > maxFailedCount {
			maxFailedCount = counts.FailedCount
			problem.Action = fmt.Sprintf(
				"Check the load of the gateway on %s, and its network to the other sites:",
				host,
			)
			problem.Command = formatLogCommand(host, "gateway")
		}
	}
	return []Problem{problem}
}
