package revocation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestReplyHoldsEachSignerOnce(t *testing.T) {
	f := newFixture(t)
	donor, receiver := f.openDenylist(""), f.openDenylist("")
	orders, otherSigner := f.signMaxOrders(), f.issueCredentials(identity.RoleOperator).GetSnapshot()
	for index := 0; index < len(orders); index += 2 {
		orders[index] = SignOrder(otherSigner, orders[index].Subject)
	}
	require.NoError(t, donor.AddOrders(orders...))
	sent, err := donor.HandleRequest(new(OrderRequest))
	require.NoError(t, err)
	encoded := codec.Encode(sent)
	require.Less(t, len(encoded), 100*MaxOrderCount)

	var received OrderReply
	require.NoError(t, codec.Decode(encoded, &received))
	require.NoError(t, receiver.AddOrders(received.Orders...))
	require.Equal(t, donor.ListOrders(), receiver.ListOrders())
}
