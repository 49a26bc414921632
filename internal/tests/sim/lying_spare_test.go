package sim

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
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

func (s forgetfulStorage) VisitValues(
	ctx context.Context, table store.Table, options store.VisitOptions, visit store.Visitor,
) error {
	if table == replica.TableBindings {
		return nil
	}
	return s.disk.VisitValues(ctx, table, options, visit)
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

// scheduleFalseDemand has liar, throughout the faults, run the real repair for any slot
// of which it is a spare. It forgets each result, and claims the slot at members of its choice.
func (w *world) scheduleFalseDemand(liar *machine) {
	w.scheduleEvent(w.drawDuration(time.Second), func() {
		if w.now >= w.faultPeriod+2*time.Second {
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
				n.demandSlot(view, key, slot, omitted)
			})
		}
	})
}

// demandSlot has n order the repair of slot on itself, from homes outside omitted.
func (n *node) demandSlot(view *repair.View, key placement.KeyID, slot sharing.Slot, omitted placement.MemberSet) {
	positions, self := placement.GetPositions(key, n.identity.Group), n.identity.Member
	var available sharing.SlotSet
	for other := range sharing.AllSlots.All() {
		if (view.Members &^ omitted).Contains(positions[other]) {
			available = available.Add(other)
		}
	}
	stripe, isHeld := n.replica.GetStripe(key)
	helpers, canDecode := sharing.ChooseHelpers(int(stripe.Index), slot, available, n.world.random.Uint32())
	if !isHeld || !canDecode {
		return
	}
	order := repair.Order{
		Key:     key,
		WriteID: stripe.WriteID,
		Stripe:  stripe.Index,
		Target:  repair.Holder{Member: self, Slot: slot},
	}
	for helper := range helpers.All() {
		order.Helpers = append(order.Helpers, repair.Holder{Member: positions[helper], Slot: helper})
	}
	associatedData := []byte{byte(protocol.TypeRebuild), byte(self), byte(self), 0}
	sealed := view.Keys.AppendSealedRepair(nil, associatedData, codec.Encode(&orderBatch{order}))
	envelope := &repair.Envelope{Type: protocol.TypeRebuild, Epoch: view.Epoch, Sealed: sealed}
	_, _ = n.newLyingAgent(omitted).
		HandleEnvelope(context.Background(), self, n.incarnation, envelope)
	// The checker sees the result.
}

// orderBatch has the layout of a request of protocol.TypeRebuild.
type orderBatch []repair.Order

func (b *orderBatch) Code(c *codec.Codec) { codec.List(c, (*[]repair.Order)(b), (*repair.Order).Code) }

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
