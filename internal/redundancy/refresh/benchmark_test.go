package refresh

import (
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func BenchmarkSelectSums(b *testing.B) {
	const all = sharing.AllSlots
	for name, found := range map[string]stripeSlots{
		"whole": {all, all, all, all}, "absent": {0, all, all, all}, "two missing in each": {all - 3, all - 3, all - 3, all - 3},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(selectSums(found, 0, 0))), "sums")
			}
		})
	}
}
