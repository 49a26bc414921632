package status

import (
	"fmt"
	"time"
)

const (
	// maxAccusationCount bounds the lines that a lying node can add. Confirmed ones come first.
	maxAccusationCount = 20
	// These equal the thresholds of the alerts.
	maxOverexposedWait         = 6 * time.Hour
	criticalRetiredHolderCount = 6
)

// listTrustProblems returns the problems that threaten secrecy or integrity.
func (r *Report) listTrustProblems() (problems []Problem) {
	if len(r.Accusations) > 0 {
		problems = append(problems, r.createAccusationProblem())
	}
	isNearExposure := r.MaxRetiredHolderCount >= criticalRetiredHolderCount
	if isNearExposure || r.OverexposedWaitSeconds > uint64(maxOverexposedWait/time.Second) {
		problem := Problem{
			State: StateDegraded, Text: r.DescribeExposure(),
			Action: "Check that the gateways refresh them, or run this worker:", Command: "sharevault renew-spares",
		}
		if isNearExposure {
			problem.State = StateActionRequired
		}
		problems = append(problems, problem)
	}
	return problems
}

// DescribeExposure returns a sentence that states OverexposedWriteCount and [Exposure].
func (r *Report) DescribeExposure() string {
	return fmt.Sprintf("%s with up to %d retired holders await a refresh, for up to %v; %d holders can give a secret",
		formatQuantity(r.OverexposedWriteCount, "write"), r.MaxRetiredHolderCount,
		time.Duration(r.OverexposedWaitSeconds)*time.Second, RequiredShareCount)
}

func (r *Report) createAccusationProblem() Problem {
	problem := Problem{
		State: StateActionRequired, Text: formatQuantity(len(r.Accusations), "node") + " reported for false evidence",
		Action: "Find out which of the two nodes is faulty:", Command: "sharevault audit",
	}
	if len(r.LogCollectors) > 0 {
		problem.Command = formatAuditCommand(getHost(r.LogCollectors[0].Address))
	}
	if first := r.Accusations[0]; first.IsConfirmed {
		problem.Action = "Power off node " + first.Node + ", and replace it:"
		problem.Command = formatReplaceCommand(first.id)
	}
	for _, accusation := range r.Accusations[:min(len(r.Accusations), maxAccusationCount)] {
		problem.Details = append(problem.Details, accusation.DescribeAccusation())
	}
	return problem
}
