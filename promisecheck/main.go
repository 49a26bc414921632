// Command promisecheck checks a sharevault binary against its documented promises, as a black box.
//
// It starts a local cluster, fills a [record] with what clients and operators observe while the
// cluster fails under load, and then checks each promise as a pure function of that record. It
// shares no code with the system, and uses only the binary's commands and the HTTP gateways.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
)

// runOptions holds the flags that apply to each scenario.
type runOptions struct {
	binary       string
	rate         float64
	seed         uint64
	survivalGoal survivalGoal
}

func main() {
	var options runOptions
	flag.StringVar(&options.binary, "binary", "",
		"sharevault binary to check; a relative path is relative to promisecheck/")
	flag.Float64Var(&options.rate, "rate", 230, "operations per second")
	flag.Uint64Var(&options.seed, "seed", 1, "seed of the load")
	goal := flag.String("survival-goal", string(goalRegion), "survival goal of the region scenario: site or region")
	scenarioName := flag.String("scenario", "all", "the faults to apply: site, region, unattended, requests or all")
	flag.Parse()
	options.survivalGoal = survivalGoal(*goal)
	plans := slices.DeleteFunc(slices.Clone(scenarioPlans), func(plan scenarioPlan) bool {
		return *scenarioName != "all" && *scenarioName != plan.name
	})
	isKnownGoal := options.survivalGoal == goalSite || options.survivalGoal == goalRegion
	if options.binary == "" || options.rate <= 0 || flag.NArg() > 0 || len(plans) == 0 || !isKnownGoal {
		flag.Usage()
		os.Exit(2)
	}
	log.SetFlags(log.Ltime)
	if err := checkBinary(plans, options); err != nil {
		log.Fatal(err)
	}
}

func checkBinary(plans []scenarioPlan, options runOptions) error {
	if _, err := exec.LookPath(options.binary); err != nil {
		return fmt.Errorf("--binary must be absolute, or relative to promisecheck/: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var failures error
	for _, plan := range plans {
		if ctx.Err() != nil {
			return errors.Join(failures, context.Cause(ctx))
		}
		log.Printf("scenario %s", plan.name)
		failures = errors.Join(failures, checkScenario(ctx, plan, options))
	}
	return failures
}

// checkScenario records one run and prints its report. It keeps the cluster directory and the record
// unless every promise holds.
func checkScenario(ctx context.Context, plan scenarioPlan, options runOptions) error {
	directory, err := os.MkdirTemp("", "promisecheck-")
	if err != nil {
		return err
	}
	result := recordScenario(ctx, plan, directory, options)
	if printReport(os.Stdout, plan, result) {
		return os.RemoveAll(directory)
	}
	encoded, err := json.Marshal(result)
	return errors.Join(
		fmt.Errorf("not every promise passed; the cluster and record.json are in %s", directory),
		err, os.WriteFile(filepath.Join(directory, "record.json"), encoded, 0o600))
}
