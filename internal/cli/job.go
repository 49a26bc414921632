package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

// addThrottleFlags adds the flags of limits, apart from its rate, whose unit depends on the command.
func addThrottleFlags(command *cobra.Command, limits *bulk.Limits, defaultConcurrency int, itemName string) {
	addConcurrencyFlags(command, &limits.Concurrency, &limits.MaxQueueingDelay, defaultConcurrency, itemName)
}

func addConcurrencyFlags(
	command *cobra.Command, concurrency *int, maxQueueingDelay *time.Duration, defaultConcurrency int, itemName string,
) {
	command.Flags().IntVar(concurrency, "concurrency", defaultConcurrency, "most "+itemName+" in progress")
	command.Flags().DurationVar(maxQueueingDelay, "max-queueing-delay", bulk.DefaultMaxQueueingDelay,
		"slow down while the job delays the calls of a group by more than this; 0 never yields to clients")
}

// addUrgentThrottleFlags is addThrottleFlags for a job that yields to clients only on request.
func addUrgentThrottleFlags(command *cobra.Command, limits *bulk.Limits, defaultConcurrency int, itemName string) {
	addThrottleFlags(command, limits, defaultConcurrency, itemName)
	limits.MaxQueueingDelay, command.Flags().Lookup("max-queueing-delay").DefValue = 0, "0s"
}

func addShardFlag(command *cobra.Command, shard *bulk.Shard) {
	command.Flags().Var(shard, "shard", "do only part I of N equal parts of the key ranges, for one process on each host")
}

func addCheckpointFlag(command *cobra.Command, file *string) {
	command.Flags().StringVar(file, "checkpoint", "",
		"file that records the progress, so that the same command resumes; it is deleted on success")
}

// printJobProgress prints the state of a run whose items are secrets.
func (p *progressLog) printJobProgress(progress *bulk.Progress) {
	if !p.isDue() {
		return
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d secrets, %.0f/s", progress.FinishedCount,
		float64(progress.FinishedCount)/max(progress.Elapsed, time.Millisecond).Seconds())
	if progress.FailedCount > 0 {
		fmt.Fprintf(&text, ", %d failed", progress.FailedCount)
	}
	p.printLine("%s%s", text.String(), formatEstimate(progress.Fraction, progress.EstimateRemainingTime()))
}

// formatEstimate returns the suffix of a progress line, which is empty if remainingTime is unknown.
func formatEstimate(fraction float64, remainingTime time.Duration) string {
	if remainingTime == 0 {
		return ""
	}
	return fmt.Sprintf("; %.0f%% done, %v remaining", 100*fraction, remainingTime.Round(time.Second))
}
