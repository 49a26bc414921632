package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"sharevault/client"
	"sharevault/internal/config"
	"sharevault/internal/join"
	"sharevault/internal/maintenance"
	"sharevault/internal/provision"
)

const maxJoinTokenSize = 64 << 10

func newNodeJoinTokenCommand() *cobra.Command {
	var options join.TokenOptions
	var configFile string
	var isPoweredOff, isJSON bool
	command := &cobra.Command{
		Use:   "join-token NODE --id ID --powered-off --config FILE",
		Short: "State that a node's machine is off, and print the token with which one new machine replaces it",
		Long: "Sign a join token as a provisioner of the node's site, without the authority's key. Repeating the\n" +
			"command with the same --id prints a token for the same replacement, which only one machine can use.\n\n" +
			"NODE is GROUP/MEMBER, a name such as node-2-0-7, host:port, or a host with one node.",
		Example: "  sharevault node join-token node-2-0-7 --id ticket-4711 --powered-off --config east-1.toml >token",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, selectors []string) (err error) {
			if !isPoweredOff {
				return errors.New("power the old machine off or disconnect it, and repeat with --powered-off")
			}
			options.Selector = selectors[0]
			if options.Provisioner, err = config.LoadClient(configFile); err != nil {
				return err
			}
			token, err := join.CreateToken(command.Context(), options)
			if err != nil {
				return err
			}
			fields := describeJoin(token)
			fields["token"] = token.EncodeToken()
			fields["expires_at"] = token.Order.GetExpiry().UTC().Format(time.RFC3339)
			return printReport(command.OutOrStdout(), isJSON, fields, token.EncodeToken()+"\n")
		},
	}
	set := command.Flags()
	set.StringVar(&configFile, "config", "", "provisioner configuration file, from \"certificate issue --provisioner\"")
	set.StringVar(&options.ChangeID, "id", "", "name of this replacement, such as a ticket number")
	set.BoolVar(&isPoweredOff, "powered-off", false, "state that the old machine is off or disconnected for good")
	set.DurationVar(&options.Lifetime, "ttl", join.DefaultTokenLifetime, "time until the token expires; at most 24h")
	addJSONFlag(command, &isJSON)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("id"), command.MarkFlagRequired("config")))
	return command
}

func describeJoin(token *join.Token) map[string]any {
	return map[string]any{"node": token.Order.Node.String(), "name": token.Name, "incarnation": token.Order.Incarnation}
}

func newNodeJoinCommand() *cobra.Command {
	var bundle string
	var isJSON bool
	command := &cobra.Command{
		Use:   "join [--bundle DIRECTORY] <TOKEN_FILE",
		Short: "Generate a replacement's keys on its machine, and obtain its certificate and configuration",
		Long: "Read a join token from standard input, and write the node's files. The old machine is revoked\n" +
			"before they exist. Repeat the command after any failure. \"install-host --join\" also starts the node.",
		Example: "  sharevault node join --bundle /etc/sharevault <token",
		// The default check would quote a token that was passed as an argument.
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return errors.New("expected no argument; pass the join token on standard input")
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			text, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxJoinTokenSize))
			if err != nil {
				return err
			}
			token, err := join.ParseToken(string(text))
			if err != nil {
				return err
			}
			if err := join.RedeemToken(command.Context(), token, bundle); err != nil {
				return err
			}
			fields, configFile := describeJoin(token), provision.GetConfigFile(bundle, token.Name)
			fields["config_file"] = configFile
			return printReport(command.OutOrStdout(), isJSON, fields,
				fmt.Sprintf("%s: %v; start it with an empty data directory\n", configFile, token.Order.GetPeer()))
		},
	}
	command.Flags().StringVar(&bundle, "bundle", "/etc/sharevault", "directory of the node's keys and configuration")
	addJSONFlag(command, &isJSON)
	return command
}

func newNodeSyncCommand() *cobra.Command {
	var flags operatorFlags
	command := &cobra.Command{
		Use:   "sync",
		Short: "Copy the certificates of joined nodes into the cluster directory",
		Long: "Record each join in the cluster directory and its bundles, and drop the old machines' keys.\n" +
			"Run it before renewing node certificates or rotating the authority.",
		Example: "  sharevault node sync --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := os.Stat(flags.directory); err != nil {
				return fmt.Errorf("--dir: %w", err)
			}
			return runWithNodes(&flags.clientFlags, nil, func(selection nodeSelection) error {
				return provision.RunLocked(flags.directory, func() error {
					ctx := command.Context()
					names, replyCount, err := maintenance.SyncJoinedNodes(ctx, selection.collector, flags.directory)
					if err != nil {
						return err
					}
					if replyCount == 0 {
						return fmt.Errorf("%w: no node answered", client.ErrUnavailable)
					}
					fields := map[string]any{"updated": append([]string{}, names...), "reachable_nodes": replyCount}
					return printReport(command.OutOrStdout(), flags.isJSON, fields,
						fmt.Sprintf("%d nodes answered; updated %d certificates %v\n", replyCount, len(names), names))
				})
			})
		},
	}
	flags.addFlags(command)
	return command
}
