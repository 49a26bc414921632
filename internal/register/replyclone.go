package register

import (
	"bytes"
	"slices"
)

// CloneWithItems returns a copy of m that shares no memory with its shares and helper items.
func (m *ReadReply) CloneWithItems() *ReadReply {
	clone := *m
	clone.Shares, clone.HelperItems = slices.Clone(m.Shares), slices.Clone(m.HelperItems)
	for index, share := range m.Shares {
		clone.Shares[index].Data, clone.Shares[index].Digest = bytes.Clone(share.Data), new(*share.Digest)
	}
	for index, item := range m.HelperItems {
		clone.HelperItems[index] = new(*item)
		clone.HelperItems[index].Data = bytes.Clone(item.Data)
	}
	return &clone
}
