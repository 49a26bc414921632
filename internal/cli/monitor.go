package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/server/monitor"
)

const minMonitorInterval = 100 * time.Millisecond

func newMonitorCommand() *cobra.Command {
	var directory, configFile, listenAddress string
	var interval time.Duration
	var logging loggingFlags
	command := &cobra.Command{
		Use:   "monitor",
		Short: "Serve the status page, and the metrics and health of every node",
		Long: "Poll the nodes and gateways, and serve a read-only status page, Prometheus metrics and health\n" +
			"probes over HTTPS until SIGTERM. Requests need a token of monitoring_token_file.\n" +
			"The monitor keeps no data and can read no secret. Run two for redundancy.",
		Example: "  sharevault monitor\n  sharevault monitor --config /etc/sharevault/monitor.toml --log-format json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := logging.prepareServer(command)
			if interval < minMonitorInterval || interval > monitor.MaxInterval {
				return fmt.Errorf("--interval is %v, expected %v to %v", interval, minMonitorInterval, monitor.MaxInterval)
			}
			settings, err := config.LoadMonitor(cmp.Or(configFile, filepath.Join(directory, provision.MonitorFile)))
			if err != nil {
				return err
			}
			settings.ListenAddress = cmp.Or(listenAddress, settings.ListenAddress)
			go enrollment.RunRenewals(command.Context(), settings.Client.TLS, settings.Client.CollectorAddresses, logger)
			go enrollment.RunHTTPSRenewals(command.Context(), &settings.Client, settings.HTTPSCertificateFile, logger)
			return runMonitor(command, settings, interval, logger)
		},
	}
	addDirectoryFlag(command, &directory)
	command.Flags().StringVar(&configFile, "config", "", "monitor configuration file; overrides --dir")
	command.Flags().StringVar(&listenAddress, "listen", "", "`HOST:PORT` that overrides listen_address")
	command.Flags().DurationVar(&interval, "interval", monitor.DefaultInterval, "time between two polls")
	logging.addFlags(command)
	return command
}

func runMonitor(command *cobra.Command, settings *config.Monitor, interval time.Duration, logger *slog.Logger) error {
	server, err := monitor.Open(settings, logger)
	if err != nil {
		return err
	}
	defer server.Close()
	listener, err := tcp.Listen(settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("%w; select another address with --listen", err)
	}
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	poller.Go(func() { server.Run(ctx, interval) })
	fmt.Fprintf(command.OutOrStdout(), "Open https://%s/ and sign in with any user name. The password is in %s.\n", listener.Addr(), settings.MonitoringTokenFile)
	return gateway.ServeHTTPS(ctx, listener, server.GetHTTPSCertificate, server.NewHandler(), logger)
}
