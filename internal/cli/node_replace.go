package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

func newNodeReplaceCommand() *cobra.Command {
	var flags clientFlags
	var replacement maintenance.Replacement
	var inventoryFile string
	var timeout, tokenLifetime time.Duration
	var isJSON bool
	command := &cobra.Command{
		Use:   "replace NODE --id ID",
		Short: "Revoke a node's machine, and write the keys and bundle of its replacement, or print a join token",
		Long: "Revoke the old machine, issue the node's next incarnation with new keys, and update the\n" +
			"bundle of its host. A running old machine exits. One that does not answer needs --powered-off.\n" +
			"With a provisioner's --config, print a single-use token for \"node join\" instead. That needs no\n" +
			"authority's key, but --powered-off, and 7 members of the group that serve without the node.\n" +
			"Repeating the command with the same --id completes the same replacement.\n\n" + nodeSelectorHelp,
		Example: "  sharevault node replace node-2-0-7 --id ticket-4711 --powered-off --dir cluster\n" +
			"  sharevault node replace node-2-0-7 --id ticket-4711 --powered-off --config east-1.toml >token",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, selectors []string) (err error) {
			replacement.Files.Directory = flags.directory
			if inventoryFile != "" {
				if replacement.Files.Inventory, err = inventory.Load(inventoryFile); err != nil {
					return err
				}
			}
			return runWithNodes(&flags, selectors, func(selection nodeSelection) error {
				if selection.collector.GetCredentials().GetPeer().Role == identity.RoleProvisioner {
					return selection.printJoinTokens(command, &replacement, tokenLifetime, isJSON)
				}
				if command.Flags().Changed("ttl") {
					return errors.New("--ttl applies to a join token, which needs the --config of a provisioner")
				}
				results, err := selection.replaceNodes(command.Context(), selectors[0], replacement)
				if err != nil {
					return err
				}
				text := ""
				for _, result := range results {
					text += fmt.Sprintf("%s (%s) has incarnation %d at %s; install %s on an empty disk\n", result.Name, result.Node, result.Incarnation, result.Address, result.Bundle)
				}
				if err := printReport(command.OutOrStdout(), isJSON, results, text); err != nil || timeout == 0 {
					return err
				}
				if err := selection.waitForReplacements(command.Context(), timeout, results); err != nil {
					return err
				}
				selection.pruneExpiredKeys(command, flags.directory)
				return nil
			})
		},
	}
	flags.addFlags(command)
	addAuthorityKeyFlag(command, &replacement.Files.AuthorityKeyFile)
	set := command.Flags()
	set.StringVar(&replacement.ChangeID, "id", "", "name of this replacement, such as a ticket number")
	set.StringVar(&inventoryFile, "inventory", "", "take the node's address from this inventory, and publish it if it is new")
	set.BoolVar(&replacement.IsPoweredOff, "powered-off", false, "state that the old machine is off or disconnected; if two are not, reads can be stale")
	set.BoolVar(&replacement.IsMajorityWaived, "without-majority", false, "proceed while most nodes are down; states that no other copy of the cluster directory has replaced the node")
	set.BoolVar(&replacement.AcceptsDataLoss, "accept-data-loss", false,
		"replace a disk that a group recovery may need, although secrets can then return to older versions")
	set.StringArrayVar(&replacement.LogDirectories, "logs", nil,
		"with --powered-off, a directory with surviving message logs, which audits then require; repeatable (default without collectors: --dir)")
	set.DurationVar(&timeout, "wait-healthy", 0, "then wait up to this long until the replacement serves and its group is whole")
	set.DurationVar(&tokenLifetime, "ttl", enrollment.DefaultTokenLifetime,
		"time until a join token expires; at most 24h")
	addJSONFlag(command, &isJSON)
	cobra.CheckErr(command.MarkFlagRequired("id"))
	return command
}

func (s nodeSelection) replaceNodes(ctx context.Context, selector string, replacement maintenance.Replacement) (results []*maintenance.Result, err error) {
	replacement.Operator, replacement.Selection = s.operator, maintenance.Selection{Selector: selector, Nodes: s.nodes}
	if err := replacement.Selection.CheckRepeatable(s.collector.GetMap(), replacement.Files.Inventory); err != nil {
		return nil, err
	}
	err = provision.RunLocked(replacement.Files.Directory, func() error {
		// A join that this misses makes the reservation fail.
		if _, err := maintenance.SyncJoinedNodes(ctx, s.collector, replacement.Files.Directory); err != nil {
			return err
		}
		for _, replacement.Node = range s.nodes {
			result, err := maintenance.ReplaceNode(ctx, s.collector, replacement)
			if err != nil {
				return err
			}
			results = append(results, result)
		}
		return nil
	})
	return results, err
}

// waitForReplacements takes one result for each of s.nodes.
func (s nodeSelection) waitForReplacements(ctx context.Context, timeout time.Duration, results []*maintenance.Result) error {
	obstacles, err := s.waitUntilPassing(ctx, timeout, func(_ *placement.Map, report *status.Report, nodes []placement.NodeID) (err error) {
		for index, result := range results {
			err = errors.Join(err, maintenance.CheckServing(report, nodes[index:index+1], maintenance.Expectation{Incarnation: result.Incarnation}))
		}
		return err
	})
	return errors.Join(err, obstacles)
}
