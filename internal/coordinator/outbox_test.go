package coordinator

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/register"
)

func TestOutboxKeepsEachEncodingWhileItGrowsAndZeroesItems(t *testing.T) {
	var calls *outbox
	for index := range placement.StripeCount * placement.SlotsPerStripe {
		data := bytes.Repeat([]byte{byte(index + 1)}, 8<<10)
		calls = calls.addMessage(placement.NodeID{}, &register.StoreRequest{Item: register.Item{Data: data}})
	}
	var bodies [][]byte
	for _, message := range calls.getMessages() {
		require.Equal(t, codec.Encode(message.request), message.body)
		bodies = append(bodies, message.body)
	}
	require.Len(t, bodies, placement.StripeCount*placement.SlotsPerStripe)
	calls.releaseMessages()
	for _, body := range bodies {
		require.Equal(t, make([]byte, len(body)), body)
	}
}
