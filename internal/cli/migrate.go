package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"sharevault/internal/migrate"
)

const (
	maxMigrationConcurrency = 4096
	progressInterval        = 2 * time.Second
)

// migrationFlags are the flags that import and export share.
type migrationFlags struct {
	clientFlags
	migrate.Limits
	prefix string
	isJSON bool
}

func (f *migrationFlags) addFlags(command *cobra.Command, prefixUsage string) {
	f.clientFlags.addFlags(command)
	command.Flags().IntVar(&f.Concurrency, "concurrency", 128, "secrets in progress; a lower number leaves more capacity to other clients")
	command.Flags().DurationVar(&f.RetryTimeout, "retry-timeout", time.Minute, "how long one secret is retried while a server is unavailable")
	command.Flags().StringVar(&f.prefix, "prefix", "", prefixUsage)
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the summary as JSON")
}

func (f *migrationFlags) validateLimits() error {
	if f.Concurrency < 1 || f.Concurrency > maxMigrationConcurrency {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", f.Concurrency, maxMigrationConcurrency)
	}
	return nil
}

// progressLog prints a line every progressInterval, which suits terminals and log files.
type progressLog struct {
	output io.Writer
	// totalCount is 0 if unknown. initialCount was reached before startedAt.
	initialCount, totalCount int
	startedAt, printedAt     time.Time
}

func newProgressLog(output io.Writer, initialCount, totalCount int) *progressLog {
	return &progressLog{output, initialCount, totalCount, time.Now(), time.Now()}
}

func (p *progressLog) reportCount(count int) {
	if time.Since(p.printedAt) < progressInterval {
		return
	}
	p.printedAt = time.Now()
	rate := float64(count-p.initialCount) / time.Since(p.startedAt).Seconds()
	if p.totalCount == 0 {
		fmt.Fprintf(p.output, "%d secrets, %.0f/s\n", count, rate)
		return
	}
	remainingTime := time.Duration(float64(p.totalCount-count)/rate) * time.Second
	fmt.Fprintf(p.output, "%d of %d secrets, %.0f/s, %v remaining\n", count, p.totalCount, rate, remainingTime)
}
