package repair

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// maxBytesPerKey is the traffic of rebuilding the largest item from 3 helpers, and
	// typicalBytesPerKey that for a secret of 4 KiB.
	maxBytesPerKey     = 3 * sharing.MaxItemSize
	typicalBytesPerKey = 3 * 4 << 10
	// maxStepDuration keeps steps well within stepTimeout when a target is the bottleneck,
	// and the steps of all owners wait in its queue.
	maxStepDuration = 1500 * time.Millisecond
	minKeyLimit     = 128
	// A step costs up to 200 exchanges and many syncs at any size, and those dominate on overloaded members.
	// From a step of up to minKeyLimit keys above maxStepDuration until one below minCongestedDuration, an owner
	// therefore runs only congestedWorkerCount steps, which are congestedSizeFactor times as large.
	minCongestedDuration = 500 * time.Millisecond
	congestedWorkerCount = 2
	congestedSizeFactor  = 4
	// minCongestedSizeLimit then saves the items of typical secrets a second round of orders.
	minCongestedSizeLimit = 8 << 10

	initialInspectionSize = 64
	maxInspectionSize     = 2 * maxBatchSize
)

// stepSizer derives the number of keys in a step from the cost of recent steps. It is safe
// for concurrent use.
type stepSizer struct {
	mutex sync.Mutex
	// bytesPerKey is a decaying peak of the bytes that recent steps moved per key.
	bytesPerKey int
	// keyLimit is the size at which a step takes about maxStepDuration.
	keyLimit    int
	isCongested atomic.Bool
}

func newStepSizer() *stepSizer {
	return &stepSizer{bytesPerKey: typicalBytesPerKey, keyLimit: maxBatchSize}
}

// stepCost describes a finished step.
type stepCost struct {
	// orderedCount counts the keys with an order, and progressCount those that changed.
	orderedCount, progressCount int
	byteCount                   int
	duration                    time.Duration
}

// getKeyCount returns the size of a step that moves about stepBytes.
func (s *stepSizer) getKeyCount(stepBytes int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(stepBytes/s.bytesPerKey, 1), s.keyLimit)
}

func (s *stepSizer) estimateBytes(keyCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return keyCount * s.bytesPerKey
}

// getSizeLimit returns the size of the largest item that a step of keyCount keys repairs without a
// reservation of its own. Such items move at most twice the estimate, or else about stepBytes.
func (s *stepSizer) getSizeLimit(keyCount, stepBytes int) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizeLimit := max(2*s.bytesPerKey, stepBytes/keyCount, 3) / 3
	if s.isCongested.Load() {
		sizeLimit = max(sizeLimit, minCongestedSizeLimit)
	}
	return uint32(min(sizeLimit, sharing.MaxItemSize))
}

func (s *stepSizer) recordStep(cost stepCost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cost.orderedCount == 0 {
		// Steps that only inspect or release need large batches too.
		if cost.byteCount > 0 && s.bytesPerKey > typicalBytesPerKey {
			s.bytesPerKey /= 2
		}
		return
	}
	if cost.progressCount > 0 {
		s.bytesPerKey = max(cost.byteCount/cost.progressCount, s.bytesPerKey/2, 1)
	}
	if cost.duration > maxStepDuration && cost.orderedCount <= minKeyLimit {
		s.isCongested.Store(true) // A larger step is only made smaller.
	} else if cost.duration < minCongestedDuration && cost.progressCount > 0 {
		s.isCongested.Store(false)
	}
	if cost.duration > maxStepDuration {
		s.keyLimit = max(int(time.Duration(cost.orderedCount)*maxStepDuration/cost.duration), minKeyLimit)
	} else {
		s.keyLimit += s.keyLimit / 8
	}
	s.keyLimit = min(s.keyLimit, maxBatchSize)
}

// inspectionSizer adapts the number of keys in an inventory, so that usually one batch of orders repairs
// them. The zero value is the initial state. It is safe for concurrent use.
type inspectionSizer struct{ keyCount atomic.Int64 }

func (s *inspectionSizer) getKeyCount() int {
	return cmp.Or(int(s.keyCount.Load()), initialInspectionSize)
}

// recordInspection records that taskCount of keyCount keys had work, of which a batch takes batchSize.
func (s *inspectionSizer) recordInspection(keyCount, taskCount, batchSize int) {
	size := max(2*keyCount, s.getKeyCount())
	if taskCount > 0 {
		size = min(size, batchSize*keyCount/taskCount)
	}
	s.keyCount.Store(int64(min(size, maxInspectionSize)))
}
