package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func newNodeListCommand() *cobra.Command {
	var flags operatorFlags
	var minAbsence time.Duration
	command := &cobra.Command{
		Use:   "list [--unreachable-for DURATION]",
		Short: "List the nodes, and for how long each has been unreachable",
		Long: "List all nodes, or for a provisioner those of its site. A duration appears only if 7 members of its\n" +
			"group serve without it, so the outage of a site or region makes no node due for a replacement.",
		Example: "  sharevault node list --unreachable-for 10m --json --config east-1.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if minAbsence < 0 {
				return fmt.Errorf("--unreachable-for is %v, expected at least 0s", minAbsence)
			}
			return runWithNodes(&flags.clientFlags, nil, func(selection nodeSelection) (err error) {
				if peer := selection.collector.GetCredentials().GetPeer(); peer.Role == identity.RoleClient {
					return fmt.Errorf("%w: the certificate names %v, expected an operator, monitor or provisioner",
						client.ErrPermissionDenied, peer)
				}
				nodes := maintenance.ListNodes(
					command.Context(),
					selection.collector.GetPool(),
					selection.collector.GetMap(),
				)
				if !slices.ContainsFunc(nodes, func(node maintenance.ListedNode) bool { return node.IsReachable }) {
					err = fmt.Errorf(
						"%w: none of the %d nodes answers this certificate",
						client.ErrUnavailable,
						len(nodes),
					)
				}
				if command.Flags().Changed("unreachable-for") {
					nodes = selectAbsentNodes(command, nodes, minAbsence)
				}
				return errors.Join(err, printReport(command.OutOrStdout(), flags.isJSON, nodes, formatNodeList(nodes)))
			})
		},
	}
	flags.addFlags(command)
	command.Flags().DurationVar(&minAbsence, "unreachable-for", 0,
		"list only the nodes without which their groups have served for at least this long")
	return command
}

// selectAbsentNodes warns of the unreachable nodes whose durations are unknown.
func selectAbsentNodes(
	command *cobra.Command, nodes []maintenance.ListedNode, minAbsence time.Duration,
) []maintenance.ListedNode {
	selected, unconfirmedCount := []maintenance.ListedNode{}, 0
	for _, node := range nodes {
		if node.Obstacle != "" {
			unconfirmedCount++
		} else if node.UnreachableSeconds != nil && time.Duration(*node.UnreachableSeconds)*time.Second >= minAbsence {
			selected = append(selected, node)
		}
	}
	if unconfirmedCount > 0 {
		command.PrintErrf("warning: %d unreachable nodes are omitted, because fewer than 7 members of their groups "+
			"confirm it; see `sharevault status`\n", unconfirmedCount)
	}
	return selected
}

func formatNodeList(nodes []maintenance.ListedNode) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tNAME\tSITE\tADDRESS\tINCARNATION\tSTATE")
	for _, node := range nodes {
		incarnation, state := "unknown", "unreachable for an unknown time"
		if node.Incarnation > 0 {
			incarnation = fmt.Sprint(node.Incarnation)
		}
		if node.IsReachable {
			state = "reachable"
		} else if node.UnreachableSeconds != nil {
			state = fmt.Sprint("unreachable for ", time.Duration(*node.UnreachableSeconds)*time.Second)
		}
		fmt.Fprintf(
			table,
			"%s\t%s\t%s\t%s\t%s\t%s\n",
			node.Node,
			node.Name,
			node.Site,
			node.Address,
			incarnation,
			state,
		)
	}
	_ = table.Flush() // A strings.Builder returns no error.
	return text.String()
}
