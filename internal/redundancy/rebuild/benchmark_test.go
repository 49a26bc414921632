package rebuild

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// BenchmarkRebuildStripes measures the signer and all nodes, without network, disk and message log.
func BenchmarkRebuildStripes(b *testing.B) {
	for name, lostStripeCount := range map[string]int{"site": 1, "region": 2} {
		b.Run(name, func(b *testing.B) { measureRebuild(b, lostStripeCount) })
	}
}

func measureRebuild(b *testing.B, lostStripeCount int) {
	const secretCount = 512
	c := newMemoryCluster(b)
	var writes []*write
	for number := 0; len(writes) < secretCount; number++ {
		if path := fmt.Sprint(number); c.clusterMap.HashPath(path).GetRange() == 0 {
			writes = append(writes, c.writeSecret(path, 1))
		}
	}
	for b.Loop() {
		for _, w := range writes {
			for stripe := range lostStripeCount {
				c.removeItems(w, stripe, sharing.AllSlots)
			}
		}
		require.Equal(b, lostStripeCount*secretCount, c.runPass(defaultOptions).RebuiltStripeCount)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*lostStripeCount*secretCount), "µs/stripe")
}
