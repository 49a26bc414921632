package cli

import (
	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/server/collector"
)

func newCollectorCommand() *cobra.Command {
	var configFile string
	var logging loggingFlags
	command := &cobra.Command{
		Use:   "collector --config FILE",
		Short: "Receive the message logs of a cluster and audit them continuously",
		Long: "Run one collector until SIGTERM. It stores the logs that nodes and clients ship, audits them,\n" +
			"and deletes what it has verified. Reads and writes do not wait for it.",
		Example: "  sharevault collector --config /etc/sharevault/config/collector-0.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := logging.prepareServer(command)
			settings, err := config.LoadCollector(configFile)
			if err != nil {
				return err
			}
			go enrollment.RunRenewals(command.Context(), settings.Client.TLS, settings.Client.CollectorAddresses, logger)
			return collector.Run(command.Context(), settings, logger)
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "collector configuration file")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	logging.addFlags(command)
	return command
}
