package cputest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachTestRunsUnderExactlyOneSelection(t *testing.T) {
	var executed []Clock
	for _, selected := range []Clock{VirtualClock, RealClock, ""} {
		t.Setenv(clockVariable, string(selected))
		for _, clock := range []Clock{VirtualClock, RealClock} {
			t.Run(string(clock), func(t *testing.T) {
				DeclareClock(t, clock)
				executed = append(executed, clock)
			})
		}
	}
	require.Equal(t, []Clock{VirtualClock, RealClock, VirtualClock, RealClock}, executed)
}

func TestSubtestCannotChangeTheClock(t *testing.T) {
	t.Setenv(clockVariable, "")
	DeclareClock(t, RealClock)
	name, isFound := findOtherClock(t.Name()+"/child", VirtualClock)
	require.True(t, isFound)
	require.Equal(t, t.Name(), name)
	_, isFound = findOtherClock(t.Name()+"/child", RealClock)
	require.False(t, isFound)
}
