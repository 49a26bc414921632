// Package keyvalue holds the types of a node's store, for the packages that a client links too.
// It lets them use a store without importing the storage engine.
package keyvalue

import "errors"

// Table is a namespace of IDs. Its meaning is the caller's.
type Table uint8

// ID identifies a record within a table.
type ID [16]byte

// ErrCorrupt reports a record that fails authentication, or lies in a bad sector.
var ErrCorrupt = errors.New("record is corrupt")

// Visitor receives a record's value, which is valid during the call, or the
// [ErrCorrupt] that Get would return. It may use the store. An error ends the visit.
type Visitor func(id ID, value []byte, readError error) error

// VisitOptions modify a visit of all values of a table.
type VisitOptions struct {
	// WorkerCount is the number of goroutines that call the visitor; 0 selects 1.
	WorkerCount int
	// GetWorkerVisitor, if set, returns the visitor that one of those goroutines calls instead.
	GetWorkerVisitor func(workerIndex int) Visitor
	// IsSelected, if set, saves the reads of the records that it rejects, which should be most.
	IsSelected func(ID) bool
	// IsBackground runs the visitor as a task of the store's background gate.
	IsBackground bool
	// SkipsUnreadable leaves each unreadable record to the store's check of suspects. Otherwise, an
	// I/O error ends the visit, unless it is also an [ErrCorrupt].
	SkipsUnreadable bool
}

// A deletion needs space before it frees any: for its records, and for the output of compaction.
// The reserve is 1/reserveDivisor of the file system, and at most maxReserveSize bytes.
const (
	reserveDivisor = 4
	maxReserveSize = 256 << 20
)

// GetReserveSize returns the available space below which a file system of totalBytes accepts no new value.
func GetReserveSize(totalBytes int64) int64 { return min(totalBytes/reserveDivisor, maxReserveSize) }
