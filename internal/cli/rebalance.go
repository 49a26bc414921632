package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// selectionFlags holds the values of the flags --NAME-group and --NAME-site.
type selectionFlags struct {
	groups []uint
	sites  []string
}

func (f *selectionFlags) addFlags(command *cobra.Command, name, usage string) {
	command.Flags().UintSliceVar(&f.groups, name+"-group", nil, fmt.Sprintf(usage, "the group with this `index`"))
	command.Flags().StringSliceVar(&f.sites, name+"-site", nil, fmt.Sprintf(usage, "the site with this `name`"))
}

func (f *selectionFlags) getSelection() rebalance.Selection {
	selection := rebalance.Selection{Sites: f.sites}
	for _, group := range f.groups {
		selection.Groups = append(selection.Groups, placement.GroupID(min(group, math.MaxUint16)))
	}
	return selection
}

// runMapSession calls use with a session of the operator of flags.
func runMapSession(command *cobra.Command, flags *clientFlags, use func(*rebalance.Session) error) error {
	return runOpenedMapSession(command, flags, rebalance.OpenSession, use)
}

func runOpenedMapSession(
	command *cobra.Command, flags *clientFlags,
	openSession func(context.Context, *config.Client, rebalance.MapService) (*rebalance.Session, error),
	use func(*rebalance.Session) error,
) error {
	settings, err := config.LoadClient(flags.getOperatorConfigFile())
	if err != nil {
		return err
	}
	session, err := openSession(command.Context(), settings, nil)
	if err != nil {
		return err
	}
	return errors.Join(use(session), session.Close())
}

func newRebalanceCommand() *cobra.Command {
	var flags clientFlags
	var drained, kept, lost selectionFlags
	var options rebalance.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Move key ranges to new groups, or away from drained and lost ones",
		Long: "Publish the groups that `sharevault init` has added, and move key ranges until the active groups\n" +
			"have them all, evenly. Reads and writes continue. Run it again, without flags, to resume.\n" +
			"With round trips from the inventory or --measure, it also places them for the lowest read latency.\n\n" +
			"A drained group is removed once it is empty. A lost group is removed at once and permanently, and\n" +
			"its stripes are rebuilt in the other sites.",
		Example: "  sharevault rebalance --dry-run\n  sharevault rebalance --drain-group 7\n  sharevault rebalance --lost-site frankfurt",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Drained, options.Kept, options.Lost = drained.getSelection(), kept.getSelection(), lost.getSelection()
			options.OnProgress = newProgressLog(command.ErrOrStderr()).printRebalanceProgress
			err := runMapSession(command, &flags, func(session *rebalance.Session) error {
				report, err := session.Run(command.Context(), options)
				if report == nil {
					return err
				}
				if err != nil && report.LastError != "" {
					err = fmt.Errorf("%w; last error: %s", err, report.LastError)
				}
				return errors.Join(err, printReport(command.OutOrStdout(), isJSON, report, formatRebalanceReport(report)))
			})
			if err == nil && !options.IsDryRun {
				updateVoters(command, &flags)
			}
			return err
		},
	}
	flags.addFlags(command)
	drained.addFlags(command, "drain", "empty and then remove %s")
	kept.addFlags(command, "keep", "stop draining %s")
	lost.addFlags(command, "lost", "remove %s, whose data is gone")
	command.Flags().BoolVar(&options.IsForced, "force", false, "remove a lost group even if it is serving, or drain although one region then holds 3 stripes")
	command.Flags().BoolVar(&options.AcceptsDataLoss, "accept-data-loss", false,
		"remove a lost group while others are down, catching up or suspended, although secrets can then return to older versions")
	addRegionLimitFlag(command, &options.ExceedsRegionLimit)
	command.Flags().BoolVar(&options.MeasuresRoundTrips, "measure", false,
		"let the nodes measure the round trips between the sites, and place key ranges by them")
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "print the plan and change nothing")
	command.Flags().Int64Var(&options.BytesPerSecond, "bytes-per-second", rebalance.DefaultBytesPerSecond, "budget for copied items, and for the contributions to lost ones")
	addConcurrencyFlags(command, &options.Concurrency, &options.MaxQueueingDelay, rebalance.DefaultConcurrency, "secrets")
	command.Flags().IntVar(&options.BatchRangeCount, "batch-ranges", rebalance.DefaultBatchRangeCount, "number of key ranges that move at once")
	command.Flags().DurationVar(&options.StallTimeout, "stall-timeout", rebalance.DefaultStallTimeout, "fail after this long without progress")
	return command
}

func (p *progressLog) printRebalanceProgress(report *rebalance.Report) {
	if report.Phase == rebalance.PhaseRebuilding && report.Rebuild != nil {
		p.printRebuildProgress(report.Rebuild)
		return
	}
	line := fmt.Sprintf("%s: %d of %d moves finished; %d stripes and %.1f MB so far", report.Phase, report.FinishedMoveCount,
		report.FinishedMoveCount+report.RemainingMoveCount, report.MovedStripeCount, float64(report.MovedBytes)/1e6)
	if report.FinishedMoveCount > 0 {
		remaining := time.Duration(report.ElapsedSeconds*float64(report.RemainingMoveCount)/float64(report.FinishedMoveCount)) * time.Second
		line += fmt.Sprintf("; about %v left", remaining)
	}
	if report.LastError != "" {
		line += "; " + report.LastError
	}
	p.printLine("%s", line)
}

func formatRebalanceReport(report *rebalance.Report) string {
	if report.Groups == nil {
		return ""
	}
	if comparison := report.Placement; comparison != nil {
		return formatQualities(namedQuality{"before", comparison.Present}, namedQuality{"after", comparison.Target},
			namedQuality{"uniform", comparison.Uniform}) + formatMoves(report)
	}
	return formatMoves(report)
}

func formatMoves(report *rebalance.Report) string {
	var text strings.Builder
	fmt.Fprintln(&text, "GROUP\tSITE\tSTATE\tRANGES BEFORE\tRANGES AFTER")
	for _, group := range report.Groups {
		fmt.Fprintf(&text, "%d\t%s\t%s\t%d\t%d\n", group.Group, group.Site, cmp.Or(group.State, "active"), group.RangeCount, group.PlannedRangeCount)
	}
	if report.PostponedKeyCount > 0 && report.Phase == rebalance.PhaseDone {
		fmt.Fprintf(&text, "%d secrets have an old version that could not move; run rebalance again later\n",
			report.PostponedKeyCount)
	}
	if report.Phase == rebalance.PhasePlanning {
		fmt.Fprintf(&text, "%d moves are planned, %.1f%% of all stripes\n", report.RemainingMoveCount,
			100*float64(report.RemainingMoveCount)/(placement.RangeCount*placement.StripeCount))
		return formatTable(text.String())
	}
	fmt.Fprintf(&text, "finished %d moves in %.1f s: %d stripes, %d bytes copied, %d secrets refreshed first\n",
		report.FinishedMoveCount, report.ElapsedSeconds, report.MovedStripeCount, report.MovedBytes, report.RefreshedSecretCount)
	if report.Rebuild != nil {
		text.WriteString(formatRebuildReport(report.Rebuild))
	}
	if len(report.RemovedGroups) > 0 {
		fmt.Fprintf(&text, "groups %v are empty and removed; stop their nodes and keep their message logs\n", report.RemovedGroups)
	}
	if report.Phase == rebalance.PhaseDone {
		fmt.Fprintf(&text, "cluster map version %d is balanced\n", report.MapVersion)
	}
	return formatTable(text.String())
}
