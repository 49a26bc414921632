package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// The last group is down. The first votes at oldPositions, and then starts an epoch in which all vote.
func TestRoundRepeatsTheVotesOfAnOlderEpoch(t *testing.T) {
	for name, testCase := range map[string]struct {
		oldPositions   []int
		needsTimeout   bool
		absentPosition int
	}{
		"fewer than a quorum, with two calls always pending": {[]int{0, 1, 2, 3, 4, 5}, false, 9},
		"a quorum of members without enough share positions": {[]int{2, 3, 4, 5, 6, 7, 8, 9}, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t)
			layout := c.clusterMap.GetLayout(c.clusterMap.HashPath(scenarioPath))
			c.isCutOff = func(node placement.NodeID) bool {
				return node.Group == layout.Primaries[3] || node == layout.GetNode(1, testCase.absentPosition)
			}
			r := newRound(c, &layout, &AcceptRequest{Path: scenarioPath})
			for _, position := range testCase.oldPositions {
				vote := &Vote{Voter: Voter{Epoch: placement.Epoch{Number: 1}}, IsReady: true, IsGranted: true}
				r.handleVote(layout.GetNode(0, position), vote)
			}
			c.epochChangeCounts = map[placement.GroupID]uint64{layout.Primaries[0]: 1}
			deliverVotes := func() {
				r.askVoters(placement.WriteMemberCount)
				for count := 0; len(c.messages) > 0 && count < 100; count++ {
					message := c.messages[0]
					c.messages = c.messages[1:]
					vote, _ := c.serveRequest(message.node, message.request).(*Vote)
					r.handleVote(message.node, vote)
					r.askVoters(placement.WriteMemberCount)
				}
			}
			if deliverVotes(); testCase.needsTimeout {
				for range 2 {
					require.False(t, r.hasQuorum())
					c.now += GetVoteTimeout(0) + 1
					r.handleTick()
					deliverVotes()
				}
			}
			require.True(t, r.hasQuorum())
		})
	}
}
