package register

import (
	"testing"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// A writer that has yet to notice an outage tries all three spares before it hands the stripe off.
func TestHandoffReturnsAfterItsWriterUsedAllSpares(t *testing.T) {
	key := placement.KeyID{}
	value := Value{Version: 1, Locations: GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3})}
	value.Locations[0] = StripeLocation{IsHandedOff: true, HandoffGroup: 4, PrimarySpares: SpareSlots{1 << 1, 1 << 2, 1 << 3}}
	deadHome := placement.NodeID{Member: placement.GetPositions(key, 0)[0]}
	isAvailable := func(node placement.NodeID) bool { return node != deadHome }
	_, hasReceiver := value.Locations[0].PrimarySpares.FindReceiver(key, 0, 0, isAvailable)
	_, isChanged := AddSpares(key, &value, Command{}, isAvailable)
	knownbugtest.ExpectSymptom(t, "k20-stuck-stripes", !hasReceiver && !isChanged,
		"with 9 members up, hasReceiver of slot 0 is %v, and isChanged is %v", hasReceiver, isChanged)
}
