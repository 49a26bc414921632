package collector

import (
	"context"
	"time"

	"sharevault/internal/config"
	"sharevault/internal/placement"
	"sharevault/internal/timing"
)

// roundInterval is the pause after a round that left no backlog.
const roundInterval = 5 * time.Second

func (s *server) runAudits(ctx context.Context, _ *config.Collector, clusterMap *placement.LiveMap) {
	for timing.SleepFor(ctx, roundInterval) == nil {
		s.auditedMap.Store(clusterMap.Get())
	}
}
