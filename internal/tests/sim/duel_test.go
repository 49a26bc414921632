package sim

import (
	"errors"
	"testing"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// In this seed, two distant workers outbid each other's accepts for the whole timeout of a refresh.
func TestTwoWorkersOutbidEachOtherForTenSeconds(t *testing.T) {
	t.Parallel()
	violation := runSeed(runOptions{seed: firstHistoryLiarSeed + firstRegionSeed + 31_064}).violation
	knownbugtest.ExpectSymptom(t, "two-workers-outbid-each-other", errors.Is(violation, errUnavailable), "the violation is %v", violation)
}
