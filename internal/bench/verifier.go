package bench

import (
	"fmt"
	"sync"
	"sync/atomic"

	"sharevault/client"
	"sharevault/internal/workload"
)

const verifierShardCount = 256

// refusedVersion is bound to the value of a refused write, which must never appear.
const refusedVersion = 0

// verifier checks answers against all earlier answers. It assumes nothing about
// the versions at its start, so other runs may have written, or be writing, the
// same secrets. It is safe for concurrent use.
type verifier struct {
	// knownVersions holds each secret's highest acknowledged or read version.
	knownVersions []atomic.Uint64
	shards        [verifierShardCount]verifierShard
}

type secretVersion struct {
	index   int
	version uint64
}

// verifierShard keeps versions and values in one-to-one correspondence.
type verifierShard struct {
	mutex    sync.Mutex
	values   map[secretVersion]workload.ValueID
	versions map[workload.ValueID]uint64
}

func newVerifier(secretCount int) *verifier {
	v := &verifier{knownVersions: make([]atomic.Uint64, secretCount)}
	for index := range v.shards {
		v.shards[index].values = map[secretVersion]workload.ValueID{}
		v.shards[index].versions = map[workload.ValueID]uint64{}
	}
	return v
}

// getKnownVersion must be called before the request whose answer it bounds begins.
func (v *verifier) getKnownVersion(index int) uint64 { return v.knownVersions[index].Load() }

func (v *verifier) verifyRead(index int, path string, knownVersion uint64, secret client.Secret) error {
	id, err := workload.VerifyValue(path, secret.Value)
	if err != nil {
		return fmt.Errorf("version %d: %w", secret.Version, err)
	}
	if minVersion := max(knownVersion, 1); secret.Version < minVersion {
		return fmt.Errorf("stale read: version %d, expected at least %d", secret.Version, minVersion)
	}
	return v.bindVersion(index, secret.Version, id)
}

func (v *verifier) verifyWrite(index int, knownVersion uint64, id workload.ValueID, version uint64) error {
	if version <= knownVersion {
		return fmt.Errorf("write acknowledged as version %d, expected more than %d", version, knownVersion)
	}
	return v.bindVersion(index, version, id)
}

func (v *verifier) verifyRefusal(index int, id workload.ValueID) error {
	return v.bindVersion(index, refusedVersion, id)
}

func (v *verifier) bindVersion(index int, version uint64, id workload.ValueID) error {
	shard := &v.shards[index%verifierShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if boundVersion, isBound := shard.versions[id]; isBound && boundVersion != version {
		if min(boundVersion, version) == refusedVersion {
			return fmt.Errorf("a refused write took effect as version %d", max(boundVersion, version))
		}
		return fmt.Errorf("one write appears as versions %d and %d", boundVersion, version)
	}
	shard.versions[id] = version
	if version == refusedVersion {
		return nil
	}
	key := secretVersion{index, version}
	if boundID, isBound := shard.values[key]; isBound && boundID != id {
		return fmt.Errorf("version %d has the values of two writes", version)
	}
	shard.values[key] = id
	v.knownVersions[index].Store(max(v.knownVersions[index].Load(), version))
	return nil
}
