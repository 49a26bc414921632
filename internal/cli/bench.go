package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/heap"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/testbed/bench"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
)

const repairPollInterval = 250 * time.Millisecond

type benchFlags struct {
	endpointFlags
	options             bench.Options
	fault               bench.Fault
	killTarget          string
	slowdown            bench.Slowdown
	slowTargets         []string
	wipe, isRangeOrder  bool
	isJSON, hasTimeline bool
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure latency and throughput, verifying every answer",
		Long: "Preload the secrets that are missing, then apply load. The defaults are the reference workload:\n" +
			"5 reads to 1 write, Zipf 0.99, 256 B to 4 KB, clients in all sites.\n" +
			"It stops if a path that it would write holds another secret.\n" +
			"The exit code is 1 after a wrong answer, an unreadable secret or an unfinished repair.",
		Example: "  sharevault bench --secrets 10000 --rate 2000 --duration 30s\n" +
			"  sharevault bench --rate 2000 --kill rack:0/3 --wipe --kill-after 5s\n" +
			"  sharevault bench --rate 2000 --duration 20s --slow node:0/0/3,cpu=25,iops=50\n" +
			"  sharevault bench --read-all\n" +
			"  sharevault bench --config client.toml --secrets 40000000 --shard 3/12 --duration 0",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runBenchmark(command) },
	}
	flags.addFlags(command)
	set, options := command.Flags(), &flags.options
	set.IntVar(&options.SecretCount, "secrets", 0, fmt.Sprintf("number of secrets (default: all preloaded, or %d)", bench.DefaultSecretCount))
	set.StringVar(&options.Prefix, "prefix", "bench", "parent path of the secrets")
	set.Float64Var(&options.Rate, "rate", 0, "open-loop requests per second; 0 selects a closed loop")
	set.IntVar(&options.RetryCount, "retries", 0, "with --rate, retries of a failed request, each after 100 to 500 ms")
	set.IntVar(&options.Concurrency, "concurrency", 64, "workers of a closed loop, the preload and --read-all")
	set.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the measurement; 0 only preloads")
	set.DurationVar(&options.Warmup, "warmup", time.Second, "unmeasured load before the measurement")
	set.DurationVar(&options.Timeout, "timeout", client.DefaultTimeout, "request timeout, and the latency of a failed request")
	set.IntVar(&options.ReadWeight, "reads", 5, "weight of reads in the mix")
	set.IntVar(&options.WriteWeight, "writes", 1, "weight of writes in the mix")
	set.Float64Var(&options.ZipfExponent, "zipf", 0.99, "exponent of the key distribution; 0 is uniform")
	set.IntVar(&options.Sizes.Min, "min-size", workload.ReferenceSizes.Min, "smallest value in bytes")
	set.IntVar(&options.Sizes.Max, "max-size", workload.ReferenceSizes.Max, "largest value in bytes")
	set.Uint64Var(&options.Seed, "seed", 0, "seed of the request sequence (default: random)")
	set.BoolVar(&options.ReadAll, "read-all", false, "read and verify every secret once, and write nothing")
	set.StringVar(&options.VersionsFile, "versions-file", "", "file that carries the known versions between runs, to detect lost writes")
	set.TextVar(&options.Shard, "shard", bench.Shard{}, "INDEX/COUNT of this generator; needs --secrets, and preloads only with --duration 0")
	set.BoolVar(&flags.isRangeOrder, "range-order", false, "preload and read all by key range, which batches the messages of a large cluster; needs --map")
	set.TimeVar(&options.StartAt, "start-at", time.Time{}, []string{time.RFC3339Nano}, "start of the measurement, in RFC 3339 (default: after the warmup)")
	set.StringVar(&options.SampleFile, "samples", "", "new file that receives every request, for the merge command")
	set.StringVar(&flags.killTarget, "kill", "", "kill region:NAME, site:S, rack:S/R or node:S/G/M under load, and time the repair")
	set.BoolVar(&flags.wipe, "wipe", false, "with --kill, also destroy the disks")
	set.DurationVar(&flags.fault.After, "kill-after", 5*time.Second, "time of --kill in the measurement")
	set.DurationVar(&flags.fault.RepairTimeout, "repair-timeout", 5*time.Minute, "longest wait for the repair after --kill")
	set.StringArrayVar(&flags.slowTargets, "slow", nil, "`TARGET,LIMIT=VALUE,...` with the limits of dev slow, until the end of the load; repeatable")
	set.DurationVar(&flags.slowdown.After, "slow-after", 5*time.Second, "time of --slow in the measurement")
	set.BoolVar(&flags.hasTimeline, "timeline", false, "print one row per second")
	set.BoolVar(&flags.isJSON, "json", false, "print the report, with the timeline, as JSON")
	command.MarkFlagsMutuallyExclusive("kill", "address")
	command.MarkFlagsMutuallyExclusive("kill", "config")
	command.MarkFlagsMutuallyExclusive("slow", "address")
	command.MarkFlagsMutuallyExclusive("slow", "config")
	command.AddCommand(newBenchMergeCommand(), newBenchWatchCommand())
	return command
}

func (f *benchFlags) runBenchmark(command *cobra.Command) error {
	f.options.Seed = getSeed(command, f.options.Seed)
	heap.SetGrowth(clientHeapGrowthPercent, minClientHeapGrowthBytes)
	if _, err := unix.IoctlGetWinsize(int(os.Stderr.Fd()), unix.TIOCGWINSZ); err == nil {
		f.options.ProgressOutput = os.Stderr
	} else if f.options.Shard.Count > 0 {
		f.options.LogOutput = command.ErrOrStderr()
	}
	if f.killTarget != "" {
		collector, err := f.configureFault()
		if err != nil {
			return err
		}
		defer collector.Close()
	} else if f.wipe {
		return errors.New("--wipe needs --kill")
	}
	if len(f.slowTargets) > 0 {
		if err := f.configureSlowdown(); err != nil {
			return err
		}
	}
	if err := f.options.Validate(); err != nil {
		return err
	}
	if f.isRangeOrder {
		var err error
		if f.options.RangeOrderMap, err = f.loadMap("--range-order"); err != nil {
			return err
		}
	}
	endpoints, err := f.openEndpoints(command.Context())
	defer closeEndpoints(endpoints)
	if err != nil {
		return err
	}
	report, err := bench.Run(command.Context(), endpoints, f.options)
	if err != nil {
		return err
	}
	return errors.Join(printReport(command.OutOrStdout(), f.isJSON, report, report.FormatText(f.hasTimeline)), report.GetFailure())
}

// configureFault sets f.options.Fault, which uses the returned collector.
func (f *benchFlags) configureFault() (*status.Collector, error) {
	target, err := devcluster.ParseTarget(f.killTarget)
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Open(f.directory)
	if err != nil {
		return nil, err
	}
	if f.fault.Groups, err = cluster.ListTargetGroups(target); err != nil {
		return nil, err
	}
	collector, err := openCollector(cluster.GetOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	f.fault.Description, f.fault.PollInterval = "kill of "+target.String(), repairPollInterval
	f.fault.Inject = func() error { return cluster.Kill(target, f.wipe) }
	f.fault.GetRepairState = func(ctx context.Context) (bench.RepairState, error) {
		report, err := collector.Collect(ctx)
		if err != nil {
			return bench.RepairState{}, err
		}
		return getRepairState(report), nil
	}
	f.options.Fault = &f.fault
	return collector, nil
}

// getSeed returns seed if --seed is set, and otherwise a random one that is short
// enough to be exact as a JSON number.
func getSeed(command *cobra.Command, seed uint64) uint64 {
	if command.Flags().Changed("seed") {
		return seed
	}
	return uint64(rand.Uint32())
}
