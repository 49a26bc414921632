package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
)

func printFileNames(command *cobra.Command, isJSON bool, names []string) error {
	return printReport(command.OutOrStdout(), isJSON, map[string][]string{"files": names}, strings.Join(names, "\n")+"\n")
}

func newKeysBackupCommand() *cobra.Command {
	var encryption recipientFlags
	var outputFile string
	var isJSON bool
	command := &cobra.Command{
		Use:     "backup --recipients-file FILE --output FILE FILE_OR_DIRECTORY...",
		Short:   "Encrypt key files into one backup, and list them",
		Long:    "Write an age-encrypted tar archive. The host needs only the public key that `backup-key` prints.",
		Example: `  sharevault keys backup --recipients-file backup.pub --output keys.age .sharevault/keys .sharevault/ca.pem* .sharevault/cluster.json`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, sources []string) error {
			recipients, err := encryption.loadRecipients(command.ErrOrStderr())
			if err != nil {
				return err
			}
			names, err := keyadmin.CreateBackup(outputFile, sources, recipients)
			if err != nil {
				return err
			}
			return printFileNames(command, isJSON, names)
		},
	}
	encryption.addFlags(command)
	command.Flags().StringVar(&outputFile, "output", "", "new backup file")
	addJSONFlag(command, &isJSON)
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

func newKeysRestoreCommand() *cobra.Command {
	var identityFiles []string
	var outputDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use:     "restore BACKUP --identity FILE (--output DIRECTORY | --verify)",
		Short:   "Decrypt a backup into a new directory, and list its files",
		Long:    "It authenticates the whole backup before it writes a file, and replaces no file.",
		Example: "  sharevault keys restore keys.age --identity backup.key --output restored",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			identities, err := loadIdentities(identityFiles)
			if err != nil {
				return err
			}
			backup, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			names, err := keyadmin.RestoreBackup(backup, identities, outputDirectory)
			if err != nil {
				return err
			}
			return printFileNames(command, isJSON, names)
		},
	}
	addIdentityFlag(command, &identityFiles, "an age private key")
	command.Flags().StringVar(&outputDirectory, "output", "", "new directory")
	command.Flags().Bool("verify", false, "write no file")
	addJSONFlag(command, &isJSON)
	command.MarkFlagsOneRequired("output", "verify")
	command.MarkFlagsMutuallyExclusive("output", "verify")
	cobra.CheckErr(command.MarkFlagRequired("identity"))
	return command
}
