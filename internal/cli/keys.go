package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/keyadmin"
	"sharevault/internal/timing"
)

const retirementPollInterval = 200 * time.Millisecond

func newKeysCommand() *cobra.Command {
	return newCommandGroup("keys", "Create, back up, restore and rotate keys",
		newCommandGroup("node", "Manage the key that encrypts a node's disk", newNodeKeyCreateCommand(), newNodeKeyRotateCommand(), newNodeKeyRetireCommand()),
		newCommandGroup("authority", "Rotate the certificate authority", newAuthorityAddCommand(), newAuthorityRetireCommand()),
		newWriterKeyCommand(), newKeysSignCommand(), newKeysBackupCommand(), newKeysRestoreCommand())
}

func newNodeKeyCreateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "create FILE",
		Short:   "Write a random node key to a new file",
		Example: "  sharevault keys node create /etc/sharevault/node.nodekey",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			_, err := identity.CreateNodeKey(arguments[0])
			return err
		},
	}
}

// runForNodeConfigs calls change for each node configuration in files, and prints
// result after each success.
func runForNodeConfigs(command *cobra.Command, files []string, result string, change func(*config.Node) error) error {
	for _, file := range files {
		settings, err := config.LoadNode(file)
		if err != nil {
			return err
		}
		if err := change(settings); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", settings.NodeKeyFile, result)
	}
	return nil
}

func newNodeKeyRotateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rotate NODE_CONFIG...",
		Short: "Add a new key to a node's key file",
		Long: "Add a new key and keep the previous one. Back up the file, then restart the node: it\n" +
			"rewrites its data under the new key while it serves. Finish with `keys node retire`.",
		Example: "  sharevault keys node rotate /etc/sharevault/node.toml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, files []string) error {
			return runForNodeConfigs(command, files, "added a key; back up the file and restart the node", keyadmin.RotateNodeKey)
		},
	}
}

func newNodeKeyRetireCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "retire NODE_CONFIG...",
		Short:   "Remove a node's previous keys once no file needs them",
		Long:    "Run it on the node's host. It changes nothing while the data directory needs a previous key.",
		Example: "  sharevault keys node retire /etc/sharevault/node.toml --wait 30m",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, files []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			return runForNodeConfigs(command, files, "has only the current key", func(settings *config.Node) error {
				for {
					err := keyadmin.RetireNodeKeys(settings)
					if !errors.Is(err, keyadmin.ErrRotationPending) || timing.SleepFor(ctx, retirementPollInterval) != nil {
						return err
					}
				}
			})
		},
	}
	command.Flags().DurationVar(&timeout, "wait", 0, "time to wait for the node to finish its rewrite")
	return command
}

func newAuthorityAddCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "add NEW_KEY_FILE",
		Short: "Generate a new authority and trust it beside the current one",
		Long: "Write the new authority's key to NEW_KEY_FILE, and put its certificate first in the\n" +
			"authority_file of the configuration. Copy that file to every host before any renewal.",
		Example: "  sharevault keys authority add ca-2.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.LoadClient(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			if err := identity.AddAuthority(settings.TLS.AuthorityFile, arguments[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s: added an authority; copy the file to every host\n", settings.TLS.AuthorityFile)
			return err
		},
	}
	flags.addFlags(command)
	return command
}

func newAuthorityRetireCommand() *cobra.Command {
	var flags operatorFlags
	var isForced bool
	command := &cobra.Command{
		Use:   "retire [CERTIFICATE_FILE...]",
		Short: "Stop trusting all authorities but the newest",
		Long: "Check that no node, map server, token, revocation or CERTIFICATE_FILE depends on an old\n" +
			"authority. Pass the certificates of all clients and gateways, which it cannot discover.\n" +
			"Then move the old authorities from authority_file to authority_file" + identity.RetiredSuffix + ", which the audit reads.",
		Example: "  sharevault keys authority retire .sharevault/keys/*.pem",
		RunE: func(command *cobra.Command, files []string) error {
			settings, err := config.LoadClient(flags.getOperatorConfigFile())
			if err == nil && !isForced {
				err = flags.runAsOperator(func(operator *keyadmin.Operator) error {
					return operator.CheckAuthorityRetirement(command.Context(), files)
				})
			}
			if err != nil {
				return err
			}
			if err := identity.RetireAuthorities(settings.TLS.AuthorityFile); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s: has only the newest authority; copy the file to every host\n", settings.TLS.AuthorityFile)
			return err
		},
	}
	flags.clientFlags.addFlags(command)
	command.Flags().BoolVar(&isForced, "force", false, "skip all checks")
	return command
}

func newKeysSignCommand() *cobra.Command {
	var flags operatorFlags
	command := &cobra.Command{
		Use:   "sign",
		Short: "Sign the token table, the revocations and the cluster map again",
		Long: "Sign them with the operator's current certificate, and write the table under the active\n" +
			"writer key. It is a step of the rotation of the authority and of the writer key.",
		Example: "  sharevault keys sign",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runAsOperator(func(operator *keyadmin.Operator) error {
				count, err := operator.SignRecords(command.Context())
				if err == nil {
					err = signChangedMap(command, &flags.clientFlags)
				}
				if err != nil {
					return err
				}
				return printReport(command.OutOrStdout(), flags.isJSON, map[string]int{"revocation_count": count},
					fmt.Sprintf("signed the token table and %d revocations\n", count))
			})
		},
	}
	flags.addFlags(command)
	return command
}
