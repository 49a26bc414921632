package status

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"sharevault/internal/placement"
)

// Problem merges all findings of one kind.
type Problem struct {
	State State  `json:"state"`
	Text  string `json:"text"`
	// Details name the sites and hosts.
	Details []string `json:"details,omitempty"`
	// Action is the remedy, and Command the shell command that starts it.
	Action  string `json:"action"`
	Command string `json:"command"`
	// lowersAvailability is true for a fault of nodes that [Availability] reflects.
	lowersAvailability bool
}

// Summary is the first line of the status page and of `sharevault status`.
type Summary struct {
	State State `json:"state"`
	// Service says whether reads and writes work, and Tolerance how many more losses they survive.
	Service   string `json:"service"`
	Tolerance string `json:"tolerance"`
	NextStep  string `json:"next_step"`
	// NextCommand is empty if nothing is to do.
	NextCommand string `json:"next_command,omitempty"`
	// Problems has the most severe first.
	Problems []Problem `json:"problems"`
}

// FormatLine returns all fields of s but Problems.
func (s *Summary) FormatLine() string {
	return strings.TrimSpace(
		fmt.Sprintf("%s: %s %s Next: %s %s", s.State, s.Service, s.Tolerance, s.NextStep, s.NextCommand),
	)
}

// Summarize sets r.Summary. Call it after setting Gateways, LogCollectors and each IsRepairStalled.
func (r *Report) Summarize(now time.Time) {
	nodeState := r.evaluateAvailability()
	problems := slices.Concat(
		r.listNodeProblems(now),
		r.listRepairProblems(),
		r.listGatewayProblems(),
		r.listAuditProblems(now),
	)
	for index := range problems {
		if problem := &problems[index]; problem.lowersAvailability {
			problem.State = selectWorse(problem.State, nodeState)
		}
	}
	slices.SortStableFunc(problems, func(a, b Problem) int { return b.State.GetSeverity() - a.State.GetSeverity() })
	summary := &Summary{
		State: nodeState, Service: r.describeService(), Tolerance: r.describeTolerance(), NextStep: "Nothing to do.",
		Problems: append([]Problem{}, problems...),
	}
	if len(problems) > 0 {
		next := problems[0]
		// While nodes fail requests, the gateways' failures are only their effect.
		cause := slices.IndexFunc(problems, func(problem Problem) bool { return problem.lowersAvailability })
		if cause >= 0 && min(r.ReadableFraction, r.WritableFraction) < 1 {
			next = problems[cause]
		}
		summary.State = selectWorse(nodeState, problems[0].State)
		summary.NextStep, summary.NextCommand = next.Action, next.Command
	}
	r.Summary = summary
}

func (r *Report) evaluateAvailability() State {
	// The tolerances of an intact cluster. With 4 sites, no other can take a stripe.
	const intactReadSiteCount = (TotalShareCount - RequiredShareCount) / placement.SharesPerStripe
	activeSiteCount := 0
	for site := range r.clusterMap.Sites {
		activeSiteCount += min(r.clusterMap.CountActiveGroups(site), 1)
	}
	intactWriteSiteCount := min(activeSiteCount-placement.StripeCount, 1)
	switch {
	case r.ReadableFraction == 0:
		return StateDown
	case r.ReadableFraction < 1:
		return StateReadsFailing
	case r.WritableFraction < 1:
		return StateWritesFailing
	case r.ReadTolerance.SiteCount < intactReadSiteCount, r.WriteTolerance.SiteCount < intactWriteSiteCount,
		r.WriteTolerance.NodeCount == 0:
		return StateAtRisk
	default:
		return StateHealthy
	}
}

func (r *Report) describeService() string {
	reads, writes := r.sumRequests()
	readResult, writeResult := describeResult(r.ReadableFraction, reads), describeResult(r.WritableFraction, writes)
	text := fmt.Sprintf("Reads %s. Writes %s.", readResult, writeResult)
	if readResult == writeResult {
		text = fmt.Sprintf("Reads and writes %s.", readResult)
	}
	switch {
	case r.ReadableFraction == 0 && r.WritableFraction == 0:
		return text
	case len(r.Gateways) == 0:
		return text + " No gateway is checked."
	case r.CountServingGateways() == 0:
		return "Reads and writes over HTTP fail: no gateway serves."
	case r.CountServingGateways() < len(r.Gateways):
		return fmt.Sprintf("%s Only %d of %d gateways serve.", text, r.CountServingGateways(), len(r.Gateways))
	default:
		return text
	}
}

func describeResult(fraction float64, requests RequestCounts) string {
	switch {
	case fraction == 0:
		return "fail"
	case fraction < 1:
		return fmt.Sprintf("fail for %s of the keys", FormatPercentage(1-fraction))
	case requests.isFailing():
		return fmt.Sprintf("fail at the gateways (%s)", requests.describeFailures())
	default:
		return "work"
	}
}

// FormatPercentage rounds no other fraction to 0% or 100%.
func FormatPercentage(fraction float64) string {
	switch percentage := 100 * fraction; {
	case percentage > 0 && percentage < 1:
		return "under 1%"
	case percentage > 99 && percentage < 100:
		return "over 99%"
	default:
		return fmt.Sprintf("%.0f%%", math.Round(percentage))
	}
}

func (r *Report) describeTolerance() string {
	switch {
	case r.ReadableFraction < 1:
		return "No further loss is tolerable."
	case r.WritableFraction < 1:
		return fmt.Sprintf("Reads tolerate %s.", r.ReadTolerance.describeLosses())
	default:
		return fmt.Sprintf("Reads tolerate %s, and writes %s.",
			r.ReadTolerance.describeLosses(), r.WriteTolerance.describeLosses())
	}
}

func (t Tolerance) describeLosses() string {
	switch {
	case t == Tolerance{}:
		return "no further loss"
	case t.SiteCount == 0:
		return fmt.Sprintf("%s but no site", formatQuantity(t.NodeCount, "more lost node"))
	default:
		return fmt.Sprintf(
			"%s or %s",
			formatQuantity(t.SiteCount, "more lost site"),
			formatQuantity(t.NodeCount, "node"),
		)
	}
}

// formatQuantity needs a noun with a regular plural.
func formatQuantity[T int | uint64](count T, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
