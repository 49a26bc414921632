package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScarceSpaceGoesToTheEarliestFrames(t *testing.T) {
	f := newFixture(t, 0)
	node, gateway := f.newFrameSender(testNode, time.Second), f.newFrameSender(testClient, time.Second)
	synctest.Test(t, func(t *testing.T) {
		var guard skewGuard
		offerFrames := func(s *frameSender) ([]byte, error) {
			return guard.selectFrames(getSenderName(s.sender), s.content[s.offset:], int64(s.offset))
		}
		sendFrames := func(s *frameSender) error {
			admitted, err := offerFrames(s)
			s.offset += len(admitted)
			return err
		}
		_, err := offerFrames(gateway) // The reserve refuses them.
		require.NoError(t, err)
		require.NoError(t, sendFrames(node))
		require.ErrorIs(t, sendFrames(node), errAhead)
		require.Equal(t, gateway.getNextTime().Add(maxLogSkew+time.Second), node.getNextTime())

		for range 2 {
			require.NoError(t, sendFrames(gateway))
		}
		require.NoError(t, sendFrames(node))
		require.ErrorIs(t, sendFrames(node), errAhead)
		time.Sleep(waitingTimeout + time.Second)
		require.NoError(t, sendFrames(node), "a silent sender holds no other back")
	})
}
