package process

import (
	"os/exec"
	"testing"
	"time"
)

func TestChildInheritsTimerSlack(t *testing.T) {
	var output []byte
	err := RunWithTimerSlack(123*time.Microsecond, func() (err error) {
		output, err = exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns").Output()
		return err
	})
	if err != nil || string(output) != "123000\n" {
		t.Fatalf("timerslack_ns = %q, error %v, expected 123000", output, err)
	}
}
