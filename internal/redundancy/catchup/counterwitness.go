package catchup

import (
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// witnessRecordPrefix starts the ID in [replica.TableMetadata] of each [WitnessedCounter].
const witnessRecordPrefix = 0x0400

// CounterAnnouncement carries the rollback counter of its sender, which has caught up. The reply is empty.
type CounterAnnouncement struct {
	Life, Counter uint64
	// CommitHash covers the commits that precede Counter.
	CommitHash uint64
}

// GetType implements [protocol.Request].
func (*CounterAnnouncement) GetType() protocol.Type { return protocol.TypeAnnounceCounter }

// Code implements [codec.Message].
func (m *CounterAnnouncement) Code(c *codec.Codec) {
	codec.Uint(c, &m.Life)
	codec.Uint(c, &m.Counter)
	codec.Uint(c, &m.CommitHash)
}

// WitnessedCounter is what Node itself has announced to a witness. Counters are never relayed, so that a liar
// can neither raise nor replace one on an honest node.
type WitnessedCounter struct {
	Node   placement.NodeID
	Latest CounterAnnouncement
	// Previous is the last announcement of the life before that of Latest.
	Previous CounterAnnouncement
}

// Code implements [codec.Message].
func (w *WitnessedCounter) Code(c *codec.Codec) {
	codec.Uint(c, &w.Node.Group)
	codec.Index(c, &w.Node.Member, placement.GroupSize)
	w.Latest.Code(c)
	w.Previous.Code(c)
}

// getCounterBefore returns the last counter that w.Node announced in another life than life.
func (w *WitnessedCounter) getCounterBefore(life uint64) CounterAnnouncement {
	if w.Latest.Life == life {
		return w.Previous
	}
	return w.Latest
}

func getWitnessRecordID(node placement.NodeID) (id store.ID) {
	binary.BigEndian.PutUint16(id[:], witnessRecordPrefix)
	binary.BigEndian.PutUint16(id[2:], uint16(node.Group))
	id[4] = byte(node.Member)
	return id
}

// readWitnessRecord returns false if id is absent, damaged, or another kind of record.
func (s *Service) readWitnessRecord(id store.ID) (WitnessedCounter, bool) {
	var witnessed WitnessedCounter
	data, err := s.Replica.Storage.Get(replica.TableMetadata, id)
	if err != nil || codec.Decode(data, &witnessed) != nil || getWitnessRecordID(witnessed.Node) != id {
		return WitnessedCounter{}, false
	}
	return witnessed, true
}

// HandleCounterAnnouncement stores the counter of sender. The record becomes durable later.
func (s *Service) HandleCounterAnnouncement(sender placement.NodeID, announcement *CounterAnnouncement) error {
	s.witnessMutex.Lock()
	defer s.witnessMutex.Unlock()
	id := getWitnessRecordID(sender)
	known, _ := s.readWitnessRecord(id)
	if known.Latest.Life == announcement.Life && known.Latest.Counter >= announcement.Counter {
		return nil
	}
	witnessed := WitnessedCounter{Node: sender, Latest: *announcement, Previous: known.getCounterBefore(announcement.Life)}
	return s.Replica.Storage.Put(replica.TableMetadata, id, codec.Encode(&witnessed))
}

// RollbackQuery asks a node of any group for its evidence of rollbacks.
type RollbackQuery struct{ protocol.Empty }

// GetType implements [protocol.Request].
func (*RollbackQuery) GetType() protocol.Type { return protocol.TypeQueryRollbacks }

// RollbackReply answers a [RollbackQuery].
type RollbackReply struct {
	Counters []WitnessedCounter
	// HandoffRanges holds, in ascending order, the requester's key ranges of which the node's group is no voter, but
	// holds a handed-off stripe.
	HandoffRanges []placement.RangeIndex
}

// Code implements [codec.Message].
func (m *RollbackReply) Code(c *codec.Codec) {
	codec.List(c, &m.Counters, (*WitnessedCounter).Code)
	codec.List(c, &m.HandoffRanges, func(index *placement.RangeIndex, c *codec.Codec) { codec.Index(c, index, placement.RangeCount) })
}

// HandleRollbackQuery answers a member of requester, whether or not this node has caught up.
func (s *Service) HandleRollbackQuery(requester placement.GroupID) *RollbackReply {
	reply, clusterMap := new(RollbackReply), s.Map.Get()
	for _, id := range s.Replica.Storage.ListIDs(replica.TableMetadata, witnessRecordPrefix) {
		if witnessed, isFound := s.readWitnessRecord(id); isFound {
			reply.Counters = append(reply.Counters, witnessed)
		}
	}
	for _, index := range s.allRanges {
		if clusterMap.KeepsRange(requester, index) && !clusterMap.KeepsRange(s.Self.Group, index) &&
			s.Replica.GetHandoffDigests(index, s.Self.Group) != (replica.HandoffDigests{}) {
			reply.HandoffRanges = append(reply.HandoffRanges, index)
		}
	}
	return reply
}
