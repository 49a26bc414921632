package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sharevault/internal/migrate"
)

// migrationFlags are the flags that import and export share.
type migrationFlags struct {
	bulkFlags
	migrate.Limits
	prefix string
	isJSON bool
}

func (f *migrationFlags) addFlags(command *cobra.Command, prefixUsage string) {
	f.clientFlags.addFlags(command)
	f.addAccessLogFlag(command)
	command.Flags().IntVar(&f.Concurrency, "concurrency", migrate.MinDefaultConcurrency,
		"secrets in progress; unless given, raised for a large cluster with distant sites")
	command.Flags().DurationVar(&f.RetryTimeout, "retry-timeout", time.Minute, "how long one secret is retried while a server is unavailable")
	command.Flags().StringVar(&f.prefix, "prefix", "", prefixUsage)
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the summary as JSON")
}

// selectConcurrency returns --concurrency if it is given, and otherwise the default for the cluster of
// vault and secrets that take roundTripCount round trips.
func (f *migrationFlags) selectConcurrency(command *cobra.Command, vault *bulkClient, roundTripCount int) int {
	if command.Flags().Changed("concurrency") {
		return f.Concurrency
	}
	coordinator := vault.vault.GetCoordinator()
	var roundTrips []time.Duration
	for node := range coordinator.GetMap().AllNodes() {
		if state := coordinator.GetPool().GetPeerState(node); state.IsReachable && state.RoundTripTime > 0 {
			roundTrips = append(roundTrips, state.RoundTripTime)
		}
	}
	return migrate.GetDefaultConcurrency(roundTrips, roundTripCount)
}

func (f *migrationFlags) validateLimits() error {
	if f.Concurrency < 1 || f.Concurrency > migrate.MaxConcurrency {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", f.Concurrency, migrate.MaxConcurrency)
	}
	return nil
}
