package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
)

func newInitCommand() *cobra.Command {
	var options provision.Options
	var isJSON, isCheckOnly bool
	command := &cobra.Command{
		Use:   "init INVENTORY",
		Short: "Write the map, keys and host bundles of a cluster from an inventory",
		Long: "Check the inventory, and write to --dir the cluster map, the certificates and keys, the\n" +
			"configurations, and bundles/HOST with all that one host needs. No host is contacted.\n" +
			"If the inventory has round_trip_ms, key ranges are placed for the lowest read latency.\n\n" +
			"In an existing --dir it adds what is new and refreshes the bundles. It never replaces a key,\n" +
			"and new groups receive no key ranges.",
		Example: "  sharevault init inventory.toml --dir cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Inventory, err = inventory.Load(arguments[0]); err != nil {
				return err
			}
			if isCheckOnly {
				return options.Inventory.CheckSiteNames()
			}
			if err := os.MkdirAll(options.Directory, 0o700); err != nil {
				return err
			}
			return provision.RunLocked(options.Directory, func() error {
				result, err := provision.WriteFiles(options)
				if err != nil {
					return err
				}
				return printReport(command.OutOrStdout(), isJSON, result, formatInitResult(options.Directory, result))
			})
		},
	}
	addDirectoryFlag(command, &options.Directory)
	addAuthorityKeyFlag(command, &options.AuthorityKeyFile)
	command.Flags().BoolVar(&isCheckOnly, "check", false, "only check the inventory")
	command.Flags().BoolVar(&isJSON, "json", false, "print the processes and the changed hosts as JSON")
	return command
}

func addAuthorityKeyFlag(command *cobra.Command, file *string) {
	command.Flags().StringVar(file, "authority-key", "", "private key of the cluster's existing authority (default: keys/ca.key in --dir)")
}

func formatInitResult(directory string, result *provision.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d processes, %d of them new; %d bundles written to %s\n",
		len(result.Processes), len(result.AddedProcesses), len(result.ChangedHosts), filepath.Join(directory, provision.BundleDirectory))
	if comparison := result.Placement; comparison != nil {
		text.WriteString(formatQualities(namedQuality{"by distance", comparison.Target}, namedQuality{"uniform", comparison.Uniform}))
	}
	if result.IsNewCluster {
		text.WriteString(result.SurvivalSummary)
	}
	for _, name := range result.RetiredNames {
		fmt.Fprintf(&text, "%s has left its host's bundle. Install that, and run: sharevault certificate revoke %s --dir %s\n",
			name, quoteShellWord(provision.GetTLSFiles(directory, name).CertificateFile), quoteShellWord(directory))
	}
	if result.IsNewCluster {
		fmt.Fprintf(&text, "Install each bundle on its host, start its units, and run: sharevault bootstrap --dir %s\n", quoteShellWord(directory))
	}
	if len(result.AddedGroups) > 0 {
		fmt.Fprintf(&text, "The groups %v are new. Start their nodes, and run: sharevault rebalance --dir %s\n", result.AddedGroups, quoteShellWord(directory))
	} else if result.HasNewRoundTrips {
		fmt.Fprintf(&text, "The round trips are new. To place key ranges by them, run: sharevault rebalance --dir %s\n", quoteShellWord(directory))
	}
	for _, problem := range result.CertificateProblems {
		fmt.Fprintln(&text, "warning:", problem)
	}
	return text.String() + result.RegionProblems
}
