package node

import (
	"sharevault/internal/access"
	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/transport"
)

// serveAccept votes on a proposal. A peer that may only read supplies none: its
// write-back names a ballot, and each node that has accepted that ballot votes for
// its own copy and relays the copy to the other voters. The reader's next poll
// collects their votes.
func (n *node) serveAccept(request *transport.Request) {
	message := new(register.AcceptRequest)
	if !decodeBody(request, message) {
		return
	}
	if request.Peer.GetPermissions(message.Path) == access.Read {
		key := n.clusterMap.HashPath(message.Path)
		record, err := n.replica.GetRecord(key)
		if err != nil || record.Accepted == nil || record.Accepted.Ballot != message.Proposal.Ballot {
			request.Fail(newDenial(&request.Peer, "write back a proposal that this node has not accepted").Error())
			return
		}
		message.Proposal = *record.Accepted
		n.relayAccept(key, message)
	} else if !n.admitMessage(request, message) {
		return
	}
	castVote(n, request, message, n.replica.HandleAccept)
}

func (n *node) relayAccept(key placement.KeyID, request *register.AcceptRequest) {
	body := codec.Encode(request)
	for _, group := range n.clusterMap.GetPrimaries(key) {
		for member := range placement.AllMembers.All() {
			if voter := (placement.NodeID{Group: group, Member: member}); voter != n.self.Node {
				n.pool.Notify(voter, uint8(request.GetType()), transport.PriorityClient, body)
			}
		}
	}
}
