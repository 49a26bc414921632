package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// A restored snapshot looks like a power loss, unless something has left the site in between. A node whose
// commits have changed therefore raises a rollback counter on its disk, and announces it to other sites.
//
// Invariant: a counter is durable before it is announced. So a disk with a lower counter than one that an earlier
// life announced was restored, and no crash or power loss has that effect. model/rollback_counter.pml checks this.

const (
	// AnnouncementInterval is the mean time between calls of [Service.AnnounceCounter], and the timeout of each site.
	AnnouncementInterval = time.Second
	// counterWitnessCount members of one group receive a counter, so that one of them may be down or lie.
	counterWitnessCount = register.WitnessCount + 1
	// counterTimeShift converts seconds to counters, so that those after a restore exceed those before it.
	counterTimeShift = 16
)

// counterRecordID is in [replica.TableMetadata]. An absent or damaged record counts as the zero [DiskState].
var counterRecordID = store.ID{3}

// DiskState is what a disk records about its own rollback.
type DiskState struct {
	// Counter is the rollback counter.
	Counter uint64
	// IsRestored is true from the proof that the disk was restored until the node has caught up.
	IsRestored bool
}

// Code implements [codec.Message].
func (d *DiskState) Code(c *codec.Codec) {
	codec.Uint(c, &d.Counter)
	c.Bool(&d.IsRestored)
}

// rollbackCounter is the node's own counter.
type rollbackCounter struct {
	mutex sync.Mutex
	saved DiskState
	// initialCounter and initialCommitHash describe the disk with which this life started. They are constant.
	initialCounter, initialCommitHash uint64

	// The other fields belong to [Service.AnnounceCounter]. durable has the latest counter that it has synced.
	durable CounterAnnouncement
	// announced holds the latest counter that each site has received.
	announced map[int]uint64
	nextSite  int
}

func (s *Service) loadCounter() {
	var saved DiskState
	if data, err := s.Replica.Storage.Get(replica.TableMetadata, counterRecordID); err == nil && codec.Decode(data, &saved) == nil {
		s.counter.saved, s.counter.initialCounter = saved, saved.Counter
	}
	s.counter.initialCommitHash = s.hashCommits()
	s.counter.announced, s.counter.nextSite = map[int]uint64{}, int(s.Self.Group)+int(s.Self.Member)
}

// getDiskState returns the state of the disk with which this life started.
func (s *Service) getDiskState() DiskState {
	s.counter.mutex.Lock()
	defer s.counter.mutex.Unlock()
	return DiskState{Counter: s.counter.initialCounter, IsRestored: s.counter.saved.IsRestored}
}

// raiseCounter records that the disk has all commits up to now. The result is not durable yet.
func (s *Service) raiseCounter() (uint64, error) {
	s.counter.mutex.Lock()
	defer s.counter.mutex.Unlock()
	s.counter.saved = DiskState{Counter: max(s.counter.saved.Counter+1, s.GetGenerationHint()<<counterTimeShift)}
	return s.counter.saved.Counter, s.Replica.Storage.Put(replica.TableMetadata, counterRecordID, codec.Encode(&s.counter.saved))
}

// markOwnDiskRestored keeps the proof of a restore beyond an outage of its witnesses, and beyond this life.
func (s *Service) markOwnDiskRestored() {
	s.counter.mutex.Lock()
	defer s.counter.mutex.Unlock()
	if s.counter.saved.IsRestored || s.counter.saved.Counter != s.counter.initialCounter {
		return // A raised counter means that the node has caught up since.
	}
	s.counter.saved.IsRestored = true
	err := s.Replica.Storage.Put(replica.TableMetadata, counterRecordID, codec.Encode(&s.counter.saved))
	s.Logger.Warn("another site proves that this disk was restored from an earlier copy", "save_error", err)
}

// hashCommits returns a value that each commit changes.
func (s *Service) hashCommits() (hash uint64) {
	for _, index := range s.allRanges {
		hash += s.Replica.GetRangeSnapshot(index, replica.ScopeCommitted, 0).Digest.Hash
	}
	return hash
}

// AnnounceCounter raises the rollback counter if the commits have changed, and sends it to the next site that lacks
// it and answers. The members of a group start at different sites. The replica must be ready, and calls must not be
// concurrent.
func (s *Service) AnnounceCounter(ctx context.Context) error {
	c := &s.counter
	if hash := s.hashCommits(); hash != c.durable.CommitHash || c.durable.Counter == 0 {
		counter, err := s.raiseCounter()
		if err != nil {
			return err
		}
		if err := s.syncStorage(ctx); err != nil {
			return err
		}
		c.durable = CounterAnnouncement{Life: s.Life, Counter: counter, CommitHash: hash}
	}
	clusterMap := s.Map.Get()
	for range clusterMap.Sites {
		site := c.nextSite % len(clusterMap.Sites)
		c.nextSite = site + 1
		if c.announced[site] != c.durable.Counter && s.sendCounter(ctx, clusterMap, site, c.durable) {
			c.announced[site] = c.durable.Counter
			break
		}
	}
	return nil
}

// sendCounter reports whether site is another site, and enough members of one of its groups have received counter.
func (s *Service) sendCounter(ctx context.Context, clusterMap *placement.Map, site int, counter CounterAnnouncement) bool {
	groups := slices.DeleteFunc(clusterMap.ListSiteGroups(site), clusterMap.IsRemoved)
	if len(groups) == 0 || !clusterMap.HasGroup(s.Self.Group) || site == clusterMap.GetSite(s.Self.Group) {
		return false
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, AnnouncementInterval)
	defer cancel()
	var hasReceived [counterWitnessCount]bool
	s.RunAll(len(hasReceived), func(offset int) {
		witness := placement.NodeID{
			Group:  groups[int(s.Self.Group)%len(groups)],
			Member: (s.Self.Member + placement.MemberIndex(offset)) % placement.GroupSize,
		}
		hasReceived[offset] = s.Call(ctx, witness, &counter, new(protocol.Empty)) == nil
	})
	return len(slices.DeleteFunc(hasReceived[:], func(isReceived bool) bool { return !isReceived })) >= register.WitnessCount
}
