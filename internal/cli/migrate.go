package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/migrate"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const (
	defaultMigrationConcurrency = 128
	maxMigrationConcurrency     = 4096
)

// migrationFlags are the flags that import and export share.
type migrationFlags struct {
	bulkFlags
	migrate.Limits
	loadLimits bulk.Limits
	shard      bulk.Shard
	prefix     string
	isJSON     bool
}

func (f *migrationFlags) addFlags(command *cobra.Command, prefixUsage string) {
	f.clientFlags.addFlags(command)
	f.addAccessLogFlag(command)
	command.Flags().IntVar(&f.loadLimits.Concurrency, "concurrency", defaultMigrationConcurrency, "most secrets in progress")
	// Yielding protects the latency of clients, but is off: on hosts whose own delays exceed the limit it leaves one
	// secret in progress, and a restore or an increment misses its deadline. Set it for a large import beside
	// live traffic. See journal/incremental-backup.md.
	command.Flags().DurationVar(&f.loadLimits.MaxQueueingDelay, "max-queueing-delay", 0,
		"slow down while calls to a group queue for longer than this, such as 2ms; 0 never yields to clients")
	addShardFlag(command, &f.shard)
	command.Flags().Float64Var(&f.loadLimits.Rate, "rate", 0, "most secrets per second; 0 sets no limit")
	command.Flags().DurationVar(&f.RetryTimeout, "retry-timeout", time.Minute,
		"how long one secret is retried while a server is unavailable")
	command.Flags().StringVar(&f.prefix, "prefix", "", prefixUsage)
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the summary as JSON")
}

// validateLimits also completes f.Limits, apart from its throttle.
func (f *migrationFlags) validateLimits() error {
	if f.Concurrency = f.loadLimits.Concurrency; f.Concurrency < 1 || f.Concurrency > maxMigrationConcurrency {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", f.Concurrency, maxMigrationConcurrency)
	}
	return f.loadLimits.Validate()
}

func (f *migrationFlags) startThrottle(vault *bulkClient) (stop func()) {
	f.Throttle, stop = bulk.StartThrottle(embedded.GetCoordinator(vault.vault), f.loadLimits)
	return stop
}

func (c *bulkClient) getClusterID() string {
	return string(writerkey.NewClusterID(embedded.GetCoordinator(c.vault).GetMap().Get().Salt))
}
