//go:build unix && (!linux || race)

package transport

import "syscall"

// These calls also tell the race detector that a write precedes its read.

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Read(int(descriptor), data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
