package client

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Limits on input, in bytes.
const (
	MaxSecretSize = 64 << 10
	MaxPathSize   = 512
)

// Metadata describes one version of a secret.
type Metadata struct {
	// Version counts the puts to the path, from 1. A delete keeps the version.
	Version uint64
	// CreatedAt is the writer's clock at the put. It orders nothing.
	CreatedAt time.Time
}

// Secret is the latest version of a path.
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
	switch {
	case path == "":
		return fmt.Errorf("%w: path is empty", ErrInvalidPath)
	case len(path) > MaxPathSize:
		return fmt.Errorf("%w: path has %d bytes, the limit is %d", ErrInvalidPath, len(path), MaxPathSize)
	case !utf8.ValidString(path):
		return fmt.Errorf("%w: path is not valid UTF-8", ErrInvalidPath)
	case strings.ContainsFunc(path, unicode.IsControl):
		return fmt.Errorf("%w: path contains a control character", ErrInvalidPath)
	}
	for segment := range strings.SplitSeq(path, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return fmt.Errorf("%w: path %q has the segment %q", ErrInvalidPath, path, segment)
		}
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
