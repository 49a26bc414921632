package logship

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// maxRetention is how long a file that one collector has waits for the others.
	maxRetention = 48 * time.Hour
	// maxRenewalAge is how long after a collector's reply its confirmations count toward a deletion.
	maxRenewalAge = 10 * time.Second
	// damagedSuffix is appended to the name of a segment whose end could not be shipped.
	damagedSuffix = ".damaged"
)

// collectorCopy is the confirmation of one file by one collector.
type collectorCopy struct {
	// directoryID is [AppendReply.DirectoryID], or empty if it is unknown.
	directoryID string
	isMarked    bool
}

// renewal is the latest reply of one collector.
type renewal struct {
	AppendReply
	repliedAt time.Time
}

type fileCopies struct {
	// confirmations is indexed by the address of the collector.
	confirmations map[string]collectorCopy
	isDamaged     bool
	modifiedAt    time.Time
}

// copyTable records which collectors have each finished file, and deletes the local file.
type copyTable struct {
	// holder names the sender, because several may share a directory.
	holder         string
	collectorCount int
	getSpace       func(path string) (availableBytes, totalBytes int64, err error)

	mutex sync.Mutex
	files map[string]*fileCopies
	// renewals is indexed by the address of the collector.
	renewals map[string]renewal
}

// renewCopies records that address has just sent reply. A zero reply records that it has not answered.
func (t *copyTable) renewCopies(address string, reply AppendReply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.renewals == nil {
		t.renewals = map[string]renewal{}
	}
	t.renewals[address] = renewal{AppendReply: reply, repliedAt: time.Now()}
}

// getRequiredCopyCount includes the collectors that the sender's configuration lacks. The caller holds mutex.
func (t *copyTable) getRequiredCopyCount() int {
	requiredCount := t.collectorCount
	for _, latest := range t.renewals {
		requiredCount = max(requiredCount, latest.CollectorCount)
	}
	return requiredCount
}

// checkCollectorCount returns an error if address has reported more collectors than the sender has.
func (t *copyTable) checkCollectorCount(address string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reportedCount := t.renewals[address].CollectorCount; reportedCount > t.collectorCount {
		return fmt.Errorf("collector_addresses has %d addresses, but the collector's configuration has %d; update the older one, and run `sharevault log ship`",
			t.collectorCount, reportedCount)
	}
	return nil
}

// hasAnyCopy reports whether address has confirmed a file that is not deleted yet.
func (t *copyTable) hasAnyCopy(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, copies := range t.files {
		if _, isConfirmed := copies.confirmations[address]; isConfirmed {
			return true
		}
	}
	return false
}

// countRenewedCopies omits each collector that may have been wiped or revoked since its
// confirmation. It returns 0 unless the others audit all writes. The caller holds mutex.
func (t *copyTable) countRenewedCopies(copies *fileCopies) (copyCount int) {
	var cells writerange.CellSet
	for address, confirmation := range copies.confirmations {
		latest := t.renewals[address]
		if latest.DirectoryID != "" && latest.DirectoryID == confirmation.directoryID && time.Since(latest.repliedAt) < maxRenewalAge {
			copyCount, cells = copyCount+1, cells|latest.Partition.GetCells()
		}
	}
	if cells != writerange.AllCells {
		return 0
	}
	return copyCount
}

func (t *copyTable) addCopy(file, address string, confirmation collectorCopy, isDamaged bool) {
	information, err := os.Stat(file)
	if err != nil {
		return // Another process has deleted the file.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[file] == nil {
		t.files[file] = &fileCopies{confirmations: map[string]collectorCopy{}, modifiedAt: information.ModTime()}
	}
	copies := t.files[file]
	copies.confirmations[address], copies.isDamaged = confirmation, copies.isDamaged || isDamaged
}

// hasCopy reports whether address has confirmed file to this process, or to an earlier one. It
// forgets a confirmation from another data directory than directoryID, unless that is empty.
func (t *copyTable) hasCopy(file, address, directoryID string) bool {
	confirmation, isKnown := t.getConfirmation(file, address)
	if !isKnown {
		if confirmation, isKnown = t.readMark(file, address); !isKnown {
			return false
		}
		t.addCopy(file, address, confirmation, false)
	}
	if directoryID == "" || confirmation.directoryID == directoryID {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[file] != nil {
		delete(t.files[file].confirmations, address)
	}
	_ = os.Remove(t.getMarkFile(file, address))
	return false
}

func (t *copyTable) getConfirmation(file, address string) (confirmation collectorCopy, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if copies := t.files[file]; copies != nil {
		confirmation, isKnown = copies.confirmations[address]
	}
	return confirmation, isKnown
}

// deleteShippedFiles deletes the files that every collector has, except keptFile. One copy in each
// partition suffices after maxRetention, and on a nearly full disk. Only renewed confirmations count.
func (t *copyTable) deleteShippedFiles(keptFile string) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	requiredCount := t.getRequiredCopyCount()
	for file, copies := range t.files {
		if len(copies.confirmations) == 0 {
			delete(t.files, file) // Its only collector has lost it.
			continue
		}
		copyCount := t.countRenewedCopies(copies)
		isAwaited := copyCount == 0 || copyCount < requiredCount && time.Since(copies.modifiedAt) < maxRetention
		// Names sort in the order of segments, and keptFile may be from an earlier listing.
		if keptFile != "" && file >= keptFile || copyCount == 0 || isAwaited && !t.isSpaceLow(file) {
			if isAwaited {
				t.saveMarks(file, copies)
			}
			continue
		}
		var removeErr error
		if copies.isDamaged {
			removeErr = os.Rename(file, file+damagedSuffix)
		} else {
			removeErr = os.Remove(file)
		}
		if removeErr = ignoreAbsence(removeErr); removeErr == nil {
			t.removeMarks(file, copies)
			delete(t.files, file)
		}
		err = errors.Join(err, removeErr)
	}
	return err
}

// canRetain reports whether file can wait until an audit has consumed it.
func (t *copyTable) canRetain(file string, modifiedAt time.Time) bool {
	return time.Since(modifiedAt) < maxRetention && !t.isSpaceLow(file)
}

func (t *copyTable) isSpaceLow(file string) bool {
	availableBytes, totalBytes, err := t.getSpace(filepath.Dir(file))
	return err == nil && msglog.IsSpaceLow(availableBytes, totalBytes)
}
