//go:build unix && !linux

package hardening

func clearDumpableFlag() error { return nil }
