package writerkey

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
)

const clusterLabel = "sharevault writer ring cluster v1"

// ClusterID names the cluster for which a ring was created. It is empty if that is unknown.
type ClusterID string

// NewClusterID returns the ID of the cluster whose map has salt.
func NewClusterID(salt []byte) ClusterID {
	digest := sha256.Sum256(append([]byte(clusterLabel), salt...))
	return ClusterID(hex.EncodeToString(digest[:8]))
}

// Reference describes a value that the readers of a cluster can verify, and that each rotation rewrites.
type Reference struct {
	KeyID     KeyID
	WrittenAt time.Time
}

// ReplacesKeysOf reports whether r was created for cluster after a value of writtenAt, as it is after
// the loss of a ring. Otherwise a key that r lacks may be in the ring of the cluster's readers.
func (r *Ring) ReplacesKeysOf(cluster ClusterID, writtenAt time.Time) bool {
	return r.cluster == cluster && r.createdAt.After(writtenAt)
}

// CheckActiveKey returns an error if the readers of cluster may lack the active key of r, or are about
// to remove it. reference is nil if the cluster has no such value.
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
