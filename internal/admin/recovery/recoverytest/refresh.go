package recoverytest

import (
	"crypto/rand"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Refresh gives all 16 share holders new shares of the write of previous, and returns the new state.
func (c *Cluster) Refresh(path string, previous register.State) register.State {
	command, holders := c.NewCommand(register.CommandRefresh), c.ListShareHolders(path)
	command.PreviousWriteID = previous.WriteID
	var deltas *sharing.Split
	for _, node := range holders {
		item, _ := c.getReplica(node).GetItem(c.Map.HashPath(path), previous.WriteID)
		if deltas == nil {
			var err error
			deltas, err = sharing.SplitZero(rand.Reader, command.WriteID, len(item.Data))
			c.checkError(err)
		}
		c.checkError(sharing.AddDelta(item.Data, deltas.Items[item.Stripe][item.Slot]))
		item.WriteID, item.Birth = command.WriteID, command.Birth
		item.Digests[item.Slot] = sharing.HashItem(item.WriteID, int(item.Stripe), item.Slot, item.Data)
		c.getReplica(node).HandleStore(&register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: path}, Item: *item}, func(*register.Vote) {})
	}
	return c.Commit(path, previous, command, holders)
}
