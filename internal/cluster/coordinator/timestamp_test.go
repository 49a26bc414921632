package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

type fixedClock struct {
	timing.Runtime
	wallTime time.Time
}

func (c *fixedClock) GetWallTime() time.Time { return c.wallTime }

func TestTimestampsForgetADistantFuture(t *testing.T) {
	const now, future register.Timestamp = 1e15, 2e15
	clock := &fixedClock{timing.System, time.UnixMicro(int64(future))}
	c := &Coordinator{runtime: clock}
	require.Equal(t, future, c.NewTimestamp(0))
	clock.wallTime = time.UnixMicro(int64(now))
	require.Equal(t, now, c.NewTimestamp(0), "the clock is corrected")
	require.Equal(t, future+1, c.NewTimestamp(future), "a write must exceed the fence of its path")
	require.Equal(t, now+2, c.NewTimestamp(0), "that fence dates no other write")
	require.Equal(t, now+1e6+1, c.NewTimestamp(now+1e6))
	require.Equal(t, now+1e6+2, c.NewTimestamp(0), "a slightly slow clock keeps its correction")
}
