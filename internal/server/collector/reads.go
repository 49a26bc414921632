package collector

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/audit/readlog"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
)

// readKeeper maintains the read log. Its failures stop no audit, and a query reports them as gaps.
type readKeeper struct {
	writer   readlog.Writer
	logger   *slog.Logger
	warnings rate.Sometimes
}

func newReadKeeper(settings *config.Collector, logger *slog.Logger) *readKeeper {
	directory := filepath.Join(settings.DataDirectory, readlog.DirectoryName)
	return &readKeeper{
		writer: readlog.Writer{Directory: directory, MaxSize: settings.ReadLogMaxBytes},
		logger: logger, warnings: rate.Sometimes{Interval: time.Hour},
	}
}

func (k *readKeeper) addSegments(ctx context.Context, files []string) {
	if err := k.writer.AddSegments(ctx, files); err != nil && ctx.Err() == nil {
		k.warnings.Do(func() { k.logger.Warn("pruning segments whose reads the read log lacks", "error", err) })
	}
}

func (k *readKeeper) removeOldestFiles() {
	if err := k.writer.RemoveOldestFiles(); err != nil {
		k.warnings.Do(func() { k.logger.Warn("cannot limit the size of the read log", "error", err) })
	}
}
