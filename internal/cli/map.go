package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"sharevault/client"
	"sharevault/internal/config"
	"sharevault/internal/coordinator"
	"sharevault/internal/inventory"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
	"sharevault/internal/rebalance"
)

func newMapCommand() *cobra.Command {
	return newCommandGroup("map", "Show or change the cluster map",
		newMapShowCommand(), newMapSetAddressCommand())
}

func newMapShowCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "show",
		Short: "Print the latest cluster map that the nodes have",
		Long: "Print the latest cluster map that the nodes have. It needs no map service. The output of --json is a map file.\n" +
			"Exit code 4 means that fewer than half of the sites answered, or that their maps disagree.",
		Example: "  sharevault map show\n  sharevault map show --json > latest.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterMap, err := fetchMap(command.Context(), &flags)
			if err != nil {
				return err
			}
			return printReport(command.OutOrStdout(), isJSON, clusterMap, formatMap(clusterMap))
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the whole map as JSON")
	return command
}

// fetchMap returns the latest map that the nodes have.
func fetchMap(ctx context.Context, flags *clientFlags) (*placement.Map, error) {
	settings, err := config.LoadClient(flags.getOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	exchanger, err := coordinator.OpenExchanger(settings)
	if err != nil {
		return nil, err
	}
	defer exchanger.Pool.Close()
	if err := exchanger.AdoptLatestMap(ctx); err != nil {
		return nil, fmt.Errorf("%w: the latest cluster map is unknown: %w", client.ErrUnavailable, err)
	}
	return exchanger.Map.Get(), nil
}

func formatMap(clusterMap *placement.Map) string {
	var text strings.Builder
	fmt.Fprintln(&text, "GROUP\tSITE\tSTATE\tRANGES\tMEMBER 0")
	for index, count := range clusterMap.CountRanges() {
		group := &clusterMap.Groups[index]
		fmt.Fprintf(&text, "%d\t%s\t%s\t%d\t%s\n", index, clusterMap.Sites[group.Site].Name, cmp.Or(group.State, "active"), count, group.Addresses[0])
	}
	fmt.Fprintf(&text, "version %d, %d unfinished moves\n", clusterMap.Version, len(clusterMap.Moves))
	return formatTable(text.String())
}

// publishMap publishes the next version of the map, with the changes of edit.
func publishMap(command *cobra.Command, flags *clientFlags, edit func(*placement.Map) error) (version uint64, err error) {
	err = runMapSession(command, flags, func(session *rebalance.Session) error {
		next := session.GetMap().CreateSuccessor()
		err := edit(next)
		if err == nil {
			err = session.Publish(command.Context(), next)
		}
		version = session.GetMap().Version
		return err
	})
	return version, err
}

func newMapSetAddressCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "set-address NODE HOST:PORT",
		Short: "Change the address of one node",
		Long: "Publish a cluster map in which NODE has a new address. NODE is GROUP/MEMBER, a node's name or its address.\n" +
			"Then change the address in the inventory, run `sharevault init`, and start the node there\n" +
			"with its disk. For a new machine, use `sharevault node replace --inventory`.",
		Example: "  sharevault map set-address 3/7 10.3.7.2:18201",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := inventory.Address(arguments[1]).Validate(); err != nil {
				return err
			}
			version, err := publishMap(command, &flags, func(next *placement.Map) error {
				nodes, err := provision.FindNodes(next, arguments[0])
				if err != nil {
					return err
				}
				if len(nodes) != 1 {
					return fmt.Errorf("%q names the nodes %v, expected one", arguments[0], nodes)
				}
				return next.SetAddress(nodes[0], arguments[1])
			})
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "published cluster map version %d\n", version)
			}
			return err
		},
	}
	flags.addFlags(command)
	return command
}

// signChangedMap publishes the map again, unless it is the first, which has no signature. A
// process with an earlier map takes only one whose signer it trusts.
func signChangedMap(command *cobra.Command, flags *clientFlags, clusterMap *placement.Map) error {
	if clusterMap.Version == 0 {
		return nil
	}
	_, err := publishMap(command, flags, func(*placement.Map) error { return nil })
	return err
}
