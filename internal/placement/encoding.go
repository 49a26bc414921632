package placement

import "sharevault/internal/codec"

// Code implements [codec.Message].
func (e *Epoch) Code(c *codec.Codec) {
	codec.Uint(c, &e.Number)
	codec.Uint(c, &e.Nonce)
}

// Code implements [codec.Message].
func (k *KeyID) Code(c *codec.Codec) { c.Array(k[:]) }
