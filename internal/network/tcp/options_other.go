//go:build !linux

package tcp

func deferPortSelection(uintptr) {}

func replaceBBR(uintptr) {}

func setBacklog(uintptr, int) {}

func getAcceptQueueLength(uintptr) int { return 0 }

func pauseListening(uintptr) (resume func(descriptor uintptr, connectionCount int) error) {
	return func(uintptr, int) error { return nil }
}
