package msglog

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/wayward-custody/sharevault/internal/storage/keyvalue"
)

// ReceiptTable is the store's table of receipts. It is part of disk format 1.
const ReceiptTable keyvalue.Table = 7

// ReceiptStore is the part of a node's store that [Receipts] uses.
type ReceiptStore interface {
	Count(table keyvalue.Table) int
	ListIDs(table keyvalue.Table, prefix uint16) []keyvalue.ID
	Get(table keyvalue.Table, id keyvalue.ID) ([]byte, error)
	// Put must not retain value.
	Put(table keyvalue.Table, id keyvalue.ID, value []byte) error
	Delete(table keyvalue.Table, id keyvalue.ID) error
}

// Receipts makes the record of a received item durable without a sync of the log.
// A copy precedes the item in the store's own commit, and is deleted after the
// next sync of the log. A later life logs the copies that a crash left.
type Receipts struct {
	writer *Writer
	store  ReceiptStore
}

// OpenReceipts appends the copies in disk to writer, marked as recovered. The
// caller must close writer before disk.
func OpenReceipts(writer *Writer, disk ReceiptStore) (*Receipts, error) {
	r := &Receipts{writer: writer, store: disk}
	var ids []keyvalue.ID
	for prefix, count := 0, disk.Count(ReceiptTable); prefix <= math.MaxUint16 && len(ids) < count; prefix++ {
		ids = append(ids, disk.ListIDs(ReceiptTable, uint16(prefix))...)
	}
	for _, id := range ids {
		data, err := disk.Get(ReceiptTable, id)
		if errors.Is(err, keyvalue.ErrCorrupt) {
			// The sender's log has the record.
			_ = disk.Delete(ReceiptTable, id)
			continue
		}
		var material Material
		if err == nil {
			material, err = decodeReceipt(data)
		}
		if err != nil {
			return nil, fmt.Errorf("recover message log receipt %x: %w", id, err)
		}
		material.IsRecovered = true
		r.appendReceipt(id, &material)
	}
	return r, nil
}

// AddReceipt logs material, which describes a received item. It is durable once the
// store's later changes are. After an error, the caller must refuse the item.
func (r *Receipts) AddReceipt(material *Material) error {
	// Equal digests are retransmissions of one item, so they may share a copy.
	id := keyvalue.ID(material.Digest)
	if err := r.writer.CheckAvailability(); err != nil {
		return err
	}
	encoder, _ := receiptEncoderPool.Get().(*receiptEncoder)
	err := r.store.Put(ReceiptTable, id, encoder.encodeReceipt(material))
	receiptEncoderPool.Put(encoder)
	r.appendReceipt(id, material)
	return err
}

func (r *Receipts) appendReceipt(id keyvalue.ID, material *Material) {
	w := r.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.block.appendMaterial(w.referencePeerLocked(&material.Peer), material)
	// A copy that remains is only logged again by the next life.
	w.lazyWaiters = append(w.lazyWaiters, func() { _ = r.store.Delete(ReceiptTable, id) })
}

// receiptEncoder is the memory for one receipt.
type receiptEncoder struct {
	block      blockEncoder
	definition peerDefinition
}

var receiptEncoderPool = sync.Pool{New: func() any { return new(receiptEncoder) }}

// encodeReceipt returns the payload of a block that defines peer 0 and has material. It is valid
// until the next call.
func (e *receiptEncoder) encodeReceipt(material *Material) []byte {
	e.block, e.definition = blockEncoder{data: e.block.data[:0]}, peerDefinition{peer: material.Peer}
	e.block.appendRecord(kindPeer, &e.definition)
	e.block.appendMaterial(referenceIndex(0), material)
	return e.block.data
}

func decodeReceipt(data []byte) (Material, error) {
	var record Record
	decoder := blockDecoder{data: data}
	for len(decoder.data) > 0 {
		decoder.readRecord(&record)
	}
	if decoder.hasFailed || record.Kind != KindMaterial {
		return Material{}, ErrCorrupt
	}
	return record.Material, nil
}
