package epochs

import (
	"testing"

	"sharevault/internal/codec/codectest"
)

// FuzzStateRecord covers the plaintext, which FuzzDecryption cannot reach.
func FuzzStateRecord(f *testing.F) { codectest.FuzzMessages(f, nil, new(record)) }
