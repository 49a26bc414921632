package store

import "github.com/wayward-custody/sharevault/internal/storage/keyvalue"

// reserveGarbagePercent replaces the garbage limit while the reserve is in use.
const reserveGarbagePercent = 1

// spaceReporter is an [FS] of a limited size.
type spaceReporter interface {
	GetSpace(directory string) (availableBytes, totalBytes int64, err error)
}

// checkReserve sets isInReserve. Open and then the writer call it.
func (s *Store) checkReserve() {
	if s.space == nil || len(s.options.GrowthTables) == 0 {
		return
	}
	availableBytes, totalBytes, err := s.space.GetSpace(s.options.Directory)
	isInReserve := err == nil && availableBytes < keyvalue.GetReserveSize(totalBytes)
	if s.isInReserve.Swap(isInReserve) == isInReserve {
		return
	}
	if isInReserve {
		s.options.Logger.Error("disk space is down to the reserve; new values are rejected, and deletions are accepted",
			"directory", s.options.Directory, "available_bytes", availableBytes)
		sendSignal(s.compactorSignal)
	} else {
		s.options.Logger.Info("disk space exceeds the reserve; new values are accepted", "directory", s.options.Directory)
	}
}
