package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"sharevault/internal/config"
	"sharevault/internal/heap"
	"sharevault/internal/node"
)

func newNodeCommand() *cobra.Command {
	var configFile string
	var isVerbose bool
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one storage node",
		Long: "Run one member of a repair group until it receives SIGTERM or its disk fails.\n" +
			"A node with an empty or old data directory catches up before it serves.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.LoadNode(configFile)
			if err != nil {
				return err
			}
			heap.SetGrowth(heap.NodeGrowthPercent, heap.MinNodeGrowthBytes)
			options := &slog.HandlerOptions{}
			if isVerbose {
				options.Level = slog.LevelDebug
			}
			return node.Run(command.Context(), settings, slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)))
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "node configuration file")
	command.Flags().BoolVar(&isVerbose, "verbose", false, "also log failures that are retried")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
