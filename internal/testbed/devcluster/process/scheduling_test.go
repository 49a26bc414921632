package process

import (
	"os/exec"
	"regexp"
	"testing"
	"time"
)

func TestChildInheritsScheduling(t *testing.T) {
	outputs := make(chan []byte)
	go func() {
		Scheduling{TimerSlack: 123 * time.Microsecond, CPUIndex: 1001, CPUCount: 1}.ApplyToThread()
		output, _ := exec.Command("cat", "/proc/self/timerslack_ns", "/proc/self/status").CombinedOutput()
		outputs <- output
	}()
	if output := <-outputs; !regexp.MustCompile(`(?s)^123000\n.*Cpus_allowed_list:\s+\d+\n`).Match(output) {
		t.Errorf("child reports %s, expected a timer slack of 123000 ns and one allowed CPU", output)
	}
}

func TestOnlyACPUWithMostDeviceInterruptsIsFound(t *testing.T) {
	const table = `           CPU0       CPU2       CPU3
  4:         10          0          5  IO-APIC   4-edge      ttyS0
 36:          0        900          0  PCI-MSIX  1-edge      virtio1-req.0
LOC:      99999          1          1  Local timer interrupts
ERR:          0
`
	if cpu, isFound := findInterruptCPU(table); cpu != 2 || !isFound {
		t.Errorf("findInterruptCPU = %d, %t, expected CPU 2", cpu, isFound)
	}
	if cpu, isFound := findInterruptCPU(table + " 37: 900 0 900 PCI-MSIX 2-edge virtio1-req.1\n"); isFound {
		t.Errorf("findInterruptCPU = %d with equal queues, expected none", cpu)
	}
}
