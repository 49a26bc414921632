package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/testbed/campaign"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

func newDevAgeCommand(directory *string) *cobra.Command {
	var options campaign.AgeingOptions
	var isJSON bool
	command := &cobra.Command{
		Use:   "age",
		Short: "Put months of deaths and reboots on the cluster, and check that nothing wears out",
		Long: "Kill, wipe, replace and reboot the nodes of the running local cluster on a fixed schedule, while clients\n" +
			"read all of --keys new secrets and rewrite a tenth. Then destroy a rack in each site, and check its repair,\n" +
			"every history, the audit, and the growth of disk and memory. The cluster stays up, aged and healthy.\n" +
			"Each replacement is a join, while the authority's key is moved to keys/ca.key.offline.",
		Example: "  sharevault dev age\n  sharevault dev age --deaths 10 --reboots 0 --closed-loop --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			completeLoadOptions(command, *directory, &options.LoadOptions)
			report, err := runAgeing(command.Context(), *directory, options)
			if err != nil {
				return err
			}
			return errors.Join(printReport(command.OutOrStdout(), isJSON, report, report.FormatText()), report.GetFailure())
		},
	}
	options.Rate, options.KeyCount, options.MinSuccessRatio = 200, 2000, 0.999
	addLoadFlags(command, &options.LoadOptions)
	set := command.Flags()
	set.IntVar(&options.DeathCount, "deaths", 60, "number of deaths in each group")
	set.DurationVar(&options.DeathInterval, "interval", 15*time.Second, "mean time between two deaths in one group")
	set.IntVar(&options.RebootCount, "reboots", 2, "number of rolling reboots")
	set.BoolVar(&options.IsClosedLoop, "closed-loop", false,
		"delay each death, replacement and reboot until its group is whole; for a large or slow cluster")
	set.BoolVar(&isJSON, "json", false, "print the report, with every sample, as JSON")
	return command
}

func runAgeing(
	ctx context.Context, directory string, options campaign.AgeingOptions,
) (_ *campaign.AgeingReport, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	cluster, err := openLoadedCluster(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer cluster.closeClients()
	restoreAuthorityKey, err := prepareJoins(cluster.Cluster, directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, restoreAuthorityKey()) }()
	options.CheckHealth = cluster.checkFullHealth
	options.Logger.Info("starting to age the cluster", "seed", options.Seed)
	return campaign.RunAgeing(ctx, ageingCluster{cluster, directory}, cluster.clusterMap, cluster.stores, options)
}

// prepareJoins issues the provisioners, and then moves the authority's key to a name that no command reads.
func prepareJoins(cluster *devcluster.Cluster, directory string) (restoreAuthorityKey func() error, err error) {
	// The run has the deaths of months, in addition to those of earlier runs.
	const dailyLimit = 1_000_000
	keyFile := devcluster.GetAuthorityKeyFile(directory)
	offlineFile := keyFile + ".offline"
	restoreAuthorityKey = func() error { return os.Rename(offlineFile, keyFile) }
	if _, err := os.Stat(keyFile); errors.Is(err, os.ErrNotExist) {
		_ = restoreAuthorityKey() // An earlier run may have been killed. Otherwise the next step reports the key.
	}
	if err := cluster.PrepareJoins(dailyLimit); err != nil {
		return nil, err
	}
	return restoreAuthorityKey, os.Rename(keyFile, offlineFile)
}

// ageingCluster implements campaign.AgeingCluster.
type ageingCluster struct {
	*loadedCluster
	directory string
}

// Kill always wipes, and leaves it to the audit to notice the loss.
func (c ageingCluster) Kill(target devcluster.Target, _ bool) error { return c.DestroyNodes(target) }

// Replace needs neither an operator nor the authority's key.
func (c ageingCluster) Replace(target devcluster.Target) error { return c.JoinNodes(target) }

func (c ageingCluster) CollectStatus(ctx context.Context) (*status.Report, error) {
	return c.collector.CollectWithAudit(ctx)
}

// RunAudit runs the command that a user would.
func (c ageingCluster) RunAudit(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, executable, "audit", "--dir", c.directory).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}
