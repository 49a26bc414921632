package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiterIsIdleUpToMaxIdleOperationCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const historyLength = idleDelay
		limiter := NewLimiter(getNoCongestion)
		for _, operationCount := range []int{0, maxIdleOperationCount, maxIdleOperationCount + 1} {
			isIdleExpected := operationCount <= maxIdleOperationCount
			for range operationCount {
				require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
			}
			time.Sleep(historyLength)
			require.Equal(t, isIdleExpected, limiter.IsIdle(), "%d running operations", operationCount)
			for range operationCount {
				limiter.ReleaseSlot(t.Context(), ClassRead)
			}
			for age := intervalLength; age < historyLength; age += intervalLength {
				time.Sleep(intervalLength)
				require.Equal(t, isIdleExpected, limiter.IsIdle(), "%v after %d completions", age, operationCount)
			}
			time.Sleep(intervalLength)
			require.True(t, limiter.IsIdle(), "%v after %d completions", historyLength, operationCount)
		}
	})
}
