package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sharevault/client"
	"sharevault/internal/config"
	"sharevault/internal/migrate"
)

type importFlags struct {
	migrationFlags
	csv                                    migrate.CSVOptions
	vaultLocation, identityFile, stateFile string
	shouldOverwrite, isDryRun              bool
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import FILE | --from-vault MOUNT[/DIRECTORY]",
		Short: "Import secrets from JSON Lines, CSV, a backup or a Vault server",
		Long: "Store each record of a source, and read it back. A path that holds the same bytes is left\n" +
			"unchanged, so repeating an import is safe. One that holds another secret is reported and\n" +
			"kept, unless --overwrite is given.\n\n" +
			"A JSON line or a CSV row has \"path\" and one of \"value\" (text), \"value_base64\" (bytes) and\n" +
			"\"data\" (a KV object). A file is checked completely before the first write; \"-\" or a pipe\n" +
			"is checked as it is imported. --from-vault reads VAULT_ADDR, VAULT_TOKEN, VAULT_CACERT and\n" +
			"VAULT_NAMESPACE." + exitCodeHelp,
		Example: "  sharevault import secrets.jsonl --state import.state\n" +
			"  sharevault import accounts.csv --path-column id --value-column phrase --prefix accounts\n" +
			"  sharevault import backup.age --identity backup.key\n" +
			"  sharevault import --from-vault secret",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := flags.openSource(command, arguments)
			if err != nil {
				return err
			}
			if source.file != nil {
				defer source.file.Close()
			}
			return flags.runImport(command, source)
		},
	}
	flags.addFlags(command, "directory to put before each path")
	set := command.Flags()
	set.StringVar(&flags.vaultLocation, "from-vault", "", "KV version 2 mount to read, optionally with a directory")
	set.StringVar(&flags.identityFile, "identity", "", "file with the age private key of a backup or another encrypted file")
	set.StringVar(&flags.stateFile, "state", "", "file that records the progress, from which the same command resumes; removed on success")
	set.BoolVar(&flags.shouldOverwrite, "overwrite", false, "replace existing secrets that differ, irreversibly")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "read and check the source, without using the cluster")
	set.StringVar(&flags.csv.PathColumn, "path-column", "path", "CSV column of the path")
	set.StringVar(&flags.csv.ValueColumn, "value-column", "", "CSV column of the secret; other columns are then ignored")
	set.StringVar(&flags.csv.ValueEncoding, "value-encoding", "", "text, base64 or json; the default follows the column's name, or is text")
	set.StringVar(&flags.csv.QuotedCRLF, "quoted-crlf", "", "what CR LF in a quoted CSV secret means: keep (both bytes) or lf")
	return command
}

func (f *importFlags) openSource(command *cobra.Command, arguments []string) (*importSource, error) {
	prefix, err := client.ParsePrefix(f.prefix)
	switch f.prefix = prefix; {
	case cmp.Or(err, f.validateLimits()) != nil:
		return nil, cmp.Or(err, f.validateLimits())
	case !slices.Contains([]string{"", migrate.EncodingText, migrate.EncodingBase64, migrate.EncodingObject}, f.csv.ValueEncoding):
		return nil, fmt.Errorf("--value-encoding is %q, expected text, base64 or json", f.csv.ValueEncoding)
	case !slices.Contains([]string{"", migrate.KeepCRLF, migrate.ConvertCRLF}, f.csv.QuotedCRLF):
		return nil, fmt.Errorf("--quoted-crlf is %q, expected keep or lf", f.csv.QuotedCRLF)
	case (len(arguments) == 0) == (f.vaultLocation == ""):
		return nil, errors.New(`give either a file, "-" for standard input, or --from-vault`)
	case f.vaultLocation != "":
		return f.openVaultSource(command)
	default:
		return f.openFileSource(command, arguments[0])
	}
}

func (f *importFlags) runImport(command *cobra.Command, source *importSource) error {
	if f.stateFile != "" && source.description == "" {
		return errors.New("--state needs a regular file or --from-vault; without it, a repeated import skips the secrets that exist")
	}
	importer := &migrate.Importer{
		Limits: f.Limits, Prefix: f.prefix, ShouldOverwrite: f.shouldOverwrite,
		OnFailure: func(failure *migrate.RecordError) { fmt.Fprintln(command.ErrOrStderr(), failure) },
	}
	totalCount := 0
	if f.isDryRun || source.vault == nil && source.description != "" {
		recordCount, invalidCount, err := importer.ValidateSource(command.Context(), source.readRecords)
		if err == nil && invalidCount > 0 {
			err = fmt.Errorf("%d of %d records are invalid", invalidCount, recordCount)
		}
		if err != nil {
			return fmt.Errorf("%w; nothing was imported", err)
		}
		totalCount = recordCount
	}
	if f.isDryRun {
		return printReport(command.OutOrStdout(), f.isJSON, map[string]int{"valid": totalCount}, fmt.Sprintf("%d records are valid\n", totalCount))
	}
	return f.writeSecrets(command, importer, source, totalCount)
}

// openStateFile returns nil without --state.
func (f *importFlags) openStateFile(settings *config.Client, source *importSource) (*migrate.StateFile, error) {
	if f.stateFile == "" {
		return nil, nil
	}
	clusterMap, err := config.LoadMap(settings.MapFile)
	if err != nil {
		return nil, err
	}
	return migrate.OpenStateFile(f.stateFile, fmt.Sprintf("%s, to prefix %q of cluster %.8x", source.description, f.prefix, sha256.Sum256(clusterMap.Salt)))
}

func (f *importFlags) writeSecrets(command *cobra.Command, importer *migrate.Importer, source *importSource, totalCount int) error {
	settings, err := config.LoadClient(f.getClientConfigFile())
	if err != nil {
		return err
	}
	state, err := f.openStateFile(settings, source)
	if err != nil {
		return err
	}
	vault, err := client.OpenConfig(settings)
	if err != nil {
		return err
	}
	defer vault.Close()
	vault.Connect(command.Context())
	var start migrate.Position
	if state != nil {
		start = state.GetPosition()
	}
	progress := newProgressLog(command.ErrOrStderr())
	importer.Store, importer.OnProgress = vault, func(recordCount int, finished migrate.Position) error {
		if progress.printSecretCount(recordCount, start.RecordCount, totalCount); state == nil {
			return nil
		}
		return state.SetPosition(finished)
	}
	counts, err := importer.ImportSource(command.Context(), source.readRecords, start)
	if err != nil {
		err = fmt.Errorf("the import is incomplete; repeat the command to continue: %w", err)
	}
	switch err = cmp.Or(err, summarizeFailures(counts)); {
	case state == nil:
	case err == nil:
		err = os.Remove(f.stateFile)
	default:
		err = errors.Join(err, state.SaveState())
	}
	if source.vault != nil && source.vault.GetCustomMetadataCount() > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "warning: %d secrets have custom metadata, which is not imported\n", source.vault.GetCustomMetadataCount())
	}
	return errors.Join(err, f.printSummary(command, counts, time.Since(progress.startedAt)))
}

// summarizeFailures returns an error whose class selects the exit code.
func summarizeFailures(counts migrate.ImportCounts) error {
	summary := fmt.Errorf("%d records were not imported", counts.GetFailedCount())
	switch {
	case counts.Invalid > 0:
		return summary
	case counts.Denied > 0:
		return fmt.Errorf("%w: %w", client.ErrPermissionDenied, summary)
	case counts.Conflicting > 0:
		return fmt.Errorf("%w: %w", client.ErrConflict, summary)
	default:
		return nil
	}
}

func (f *importFlags) printSummary(command *cobra.Command, counts migrate.ImportCounts, elapsedTime time.Duration) error {
	report := struct {
		migrate.ImportCounts
		Seconds float64 `json:"seconds"`
	}{counts, elapsedTime.Seconds()}
	summary := fmt.Sprintf("%d created", counts.Created)
	for _, part := range []struct {
		count int
		name  string
	}{
		{counts.Overwritten, "overwritten"}, {counts.Unchanged, "unchanged"}, {counts.Resumed, "finished earlier"},
		{counts.Deleted, "deleted in the source"}, {counts.Conflicting, "conflicting"}, {counts.Denied, "denied"}, {counts.Invalid, "invalid"},
	} {
		if part.count > 0 {
			summary += fmt.Sprintf(", %d %s", part.count, part.name)
		}
	}
	return printReport(command.OutOrStdout(), f.isJSON, report, fmt.Sprintf("%s in %v\n", summary, elapsedTime.Round(time.Millisecond)))
}
