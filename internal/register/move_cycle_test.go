package register

import (
	"testing"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestTwoStripesAwaitEachOthersSite(t *testing.T) {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}}
	clusterMap := (&placement.Map{Groups: groups, Ranges: [][placement.StripeCount]placement.GroupID{{1, 0, 2, 3}}}).CreateSuccessor()
	value := Value{Version: 1, Locations: GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3})}
	step, _ := PlanMove(clusterMap, placement.KeyID{}, &value)
	knownbugtest.ExpectSymptom(t, "k20-stuck-stripes", step == MoveAfterReturn, "no stripe is handed off, and step is %d", step)
}
