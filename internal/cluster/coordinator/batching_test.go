package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlackNeverExceedsTheAdvantageOfANearNode(t *testing.T) {
	for total := -50 * time.Millisecond; total < 200*time.Millisecond; total += time.Millisecond / 2 {
		slack := divideSlack(total, false)
		require.Zero(t, divideSlack(total, true).Reply)
		require.GreaterOrEqual(t, min(slack.Send, slack.Reply), time.Duration(0))
		require.LessOrEqual(t, slack.Send+slack.Reply, max(total-replySlackMargin, 0), "total %v", total)
		require.Equal(t, total > replySlackMargin, slack.Reply > 0, "total %v", total)
	}
}
