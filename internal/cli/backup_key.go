package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/migrate"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

type backupKeyFlags struct {
	shareCount, threshold int
	identityFiles         []string
}

func newBackupKeyCommand() *cobra.Command {
	var flags backupKeyFlags
	command := &cobra.Command{
		Use:   "backup-key FILE",
		Short: "Create an age key for backups, or its shares",
		Long: "Write a post-quantum age key to the new file FILE, and print its public key. The private\n" +
			"key and a backup together reveal every secret, so keep it offline; export needs only the\n" +
			"public key. Keys from `age-keygen -pq` work too.\n\n" +
			"With --shares N, write only the shares FILE.1 to FILE.N, one for each holder. Any\n" +
			"--threshold of them open a backup, and fewer reveal nothing.",
		Example: "  sharevault backup-key backup.key > backup.pub\n" +
			"  sharevault backup-key backup.share --shares 5 --threshold 3 > backup.pub",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := flags.getKey()
			if err != nil {
				return err
			}
			if command.Flags().Changed("shares") {
				err = flags.writeShares(arguments[0], key)
			} else {
				err = atomicfile.Create(arguments[0], fmt.Appendf(nil, "# public key: %v\n%v\n", key.Recipient(), key))
			}
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), key.Recipient())
			}
			return err
		},
	}
	command.Flags().IntVar(&flags.shareCount, "shares", 0, "number of shares to write instead of the key")
	command.Flags().IntVar(&flags.threshold, "threshold", 0, "number of shares that give the key")
	addIdentityFlag(command, &flags.identityFiles, "an existing key to write or split instead of a new one")
	command.MarkFlagsRequiredTogether("shares", "threshold")
	return command
}

func (f *backupKeyFlags) getKey() (*age.HybridIdentity, error) {
	if len(f.identityFiles) == 0 {
		return age.GenerateHybridIdentity()
	}
	identities, err := loadIdentities(f.identityFiles)
	if err != nil {
		return nil, err
	}
	key, isHybrid := identities[0].(*age.HybridIdentity)
	if !isHybrid || len(identities) > 1 {
		return nil, fmt.Errorf("--identity gives %d keys, expected one, which is post-quantum", len(identities))
	}
	return key, nil
}

// writeShares leaves no share if it fails.
func (f *backupKeyFlags) writeShares(file string, key *age.HybridIdentity) error {
	lines, err := migrate.SplitKey(key, f.threshold, f.shareCount)
	getName := func(index int) string { return fmt.Sprintf("%s.%d", file, index+1) }
	for index, line := range lines {
		content := fmt.Appendf(nil, "# share %d of %d; %d are needed\n# public key: %v\n%s",
			index+1, f.shareCount, f.threshold, key.Recipient(), line)
		if err == nil {
			if err = atomicfile.Create(getName(index), content); err != nil {
				for written := range index {
					err = errors.Join(err, os.Remove(getName(written)))
				}
			}
		}
		clear(content)
		clear(line)
	}
	return err
}

// recipientFlags select the public keys that can decrypt a backup.
type recipientFlags struct {
	texts, files []string
}

func (f *recipientFlags) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.texts, "recipient", nil, "age public key (age1...) that can decrypt the backup; repeatable")
	command.Flags().StringArrayVar(&f.files, "recipients-file", nil, "file with one age public key per line; repeatable")
}

// loadRecipients prints a warning to warningOutput if a key is not post-quantum.
func (f *recipientFlags) loadRecipients(warningOutput io.Writer) ([]age.Recipient, error) {
	texts := slices.Clone(f.texts)
	for _, file := range f.files {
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
	recipients, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // An operator may already have an X25519 key.
	if slices.ContainsFunc(recipients, isClassicalRecipient) {
		fmt.Fprintln(warningOutput, "warning: a recipient is an X25519 key, which is not post-quantum; `sharevault backup-key` creates one that is")
	}
	return recipients, err
}

func isClassicalRecipient(recipient age.Recipient) bool {
	_, isHybrid := recipient.(*age.HybridRecipient)
	return !isHybrid
}

func addIdentityFlag(command *cobra.Command, files *[]string, keyDescription string) {
	command.Flags().StringArrayVar(files, "identity", nil, "file with "+keyDescription+", or with a share of it; repeatable")
}

// loadIdentities reads the private keys and key shares in files, the values of --identity.
func loadIdentities(files []string) ([]age.Identity, error) {
	var parser migrate.KeyParser
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		err = parser.AddFile(content)
		if clear(content); err != nil {
			return nil, fmt.Errorf("--identity %s: %w", file, err)
		}
	}
	return parser.CombineKeys()
}
