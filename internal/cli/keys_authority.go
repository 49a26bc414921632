package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func newAuthorityAddCommand() *cobra.Command {
	var flags operatorFlags
	command := &cobra.Command{
		Use:   "add NEW_KEY_FILE",
		Short: "Generate a new authority and trust it beside the current one",
		Long: "Write the new authority's key to NEW_KEY_FILE, and put its certificate first in the\n" +
			"authority_file of the configuration. Copy that file to every host before any renewal.\n" +
			"If no writer key is declared yet, also declare the active one, which renewed clients require.",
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
			// A rotation must also work while the cluster is down, as after the expiry of its certificates.
			if err := flags.runAsOperator(func(operator *keyadmin.Operator) error {
				return operator.EnsureWriterKeyDeclared(command.Context())
			}); err != nil {
				command.PrintErrf("warning: unless a writer key is declared, "+
					"renewed clients refuse puts until `sharevault keys sign`: %v\n", err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s: added an authority; copy the file to every host\n", settings.TLS.AuthorityFile)
			return err
		},
	}
	flags.clientFlags.addFlags(command)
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
	command.Flags().BoolVar(&isForced, "force", false, "skip all checks; without \"keys sign\", tokens end and puts are refused")
	return command
}
