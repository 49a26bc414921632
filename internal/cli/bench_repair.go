package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/repairbench"
)

// firstRepairBenchPort is the port of member 0 by default.
const firstRepairBenchPort = 18300

func newRepairBenchCommand() *cobra.Command {
	var options repairbench.Options
	var members, allMembers, scenarios, allScenarios, defaultAddresses []string
	var isJSON, isVerbose bool
	for member := range placement.GroupSize {
		allMembers = append(allMembers, strconv.Itoa(member))
		defaultAddresses = append(defaultAddresses, fmt.Sprintf("127.0.0.1:%d", firstRepairBenchPort+member))
	}
	for _, scenario := range repairbench.AllScenarios {
		allScenarios = append(allScenarios, string(scenario))
	}
	command := &cobra.Command{
		Use:   "bench-repair --dir DIRECTORY",
		Short: "Measure the repair of one full-size group",
		Long: "Seed one repair group with synthetic secrets, start its nodes, and stop member 0 under load: quiet has no\n" +
			"fault, restart keeps its disk, replace gives it an empty one, kill leaves it down, death silences it,\n" +
			"and refill replaces it after spares have taken its items.\n" +
			"For several machines, run the command on each with its --members and a copy of one --authority-dir.\n" +
			"The machine of member 0 reports, or with --load-host the one with --members ''.\n" +
			"The others serve until SIGTERM.",
		Example: "  sharevault bench-repair --dir /var/tmp/group --secrets 200000\n" +
			"  sharevault bench-repair --dir /var/tmp/seeded --members 3 --scenarios '' --keep",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for _, name := range members {
				member := slices.Index(allMembers, name)
				if member < 0 {
					return fmt.Errorf("--members has %s, expected 0 to %d", name, placement.GroupSize-1)
				}
				options.Members = options.Members.Add(placement.MemberIndex(member))
			}
			for _, name := range scenarios {
				options.Scenarios = append(options.Scenarios, repairbench.Scenario(name))
			}
			if options.Executable == "" {
				if options.Executable, err = os.Executable(); err != nil {
					return err
				}
			}
			logOptions := new(slog.HandlerOptions)
			if isVerbose {
				logOptions.Level = slog.LevelDebug
			}
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), logOptions))
			results, err := repairbench.Run(command.Context(), options)
			if len(results) == 0 {
				return err
			}
			return errors.Join(err, printReport(command.OutOrStdout(), isJSON, results, repairbench.FormatText(results)))
		},
	}
	set := command.Flags()
	set.StringVar(&options.Directory, "dir", "", "new directory for the nodes' files")
	set.BoolVar(&options.KeepsFiles, "keep", false, "keep --dir at the end")
	set.StringVar(&options.CacheDirectory, "cache-dir", "", "directory that keeps the seeded stores for later runs, on the file system of --dir")
	set.StringVar(&options.AuthorityDirectory, "authority-dir", "", "directory of the certificate authority, created if absent (default: --cache-dir or --dir)")
	set.StringVar(&options.Executable, "node-binary", "", "sharevault binary of the nodes (default: this one)")
	set.StringSliceVar(&options.Addresses, "addresses", defaultAddresses, "host:port of each of the 10 members")
	set.StringSliceVar(&members, "members", allMembers, "members on this machine")
	set.StringVar(&options.LoadHost, "load-host", "", "host without members that sends the load and reports")
	set.IntVar(&options.RepeatCount, "repeat", 1, "number of passes through --scenarios")
	set.IntVar(&options.ProcessorCount, "processors", 0, "GOMAXPROCS of each node (default: all)")
	set.IntVar(&options.SecretCount, "secrets", repairbench.FullSecretCount, "number of secrets in the group")
	set.IntVar(&options.VersionCount, "versions", 1, "number of stored versions of each secret")
	set.Int64Var(&options.BytesPerSecond, "budget", 0, "repair budget of the group in bytes per second (default: the nodes' default)")
	set.StringSliceVar(&scenarios, "scenarios", allScenarios, "scenarios in order; with none, the command only seeds")
	set.Float64Var(&options.ReadRate, "read-rate", 667, "reads per second")
	set.Float64Var(&options.WriteRate, "write-rate", 267, "writes per second")
	set.DurationVar(&options.QuietDuration, "quiet-duration", 10*time.Second, "time of load before each fault")
	set.DurationVar(&options.Timeout, "timeout", 10*time.Minute, "longest wait for a healthy group")
	set.BoolVar(&isVerbose, "verbose", false, "log the progress")
	set.BoolVar(&isJSON, "json", false, "print the results as JSON")
	acceptEmptyValue(command, "members", "scenarios")
	return command
}
