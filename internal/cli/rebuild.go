package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
)

var rebuildReasonTexts = map[rebuild.Reason]string{
	rebuild.ReasonRebuilding:      "were being rebuilt",
	rebuild.ReasonLocalRepair:     "await local repair",
	rebuild.ReasonGroupDown:       "are in a group with fewer than 7 caught-up nodes",
	rebuild.ReasonHomeDown:        "need a node that is down; restart or replace it",
	rebuild.ReasonUndecided:       "may belong to an earlier write that no ballot has decided yet",
	rebuild.ReasonMissingRecord:   "are in a group that lacks their current record",
	rebuild.ReasonMisplaced:       "have a record that names a group to which the cluster map does not give them; run `sharevault rebalance`",
	rebuild.ReasonTooFewShares:    "have too few reachable items",
	rebuild.ReasonUnverifiable:    "have no digest, and a helper that no other can replace; --allow-unverified rebuilds them",
	rebuild.ReasonDigestsDisagree: "have surviving items with different digests",
	rebuild.ReasonMismatch:        "received a wrong contribution, and nothing wrong was stored",
	rebuild.ReasonPostponed:       "belong to old versions, which the next pass checks",
	rebuild.ReasonInterrupted:     "had a participant that failed or refused",
}

func addRebuildBudgetFlag(command *cobra.Command, options *rebuild.WorkerOptions) {
	command.Flags().Int64Var(&options.BytesPerSecond, "rebuild-bytes-per-second", rebuild.DefaultWorkerBytesPerSecond,
		"budget for the traffic between sites with which this process has lost stripes rebuilt")
}

func newRebuildCommand() *cobra.Command {
	var flags clientFlags
	var options rebuild.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "rebuild",
		Short: "Restore a replaced site, or stripes beyond local repair, from other sites",
		Long: "Restore every stripe that local repair cannot, with masked sums over 8 items. Neither this command\n" +
			"nor any node sees a secret. Run it again to resume. The exit code is 0 only if every stripe is whole.",
		Example: "  sharevault rebuild\n  sharevault rebuild --config operator.toml --bytes-per-second 50000000 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.LoadClient(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			options.OnProgress = newProgressLog(command.ErrOrStderr()).printRebuildProgress
			report, err := rebuild.Run(command.Context(), settings, options)
			if report == nil {
				return err
			}
			if err == nil && !report.IsWhole {
				err = fmt.Errorf("not every stripe is whole, and the rebuild made no progress for %v", options.StallTimeout)
			}
			return errors.Join(err, printReport(command.OutOrStdout(), isJSON, report, formatRebuildReport(report)))
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.Flags().Int64Var(&options.BytesPerSecond, "bytes-per-second", rebuild.DefaultBytesPerSecond, "budget for the contributions of all helpers together")
	addConcurrencyFlags(command, &options.Concurrency, &options.MaxQueueingDelay, rebuild.DefaultConcurrency, "orders")
	addShardFlag(command, &options.Shard)
	command.Flags().DurationVar(&options.StallTimeout, "stall-timeout", rebuild.DefaultStallTimeout, "fail after this long without progress")
	command.Flags().BoolVar(&options.AllowsUnverified, "allow-unverified", false, "rebuild a wholly lost stripe even if a wrong contribution would be undetectable")
	return command
}

func (p *progressLog) printRebuildProgress(report *rebuild.Report) {
	if p.isDue() && report.PassCount > 0 {
		p.printLine("pass %d: %d of %d stripes incomplete; %d rebuilt so far with %.1f MB%s", report.PassCount,
			report.GetIncompleteCount(), report.StripeCount, report.RebuiltStripeCount, float64(report.ContributionBytes)/1e6,
			formatEstimate(report.ScannedFraction, report.RemainingTime))
	}
}

func formatRebuildReport(report *rebuild.Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "rebuilt %d items of %d stripes with %d bytes of contributions in %.1f s\n",
		report.RebuiltItemCount, report.RebuiltStripeCount, report.ContributionBytes, report.ElapsedSeconds)
	if report.UnverifiedStripeCount > 0 {
		fmt.Fprintf(&text, "%d stripes were rebuilt without verification\n", report.UnverifiedStripeCount)
	}
	if report.MismatchCount > 0 {
		fmt.Fprintf(&text, "%d items were discarded because a helper sent a wrong contribution\n", report.MismatchCount)
	}
	for _, reason := range slices.Sorted(maps.Keys(report.IncompleteStripeCounts)) {
		fmt.Fprintf(&text, "%d stripes %s\n", report.IncompleteStripeCounts[reason], rebuildReasonTexts[reason])
	}
	if report.LostVersionCount > 0 {
		fmt.Fprintf(&text, "%d old versions have too few items left, and stay unreadable\n", report.LostVersionCount)
	}
	for _, lost := range report.LostVersions {
		fmt.Fprintf(&text, "version %d of %q is lost; `status` fails until it is destroyed or expires\n", lost.Version, lost.Path)
	}
	if len(report.UnavailableGroups) > 0 {
		fmt.Fprintf(&text, "groups %v have fewer than 7 caught-up nodes\n", report.UnavailableGroups)
	}
	if report.IsWhole {
		fmt.Fprintf(&text, "all %d stripes are whole\n", report.StripeCount)
	} else if report.LastError != "" {
		fmt.Fprintf(&text, "last error: %s\n", report.LastError)
	}
	return text.String()
}
