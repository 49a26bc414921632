package client

import (
	"encoding/binary"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// An import puts the versions of a path in order, so each is the latest until the next. The write ID of each but the
// last has a marker, which a refresh keeps and the writer key authenticates. A random one has it once in 2^64 puts.

// supersededMarker and supersededFactor are part of the format. They keep the end of a marked write ID uniform.
const (
	supersededMarker = 0x7375706572736564
	supersededFactor = 0x9e3779b97f4a7c15
)

func markSuperseded(writeID sharing.WriteID) sharing.WriteID {
	binary.BigEndian.PutUint64(writeID[markerOffset:], binary.BigEndian.Uint64(writeID[:])*supersededFactor+supersededMarker)
	return writeID
}

func isSuperseded(writeID sharing.WriteID) bool { return markSuperseded(writeID) == writeID }

// CheckLatest returns an [ErrUnavailable] if s, the latest version of path in the cluster, is not that of its source.
func (s *Secret) CheckLatest(path string) error {
	if !s.IsSuperseded {
		return nil
	}
	return fmt.Errorf("%w: the import of %q has reached only version %d; if it has stopped, repeat it, or put the secret",
		ErrUnavailable, path, s.Version)
}

// refuseSuperseded takes the result of a read of the latest version of path.
func refuseSuperseded(path string, secret *Secret, err error) (Secret, error) {
	if refusal := secret.CheckLatest(path); refusal != nil {
		clear(secret.Value)
		return Secret{}, refusal
	}
	return *secret, err
}
