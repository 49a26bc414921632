package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// A put uses two spares of group 4. When the refresh locates the items, only 3 members of that group have
// the put's record, so neither spare has replica.GrantQuorum witnesses. The symptom depends on the
// timing of messages: if it disappears while isSpareConfirmed is unchanged, the bug needs another seed.
func TestRefreshRightAfterAPutWithSparesIsRefused(t *testing.T) {
	t.Parallel()
	const seed = 640021
	violation := runSeed(runOptions{seed: seed}).violation
	isRefused := errors.Is(violation, errUnavailable) &&
		strings.Contains(violation.Error(), "refresh is unavailable: group 4 has 5 of the 7 items")
	knownbugtest.ExpectSymptom(t, "refresh-before-spares-are-known", isRefused, "seed %d: %v", seed, violation)
}
