package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func newAuditDeclareCommand(flags *logFlags) *cobra.Command {
	var declaration audit.Declaration
	var nodeName, clientName, operatorName, configFile string
	command := &cobra.Command{
		Use:     "declare {--node GROUP/MEMBER | --client NAME | --operator NAME} {--stopped | --lost}",
		Short:   "Sign, as the operator, that a log has ended or was lost with its disk",
		Example: "  sharevault audit declare --node 0/3 --lost\n  sharevault audit declare --client billing --stopped",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			declaration.Subject = identity.Peer{Role: identity.RoleClient, Name: clientName}
			if command.Flags().Changed("operator") {
				declaration.Subject = identity.Peer{Role: identity.RoleOperator, Name: operatorName}
			}
			if command.Flags().Changed("node") {
				var node placement.NodeID
				if _, err := fmt.Sscanf(nodeName, "%d/%d", &node.Group, &node.Member); err != nil || node.String() != nodeName || node.Member >= placement.GroupSize {
					return fmt.Errorf("--node is %q, expected GROUP/MEMBER with a member below %d", nodeName, placement.GroupSize)
				}
				declaration.Subject = identity.Peer{Role: identity.RoleNode, Node: node}
			}
			settings, err := config.LoadClient(cmp.Or(configFile, filepath.Join(flags.directory, "operator.toml")))
			if err != nil {
				return err
			}
			if declaration.Operator, err = settings.TLS.LoadCredentials(); err != nil {
				return err
			}
			declaration.LogDirectories = flags.listDirectories()
			declaration.OutputDirectory = filepath.Join(declaration.LogDirectories[0], "statements")
			file, err := audit.Declare(declaration)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), file)
			}
			if err == nil && len(settings.CollectorAddresses) > 0 {
				err = shipStatement(command, settings, file)
			}
			return err
		},
	}
	set := command.Flags()
	set.StringVar(&nodeName, "node", "", "node whose log the statement describes, as the audit names it")
	set.StringVar(&clientName, "client", "", "name in the certificate of the client whose log the statement describes")
	set.StringVar(&operatorName, "operator", "", "name in the certificate of the operator whose log the statement describes")
	set.Bool("stopped", false, "the process has ended, and the log directories hold its last record")
	set.BoolVar(&declaration.IsLoss, "lost", false, "all of the log that the log directories lack was lost with a disk")
	set.TimeVar(&declaration.Since, "since", time.Time{}, []string{time.RFC3339Nano},
		"with --node and --lost: earliest time that the loss can concern, such as that of a restored copy, in RFC 3339")
	set.StringVar(&configFile, "config", "", "operator configuration file; overrides --dir")
	for _, alternatives := range [][]string{{"node", "client", "operator"}, {"stopped", "lost"}} {
		command.MarkFlagsOneRequired(alternatives...)
		command.MarkFlagsMutuallyExclusive(alternatives...)
	}
	return command
}

// shipStatement only warns of a collector that is down, because the statement is queued for it.
func shipStatement(command *cobra.Command, operator *config.Client, file string) error {
	if err := logship.QueueStatement(operator, file); err != nil {
		return err
	}
	if err := logship.ShipStatements(command.Context(), operator); err != nil {
		command.PrintErrf("warning: %v; repeat with `sharevault log ship` and the operator's configuration\n", err)
	}
	return nil
}
