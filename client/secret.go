package client

import (
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
)

// Limits on input, in bytes.
const (
	MaxSecretSize = 64 << 10
	MaxPathSize   = access.MaxPathSize
)

// Metadata describes one version of a secret.
type Metadata struct {
	// Version counts the puts to the path, from 1. A delete keeps the version.
	Version uint64
	// CreatedAt is the writer's clock at the put, or the time that an import has kept. It orders nothing.
	CreatedAt time.Time
	// PutAt is [VersionInfo.PutAt]. Only a read sets it.
	PutAt time.Time
	// Revision is that of the path. A read also sets it with [ErrNotFound] and with an [*UnreadableError].
	// A write sets it only if it has required a revision.
	Revision Revision
	// CustomMetadata is that of the path at the time of the operation.
	CustomMetadata CustomMetadata
	// IsSuperseded is true if an import has copied this version from a store that has a later one. While it is the
	// latest here, only [Client.GetWithHistory] and a read by its number return it.
	IsSuperseded bool
}

// Secret is one version of a path.
type Secret struct {
	Metadata
	Value []byte
	// WriterKeyID names the writer key that authenticates Value.
	WriterKeyID string
}

// ValidatePath returns an [ErrInvalidPath] unless path is UTF-8 of at most
// [MaxPathSize] bytes, has no control character, and consists of segments
// separated by "/" of which none is empty, "." or "..".
func ValidatePath(path string) error {
	if err := access.ValidatePath(path); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPath, err)
	}
	return nil
}

// ValidateValue returns [ErrInvalidSize] unless value has 1 to [MaxSecretSize] bytes.
func ValidateValue(value []byte) error {
	if len(value) == 0 || len(value) > MaxSecretSize {
		return fmt.Errorf("%w: secret has %d bytes, expected 1 to %d", ErrInvalidSize, len(value), MaxSecretSize)
	}
	return nil
}
