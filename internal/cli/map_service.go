package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

func newMapServiceCommand() *cobra.Command {
	var configFile string
	var logging loggingFlags
	command := &cobra.Command{
		Use:   "map-service --config FILE",
		Short: "Run one of the servers that keep the cluster map",
		Long: "Run one map server until SIGTERM. Only changes of the cluster map need the service.\n" +
			"A server with an empty disk waits for `sharevault map-service configure`.",
		Example: "  sharevault map-service --config /etc/sharevault/config/map-0.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := logging.prepareServer(command)
			settings, err := config.LoadMapServer(configFile)
			if err != nil {
				return err
			}
			go enrollment.RunRenewals(command.Context(), settings.TLS, settings.CollectorAddresses, logger)
			return runMapServer(command.Context(), settings, logger)
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "map server configuration file")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	command.AddCommand(newMapServiceConfigureCommand(), newMapServiceStatusCommand())
	logging.addFlags(command)
	return command
}

func runMapServer(ctx context.Context, settings *config.MapServer, logger *slog.Logger) error {
	// Raft creates its snapshots with the modes 0755 and 0666.
	syscall.Umask(0o077)
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil {
		return err
	}
	listener, err := tcp.Listen(settings.ListenAddress)
	if err != nil {
		return err
	}
	server, err := mapservice.StartServer(mapservice.ServerOptions{
		Credentials: credentials, DataDirectory: settings.DataDirectory, Listener: listener,
		Address: cmp.Or(settings.AdvertisedAddress, settings.ListenAddress), Logger: logger,
	})
	if err != nil {
		return err
	}
	<-ctx.Done()
	return server.Close()
}

// configureMapService first gives the servers the nodes' revocations, which an emptied server lacks.
func configureMapService(ctx context.Context, flags *clientFlags) (*mapservice.Client, error) {
	service, err := mapservice.OpenClient(flags.getOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	if err := flags.runAsOperator(func(operator *keyadmin.Operator) error { return operator.CopyRevocationsToMapServers(ctx) }); err != nil {
		return nil, err
	}
	if err = service.ConfigureServers(ctx); errors.Is(err, mapservice.ErrNoService) {
		err = fmt.Errorf("%w\nto move the service, keep one of its servers in each step; if every former server is emptied or permanently stopped, "+
			"run `sharevault map-service configure --former-servers-stopped`", err)
	}
	return service, err
}

func newMapServiceConfigureCommand() *cobra.Command {
	var flags clientFlags
	var waiver waiverFlags
	var areFormerServersStopped bool
	command := &cobra.Command{
		Use:   "configure",
		Short: "Make the servers in map_service_addresses the voters of the map service",
		Long: "Add new and wiped servers to the map service, and remove those that map_service_addresses\n" +
			"no longer lists. Every listed server must run, and first receives the nodes' certificate revocations.\n" +
			"If no server has state, a new service needs --former-servers-stopped,\n" +
			"and starts as with `sharevault map recover`.",
		Example: "  sharevault map-service configure --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			service, err := configureMapService(command.Context(), &flags)
			if errors.Is(err, mapservice.ErrNoService) && areFormerServersStopped {
				return waiver.recoverMap(command, &flags, service.FormService)
			} else if err != nil {
				return err
			}
			version, _, err := service.Get(command.Context())
			if err != nil {
				return err
			}
			if version == 0 && areFormerServersStopped { // An interrupted run has formed the service.
				return waiver.recoverMap(command, &flags, nil)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "the map service is configured and holds version %d\n", version)
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&areFormerServersStopped, "former-servers-stopped", false,
		"confirm that every former map server is emptied or permanently stopped, which permits a new service")
	waiver.addFlags(command)
	return command
}

func newMapServiceStatusCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	var healthTimeout time.Duration
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the role and version of each map server",
		Long:    "Show each map server. The exit code is 0 only if all are voters and one is the leader.",
		Example: "  sharevault map-service status --dir cluster --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			service, err := mapservice.OpenClient(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			statuses := service.WaitUntilHealthy(command.Context(), healthTimeout)
			var text strings.Builder
			for _, status := range statuses {
				switch {
				case status.Error != "":
					fmt.Fprintf(&text, "%s: unreachable: %s\n", status.Address, status.Error)
				case status.IsLeader:
					fmt.Fprintf(&text, "%s: leader, version %d\n", status.Address, status.Version)
				case status.IsVoter():
					fmt.Fprintf(&text, "%s: follower, version %d\n", status.Address, status.Version)
				default:
					fmt.Fprintf(&text, "%s: not a voter; run `sharevault map-service configure`\n", status.Address)
				}
			}
			if err := printReport(command.OutOrStdout(), isJSON, statuses, text.String()); err != nil || mapservice.AreServersHealthy(statuses) {
				return err
			}
			return errors.New("the map service is not healthy: expected every server as a voter, and one as the leader")
		},
	}
	flags.addFlags(command)
	addJSONFlag(command, &isJSON)
	command.Flags().DurationVar(&healthTimeout, "wait-healthy", 0, "maximum time to wait until all servers are voters and one is the leader")
	return command
}
