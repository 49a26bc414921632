package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

func newMapCommand() *cobra.Command {
	return newCommandGroup("map", "Show or change the cluster map",
		newMapShowCommand(), newMapSetAddressCommand(), newMapSetSiteCommand(), newMapSetSurvivalGoalCommand(),
		newMapRecoverCommand())
}

func newMapShowCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "show",
		Short: "Print the latest cluster map",
		Long: "Print the latest cluster map. The output of --json is a map file. It also asks the map service, and warns if that is unavailable.\n" +
			"If that is empty or unavailable and a node is silent, standard error says that a later map may exist, and the exit code is 4\n" +
			"if clients may be using one. With fewer than half of the sites, or with maps that disagree, it prints none and exits with 4.",
		Example: "  sharevault map show\n  sharevault map show --json > latest.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			latest, err := fetchMap(command.Context(), &flags)
			if err != nil {
				return err
			}
			warning := cmp.Or(latest.Uncertainty, latest.ForkCheckError, latest.DistributionError)
			if err := printReport(command.OutOrStdout(), isJSON, latest.Map, formatMap(latest.Map)); err != nil || warning == nil {
				return err
			}
			if latest.MayBeSuperseded {
				return newUnknownMapError(latest.Uncertainty)
			}
			_, err = fmt.Fprintf(command.ErrOrStderr(), "warning: %v\n", warning)
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the whole map as JSON")
	return command
}

func fetchMap(ctx context.Context, flags *clientFlags) (mapsync.LatestMap, error) {
	settings, err := config.LoadClient(flags.getOperatorConfigFile())
	if err != nil {
		return mapsync.LatestMap{}, err
	}
	exchanger, err := coordinator.OpenExchanger(settings)
	if err != nil {
		return mapsync.LatestMap{}, err
	}
	defer exchanger.Pool.Close()
	latest, err := exchanger.FindLatestMap(ctx, mapservice.NewClient(exchanger.Credentials, settings.MapServiceAddresses).Get)
	if err != nil {
		return latest, newUnknownMapError(err)
	}
	return latest, nil
}

func newUnknownMapError(cause error) error {
	return fmt.Errorf("%w: the latest cluster map is unknown: %w", client.ErrUnavailable, cause)
}

func formatMap(clusterMap *placement.Map) string {
	var text strings.Builder
	fmt.Fprintln(&text, "GROUP\tSITE\tREGION\tSTATE\tRANGES\tMEMBER 0")
	for index, count := range clusterMap.CountRanges() {
		group := &clusterMap.Groups[index]
		site := clusterMap.Sites[group.Site]
		fmt.Fprintf(&text, "%d\t%s\t%s\t%s\t%d\t%s\n",
			index, site.Name, site.Region, cmp.Or(group.State, "active"), count, group.Addresses[0])
	}
	fmt.Fprintf(&text, "version %d, %d unfinished moves\n", clusterMap.Version, len(clusterMap.Moves))
	return formatTable(text.String())
}

// publishMap publishes the next version of the map, with the changes of edit.
func publishMap(command *cobra.Command, flags *clientFlags, publishesWithoutNodes bool, edit func(*placement.Map) error) (version uint64, err error) {
	openSession := rebalance.OpenSession
	if publishesWithoutNodes {
		openSession = rebalance.OpenSessionWithoutNodes
	}
	err = runOpenedMapSession(command, flags, openSession, func(session *rebalance.Session) error {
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
	var publishesWithoutNodes bool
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
			version, err := publishMap(command, &flags, publishesWithoutNodes, func(next *placement.Map) error {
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
	command.Flags().BoolVar(&publishesWithoutNodes, "without-nodes", false,
		"publish although too few nodes answer; the loss of the map service before they have the change can lose it")
	return command
}

// signChangedMap publishes the map again, unless it is the first, which has no signature. A
// process with an earlier map takes only one whose signer it trusts.
func signChangedMap(command *cobra.Command, flags *clientFlags, operator *keyadmin.Operator) error {
	if isChanged, err := operator.HasChangedMap(command.Context()); err != nil || !isChanged {
		return err
	}
	_, err := publishMap(command, flags, false, func(*placement.Map) error { return nil })
	return err
}
