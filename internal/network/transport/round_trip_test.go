package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A worker polls no node whose round trip is unknown.
func TestSampleOfZeroLeavesTheRoundTripKnown(t *testing.T) {
	var measured link
	measured.roundTripTime.Store(int64(time.Millisecond))
	measured.recordRoundTrip(0)
	require.Equal(t, int64(minRoundTripTime), measured.roundTripTime.Load())
}
