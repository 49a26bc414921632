package identity

import (
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"os"

	"sharevault/internal/atomicfile"
)

// nodeKeyBlockType is the PEM type of a node key file. It includes the format version.
const nodeKeyBlockType = "SHAREVAULT NODE KEY V1"

// NodeKey is the root key of a node's data on disk.
type NodeKey [32]byte

// CreateNodeKey writes a random key to file with mode 0600. It never replaces
// a key: if file exists, the error matches [os.ErrExist].
func CreateNodeKey(file string) (NodeKey, error) {
	var key NodeKey
	_, _ = rand.Read(key[:]) // Never fails.
	if err := atomicfile.Create(file, pem.EncodeToMemory(&pem.Block{Type: nodeKeyBlockType, Bytes: key[:]})); err != nil {
		return NodeKey{}, fmt.Errorf("create node key: %w", err)
	}
	return key, nil
}

// LoadNodeKey reads the file written by [CreateNodeKey].
func LoadNodeKey(file string) (NodeKey, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return NodeKey{}, fmt.Errorf("read node key: %w", err)
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != nodeKeyBlockType || len(block.Bytes) != len(NodeKey{}) {
		return NodeKey{}, fmt.Errorf("node key file %s has no PEM block of type %q with %d bytes", file, nodeKeyBlockType, len(NodeKey{}))
	}
	return NodeKey(block.Bytes), nil
}

// Format prints a placeholder, so that no format verb prints the key.
func (NodeKey) Format(state fmt.State, _ rune) { _, _ = fmt.Fprint(state, "[redacted]") }
