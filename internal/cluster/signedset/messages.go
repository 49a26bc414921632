package signedset

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

const (
	// pageSize is the size at which a reply takes no further entry.
	pageSize = 4 << 20
	// maxInlineSize is the size above which only the IDs of entries are sent first, because the
	// receiver may have them from another node.
	maxInlineSize = 16 << 10
	// deliverySize is the size at which a request takes no further entry. With one more entry, and
	// with maxOfferedCount IDs, a request stays below the 256 KiB that a node accepts from a client.
	deliverySize    = 128 << 10
	maxOfferedCount = 8192
)

// cursor names an arrival at a node.
type cursor struct {
	// Life is random for each start of a node, and never 0.
	Life     uint64
	Sequence uint64
}

func (m *cursor) codeFields(c *codec.Codec) {
	codec.Uint(c, &m.Life)
	codec.Uint(c, &m.Sequence)
}

type requestKind uint8

const (
	// requestPoll asks for the entries after a cursor.
	requestPoll requestKind = iota
	// requestDeliver first adds entries, and makes all that the node holds durable.
	requestDeliver
	// requestFetch asks for the entries of IDs.
	requestFetch
	// requestOffer asks which of some IDs the node lacks.
	requestOffer
	requestKindCount
)

// Request is each message of the protocol.
type Request struct {
	kind    requestKind
	cursor  cursor
	scope   scope
	entries batch
	ids     []ID
}

// GetType implements [protocol.Request].
func (*Request) GetType() protocol.Type { return protocol.TypeSignedSet }

// Code implements [codec.Message].
func (m *Request) Code(c *codec.Codec) {
	codec.Index(c, &m.kind, requestKindCount)
	m.cursor.codeFields(c)
	codec.Index(c, &m.scope, scopeCount)
	m.entries.Code(c)
	codec.List(c, &m.ids, codeID)
}

// Reply answers a [Request].
type Reply struct {
	cursor cursor
	// isCurrent is true if the node has caught up since its start.
	isCurrent, hasMore bool
	// UnixMilliseconds is the wall time of the node.
	UnixMilliseconds uint64
	entries          batch
	ids              []ID
}

// Code implements [codec.Message].
func (m *Reply) Code(c *codec.Codec) {
	m.cursor.codeFields(c)
	c.Flags(&m.isCurrent, &m.hasMore)
	codec.Uint(c, &m.UnixMilliseconds)
	m.entries.Code(c)
	codec.List(c, &m.ids, codeID)
}
