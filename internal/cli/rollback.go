package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/rollback"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
)

const (
	defaultRollbackConcurrency = 256
	rollbackRetryTimeout       = time.Minute
)

type rollbackFlags struct {
	bulkFlags
	options        rollback.Options
	limits         bulk.Limits
	checkpointFile string
	isJSON         bool
}

func newRollbackCommand() *cobra.Command {
	var flags rollbackFlags
	command := &cobra.Command{
		Use:   "rollback --prefix PREFIX --to-time TIME",
		Short: "Return the secrets below a prefix to their state at an earlier time",
		Long: "Put the version of TIME again for each path at or below PREFIX that has changed since, and undelete each\n" +
			"that was deleted since. A path that changes meanwhile fails, and the replaced value stays in the history. Stop\n" +
			"the faulty writer first. It prints each path that it changes or cannot restore, and exits with 0 only if\n" +
			"there is none of the latter. Repeat the command to resume it. It needs read+write+history." + exitCodeHelp,
		Example: "  sharevault rollback --prefix accounts --to-time 2026-03-01T12:00:00Z --dry-run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if flags.options.Prefix == "" {
				return errors.New(`--prefix is empty; "/" selects all paths`)
			}
			if err := flags.limits.Validate(); err != nil {
				return err
			}
			return flags.runRollback(command)
		},
	}
	flags.addFlags(command)
	flags.addAccessLogFlag(command)
	// Yielding protects the latency of clients, but is off: it made a rollback several times slower while those
	// clients read wrong values. Set it to restore a large prefix that is not urgent. See journal/rollback.md.
	addUrgentThrottleFlags(command, &flags.limits, defaultRollbackConcurrency, "paths")
	addCheckpointFlag(command, &flags.checkpointFile)
	addJSONFlag(command, &flags.isJSON)
	set, options := command.Flags(), &flags.options
	set.StringVar(&options.Prefix, "prefix", "", `path or directory to restore; "/" selects all paths`)
	set.TimeVar(&options.TargetTime, "to-time", time.Time{}, []string{time.RFC3339Nano},
		"RFC 3339 time before the first faulty write, by the clocks of the nodes")
	set.BoolVar(&options.IsDryRun, "dry-run", false, "print the changes, and make none")
	set.BoolVar(&options.DeletesCreated, "delete-created", false,
		"delete, reversibly, each path that had no secret at TIME")
	set.BoolVar(&options.OverwritesLaterWrites, "overwrite", false,
		"also change a path again that was written after an earlier run had changed it")
	set.Float64Var(&flags.limits.Rate, "rate", 0, "most paths per second; 0 means no limit")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("prefix"), command.MarkFlagRequired("to-time")))
	command.MarkFlagsMutuallyExclusive("dry-run", "checkpoint")
	return command
}

func (f *rollbackFlags) runRollback(command *cobra.Command) (err error) {
	directory, err := client.ParsePrefix(f.options.Prefix)
	if err != nil {
		return err
	}
	settings, err := config.LoadClient(f.getClientConfigFile())
	if err != nil {
		return err
	}
	vault, err := f.openBulkClient(command, settings)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, vault.Close()) }()
	if err := f.options.CheckRights(&vault.peer); err != nil {
		return err
	}
	opened := embedded.GetCoordinator(vault.vault)
	checkpoint, err := bulk.OpenCheckpoint(f.checkpointFile, fmt.Sprintf("rollback of %q in cluster %v to %s, deletion %t",
		directory, opened.GetMap().HashPath("rollback"), f.options.TargetTime.UTC().Format(time.RFC3339Nano),
		f.options.DeletesCreated))
	if err != nil {
		return err
	}
	throttle, stopThrottle := bulk.StartThrottle(opened, f.limits)
	defer stopThrottle()
	var printErr error
	f.options.OnStep = func(step rollback.Step, failure error) {
		if printErr == nil {
			printErr = f.printStep(command.OutOrStdout(), step, failure)
		}
	}
	progress, err := rollback.Run(command.Context(), accesslog.VersionClient{Client: &vault.Client, Versions: vault.vault},
		f.options, bulk.Options{
			Throttle: throttle, RetryTimeout: rollbackRetryTimeout, Checkpoint: checkpoint,
			OnProgress: newProgressLog(command.ErrOrStderr()).printJobProgress,
		})
	if progress.FinishedCount > 0 {
		f.printSummary(command.ErrOrStderr(), &progress)
	}
	return errors.Join(err, printErr)
}

func (f *rollbackFlags) printStep(output io.Writer, step rollback.Step, failure error) error {
	report := struct {
		rollback.Step
		Error string `json:"error,omitempty"`
	}{Step: step}
	var detail string
	switch {
	case failure != nil:
		report.Outcome, report.Error, detail = "failed", failure.Error(), failure.Error()
	case step.Outcome != rollback.OutcomeRestored:
		detail = fmt.Sprintf("version %d; the path had no secret at that time", step.LatestVersion)
	case step.SourceVersion == step.LatestVersion:
		detail = fmt.Sprintf("undelete of version %d", step.SourceVersion)
	default:
		detail = fmt.Sprintf("version %d over version %d", step.SourceVersion, step.LatestVersion)
	}
	return printReport(output, f.isJSON, report, fmt.Sprintf("%s\t%s\t%s\n", report.Outcome, step.Path, detail))
}

func (f *rollbackFlags) printSummary(output io.Writer, progress *bulk.Progress) {
	var prefix string
	if f.options.IsDryRun {
		prefix = "dry run, nothing has changed: "
	}
	counts := progress.Counts
	fmt.Fprintf(output, "%s%d restored, %d unchanged, %d created later and kept, %d deleted, %d failed\n", prefix,
		counts[rollback.OutcomeRestored], counts[rollback.OutcomeUnchanged], counts[rollback.OutcomeKept],
		counts[rollback.OutcomeDeleted], progress.FailedCount)
}
