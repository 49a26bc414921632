package repair

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"sync/atomic"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// topology selects how contributions travel. With "chain", set by the linker's -X
// flag, each helper adds its term to its predecessor's partial sum, and the target
// receives a third of the bytes. It is off, and only for measurements, because the
// audit cannot follow a partial sum. See journal/repair-chain.md.
var topology string

func usesChain() bool { return topology == "chain" }

// partialSum is a contribution with the traffic that it caused upstream.
type partialSum struct {
	contribution
	byteCount uint32
}

func (p *partialSum) Code(c *codec.Codec) {
	p.contribution.Code(c)
	codec.Uint(c, &p.byteCount)
}

// sortHelpers leaves 56 distinct chains instead of 336, which keeps batches larger.
func sortHelpers(order *Order) {
	slices.SortFunc(order.Helpers, func(a, b Holder) int { return cmp.Compare(a.Member, b.Member) })
}

// addTargetMask adds the mask that partner and this member share, one of which is the
// target. Without it, the last helper could remove every mask from the partial sum.
func (s session) addTargetMask(order *Order, partner placement.MemberIndex, data []byte) {
	key := s.view.Keys.GetPairwiseKey(partner)
	mac := hmac.New(sha256.New, key[:])
	mac.Write(codec.Append([]byte("sharevault chain mask v1"), s.getSpec(order)))
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		panic(err) // Every 32-byte string is an AES key.
	}
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

// fetchPartialSums asks, for each order, the helper before this member in its chain.
// The target follows the last helper.
func (s session) fetchPartialSums(ctx context.Context, orders []Order) (sums []contribution, err error) {
	var requests memberBatches[Order]
	var indexes memberBatches[int]
	for index, order := range orders {
		rank := slices.IndexFunc(order.Helpers, func(helper Holder) bool { return helper.Member == s.Self.Member })
		if rank < 0 {
			rank = len(order.Helpers)
		}
		if rank > 0 {
			requests.addElement(order.Helpers[rank-1].Member, order)
			indexes.addElement(order.Helpers[rank-1].Member, index)
		}
	}
	sums = make([]contribution, len(orders))
	replies, answered := callMembers[partialSum](ctx, s, protocol.TypeChain, requests.members, requests.getBatch)
	for member := range answered.All() {
		s.runEach(len(replies[member]), func(index int) {
			reply := &replies[member][index]
			sums[indexes.batches[member][index]] = reply.contribution
			s.wireBytes.Add(int64(reply.byteCount))
			err = cmp.Or(err, s.logContribution(&requests.batches[member][index], member, &reply.contribution))
		})
	}
	return sums, err
}

func (s session) serveChain(ctx context.Context, orders []Order) ([]partialSum, error) {
	if !usesChain() || len(orders) == 0 {
		return nil, errNotReady
	}
	s.wireBytes = new(atomic.Int64)
	upstream, err := s.fetchPartialSums(ctx, orders)
	sums := make([]partialSum, len(orders))
	s.runEach(len(orders), func(index int) {
		order := &orders[index]
		if !s.isOrderValid(order) {
			return
		}
		term := s.computeContribution(order)
		if len(term.data) == 0 || order.Helpers[0].Member != s.Self.Member && len(upstream[index].data) != len(term.data) {
			return
		}
		s.addTargetMask(order, order.Target.Member, term.data)
		subtle.XORBytes(term.data, term.data, upstream[index].data)
		sums[index].contribution = term
		err = cmp.Or(err, s.logContribution(order, s.Self.Member, &term))
	})
	sums[0].byteCount = uint32(s.wireBytes.Load())
	return sums, cmp.Or(err, s.MessageLog.Sync(ctx))
}

// fetchThroughChains returns terms with the same sum as the helpers' contributions.
func (s session) fetchThroughChains(ctx context.Context, orders []Order, batchIndexes [][]int, requests *memberBatches[Order]) (replies [placement.GroupSize][]contribution, err error) {
	var needed []Order
	var neededIndexes [][]int
	for index, order := range orders {
		if len(batchIndexes[index]) > 0 {
			needed, neededIndexes = append(needed, order), append(neededIndexes, batchIndexes[index])
		}
	}
	for member := range requests.members.All() {
		replies[member] = make([]contribution, len(requests.batches[member]))
	}
	sums, err := s.fetchPartialSums(ctx, needed)
	s.runEach(len(needed), func(index int) {
		term, zeros := sums[index], make([]byte, len(sums[index].data))
		for _, helper := range needed[index].Helpers {
			s.addTargetMask(&needed[index], helper.Member, term.data)
		}
		for rank, helper := range needed[index].Helpers {
			replies[helper.Member][neededIndexes[index][rank]] = term
			term.data = zeros
		}
	})
	return replies, err
}
