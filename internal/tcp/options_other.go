//go:build !linux

package tcp

func deferPortSelection(uintptr) {}
