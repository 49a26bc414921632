package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"sharevault/internal/bench"
	"sharevault/internal/placement"
	"sharevault/internal/status"
	"sharevault/internal/timing"
)

// minWatchInterval bounds the polls that wait for an unreachable node at one time.
const minWatchInterval = 100 * time.Millisecond

func newBenchMergeCommand() *cobra.Command {
	var options bench.MergeOptions
	var windows []string
	var faultGroups []uint
	var observationFile string
	var isJSON, hasTimeline bool
	command := &cobra.Command{
		Use:   "merge SAMPLE_FILE...",
		Short: "Combine the samples of several load generators, and check them against each other",
		Long: "Report exact percentiles over the files of bench --samples, and check every answer against those\n" +
			"of all generators. The exit code is 1 after a wrong answer, an unreadable secret or an unfinished repair.",
		Example: "  sharevault bench merge run-*.samples --observations status.jsonl --window peak=30s:90s",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, files []string) (err error) {
			if options.SampleFiles = files; options.ClockMargin < 0 {
				return fmt.Errorf("--clock-margin is %v, expected 0 or more", options.ClockMargin)
			}
			if options.Intervals, err = parseIntervals(windows); err != nil {
				return err
			}
			if options.FaultOffset < 0 || observationFile == "" && (options.FaultOffset > 0 || len(faultGroups) > 0) {
				return errors.New("--fault-at and --fault-groups need --observations, and --fault-at must not be negative")
			}
			for _, group := range faultGroups {
				if group >= placement.MaxGroupCount {
					return fmt.Errorf("--fault-groups has %d, expected less than %d", group, placement.MaxGroupCount)
				}
				options.FaultGroups = append(options.FaultGroups, placement.GroupID(group))
			}
			if observationFile != "" {
				content, err := os.ReadFile(observationFile)
				if err != nil {
					return err
				}
				if options.Observations, err = bench.ReadObservations(bytes.NewReader(content)); err != nil {
					return fmt.Errorf("%s: %w", observationFile, err)
				}
			}
			report, err := bench.Merge(options)
			if err != nil {
				return err
			}
			return errors.Join(printReport(command.OutOrStdout(), isJSON, report, report.FormatText(hasTimeline)), report.GetFailure())
		},
	}
	set := command.Flags()
	set.DurationVar(&options.ClockMargin, "clock-margin", 100*time.Millisecond, "bound on the difference between the clocks of two generators")
	set.StringArrayVar(&windows, "window", nil, "also report NAME=START:END, in durations from the start of the measurement; repeatable")
	set.StringVar(&observationFile, "observations", "", "output of the watch command, from which the first fault and its repair are timed")
	set.DurationVar(&options.FaultOffset, "fault-at", 0, "time of the fault from the start of the measurement (default: the poll before the first damage)")
	set.UintSliceVar(&faultGroups, "fault-groups", nil, "groups whose health times the repair (default: all)")
	set.StringVar(&options.VersionsFile, "versions-file", "", "file that receives the highest version of each secret, for bench --read-all")
	set.BoolVar(&hasTimeline, "timeline", false, "print one row per second")
	set.BoolVar(&isJSON, "json", false, "print the report, with the timeline, as JSON")
	return command
}

func parseIntervals(texts []string) (intervals []bench.Interval, err error) {
	for _, text := range texts {
		name, period, _ := strings.Cut(text, "=")
		startText, endText, _ := strings.Cut(period, ":")
		start, startErr := time.ParseDuration(startText)
		end, endErr := time.ParseDuration(endText)
		if startErr != nil || endErr != nil || start < 0 || end <= start {
			return nil, fmt.Errorf("--window is %q, expected NAME=START:END with 0 <= START < END, such as peak=30s:90s", text)
		}
		intervals = append(intervals, bench.Interval{Name: name, Start: start, End: end})
	}
	return intervals, nil
}

func newBenchWatchCommand() *cobra.Command {
	var flags clientFlags
	var interval, duration time.Duration
	command := &cobra.Command{
		Use:     "watch",
		Short:   "Print the progress of repair as one line of JSON per interval",
		Example: "  sharevault bench watch --dir cluster --duration 5m >status.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if interval < minWatchInterval {
				return fmt.Errorf("--interval is %v, expected at least %v", interval, minWatchInterval)
			}
			collector, err := openCollector(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			defer collector.Close()
			return watchRepair(command.Context(), collector, interval, duration, command.OutOrStdout())
		},
	}
	flags.addFlags(command)
	command.Flags().DurationVar(&interval, "interval", time.Second, "time between two polls of all nodes")
	command.Flags().DurationVar(&duration, "duration", time.Minute, "time after which the command exits")
	return command
}

// watchRepair overlaps its polls, because one waits for unreachable nodes. An observation
// has the time of its poll's start, at which the reachable nodes answer.
func watchRepair(ctx context.Context, collector *status.Collector, interval, duration time.Duration, output io.Writer) (firstErr error) {
	var polls sync.WaitGroup
	var mutex sync.Mutex
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && ctx.Err() == nil; _ = timing.SleepFor(ctx, interval) {
		polls.Go(func() {
			startedAt := time.Now()
			report, err := collector.Collect(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			// After a cancellation, all nodes appear unreachable.
			if ctx.Err() != nil {
				return
			}
			if err == nil {
				err = json.NewEncoder(output).Encode(newObservation(startedAt, report))
			}
			firstErr = cmp.Or(firstErr, err)
		})
	}
	polls.Wait()
	return firstErr
}

func getRepairState(report *status.Report) bench.RepairState {
	return bench.RepairState{IsHealthy: report.IsHealthy, AwaitingRepairCount: int(report.AwaitingRepairCount), RebuiltItemCount: int(report.RebuiltItemCount)}
}

func newObservation(instant time.Time, report *status.Report) bench.Observation {
	observation := bench.Observation{
		FormatVersion: bench.ObservationFormatVersion, Time: instant, RepairState: getRepairState(report), ReachableNodeCount: report.ReachableNodeCount,
		AwaitingReplacementCount: report.AwaitingReplacementCount, HandedOffStripeCount: report.HandedOffStripeCount,
		RepairBytesInSite: report.RepairBytesInSite, RepairBytesBetweenSites: report.RepairBytesBetweenSites,
	}
	for _, group := range report.Groups {
		if group.Problem != "" {
			observation.DamagedGroups, observation.Problem = append(observation.DamagedGroups, group.ID), cmp.Or(observation.Problem, group.Problem)
		}
	}
	return observation
}
