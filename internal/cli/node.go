package cli

import (
	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/base/heap"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/server/node"
)

func newNodeCommand() *cobra.Command {
	var configFile string
	var logging loggingFlags
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run, drain or replace a storage node",
		Long: "Run one member of a repair group until it receives SIGTERM or its disk fails.\n" +
			"A node with an empty or old data directory catches up before it serves.",
		Example: "  sharevault node --config /etc/sharevault/config/node-0-0-3.toml --log-format json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := logging.prepareServer(command)
			settings, err := config.LoadNode(configFile)
			if err != nil {
				return err
			}
			heap.SetGrowth(heap.NodeGrowthPercent, heap.MinNodeGrowthBytes)
			heap.LimitGrowth(heap.NodeGrowthPercent, heap.MaxNodeGrowthBytes)
			go enrollment.RunRenewals(command.Context(), settings.TLS, settings.CollectorAddresses, logger)
			return node.Run(command.Context(), settings, node.Options{ShouldDrain: true}, logger)
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "node configuration file")
	logging.addFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("config"))
	command.AddCommand(newNodeListCommand(), newNodeDrainCommand(), newNodeWaitCommand(), newNodeReplaceCommand(),
		newNodeJoinCommand(), newNodeSyncCommand(), newNodeForceRecoveryCommand())
	return command
}
