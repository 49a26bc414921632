package refresh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestFutureDatedPutOfFormat8IsDue(t *testing.T) {
	now := register.Timestamp(time.Now().UnixMicro())
	past, future := now/2, 2*now
	filter := WriteFilter{WriteID: sharing.WriteID{1}, DealtBefore: past}
	require.True(t, filter.matchesValue(&register.Value{Version: 1, CreatedAt: future}))
	for _, recent := range []register.Value{
		{Version: 1, CreatedAt: now},
		{Version: 1, CreatedAt: future, RefreshedAt: now},
		{Version: 1, CreatedAt: future, PutAt: now},
	} {
		require.False(t, filter.matchesValue(&recent))
		require.Equal(t, now, GetDealTime(&recent))
	}
}
