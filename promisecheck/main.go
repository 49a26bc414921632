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
	"syscall"
)

func main() {
	binary := flag.String("binary", "", "sharevault binary to check; a relative path is relative to promisecheck/")
	rate := flag.Float64("rate", 230, "operations per second")
	seed := flag.Uint64("seed", 1, "seed of the load")
	flag.Parse()
	if *binary == "" || *rate <= 0 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	log.SetFlags(log.Ltime)
	if err := checkBinary(*binary, *rate, *seed); err != nil {
		log.Fatal(err)
	}
}

// checkBinary records one run and prints its report. It keeps the cluster directory and the record
// unless every promise holds.
func checkBinary(binary string, rate float64, seed uint64) error {
	if _, err := exec.LookPath(binary); err != nil {
		return fmt.Errorf("--binary must be absolute, or relative to promisecheck/: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "promisecheck-")
	if err != nil {
		return err
	}
	result := recordScenario(ctx, binary, directory, rate, seed)
	if printReport(os.Stdout, result) {
		return os.RemoveAll(directory)
	}
	encoded, err := json.Marshal(result)
	return errors.Join(
		fmt.Errorf("not every promise passed; the cluster and record.json are in %s", directory),
		err, os.WriteFile(filepath.Join(directory, "record.json"), encoded, 0o600))
}
