package cputest

import (
	"os"
	"strings"
	"sync"
	"testing"
)

// Clock is the source of the timeouts of a cluster test.
type Clock string

const (
	// VirtualClock advances only while the whole cluster waits, so the test passes at any CPU speed.
	VirtualClock Clock = "virtual"
	// RealClock lets a lack of CPU time expire a timeout, so the test needs a machine with idle CPUs.
	RealClock Clock = "real"
)

// clockVariable selects the cluster tests of one clock. Without it, all run.
const clockVariable = "SHAREVAULT_TEST_CLOCK"

// testClocks maps the name of each test that has declared its clock to that [Clock].
var testClocks sync.Map

// DeclareClock skips t if SHAREVAULT_TEST_CLOCK selects the other clock.
func DeclareClock(t testing.TB, clock Clock) {
	t.Helper()
	if name, hasConflict := findOtherClock(t.Name(), clock); hasConflict {
		t.Fatalf("the clock is %s, but %s has declared the other, so no selection would run both", clock, name)
	}
	testClocks.Store(t.Name(), clock)
	switch selected := Clock(os.Getenv(clockVariable)); selected {
	case "", clock:
	case VirtualClock, RealClock:
		t.Skipf("%s is %s", clockVariable, selected)
	default:
		t.Fatalf("%s is %q, expected %s or %s", clockVariable, selected, VirtualClock, RealClock)
	}
}

// findOtherClock returns the test among testName and its ancestors that has not declared clock.
func findOtherClock(testName string, clock Clock) (name string, isFound bool) {
	parts := strings.Split(testName, "/")
	for index := range parts {
		name = strings.Join(parts[:index+1], "/")
		if declared, hasDeclared := testClocks.Load(name); hasDeclared && declared != clock {
			return name, true
		}
	}
	return "", false
}
