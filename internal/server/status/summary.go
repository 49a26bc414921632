package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const allWorkingText = "Reads and writes work."

// Service says what works for a client that reaches the reachable nodes.
type Service struct {
	Summary Summary `json:"summary"`
	// IsWhole is [Report.IsHealthy] without its condition on the state of Summary.
	IsWhole bool `json:"is_whole"`
	// The fractions are those of all keys. A write is a put. They and the tolerances are nil if they are unknown.
	ReadableFraction *float64   `json:"readable_fraction"`
	WritableFraction *float64   `json:"writable_fraction"`
	ReadTolerance    *Tolerance `json:"tolerable_losses_for_reads"`
	WriteTolerance   *Tolerance `json:"tolerable_losses_for_writes"`
	// SecretCount estimates the paths whose latest version is readable. It is nil if it is unknown.
	SecretCount *uint64 `json:"secrets"`
	// ProvedUntil is the time up to which the audit proves every claim since its last finding, or nil.
	ProvedUntil *time.Time `json:"audit_proved_until"`
	// RangesBeyondRegionLimit counts the key ranges that would not outlast the loss of some region.
	RangesBeyondRegionLimit int `json:"ranges_beyond_region_limit"`
	// SiteNameProblem names sites or regions of the map that are probably two spellings of one name.
	SiteNameProblem string   `json:"site_name_problem,omitempty"`
	Failover        Failover `json:"failover"`
}

// Summary is the first line of the status page and of `sharevault status`, and the problems behind it.
type Summary struct {
	State State `json:"state"`
	// Service says whether reads and writes work, and Tolerance how many more losses they survive.
	Service   string `json:"service"`
	Tolerance string `json:"tolerance,omitempty"`
	// NextAction and NextCommand are empty in [StateHealthy].
	NextAction  string `json:"next_action,omitempty"`
	NextCommand string `json:"next_command,omitempty"`
	// Problems has the most severe first, but an outage precedes its effects.
	Problems []Problem `json:"problems"`
}

// Problem merges all findings of one kind.
type Problem struct {
	State State  `json:"state"`
	Text  string `json:"text"`
	// Details name the sites and hosts.
	Details []string `json:"details,omitempty"`
	// Action is the remedy, and Command the shell command that starts it.
	Action  string `json:"action"`
	Command string `json:"command"`
	// lowersAvailability is true for a fault of nodes that the fractions and tolerances reflect.
	lowersAvailability bool
	// mayFollowOutage is true for a problem that the outage of a group can cause, and whose remedy then comes second.
	mayFollowOutage bool
}

// FormatLine returns all fields of s but Problems.
func (s *Summary) FormatLine() string {
	next := "Nothing to do."
	if s.NextCommand != "" {
		next = fmt.Sprintf("Next: %s `%s`", s.NextAction, s.NextCommand)
	}
	return strings.Join(strings.Fields(fmt.Sprintf("%s. %s %s %s", s.State, s.Service, s.Tolerance, next)), " ")
}

// Summarize sets r.Service, and clears IsHealthy from [StateActionRequired] on. Call it once, after
// [Report.SetServers] and after setting each [BacklogHistory].
func (r *Report) Summarize(now time.Time) {
	r.Service = &Service{
		SecretCount: r.estimateSecretCount(), RangesBeyondRegionLimit: r.clusterMap.CountRangesBeyondRegionLimit(),
		Failover: r.describeFailover(),
	}
	if err := r.clusterMap.CheckSiteNames(); err != nil {
		r.SiteNameProblem = err.Error()
	}
	if provedUntil := r.getProvedUntil(); !provedUntil.IsZero() {
		r.ProvedUntil = &provedUntil
	}
	if service := r.describeMissingReplies(); service != "" {
		r.Summary = r.summarizeUnknown(service, now)
	} else {
		r.summarizeReplies(now)
	}
	r.IsWhole, r.IsHealthy = r.IsHealthy, r.IsHealthy && r.Summary.State.GetSeverity() < StateActionRequired.GetSeverity()
}

// IsRepaired reports whether every stripe is whole, and reads and writes work. Waiting can make it true,
// but ends no other problem that requires an action.
func (s *Service) IsRepaired() bool { return s.IsWhole && s.Summary.State.IsWorking() }

func (r *Report) summarizeReplies(now time.Time) {
	reads, writes, signedSet := r.evaluateReads(), r.evaluateWrites(), r.evaluateSignedSet()
	signedSet.limitAvailability(&reads, &writes)
	r.ReadableFraction, r.ReadTolerance = &reads.fraction, &reads.tolerance
	r.WritableFraction, r.WriteTolerance = &writes.fraction, &writes.tolerance
	nodeState := r.classifyAvailability(reads, writes)
	service := r.describeService(reads, writes, signedSet)
	var routeProblems []Problem
	if min(reads.fraction, writes.fraction) == 1 {
		routeProblems = r.listRouteProblems()
	}
	if len(routeProblems) > 0 && routeProblems[0].State == StateUnknown && service == allWorkingText {
		service = "Requests over HTTP may fail: no gateway reaches enough nodes."
	}
	problems := slices.Concat(
		r.listNodeProblems(), r.listGroupProblems(), signedSet.listProblems(), r.listTrustProblems(),
		r.listFailoverProblems(), routeProblems, r.listServerProblems(now),
	)
	sortProblems(problems)
	// The first cause in the nodes takes their state. While they fail requests, the gateways' failures are its effect.
	cause := slices.IndexFunc(problems, func(problem Problem) bool { return problem.lowersAvailability })
	if cause >= 0 {
		problem := problems[cause]
		problem.State = selectWorse(problem.State, nodeState)
		problems = slices.Insert(slices.Delete(problems, cause, cause+1), 0, problem)
		if min(reads.fraction, writes.fraction) == 1 {
			r.sortCauseFirst(problems)
		}
	} else if min(reads.fraction, writes.fraction) < 1 {
		problems = slices.Insert(problems, 0, Problem{
			State: nodeState, Text: "Too few nodes serve", Action: "Wait until they serve:", Command: waitCommand,
		})
	}
	r.Summary = Summary{
		State: StateHealthy, Service: service,
		Tolerance: describeTolerance(reads, writes), Problems: append([]Problem{}, problems...),
	}
	for _, problem := range slices.Backward(problems) {
		r.Summary.State = selectWorse(r.Summary.State, problem.State)
		r.Summary.NextAction, r.Summary.NextCommand = problem.Action, problem.Command
	}
}

// sortCauseFirst sorts problems, which include a fault of the nodes. While a group cannot serve, the
// first is no possible effect of that.
func (r *Report) sortCauseFirst(problems []Problem) {
	sortProblems(problems)
	if slices.ContainsFunc(r.Groups, func(g Group) bool { return !g.HasQuorum() || g.UndecodableStripeCount > 0 }) {
		index := slices.IndexFunc(problems, func(problem Problem) bool { return !problem.mayFollowOutage })
		cause := problems[index]
		copy(problems[1:], problems[:index])
		problems[0] = cause
	}
}

func sortProblems(problems []Problem) {
	slices.SortStableFunc(problems, func(a, b Problem) int { return b.State.GetSeverity() - a.State.GetSeverity() })
}

func (r *Report) listServerProblems(now time.Time) []Problem {
	return slices.Concat(
		r.listGatewayProblems(),
		r.listFailureProblems("reads", StateReadsFailing, getReads),
		r.listFailureProblems("writes", StateWritesFailing, getWrites),
		r.listAuditProblems(now), r.listMapServiceProblems(), r.listMapProblems(), r.listCertificateProblems(now),
	)
}

// classifyAvailability returns [StateAtRisk] if the next loss of one site or node could stop what it
// would not stop in the intact cluster.
func (r *Report) classifyAvailability(reads, writes availability) State {
	switch {
	case reads.fraction == 0 && writes.fraction == 0:
		return StateDown
	case reads.fraction < 1:
		return StateReadsFailing
	case writes.fraction < 1:
		return StateWritesFailing
	case reads.tolerance.SiteCount == 0, writes.tolerance.NodeCount == 0,
		writes.tolerance.SiteCount == 0 && r.canWritesTolerateSite():
		return StateAtRisk
	default:
		return StateHealthy
	}
}

// canWritesTolerateSite reports whether puts would tolerate the loss of any site if every node were ready.
func (r *Report) canWritesTolerateSite() bool {
	intact := Report{clusterMap: r.clusterMap}
	for _, group := range r.Groups {
		for member := range group.Nodes {
			group.Nodes[member] = &Node{IsCaughtUp: true, Members: placement.AllMembers, InheritedVersion: r.MapVersion}
		}
		intact.Groups = append(intact.Groups, group)
	}
	return intact.evaluateWrites().tolerance.SiteCount > 0
}

func (r *Report) describeService(reads, writes availability, signedSet signedSetState) string {
	if r.AreGatewaysDown() && min(reads.fraction, writes.fraction) == 1 {
		return "Reads and writes over HTTP fail: no gateway is ready."
	}
	if r.HaveGatewaysTimedOut() && min(reads.fraction, writes.fraction) == 1 {
		return "The nodes serve reads and writes, but no gateway answers this host in time."
	}
	readResult := describeResult(reads.fraction, r.SumReads())
	writeResult := describeResult(writes.fraction, r.SumWrites())
	text := fmt.Sprintf("Reads %s. Writes %s.", readResult, writeResult)
	if readResult == writeResult {
		text = fmt.Sprintf("Reads and writes %s.", readResult)
	}
	if (r.AreGatewaysDown() || !signedSet.isReadable) && reads.fraction > 0 {
		text += " All requests over HTTP fail."
	}
	return text
}

func describeResult(fraction float64, requests RequestCounts) string {
	switch {
	case fraction == 0:
		return "fail"
	case fraction < 1 && fraction > 0.99 && !requests.IsFailing():
		return "may fail for under 1% of the keys"
	case fraction < 1:
		return fmt.Sprintf("fail for %s of the keys", FormatPercentage(1-fraction))
	case requests.IsFailing():
		return fmt.Sprintf("failed for %s of the requests at the gateways in the last %.0f s",
			FormatPercentage(requests.getFailureFraction()), RequestWindow.Seconds())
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
		return fmt.Sprintf("%.0f%%", percentage)
	}
}

func describeTolerance(reads, writes availability) string {
	switch {
	case reads.fraction < 1:
		return "No further loss is tolerable."
	case writes.fraction < 1:
		return fmt.Sprintf("Reads tolerate %s.", reads.tolerance.describeLosses())
	default:
		return fmt.Sprintf("Reads tolerate %s, and writes %s.", reads.tolerance.describeLosses(),
			writes.tolerance.describeLosses())
	}
}

// describeLosses returns the object of "tolerate".
func (t Tolerance) describeLosses() string {
	switch {
	case t == Tolerance{}:
		return "no further loss"
	case t.SiteCount == 0:
		return formatQuantity(t.NodeCount, "more lost node") + " but no site"
	default:
		return formatQuantity(t.SiteCount, "more lost site") + " or " + formatQuantity(t.NodeCount, "node")
	}
}

// formatQuantity needs a noun with a regular plural.
func formatQuantity[T int | uint64](count T, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
