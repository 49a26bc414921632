package replica

import (
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// ItemBufferSize holds the stored item of a secret of 4 KiB. A larger value gets its own buffer.
const ItemBufferSize = 5 << 10

// scratchSpace is the working memory of one read or vote. A reused one is in the CPU cache,
// whereas a new allocation is not.
type scratchSpace struct {
	record register.Record
	// previous is the committed proposal that a change replaces. It has no defined value after acquireScratch.
	previous register.Proposal
	item     register.Item
	buffer   [ItemBufferSize]byte
}

var scratchPool = sync.Pool{New: func() any { return new(scratchSpace) }}

// acquireScratch returns a scratch space whose record and item are zero values.
func acquireScratch() *scratchSpace {
	scratch, _ := scratchPool.Get().(*scratchSpace)
	return scratch
}

// releaseScratch does not clear the buffer. A caller that read an item must.
func releaseScratch(scratch *scratchSpace) {
	scratch.record, scratch.item = register.Record{}, register.Item{}
	scratchPool.Put(scratch)
}

// copyRecord returns a copy of original with path, which is valid until releaseScratch.
func (s *scratchSpace) copyRecord(original *register.Record, path string) *register.Record {
	s.record = *original
	s.record.Path = path
	return &s.record
}
