package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"sharevault/client"
	"sharevault/internal/access"
	"sharevault/internal/atomicfile"
	"sharevault/internal/migrate"
)

func newExportCommand() *cobra.Command {
	var flags migrationFlags
	var recipientTexts, recipientFiles []string
	var shouldSkipUnreadable bool
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write an age-encrypted backup of all secrets",
		Long: "Write the latest version of every secret to the new file FILE, or to standard output for\n" +
			"\"-\", encrypted with age. FILE appears only once it is complete. It holds every secret that\n" +
			"was acknowledged before the command and is not deleted since, but no gateway token.\n" +
			"`sharevault import` restores it." + exitCodeHelp,
		Example: "  sharevault backup-key backup.key > backup.pub\n  sharevault export backup.age --recipients-file backup.pub",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recipients, err := parseRecipients(recipientTexts, recipientFiles)
			if err := cmp.Or(flags.validateLimits(), err); err != nil {
				return err
			}
			return runExport(command, &flags, recipients, arguments[0], shouldSkipUnreadable)
		},
	}
	flags.addFlags(command, "export only the secrets below this directory")
	command.Flags().StringArrayVar(&recipientTexts, "recipient", nil, "age public key (age1...) that can decrypt the backup; repeatable")
	command.Flags().StringArrayVar(&recipientFiles, "recipients-file", nil, "file with one age public key per line; repeatable")
	command.Flags().BoolVar(&shouldSkipUnreadable, "skip-unreadable", false, "name and omit the secrets that cannot be read, keep the backup, and exit with 4")
	return command
}

func parseRecipients(texts, files []string) ([]age.Recipient, error) {
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		texts = append(texts, string(content))
	}
	text := strings.Join(texts, "\n")
	switch {
	case len(texts) == 0:
		return nil, errors.New("a backup is always encrypted: give --recipient or --recipients-file; `sharevault backup-key` creates a key")
	case strings.Contains(text, "AGE-SECRET-KEY-"):
		return nil, errors.New("a recipient is a private key, expected a public key (age1...)")
	}
	return age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // An operator may already have an X25519 key.
}

func runExport(command *cobra.Command, flags *migrationFlags, recipients []age.Recipient, file string, shouldSkipUnreadable bool) error {
	if access.IsReserved(flags.prefix) {
		return fmt.Errorf("--prefix names the reserved prefix %s/, which import does not restore", access.ReservedPrefix)
	}
	if _, err := os.Lstat(file); file != "-" && err == nil {
		return fmt.Errorf("%s exists, and export replaces no file", file)
	}
	vault, err := client.Open(flags.getClientConfigFile())
	if err != nil {
		return err
	}
	defer vault.Close()
	vault.Connect(command.Context())
	progress := newProgressLog(command.ErrOrStderr(), 0, 0)
	exporter := migrate.Exporter{Limits: flags.Limits, Store: vault, Prefix: flags.prefix, Recipients: recipients, OnProgress: progress.reportCount}
	var secretCount, unreadableCount int
	if shouldSkipUnreadable {
		exporter.OnUnreadable = func(err error) {
			unreadableCount++
			fmt.Fprintln(command.ErrOrStderr(), err)
		}
	}
	writeBackup := func(output io.Writer) (err error) {
		secretCount, err = exporter.WriteBackup(command.Context(), output)
		return err
	}
	summaryOutput := command.OutOrStdout()
	if file == "-" {
		summaryOutput, err = command.ErrOrStderr(), writeBackup(command.OutOrStdout())
	} else {
		err = atomicfile.CreateFromStream(file, writeBackup)
	}
	if err != nil {
		return fmt.Errorf("no backup was completed: %w", err)
	}
	elapsedTime := time.Since(progress.startedAt)
	if flags.isJSON {
		err = json.NewEncoder(summaryOutput).Encode(map[string]any{"exported": secretCount, "unreadable": unreadableCount, "seconds": elapsedTime.Seconds()})
	} else {
		_, err = fmt.Fprintf(summaryOutput, "exported %d secrets in %v\n", secretCount, elapsedTime.Round(time.Millisecond))
	}
	if err == nil && unreadableCount > 0 {
		return fmt.Errorf("%w: the backup lacks the %d secrets named above", client.ErrUnavailable, unreadableCount)
	}
	return err
}

func newBackupKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup-key FILE",
		Short: "Create an age key for backups",
		Long: "Write a post-quantum age key to the new file FILE, and print its public key. The private\n" +
			"key and a backup together reveal every secret, so keep it offline; export needs only the\n" +
			"public key. Keys from age-keygen work too.",
		Example: "  sharevault backup-key backup.key > backup.pub",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := age.GenerateHybridIdentity()
			if err != nil {
				return err
			}
			if err := atomicfile.Create(arguments[0], fmt.Appendf(nil, "# public key: %v\n%v\n", key.Recipient(), key)); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), key.Recipient())
			return err
		},
	}
}
