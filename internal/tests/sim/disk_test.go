package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// tableEpochState holds the membership state, which a real node keeps in a file
// of the same data directory.
const tableEpochState store.Table = 7

// diskWrite is a put, or a delete if value is nil.
type diskWrite struct {
	table store.Table
	id    store.ID
	value []byte
}

type tables [8]map[store.ID][]byte

func (t *tables) applyWrite(write diskWrite) {
	if t[write.table] == nil {
		t[write.table] = map[store.ID][]byte{}
	}
	if write.value == nil {
		delete(t[write.table], write.id)
	} else {
		t[write.table][write.id] = write.value
	}
}

func replayLog(log []diskWrite) (result tables) {
	for _, write := range log {
		result.applyWrite(write)
	}
	return result
}

// listIDs returns the IDs of table in ascending order.
func (t *tables) listIDs(table store.Table) []store.ID {
	var ids []store.ID
	for id := range t[table] {
		ids = append(ids, id)
	}
	slices.SortFunc(ids, func(a, b store.ID) int { return bytes.Compare(a[:], b[:]) })
	return ids
}

// disk implements the storage of a node as a log whose prefix is durable.
type disk struct {
	machine      *machine
	log          []diskWrite
	durableCount int
	tables       tables
	// usedPrefixes spares most scans of a bucket the iteration of a table.
	usedPrefixes [len(tables{})]prefixFilter
	isFull       bool

	waiters                        []syncWaiter
	isSyncing, isLazySyncScheduled bool
}

// prefixFilter is a set of ID prefixes with false positives.
type prefixFilter [64]uint64

func (f *prefixFilter) addPrefix(prefix uint16) { f[prefix/64%64] |= 1 << (prefix % 64) }

func (f *prefixFilter) containsPrefix(prefix uint16) bool {
	return f[prefix/64%64]&(1<<(prefix%64)) != 0
}

type syncWaiter struct {
	writeCount int
	callback   func()
}

func (d *disk) Get(table store.Table, id store.ID) ([]byte, error) {
	if value := d.tables[table][id]; value != nil {
		return bytes.Clone(value), nil
	}
	return nil, store.ErrNotFound
}

func (d *disk) Read(table store.Table, id store.ID, _ store.ReadOptions) ([]byte, error) {
	return d.Get(table, id)
}

func (d *disk) ReadEach(table store.Table, ids []store.ID, visit store.IndexedVisitor) {
	for index, id := range ids {
		value, err := d.Get(table, id)
		visit(index, value, err)
	}
}

func (d *disk) Count(table store.Table) int { return len(d.tables[table]) }

func (d *disk) Has(table store.Table, id store.ID) bool { return d.tables[table][id] != nil }

func (d *disk) HasEach(table store.Table, ids []store.ID, results []bool) {
	for index, id := range ids {
		results[index] = d.Has(table, id)
	}
}

func (d *disk) DeferErasure(store.Table, store.ID, store.ErasureTag) {}
func (d *disk) ExpediteErasures(store.ErasureTag)                    {}

func (d *disk) Prefetch(store.Table, []store.ID) {}

func (d *disk) ReadAhead(context.Context, store.Table, []store.ID) {}

func (d *disk) LocateRecords(_ store.Table, _ []store.ID, positions []store.Position) {
	clear(positions)
}

func (d *disk) Put(table store.Table, id store.ID, value []byte) error {
	if d.isFull && table != tableEpochState {
		return store.ErrFull
	}
	write := diskWrite{table: table, id: id, value: bytes.Clone(value)}
	if table == replica.TableItems {
		d.machine.world.checker.checkStoredItem(d.machine, write.value)
	}
	d.appendWrite(write)
	return nil
}

func (d *disk) Delete(table store.Table, id store.ID) error {
	if d.Has(table, id) {
		if table == replica.TableItems {
			d.machine.world.checker.checkErasedItem(d.machine, id)
		}
		d.appendWrite(diskWrite{table: table, id: id})
	}
	return nil
}

func (d *disk) ListIDs(table store.Table, prefix uint16) []store.ID {
	if !d.usedPrefixes[table].containsPrefix(prefix) {
		return nil
	}
	return slices.DeleteFunc(d.tables.listIDs(table), func(id store.ID) bool { return binary.BigEndian.Uint16(id[:]) != prefix })
}

func (d *disk) VisitValues(_ context.Context, table store.Table, options store.VisitOptions, visit store.Visitor) error {
	for _, id := range d.tables.listIDs(table) {
		if options.IsSelected != nil && !options.IsSelected(id) {
			continue
		}
		if err := visit(id, bytes.Clone(d.tables[table][id]), nil); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) OnDurable(callback func()) {
	if d.durableCount == len(d.log) {
		callback()
		return
	}
	d.waiters = append(d.waiters, syncWaiter{writeCount: len(d.log), callback: callback})
	d.startSync()
}

func (d *disk) OnDurableWithin(_ time.Duration, callback func()) { d.OnDurable(callback) }

func (d *disk) Sync(ctx context.Context) error {
	if d.durableCount == len(d.log) {
		return nil
	}
	if !d.machine.life.waitForWakeup(ctx, timing.NoTimeout, func(w *waiter) { d.OnDurable(func() { w.resumeTask(true) }) }) {
		return ctx.Err()
	}
	return nil
}

func (d *disk) GetStatistics() store.Statistics { return store.Statistics{} }

// Scrub finds nothing, because the simulated disk damages no record.
func (d *disk) Scrub(context.Context, int64, func(store.Table, store.ID)) error { return nil }

func (d *disk) appendWrite(write diskWrite) {
	d.log = append(d.log, write)
	d.tables.applyWrite(write)
	d.usedPrefixes[write.table].addPrefix(binary.BigEndian.Uint16(write.id[:]))
	if !d.isLazySyncScheduled {
		d.isLazySyncScheduled = true
		d.machine.life.scheduleEvent(time.Second, func() {
			d.isLazySyncScheduled = false
			d.OnDurable(func() {})
		})
	}
}

func (d *disk) startSync() {
	if d.isSyncing || len(d.waiters) == 0 {
		return
	}
	d.isSyncing = true
	writeCount := len(d.log)
	d.machine.life.scheduleEvent(d.machine.world.drawSyncTime(), func() {
		d.markDurable(writeCount)
		for len(d.waiters) > 0 && d.waiters[0].writeCount <= writeCount {
			waiter := d.waiters[0]
			d.waiters = d.waiters[1:]
			waiter.callback()
		}
		d.isSyncing = false
		d.startSync()
	})
}

func (d *disk) markDurable(writeCount int) {
	for _, write := range d.log[d.durableCount:writeCount] {
		if write.table == replica.TableItems && write.value != nil {
			d.machine.world.checker.recordDurableItem(d.machine, write.id)
		}
	}
	d.durableCount = writeCount
}

// truncateLog keeps the first writeCount writes, as a crash, rollback or wipe does.
func (d *disk) truncateLog(writeCount int) {
	if writeCount > d.durableCount {
		d.markDurable(writeCount)
	}
	if writeCount < len(d.log) {
		d.tables = replayLog(d.log[:writeCount])
	}
	d.log, d.durableCount = d.log[:writeCount], writeCount
	d.waiters, d.isSyncing, d.isLazySyncScheduled = nil, false, false
}
