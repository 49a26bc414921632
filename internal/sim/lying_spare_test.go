package sim

import (
	"context"
	"slices"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/repair"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

const (
	counterFalseDemands counter = "slots that a lying spare demanded"
	counterLiarSlots    counter = "slots that a lying spare obtained"
)

// forgetfulStorage shows a disk without its items and bindings, and changes nothing on it.
type forgetfulStorage struct{ *disk }

func (s forgetfulStorage) Get(table store.Table, id store.ID) ([]byte, error) {
	return s.Read(table, id, store.ReadOptions{})
}

func (s forgetfulStorage) Read(table store.Table, id store.ID, _ store.ReadOptions) ([]byte, error) {
	if !s.Has(table, id) {
		return nil, store.ErrNotFound
	}
	return s.disk.Get(table, id)
}

func (s forgetfulStorage) Has(table store.Table, id store.ID) bool {
	return table != replica.TableItems && table != replica.TableBindings && s.disk.Has(table, id)
}

func (forgetfulStorage) Delete(store.Table, store.ID) error { return nil }

func (s forgetfulStorage) Put(table store.Table, _ store.ID, value []byte) error {
	if w := s.machine.world; table == replica.TableItems {
		var item register.Item
		decodeMessage(value, &item)
		w.counters[counterLiarSlots]++
		w.checker.checkReceipt(s.machine, &item)
	}
	return nil
}

// scheduleFalseDemand has liar, throughout the faults, run the real on-demand repair for any slot
// of which it is a spare. It forgets each result, and claims the slot at members of its choice.
func (w *world) scheduleFalseDemand(liar *machine) {
	w.scheduleEvent(w.drawDuration(time.Second), func() {
		if w.now >= faultPeriod+2*time.Second {
			return
		}
		w.scheduleFalseDemand(liar)
		key := drawElement(w, w.paths).key
		positions := placement.GetPositions(key, liar.id.Group)
		if n := liar.life; liar.isRunning() && n.getRepairView() != nil &&
			slices.Contains(positions[placement.SlotsPerStripe:], liar.id.Member) {
			slot := sharing.Slot(w.random.IntN(placement.SlotsPerStripe))
			omitted, view := w.drawMembers(w.random.IntN(4)).
				Add(positions[slot]).
				Remove(liar.id.Member),
				n.getRepairView()
			w.counters[counterFalseDemands]++
			n.startTask(func() {
				n.newLyingAgent(omitted).
					RebuildDirectly(context.Background(), view, []repair.Demand{{Key: key, Slot: slot}})
			})
		}
	})
}

func (n *node) newLyingAgent(omitted placement.MemberSet) (agent *repair.Agent) {
	replicaOptions, options := n.replica.Options, n.agent.Options
	replicaOptions.Storage = forgetfulStorage{&n.machine.disk}
	var err error
	options.Replica, err = replica.Open(replicaOptions)
	requireNoError(err)
	options.Replica.MarkReady()
	options.IsReachable = func(peer placement.NodeID) bool { return !omitted.Contains(peer.Member) }
	options.Call = func(ctx context.Context, peer placement.NodeID, request protocol.Request, reply codec.Message) error {
		envelope, isRepair := request.(*repair.Envelope)
		if !isRepair || peer != n.identity {
			return n.callNode(ctx, peer, request, reply)
		}
		answer, err := agent.HandleEnvelope(ctx, peer.Member, n.incarnation, envelope)
		if err != nil {
			return err
		}
		return codec.Decode(codec.Encode(answer), reply)
	}
	agent = repair.NewAgent(options)
	return agent
}
