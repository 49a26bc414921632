package identity

import (
	"bytes"
	"encoding/pem"
	"errors"
)

// DecodePEMBlocks returns every block of content, or an error. [pem.Decode] alone skips a damaged block.
func DecodePEMBlocks(content []byte) (blocks []*pem.Block, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if len(blocks) != bytes.Count(content, []byte("-----BEGIN")) || len(blocks) != bytes.Count(content, []byte("-----END")) {
		return nil, errors.New("a PEM block is truncated, damaged, indented, preceded by a byte order mark, or not on lines of its own")
	}
	return blocks, nil
}
