package rebuild

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

// Before each pass, one of the stripes that await local repair becomes whole.
func TestOnlyRestoredItemsPostponeTheStallTimeout(t *testing.T) {
	const secretCount, stallTimeout = 12, 4 * bulk.MinPassInterval
	for name, isOverwritten := range map[string]bool{"client writes": true, "local repair": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newMemoryCluster(t)
				var writes []*write
				for number := range secretCount {
					writes = append(writes, c.writeSecret(fmt.Sprint(number), 1))
					c.removeItems(writes[number], 0, 1)
				}
				passCount, options := 0, Options{BytesPerSecond: DefaultBytesPerSecond, StallTimeout: stallTimeout}
				options.OnProgress = func(report *Report) {
					if report.PassCount == passCount {
						return
					}
					if w := writes[passCount]; isOverwritten {
						c.writeSecret(fmt.Sprint(passCount), 2)
					} else {
						require.NoError(t, c.replicas[w.layout.GetNode(0, 0)].AddRebuiltItem(w.getItem(0, 0)))
					}
					passCount = report.PassCount
				}
				startTime := time.Now()
				report, err := c.newRunner(options).runPasses(t.Context())
				require.NoError(t, err)
				require.Equal(t, !isOverwritten, report.IsWhole)
				if isOverwritten {
					require.Equal(t, stallTimeout, time.Since(startTime))
				}
			})
		})
	}
}
