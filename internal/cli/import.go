package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/migrate"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

type importFlags struct {
	migrationFlags
	csv                                                     migrate.CSVOptions
	identityFiles                                           []string
	vaultLocation, stateFile                                string
	targetDirectory                                         string
	selection                                               migrate.Selection
	droppedMetadata                                         []string
	shouldOverwrite, shouldRestore, allowsPlaintext         bool
	asOf                                                    string
	shouldRestoreDestroyed, keepsVersions, mirrorsDeletions bool
	isDryRun, isCheck                                       bool
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import FILE | DIRECTORY... | --from-vault MOUNT[/DIRECTORY]",
		Short: "Import secrets from JSON Lines, CSV, a backup or a Vault server",
		Long: "Store each record of a source, and read it back. A path that holds the same bytes is left\n" +
			"unchanged, so repeating an import is safe. One that holds another secret, or was deleted,\n" +
			"is reported and kept, unless --overwrite or --restore-deleted is given.\n\n" +
			"Each DIRECTORY is a backup, or holds backups. Their newest data is restored, without the\n" +
			"secrets that a later backup or the cluster shows as destroyed.\n\n" +
			"A JSON line or a CSV row has \"path\" and one of \"value\" (text), \"value_base64\" (bytes) and\n" +
			"\"data\" (a KV object). A file or backup is checked completely before the first write; other\n" +
			"plaintext from \"-\" or a pipe is checked as it is imported. --from-vault reads VAULT_ADDR,\n" +
			"VAULT_TOKEN, VAULT_NAMESPACE, VAULT_CACERT, VAULT_CACERT_BYTES, VAULT_CAPATH,\n" +
			"VAULT_CLIENT_CERT, VAULT_CLIENT_KEY and VAULT_TLS_SERVER_NAME." + exitCodeHelp,
		Example: "  sharevault import secrets.jsonl --state import.state\n" +
			"  sharevault import accounts.csv --path-column id --value-column phrase --into accounts\n" +
			"  sharevault import backup.age --identity backup.key --select accounts --restore-deleted --dry-run\n" +
			"  sharevault import backups/ --identity backup.key --as-of 2027-01-07T14:00:00Z\n" +
			"  sharevault import --from-vault secret",
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := flags.openSource(command, arguments)
			if err != nil {
				return err
			}
			defer source.closeFiles()
			return flags.runImport(command, source)
		},
	}
	flags.addFlags(command, "like --into, but refused where it could mean --select")
	set := command.Flags()
	set.StringVar(&flags.targetDirectory, "into", "", "directory to put before each path")
	set.StringArrayVar((*[]string)(&flags.selection), "select", nil,
		"import only this source path and the paths below it; repeatable")
	set.BoolVar(&flags.shouldRestore, "restore-deleted", false, "bring back secrets that were deleted in the cluster")
	set.BoolVar(&flags.shouldRestoreDestroyed, "restore-destroyed", false,
		"bring back secrets of a backup that a later backup or the cluster shows as destroyed")
	set.BoolVar(&flags.keepsVersions, "keep-versions", false,
		"keep the numbers and creation times of the source's versions, and copy Vault's earlier versions")
	set.BoolVar(&flags.mirrorsDeletions, "mirror-deletions", false,
		"soft-delete the secrets and versions that Vault lacks, or that a backup directory shows as deleted")
	set.StringVar(&flags.asOf, "as-of", "",
		"restore what the backup directories had saved by this time: RFC 3339, or an age such as 2h")
	set.StringSliceVar(&flags.droppedMetadata, "drop-metadata", nil,
		"what to import Vault's secrets without: "+strings.Join(migrate.ListMetadataNames(), ", "))
	set.BoolVar(&flags.allowsPlaintext, "allow-plaintext", false, "permit an http:// VAULT_ADDR on another host")
	set.BoolVar(&flags.isCheck, "check", false, "read and check the source, without using the cluster")
	set.StringVar(&flags.vaultLocation, "from-vault", "", "KV version 2 mount to read, optionally with a directory")
	addIdentityFlag(command, &flags.identityFiles, "the age private key of a backup or another encrypted file")
	set.StringVar(&flags.stateFile, "state", "", "file that records the progress, from which the same command resumes; removed on success")
	set.BoolVar(&flags.shouldOverwrite, "overwrite", false, "replace existing secrets that differ or are unreadable")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "list what the import would do to each path, and write nothing")
	set.StringVar(&flags.csv.PathColumn, "path-column", "path", "CSV column of the path")
	set.StringVar(&flags.csv.ValueColumn, "value-column", "", "CSV column of the secret; other columns are then ignored")
	set.StringVar(&flags.csv.ValueEncoding, "value-encoding", "", "encoding of the CSV secrets: text, base64 or json; the default follows the column's name, or is text")
	set.StringVar(&flags.csv.QuotedCRLF, "quoted-crlf", "", "what CR LF in a quoted CSV secret means: keep (both bytes) or lf")
	command.MarkFlagsMutuallyExclusive("prefix", "into")
	command.MarkFlagsMutuallyExclusive("mirror-deletions", "state")
	command.MarkFlagsMutuallyExclusive("dry-run", "check")
	return command
}

// parsePaths normalizes --prefix, --into and --select.
func (f *importFlags) parsePaths() (err error) {
	// "$UNSET/" must not widen an import, or its deletions, to the whole cluster.
	if f.targetDirectory == "/" || f.prefix == "/" {
		return errors.New(`--into or --prefix is "/", which names no directory; omit it to keep the paths of the source`)
	}
	if f.prefix, err = client.ParsePrefix(f.prefix); err != nil {
		return fmt.Errorf("--prefix: %w", err)
	}
	if f.targetDirectory, err = client.ParsePrefix(cmp.Or(f.targetDirectory, f.prefix)); err != nil {
		return fmt.Errorf("--into: %w", err)
	}
	if f.selection, err = migrate.ParseSelection(f.selection); err != nil {
		return fmt.Errorf("--select: %w", err)
	}
	return nil
}

func (f *importFlags) openSource(command *cobra.Command, arguments []string) (*importSource, error) {
	err := cmp.Or(f.parsePaths(), f.validateLimits())
	isChain := len(arguments) > 1 || slices.ContainsFunc(arguments, isDirectory)
	switch {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(f.droppedMetadata, func(name string) bool { return !slices.Contains(migrate.ListMetadataNames(), name) }):
		return nil, fmt.Errorf("--drop-metadata is %q, expected some of %s", f.droppedMetadata, strings.Join(migrate.ListMetadataNames(), ", "))
	case !slices.Contains([]string{"", migrate.EncodingText, migrate.EncodingBase64, migrate.EncodingObject}, f.csv.ValueEncoding):
		return nil, fmt.Errorf("--value-encoding is %q, expected text, base64 or json", f.csv.ValueEncoding)
	case !slices.Contains([]string{"", migrate.KeepCRLF, migrate.ConvertCRLF}, f.csv.QuotedCRLF):
		return nil, fmt.Errorf("--quoted-crlf is %q, expected keep or lf", f.csv.QuotedCRLF)
	case (len(arguments) == 0) == (f.vaultLocation == ""):
		return nil, errors.New(`give either a file, "-" for standard input, backup directories, or --from-vault`)
	case isChain:
		if err := f.csv.CheckUnused(); err != nil {
			return nil, err
		}
		return f.openChainSource(command, arguments)
	case command.Flags().Changed("as-of"):
		return nil, errors.New("--as-of needs backup directories")
	case f.mirrorsDeletions && f.vaultLocation == "":
		return nil, errors.New("--mirror-deletions needs backup directories or --from-vault")
	case f.vaultLocation != "":
		if err := f.csv.CheckUnused(); err != nil {
			return nil, err
		}
		return f.openVaultSource(command)
	default:
		return f.openFileSource(command, arguments[0])
	}
}

func (f *importFlags) runImport(command *cobra.Command, source *importSource) error {
	if f.stateFile != "" && source.description == "" {
		return errors.New("--state needs a regular file or --from-vault; without it, a repeated import skips the secrets that exist")
	}
	if source.vault != nil {
		defer func() {
			for _, warning := range source.vault.ListWarnings() {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
			}
		}()
	}
	deniedCount, damagedCount := 0, 0
	importer := &migrate.Importer{
		Limits: f.Limits, Prefix: f.targetDirectory, MayPrefixSelect: f.prefix != "",
		ShouldOverwrite: f.shouldOverwrite, ShouldRestore: f.shouldRestore,
		ShouldRestoreDestroyed: f.shouldRestoreDestroyed, KeepsVersions: f.keepsVersions,
		MirrorsDeletions: f.mirrorsDeletions,
		OnFailure: func(failure *migrate.RecordError) {
			if fmt.Fprintln(command.ErrOrStderr(), failure); errors.Is(failure, client.ErrPermissionDenied) {
				deniedCount++
			} else if errors.Is(failure, migrate.ErrDamagedSource) {
				damagedCount++
			}
		},
	}
	_, err := os.Stat(f.getClientConfigFile())
	if f.isDryRun && errors.Is(err, os.ErrNotExist) && f.configFile == "" && !command.Flags().Changed("dir") {
		fmt.Fprintf(command.ErrOrStderr(), "%s does not exist, so only the source is checked\n",
			f.getClientConfigFile())
		f.isCheck = true
	}
	totalCount := 0
	if f.isCheck || source.isValidatedFirst {
		recordCount, invalidCount, err := importer.ValidateSource(command.Context(), source.readRecords)
		if invalidCount -= deniedCount + damagedCount; err == nil && invalidCount > 0 {
			err = fmt.Errorf("%d of %d records are invalid", invalidCount, recordCount)
		} else if err == nil && damagedCount > 0 && f.isCheck {
			err = errors.Join(f.printValidCount(command, recordCount-damagedCount-deniedCount), fmt.Errorf(
				"%w: %d of %d records are unreadable in the source", client.ErrUnavailable, damagedCount, recordCount))
		} else if err == nil && deniedCount > 0 {
			err = fmt.Errorf("%w: %d of %d records could not be read", client.ErrPermissionDenied, deniedCount, recordCount)
		}
		if err != nil {
			return fmt.Errorf("%w; nothing was imported", err)
		}
		totalCount = recordCount
	}
	if source.chain != nil && len(source.chain.UncheckedSelection) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "warning: --select %q matches no path of the segments that are given\n",
			[]string(source.chain.UncheckedSelection))
	}
	if f.isCheck {
		return f.printValidCount(command, totalCount)
	}
	return f.writeSecrets(command, importer, source, totalCount)
}

func (f *importFlags) printValidCount(command *cobra.Command, validCount int) error {
	return printReport(command.OutOrStdout(), f.isJSON, map[string]int{"valid": validCount}, fmt.Sprintf("%d records are valid\n", validCount))
}

// openStateFile returns nil without --state, and in a dry run.
func (f *importFlags) openStateFile(settings *config.Client, source *importSource) (*migrate.StateFile, error) {
	if f.stateFile == "" || f.isDryRun {
		return nil, nil
	}
	clusterMap, err := config.LoadMap(settings.MapFile)
	if err != nil {
		return nil, err
	}
	description := fmt.Sprintf("%s, to prefix %q of cluster %.8x", source.description, f.targetDirectory,
		sha256.Sum256(clusterMap.Salt))
	if len(f.selection) > 0 {
		description += fmt.Sprintf(", selection %q", f.selection)
	}
	if f.shard.String() != new(bulk.Shard).String() {
		description += fmt.Sprintf(", shard %v", &f.shard)
	}
	return migrate.OpenStateFile(f.stateFile, description)
}

func (f *importFlags) writeSecrets(
	command *cobra.Command, importer *migrate.Importer, source *importSource, totalCount int,
) (err error) {
	resetContextUse(command.Context()) // The client's files may block.
	settings, err := config.LoadClient(f.getClientConfigFile())
	if err != nil {
		return err
	}
	state, err := f.openStateFile(settings, source)
	if err != nil {
		return err
	}
	var start migrate.Position
	isComplete := false
	if state != nil {
		// The state outlasts every step that can fail, because a repetition without it reverts later puts.
		defer func() {
			if err == nil && isComplete {
				err = state.RemoveFiles()
			}
			err = errors.Join(err, state.Close())
		}()
		importer.State, start = state, state.GetPosition()
	}
	vault, err := f.openBulkClient(command, settings)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, vault.Close()) }()
	defer f.startThrottle(vault)()
	importer.Throttle, importer.IsSourceCluster = f.Throttle, source.chain != nil && source.chain.GetClusterID() == vault.getClusterID()
	if f.keepsVersions && source.vault != nil {
		policy, err := vault.vault.GetPolicy(command.Context(), 0)
		if err != nil {
			return fmt.Errorf("read the mount's max_versions: %w", err)
		}
		importer.MountVersionLimit = policy.GetVersionLimit(client.Settings{})
	}
	if f.mirrorsDeletions && source.vault != nil {
		source.readRecords = source.vault.NewMirrorSource(vault, f.targetDirectory)
	}
	report := &importReport{
		output: command.OutOrStdout(), isJSON: f.isJSON, isDryRun: f.isDryRun, omitsDeletions: source.chain != nil,
	}
	if importer.OnResult = report.printResult; f.isDryRun {
		importer.CheckDryRunWrite = func(path string, required access.Permission) error {
			if vault.peer.GetPermissions(path)&required == 0 {
				return fmt.Errorf("%w: the certificate of %v lacks the right to %v", client.ErrPermissionDenied,
					vault.peer, required)
			}
			return nil
		}
	}
	progress := newProgressLog(command.ErrOrStderr())
	importer.Store, importer.OnProgress = vault, func(recordCount int, finished migrate.Position) error {
		if progress.printSecretCount(recordCount, 0, totalCount); state == nil {
			return nil
		}
		return state.SetPosition(finished)
	}
	counts, err := importer.ImportSource(command.Context(), source.readRecords, start)
	if outcomeCount := counts.GetValidCount() + counts.Invalid; err == nil && source.isValidatedFirst && outcomeCount != totalCount {
		err = fmt.Errorf("the source had %d records at its check, and %d at its import", totalCount, outcomeCount)
	}
	if client.IsTransient(err) {
		err = fmt.Errorf("the import is incomplete; repeat the command to continue: %w", err)
	} else if err != nil {
		err = fmt.Errorf("the import is incomplete: %w", err)
	}
	if err = cmp.Or(err, summarizeFailures(counts, f.isDryRun)); state != nil {
		err = errors.Join(err, state.SaveState())
	}
	err = errors.Join(err, report.printSummary(counts, time.Since(progress.startedAt)))
	isComplete = true // err is also nil during a panic.
	return err
}

// summarizeFailures returns an error whose class selects the exit code. A conflict
// is a finding of a dry run, and no failure of it.
func summarizeFailures(counts migrate.ImportCounts, isDryRun bool) error {
	summary := fmt.Errorf("%d records were not imported", counts.GetFailedCount())
	switch {
	case counts.Invalid > 0, counts.Incomplete > 0:
		return summary
	case counts.Denied > 0:
		return fmt.Errorf("%w: %w", client.ErrPermissionDenied, summary)
	case counts.Unreadable > 0, counts.Damaged > 0:
		return fmt.Errorf("%w: %w", client.ErrUnavailable, summary)
	case counts.Conflicting > 0 && !isDryRun:
		return fmt.Errorf("%w: %w", client.ErrConflict, summary)
	default:
		return nil
	}
}
