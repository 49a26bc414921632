package writerkey

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	clusterLabel    = "sharevault writer ring cluster v1"
	writeIDTagLabel = "sharevault writer key tag v1"
	// writeIDTagOffset is the number of random bytes in a tagged write ID.
	writeIDTagOffset = 12
)

// MaxReferenceAge bounds the age of the [Reference] against which a writer checks its key, once the
// items of its write are durable.
const MaxReferenceAge = 5 * time.Second

// ClusterID names the cluster for which a ring was created. It is empty if that is unknown.
type ClusterID string

// NewClusterID returns the ID of the cluster whose map has salt.
func NewClusterID(salt []byte) ClusterID {
	digest := sha256.Sum256(append([]byte(clusterLabel), salt...))
	return ClusterID(hex.EncodeToString(digest[:8]))
}

// ReplacesKeysOf reports whether r was created for cluster after a value of writtenAt, as it is after
// the loss of a ring. Otherwise a key that r lacks may be in the ring of the cluster's readers.
func (r *Ring) ReplacesKeysOf(cluster ClusterID, writtenAt time.Time) bool {
	return r.cluster == cluster && r.createdAt.After(writtenAt)
}

// IsFirstOf reports whether r was created together with cluster. No earlier release has then
// stored a token table in it.
func (r *Ring) IsFirstOf(cluster ClusterID) bool { return r.isFirst && r.cluster == cluster }

// IsOlderKey reports whether r has both keys, and id before other.
func (r *Ring) IsOlderKey(id, other KeyID) bool {
	ids := r.ListIDs()
	index := slices.Index(ids, id)
	return index >= 0 && index < slices.Index(ids, other)
}

// NamesCluster is false for a ring of an earlier release, and one that [CreateRing] wrote.
func (r *Ring) NamesCluster() bool { return r.cluster != "" }

// TagWriteID returns writeID with a suffix by which [Ring.FindTaggedKey] finds id without the write's shares.
// Release 4434d3a tagged the writes of its token table.
func TagWriteID(writeID sharing.WriteID, id KeyID) sharing.WriteID {
	digest := sha256.Sum256(slices.Concat([]byte(writeIDTagLabel), id[:], writeID[:writeIDTagOffset]))
	copy(writeID[writeIDTagOffset:], digest[:])
	return writeID
}

// FindTaggedKey returns the key of r with which writeID was tagged, if any.
func (r *Ring) FindTaggedKey(writeID sharing.WriteID) (id KeyID, isFound bool) {
	for _, id := range r.ListIDs() {
		if TagWriteID(writeID, id) == writeID {
			return id, true
		}
	}
	return KeyID{}, false
}

// CheckActiveKey returns an error if the readers of cluster may lack the active key of r, or are about
// to remove it. reference is nil if the cluster has none.
func (r *Ring) CheckActiveKey(cluster ClusterID, reference *Reference) error {
	if reference == nil {
		if r.cluster != "" && r.cluster != cluster {
			return errors.New("the ring was created for another cluster")
		}
		return nil
	}
	ids := r.ListIDs()
	switch index := slices.Index(ids, reference.KeyID); {
	case index < 0 && !r.ReplacesKeysOf(cluster, reference.WrittenAt):
		return fmt.Errorf("the ring lacks the cluster's key %v, so it is outdated or belongs to another cluster", reference.KeyID)
	case index > slices.Index(ids, r.activeID):
		return fmt.Errorf("the active key %v is older than the cluster's key %v", r.activeID, reference.KeyID)
	}
	return nil
}
