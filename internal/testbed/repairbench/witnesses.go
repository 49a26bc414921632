package repairbench

import (
	"fmt"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/lease"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// witnessPortOffset is the distance from the port of the failing member to those of the witnesses.
const witnessPortOffset = 100

func listWitnesses(clusterMap *placement.Map) (nodes []placement.NodeID) {
	for _, group := range lease.ListWitnessGroups(clusterMap, measuredGroup) {
		for member := range placement.AllMembers.All() {
			nodes = append(nodes, placement.NodeID{Group: group, Member: member})
		}
	}
	return nodes
}

// setWitnessAddresses puts the witnesses on host, or on the machine of the failing member if that is empty.
func setWitnessAddresses(clusterMap *placement.Map, host string) error {
	for index, node := range listWitnesses(clusterMap) {
		address, err := offsetPort(clusterMap.GetAddress(getNodeID(failingMember)), host, witnessPortOffset+index)
		if err != nil {
			return err
		}
		clusterMap.Groups[node.Group].Addresses[node.Member] = address
	}
	return nil
}

// witnesses stands for the nodes in other sites that record the group's leases. It keeps them
// in memory, and refuses every other request.
type witnesses struct {
	mutex   sync.Mutex
	leases  replica.GroupLeases
	servers []*transport.Server
}

// startServers leaves the servers that it has started to closeServers, also after an error.
func (w *witnesses) startServers(g *group) error {
	for _, node := range listWitnesses(g.clusterMap) {
		credentials, err := g.authority.Issue(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1})
		if err != nil {
			return err
		}
		server, err := transport.Listen(
			getListenAddress(g.clusterMap.GetAddress(node)),
			credentials,
			w.handleRequest,
			transport.ServerOptions{},
		)
		if err != nil {
			return fmt.Errorf("start witness %v: %w", node, err)
		}
		w.servers = append(w.servers, server)
	}
	return nil
}

func (w *witnesses) closeServers() {
	for _, server := range w.servers {
		server.Close()
	}
}

// clearLeases must follow the stop of all members, whose seeded disks know no lease.
func (w *witnesses) clearLeases() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.leases = replica.GroupLeases{}
}

func (w *witnesses) handleRequest(request *transport.Request) {
	var message catchup.CompareRequest
	if protocol.Type(request.Type) != protocol.TypeCompareRanges || codec.Decode(request.Body, &message) != nil ||
		len(message.Ranges) > 0 {
		request.Fail("this node only records leases")
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for member, known := range message.Leases.GetGroup(measuredGroup) {
		w.leases[member] = w.leases[member].Merge(known)
	}
	request.Reply(
		codec.Encode(
			&catchup.CompareReply{
				DonorStatus: catchup.DonorStatus{IsReady: true},
				Leases:      replica.Leases{measuredGroup: w.leases},
			},
		),
	)
}
