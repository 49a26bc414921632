package client

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	markerLabel = "sharevault put marker v1\x00"
	// markerOffset is the number of bytes of a marked write ID that stay random.
	markerOffset = 8
)

// markWriteID replaces the end of writeID by a hash of its start, path and marker.
func markWriteID(writeID sharing.WriteID, path, marker string) sharing.WriteID {
	digest := sha256.Sum256(slices.Concat([]byte(markerLabel), writeID[:markerOffset], []byte(path+"\x00"+marker)))
	copy(writeID[markerOffset:], digest[:])
	return writeID
}

// PutMarked is [Client.CheckAndSet] whose version later answers [VersionInfo.HasMarker] for marker. A job can thus
// recognize its own puts without any state. Every writer can use every marker.
func (c *Client) PutMarked(
	ctx context.Context, path string, value []byte, expectedVersion uint64, marker string,
) (Metadata, error) {
	command := register.Command{Kind: register.CommandPut, HasCondition: true, ExpectedVersion: expectedVersion}
	return c.runPut(ctx, path, command, value, func(writeID sharing.WriteID) sharing.WriteID {
		return markWriteID(writeID, path, marker)
	})
}

// HasMarker reports whether [Client.PutMarked] created v, a version of path, with marker.
func (v VersionInfo) HasMarker(path, marker string) bool {
	return markWriteID(v.PutID, path, marker) == v.PutID
}
