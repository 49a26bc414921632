package collector

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// peerTimeout bounds the delay of a round by a collector that does not answer.
const peerTimeout = 3 * time.Second

// peerReply is the reply to [logship.ReportPath].
type peerReply struct {
	// ProcessID lets a collector recognize its own address.
	ProcessID string `json:"process_id"`
	// Report is nil before the first round.
	Report *audit.PartitionReport `json:"report"`
}

func (s *server) getReport(identity.Peer, *http.Request, []byte) (any, error) {
	return peerReply{s.processID, s.ownReport.Load()}, nil
}

// fetchPeerReports returns [audit.Options.Peers].
func (s *server) fetchPeerReports(ctx context.Context) map[string]*audit.PartitionReport {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	replies := make([]peerReply, len(s.peers))
	var calls sync.WaitGroup
	for index, peer := range s.peers {
		calls.Go(func() {
			if peer.FetchReport(ctx, &replies[index]) != nil {
				replies[index] = peerReply{}
			}
		})
	}
	calls.Wait()
	reports := map[string]*audit.PartitionReport{}
	for index, reply := range replies {
		if reply.ProcessID != s.processID {
			reports[s.peers[index].GetAddress()] = reply.Report
		}
	}
	return reports
}

// peerRevocations is the collector's own list, which its periodic pulls keep current.
type peerRevocations struct{ *revocation.Denylist }

func (peerRevocations) AwaitOrders(context.Context) error { return nil }
