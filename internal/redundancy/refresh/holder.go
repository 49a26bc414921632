package refresh

import (
	"errors"
	"io"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// Holder is one node's part in refreshes. It is safe for concurrent use. Its caller
// authorizes each request, and logs each delta before it passes it on.
type Holder struct {
	Replica *replica.Replica
	// GetSpareSlots returns the slots that this node knows to be assigned to each spare.
	GetSpareSlots func(name sharing.WriteName) register.SpareSlots
	// GetView returns the active epoch, or nil.
	GetView func() *repair.View
	// GetKeyAuthority is called only for requests with [StripeTermsRequest.HasSignedKeys].
	GetKeyAuthority func() *KeyAuthority
	// Random must be cryptographically secure.
	Random io.Reader
	// DiskCreatedAt is the result of [LoadDiskCreationTime].
	DiskCreatedAt register.Timestamp

	maskKeys maskKeys
}

// loadItem returns the node's item of writeID, whose Data the caller must zero. It
// removes an item that differs from its digest, so that repair replaces it: a refresh
// would give the wrong bytes a matching digest.
func (h *Holder) loadItem(key placement.KeyID, writeID sharing.WriteID) (item *register.Item, isPresent bool) {
	if item, isPresent = h.Replica.GetItem(key, writeID); !isPresent || item.MatchesDigest() {
		return item, isPresent
	}
	clear(item.Data)
	_ = h.Replica.RemoveItem(key, writeID) // The next refresh retries.
	h.Replica.OnItemLoss(key)
	return nil, false
}

// HandleLocate answers request.
func (h *Holder) HandleLocate(request *LocateRequest) *LocateReply {
	key := h.Replica.Map.HashPath(request.Path)
	record, role, err := h.Replica.GetRecordWithRole(key)
	if err != nil || !h.Replica.IsReady() {
		return new(LocateReply)
	}
	latest := record.GetLatest()
	value, hasOlderMatch := request.Filter.selectValue(&latest.State)
	reply := &LocateReply{
		IsReady: true, Role: role, Ballot: latest.Ballot, Value: *value, HasOlderMatch: hasOlderMatch,
		Fence: latest.State.Fence, IsCommitted: record.Accepted == nil,
		Committed: CommittedSummary{record.Committed.Ballot, request.Filter.findDueVersion(&record.Committed.State)},
	}
	_, reply.IsActive = h.Replica.GetEpoch()
	writeID := request.WriteID
	if writeID == (sharing.WriteID{}) {
		writeID = value.WriteID
	} else {
		reply.SpareSlots = h.GetSpareSlots(sharing.WriteName{Key: key, WriteID: writeID})
	}
	if item, isPresent := h.loadItem(key, writeID); isPresent {
		reply.ItemSize, reply.Stripe, reply.Slot = uint32(len(item.Data)), item.Stripe, item.Slot
		clear(item.Data)
	}
	return reply
}

// HandleDeal answers request through reply, once the node's earlier changes are durable.
func (h *Holder) HandleDeal(request *DealRequest, reply func(*DealReply)) {
	sum, err := h.addDelta(request)
	if err != nil {
		reply(&DealReply{HasUnequalSums: errors.Is(err, errSumsDiffer)})
		return
	}
	defer clear(sum.Data)
	added := &DealReply{IsAdded: true, Digest: sharing.HashItem(sum.WriteID, int(sum.Stripe), sum.Slot, sum.Data)}
	if request.Digests == nil {
		h.Replica.Storage.OnDurable(func() { reply(added) })
		return
	}
	// The replica refuses a sum that differs from the digest of the first exchange.
	sum.Digests = *request.Digests
	h.Replica.HandleStore(&register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: request.Path}, Item: sum}, func(vote *register.Vote) {
		added.IsAdded, added.Role = vote.IsReady, vote.Role
		reply(added)
	})
}

var errUnusableDelta = errors.New("the delta is damaged, or is for an item that the node lacks")

func (h *Holder) addDelta(request *DealRequest) (sum register.Item, err error) {
	header := &request.Header
	if !h.Replica.IsReady() || header.Key != h.Replica.Map.HashPath(request.Path) || header.WriteID == request.PreviousWriteID ||
		request.hashPayload(request.Delta) != request.DeltaDigest {
		return sum, errUnusableDelta
	}
	if request.IsPadded() {
		data, err := h.removePads(request)
		return register.Item{ItemHeader: *header, Data: data}, err
	}
	if request.IsRestored() {
		return register.Item{ItemHeader: *header, Data: slices.Clone(request.Delta)}, nil
	}
	previous, isPresent := h.loadItem(header.Key, request.PreviousWriteID)
	if !isPresent {
		return sum, errUnusableDelta
	}
	if previous.Stripe != header.Stripe || previous.Slot != header.Slot {
		clear(previous.Data)
		return sum, errUnusableDelta
	}
	// The holder's own item determines the format, whatever other nodes told the dealer.
	if err := sharing.AddDelta(previous.Data, request.Delta); err != nil {
		clear(previous.Data)
		return sum, err
	}
	return register.Item{ItemHeader: *header, Data: previous.Data}, nil
}
