package codec

// IsDecoding reports whether c fills the message. A layout that omits derivable fields
// restores them only then, because an encoding must not modify the message.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// StringContent codes a string whose length the caller has coded.
func (c *Codec) StringContent(value *string, length uint64) {
	if c.isDecoding {
		*value = string(c.consumeBytes(length))
	} else {
		c.buffer = append(c.buffer, *value...)
	}
}

// SkipBytes ignores the next length bytes of a decoding.
func (c *Codec) SkipBytes(length uint64) { c.consumeBytes(length) }

// SkipRemainder ignores the rest of a decoding.
func (c *Codec) SkipRemainder() { c.position = len(c.buffer) }
