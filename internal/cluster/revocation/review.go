package revocation

import (
	"context"
	"crypto/x509"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// A signature has no trusted time, so only the nodes' lists tell whether an operator has signed an order before its own
// revocation. No honest node takes an order from a revoked operator, but a lying one can relay it.
//
// Invariant: an order is dropped only if its signer is revoked, and informedMemberCount caught-up members of one group
// lack its subject. At most 3 members lack a confirmed order, and one lies, so no confirmed order is dropped. Without
// that many answers an order is added, because a missed revocation is the worse error.

// orderReview collects the replies of the members of one group. It is not safe for concurrent use.
type orderReview struct {
	denylist *Denylist
	// answered includes the members that are catching up, and informed does not.
	answered, informed placement.MemberSet
	// orders holds the distinct orders of the replies, which are not verified.
	orders  map[reviewedOrderID]Order
	holders map[PublicKey]placement.MemberSet
}

// reviewedOrderID includes the signature, so that a liar's damaged copy hides no valid one.
type reviewedOrderID struct {
	id        OrderID
	signature [len(Order{}.Signature)]byte
}

func (r *orderReview) addReply(member placement.MemberIndex, reply *OrderReply) {
	if r.orders == nil {
		r.orders, r.holders = map[reviewedOrderID]Order{}, map[PublicKey]placement.MemberSet{}
	}
	if r.answered = r.answered.Add(member); !reply.IsIncomplete {
		r.informed = r.informed.Add(member)
	}
	for _, order := range reply.Orders {
		r.orders[reviewedOrderID{order.getID(), order.Signature}] = order
		r.holders[order.Subject] = r.holders[order.Subject].Add(member)
	}
}

func (r *orderReview) isNew(subject PublicKey) bool {
	return !r.denylist.IsRevoked(identity.RoleOperator, subject[:])
}

// hasNewSubjects ignores the orders that this process cannot verify, which every node may send it.
func (r *orderReview) hasNewSubjects() bool {
	for _, order := range r.orders {
		if !r.isNew(order.Subject) {
			continue
		}
		if _, err := order.VerifySigner(r.denylist.credentials.GetAuthorities()); err == nil {
			return true
		}
	}
	return false
}

// isDisputed reports whether order would revoke a new key, too few members hold that revocation to prove it, and the
// list or a reply revokes the signer. A false claim of that only causes a wait for more replies.
func (r *orderReview) isDisputed(order *Order) bool {
	if !r.isNew(order.Subject) || r.holders[order.Subject].Count() >= informedMemberCount {
		return false
	}
	certificate, err := x509.ParseCertificate(order.Signer)
	return err == nil && (!r.isNew(GetPublicKey(certificate)) || r.holders[GetPublicKey(certificate)] != 0)
}

func (r *orderReview) isRefuted(order *Order) bool {
	return (r.informed&^r.holders[order.Subject]).Count() >= informedMemberCount && r.isDisputed(order)
}

func (r *orderReview) isDecided() bool {
	for _, order := range r.orders {
		if r.isDisputed(&order) && !r.isRefuted(&order) {
			return false
		}
	}
	return true
}

// pollMembers returns once memberCount members of group have answered and each order is decided, once all calls have
// ended or too many have failed, or after [PullInterval].
func (r *orderReview) pollMembers(
	ctx context.Context, pool *transport.Pool, group placement.GroupID, priority transport.Priority, memberCount int,
) {
	ctx, cancel := context.WithTimeout(ctx, PullInterval)
	defer cancel()
	type result struct {
		member placement.MemberIndex
		reply  *OrderReply
		err    error
	}
	pending := placement.AllMembers &^ r.answered
	results := make(chan result, pending.Count())
	for member := range pending.All() {
		go func() {
			reply, err := r.denylist.fetchOrders(ctx, pool, placement.NodeID{Group: group, Member: member}, priority, nil)
			results <- result{member, reply, err}
		}()
	}
	for pendingCount := pending.Count(); pendingCount > 0 && r.answered.Count()+pendingCount >= memberCount; pendingCount-- {
		if received := <-results; received.err == nil {
			r.addReply(received.member, received.reply)
		}
		if r.answered.Count() >= memberCount && r.isDecided() {
			return
		}
	}
}

// addUnrefutedOrders returns the result of [Denylist.AddOrders].
func (r *orderReview) addUnrefutedOrders() error {
	var orders []Order
	for _, order := range r.orders {
		if !r.isRefuted(&order) {
			orders = append(orders, order)
		}
	}
	return r.denylist.AddOrders(orders...)
}
