package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/migrate"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/embedded"
)

// The defaults of --max-age suit a daily full backup, and an increment every 15 minutes.
const (
	defaultFullBackupAge = 26 * time.Hour
	defaultIncrementAge  = time.Hour
)

type exportFlags struct {
	migrationFlags
	encryption                     recipientFlags
	previousDirectory, metricsFile string
	maxAge                         time.Duration
	shouldSkipUnreadable           bool
}

// exportSummary is the output of --json.
type exportSummary struct {
	Exported          int     `json:"exported"`
	Deleted           int     `json:"deleted"`
	Unreadable        int     `json:"unreadable"`
	UnlistedKeyRanges int     `json:"unlisted_key_ranges"`
	ResumedSegments   int     `json:"resumed_segments"`
	Seconds           float64 `json:"seconds"`
}

// exportRun is one execution of the command.
type exportRun struct {
	*exportFlags
	command    *cobra.Command
	recipients []age.Recipient
	vault      *bulkClient
	progress   *progressLog
	// onUnreadable is nil without --skip-unreadable.
	onUnreadable func(error)
	summary      exportSummary
	// startedTime precedes each write that the backup may lack.
	startedTime time.Time
}

func newExportCommand() *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export FILE | DIRECTORY/",
		Short: "Write an age-encrypted backup of all secrets, or of their changes",
		Long: "Write the latest version of every secret, encrypted with age. The backup holds every secret\n" +
			"that was acknowledged before the command and is not deleted since, but no gateway token.\n" +
			"`sharevault import` restores it.\n\n" +
			"FILE, or \"-\" for standard output, is a single file that appears only once it is complete.\n" +
			"A name that ends in \"/\" is a directory: the same command resumes it, several hosts can write\n" +
			"it with --shard, and --since continues it with an increment. Exit code 3 means that the\n" +
			"directory already holds the complete backup." + exitCodeHelp,
		Example: "  sharevault backup-key backup.key > backup.pub\n" +
			"  sharevault export backup.age --recipients-file backup.pub\n" +
			"  sharevault export backups/0000/ --recipients-file backup.pub\n" +
			"  sharevault export backups/0015/ --recipients-file backup.pub --since backups/0000/",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recipients, err := flags.encryption.loadRecipients(command.ErrOrStderr())
			if err := cmp.Or(flags.validateLimits(), err, flags.validateOutput(command, arguments[0])); err != nil {
				return err
			}
			run := exportRun{exportFlags: &flags, command: command, recipients: recipients, startedTime: time.Now()}
			return run.runExport(arguments[0])
		},
	}
	flags.addFlags(command, "export only the secrets below this directory, to a FILE")
	flags.encryption.addFlags(command)
	set := command.Flags()
	set.BoolVar(&flags.shouldSkipUnreadable, "skip-unreadable", false,
		"name and omit the secrets that cannot be read, keep the backup, and exit with 4")
	set.StringVar(&flags.previousDirectory, "since", "", "backup directory after which to export only the changes")
	set.StringVar(&flags.metricsFile, "metrics-file", "", "Prometheus text file that a complete backup updates")
	set.DurationVar(&flags.maxAge, "max-age", 0,
		"age at which --metrics-file reports this backup as missed (default: 1h with --since, otherwise 26h)")
	return command
}

func (f *exportFlags) isDirectory(output string) bool {
	return strings.HasSuffix(output, "/") || f.previousDirectory != ""
}

func (f *exportFlags) validateOutput(command *cobra.Command, output string) error {
	_, statErr := os.Lstat(output)
	switch isDirectory := f.isDirectory(output); {
	case access.IsReserved(f.prefix):
		return fmt.Errorf("--prefix names the reserved prefix %s/, which import does not restore", access.ReservedPrefix)
	case command.Flags().Changed("max-age") && (f.maxAge < time.Second || f.metricsFile == ""):
		return fmt.Errorf("--max-age is %v, expected at least 1s, and --metrics-file", f.maxAge)
	case isDirectory && (f.prefix != "" || output == "-"):
		return errors.New(`a backup directory holds all secrets; --prefix and "-" need a single file, without --since`)
	case !isDirectory && command.Flags().Changed("shard"):
		return errors.New(`--shard needs a backup directory, whose name ends in "/"`)
	case !isDirectory && output != "-" && statErr == nil:
		return fmt.Errorf(`%s exists, and export replaces no file; a name that ends in "/" is a backup directory`, output)
	}
	return nil
}

func (r *exportRun) runExport(output string) (err error) {
	settings, err := config.LoadClient(r.getClientConfigFile())
	if err != nil {
		return err
	}
	if r.vault, err = r.openBulkClient(r.command, settings); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.vault.Close()) }()
	defer r.startThrottle(r.vault)()
	if r.progress = newProgressLog(r.command.ErrOrStderr()); r.shouldSkipUnreadable {
		r.onUnreadable = func(err error) {
			r.summary.Unreadable++
			fmt.Fprintln(r.command.ErrOrStderr(), err)
		}
	}
	summaryOutput := r.command.OutOrStdout()
	switch {
	case r.isDirectory(output):
		err = r.writeDirectory(output)
	case output == "-":
		summaryOutput, err = r.command.ErrOrStderr(), r.writeFile(r.command.OutOrStdout())
	default:
		err = atomicfile.CreateFromStream(output, r.writeFile)
	}
	if errors.Is(err, client.ErrConflict) {
		return err
	} else if err != nil {
		return fmt.Errorf("no backup was completed: %w", err)
	}
	return r.reportResult(summaryOutput)
}

func (r *exportRun) writeFile(output io.Writer) (err error) {
	exporter := migrate.Exporter{
		Limits: r.Limits, Store: r.vault, Prefix: r.prefix, Recipients: r.recipients, OnUnreadable: r.onUnreadable,
		OnProgress: func(count int) { r.progress.printSecretCount(count, 0, 0) },
	}
	r.summary.Exported, err = exporter.WriteBackup(r.command.Context(), output)
	r.reportUnlistedRanges(exporter.UnlistedRanges)
	return err
}

func (r *exportRun) reportUnlistedRanges(ranges []int) {
	if r.summary.UnlistedKeyRanges = len(ranges); len(ranges) > 0 {
		fmt.Fprintln(r.command.ErrOrStderr(), "key ranges without a read quorum:", ranges)
	}
}

// finishCompleteBackup takes the last step of the run that has completed the backup, if that has ended before it.
func (r *exportRun) finishCompleteBackup(result *migrate.ExportSummary, refusal error) error {
	hasOmissions := result.EarlierUnreadableCount+len(result.UnlistedRanges) > 0
	if r.metricsFile == "" || hasOmissions || migrate.HasReportedBackup(r.metricsFile, result.StartedTime) {
		return completeBackupError{refusal}
	}
	r.summary.ResumedSegments, r.startedTime = result.ResumedSegmentCount, result.StartedTime
	if err := r.writeMetricsFile(); err != nil {
		return completeBackupError{errors.Join(refusal, err)}
	}
	return nil
}

// completeBackupError has the exit code of a conflict, by which a schedule knows that it can publish the directory.
type completeBackupError struct{ error }

func (completeBackupError) Unwrap() error { return client.ErrConflict }

func (r *exportRun) writeDirectory(directory string) error {
	exporter := migrate.DirectoryExporter{
		Limits: r.Limits, Store: r.vault, RunLister: embedded.ExtendClient(r.vault.vault).RunLister,
		ClusterID: r.vault.getClusterID(), Recipients: r.recipients, Shard: r.shard,
		PreviousDirectory: r.previousDirectory, OnProgress: r.progress.printJobProgress, OnUnreadable: r.onUnreadable,
	}
	result, err := exporter.WriteDirectory(r.command.Context(), directory)
	if client.IsTransient(err) {
		return fmt.Errorf("repeat the command to continue: %w", err)
	}
	if errors.Is(err, migrate.ErrCompleteBackup) {
		return r.finishCompleteBackup(&result, err)
	}
	r.reportUnlistedRanges(result.UnlistedRanges)
	r.summary.Exported, r.summary.Deleted = result.Counts[migrate.OutcomeExported], result.Counts[migrate.OutcomeDeleted]
	r.summary.ResumedSegments, r.startedTime = result.ResumedSegmentCount, result.StartedTime
	if r.summary.Unreadable += result.EarlierUnreadableCount; result.EarlierUnreadableCount > 0 {
		fmt.Fprintf(r.command.ErrOrStderr(), "%d secrets that an earlier run has skipped\n", result.EarlierUnreadableCount)
	}
	return err
}

// reportResult updates the metrics only for a backup without omissions.
func (r *exportRun) reportResult(output io.Writer) error {
	elapsedTime := time.Since(r.progress.startedAt)
	r.summary.Seconds = elapsedTime.Seconds()
	text := fmt.Sprintf("exported %d secrets", r.summary.Exported)
	if r.summary.Deleted > 0 {
		text += fmt.Sprintf(" and %d deletions", r.summary.Deleted)
	}
	if text += fmt.Sprintf(" in %v", elapsedTime.Round(time.Millisecond)); r.summary.ResumedSegments > 0 {
		text += fmt.Sprintf("; %d segments were finished earlier", r.summary.ResumedSegments)
	}
	switch err := printReport(output, r.isJSON, r.summary, text+"\n"); {
	case err != nil:
		return err
	case r.summary.UnlistedKeyRanges > 0:
		return fmt.Errorf("%w: the backup lacks the %d secrets named above, and may lack others of %d key ranges",
			client.ErrUnavailable, r.summary.Unreadable, r.summary.UnlistedKeyRanges)
	case r.summary.Unreadable > 0:
		return fmt.Errorf("%w: the backup lacks the %d secrets named above", client.ErrUnavailable, r.summary.Unreadable)
	case r.metricsFile == "":
		return nil
	}
	return r.writeMetricsFile()
}

func (r *exportRun) writeMetricsFile() error {
	maxAge := defaultFullBackupAge
	if r.previousDirectory != "" {
		maxAge = defaultIncrementAge
	}
	name := strings.TrimSuffix(filepath.Base(r.metricsFile), ".prom")
	if err := migrate.WriteMetricsFile(r.metricsFile, name, r.startedTime, cmp.Or(r.maxAge, maxAge)); err != nil {
		return fmt.Errorf("the backup is complete, but --metrics-file was not updated: %w", err)
	}
	return nil
}
