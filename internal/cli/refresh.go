package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

func newRefreshCommand() *cobra.Command {
	var flags clientFlags
	var options refresh.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "refresh [PATH...]",
		Short: "Replace the shares of secrets by new ones, without combining them",
		Long: "Give secrets new shares that do not combine with the old ones. Versions stay the same, and neither this\n" +
			"command nor any node sees a secret. Without paths, it takes first the secrets that have been on a spare, in a\n" +
			"handoff site or on a replaced disk, and then those above the maximum age. Run it again to resume.\n" +
			"The exit code is 0 only if no secret remains due.",
		Example: "  sharevault refresh                                # one pass\n" +
			"  sharevault refresh --continuous --rate 50 --json  # as a service; one line for each pass\n" +
			"  sharevault refresh --before 2026-03-01T12:00:00Z  # all shares from before an incident\n" +
			"  sharevault refresh accounts/42",
		RunE: func(command *cobra.Command, paths []string) error {
			for _, path := range paths {
				if err := client.ValidatePath(path); err != nil {
					return err
				}
			}
			settings, err := config.LoadClient(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			session, err := refresh.OpenSession(settings)
			if err != nil {
				return err
			}
			printer := &refreshPrinter{output: command.OutOrStdout(), progress: newProgressLog(command.ErrOrStderr()), isJSON: isJSON}
			options.Paths, options.OnProgress = paths, printer.printProgress
			report, err := session.Run(command.Context(), options)
			if report.Pass > 0 && !report.IsFinished {
				printer.printReport(&report)
			}
			if report.Pass > 0 && !report.IsComplete() && len(paths) == 0 && !options.IsContinuous &&
				options.MaxAge < refresh.DefaultMaxAge {
				fmt.Fprintf(command.ErrOrStderr(), "to resume, replace --max-age by --before %s\n",
					report.Cutoff.UTC().Format(time.RFC3339Nano))
			}
			switch {
			case options.IsContinuous && command.Context().Err() != nil:
				err = nil
			case err == nil && !report.IsComplete():
				err = errors.New("some secrets remain due; run the command again once the cluster is healthy")
			case err == nil && report.NoSecretCount > 0:
				err = fmt.Errorf("%d of %d paths have no secret", report.NoSecretCount, len(paths))
			}
			return errors.Join(err, printer.err, session.Close())
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the report of each pass as one line of JSON")
	command.Flags().Float64Var(&options.SecretsPerSecond, "rate", refresh.DefaultSecretsPerSecond, "most secrets to refresh in a second")
	addConcurrencyFlags(command, &options.Concurrency, &options.MaxQueueingDelay, refresh.DefaultConcurrency, "refreshes")
	addShardFlag(command, &options.Shard)
	command.Flags().DurationVar(&options.MaxAge, "max-age", refresh.DefaultMaxAge, "refresh shares that are older than this; 0 selects all")
	command.Flags().TimeVar(&options.DealtBefore, "before", time.Time{}, []string{time.RFC3339Nano}, "also refresh shares from before this RFC 3339 time")
	command.Flags().BoolVar(&options.IsContinuous, "continuous", false, "repeat the pass until the process is interrupted")
	command.Flags().DurationVar(&options.ScanInterval, "scan-interval", refresh.DefaultScanInterval, "time between scans for secrets that are due")
	return command
}

// refreshPrinter prints the report of each finished pass to output, and others to progress.
type refreshPrinter struct {
	output   io.Writer
	progress *progressLog
	isJSON   bool
	// err is the result of the last write to output.
	err error
}

func (p *refreshPrinter) printProgress(report refresh.Report) {
	if report.IsFinished {
		p.printReport(&report)
	} else if p.progress.isDue() {
		p.progress.printLine("pass %d: %d refreshed, %d failed, %d queued after %.0f s%s",
			report.Pass, report.RefreshedCount, report.FailedCount, report.GetPendingCount(), report.ElapsedSeconds,
			formatEstimate(report.Fraction, report.RemainingTime))
	}
}

func (p *refreshPrinter) printReport(report *refresh.Report) {
	text := fmt.Sprintf("refreshed %d secrets in %.1f s\n", report.RefreshedCount, report.ElapsedSeconds)
	for _, line := range []struct {
		count       int
		description string
	}{
		{report.ExposedCount, "of them had been on a spare, in a handoff site or on a replaced disk"},
		{report.SupersededCount, "were overwritten, deleted or refreshed meanwhile"},
		{report.DeferredCount, "wait until their shares have returned from a spare or a handoff site"},
		{report.FailedCount, "failed, and remain readable"},
		{report.GetPendingCount(), "were still queued"},
		{report.FailedScanCount, "scans of a group were incomplete"},
	} {
		if line.count > 0 {
			text += fmt.Sprintf("%d %s\n", line.count, line.description)
		}
	}
	if report.LastError != "" {
		text += "last error: " + report.LastError + "\n"
	}
	p.err = printReport(p.output, p.isJSON, report, text)
}
