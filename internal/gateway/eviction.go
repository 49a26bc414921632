package gateway

import (
	"net/http"
	"sync"
	"time"
)

// minStallTime is the time for which a request may wait for its caller before a new one of a full account evicts it.
// An evicted request ends within the same time, so evictions at most double the requests of an account.
const minStallTime = time.Second

// deadlineSetter is the method of [http.ResponseController] that ends one kind of wait.
type deadlineSetter = func(*http.ResponseController, time.Time) error

// accountSlot lets another request end the wait of its own for the caller. It is safe for concurrent use.
type accountSlot struct {
	writer http.ResponseWriter
	// connection may be nil.
	connection *trackedConnection

	// interruptMutex keeps the request from ending while writer is used, which net/http forbids.
	interruptMutex sync.Mutex

	mutex sync.Mutex
	// setDeadline is nil unless the request waits for its caller.
	setDeadline  deadlineSetter
	waitingSince time.Time
	isEvicted    bool
}

func (s *accountSlot) startWait(setDeadline deadlineSetter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isEvicted {
		s.setDeadline, s.waitingSince = setDeadline, time.Now()
	}
}

func (s *accountSlot) endWait() (isEvicted bool) {
	s.interruptMutex.Lock()
	defer s.interruptMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setDeadline = nil
	return s.isEvicted
}

// evictIfStalled does not block.
func (s *accountSlot) evictIfStalled(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEvicted = s.setDeadline != nil && now.Sub(s.waitingSince) >= minStallTime; s.isEvicted {
		go s.interruptWait()
		// The reset of an HTTP/2 stream waits behind the data that its caller does not read.
		time.AfterFunc(minStallTime, func() {
			if s.getDeadlineSetter() != nil && s.connection != nil {
				_ = s.connection.Close() // It fails only if the connection is closed.
			}
		})
	}
	return s.isEvicted
}

func (s *accountSlot) getDeadlineSetter() deadlineSetter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.setDeadline
}

func (s *accountSlot) interruptWait() {
	s.interruptMutex.Lock()
	defer s.interruptMutex.Unlock()
	if setDeadline := s.getDeadlineSetter(); setDeadline != nil {
		_ = setDeadline(http.NewResponseController(s.writer), time.Unix(1, 0)) // After an error, the connection is closed.
	}
}
