package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// dropMessagesAfterPrepare makes each proposer stop once its stores and prepares are delivered.
func (c *scriptedCluster) dropMessagesAfterPrepare() {
	c.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		return request.GetType() != protocol.TypeStore && request.GetType() != protocol.TypePrepare
	}
}

// isReadableFromTwoSites reads with groups 0 and 1 unavailable. An answer must be expectedSecret.
func (c *scriptedCluster) isReadableFromTwoSites(t *testing.T, expectedSecret string) bool {
	t.Helper()
	c.isLost, c.isCutOff = nil, func(node placement.NodeID) bool { return node.Group < 2 }
	reader := NewReader(c, c.clusterMap, scenarioPath, true)
	c.runOperation(reader)
	c.isCutOff = nil
	result := reader.GetResult()
	if result.IsAnswered {
		require.Equal(t, expectedSecret, string(result.Secret))
	}
	return result.IsAnswered
}

func newClusterWithSecret(t *testing.T, secret string) *scriptedCluster {
	t.Helper()
	c := newScriptedCluster(t)
	require.Equal(t, StatusApplied, c.writeSecret(t, makePut(1, 10), secret).Status)
	require.True(t, c.isReadableFromTwoSites(t, secret))
	return c
}

// The token table is a register like any other, so this also shows the refusal that stops gateways.
func TestInterruptedBackgroundBallotBlocksReadFromTwoSites(t *testing.T) {
	c := newClusterWithSecret(t, "idle")
	c.dropMessagesAfterPrepare()
	c.runOperation(NewCommandWriter(c, c.clusterMap, scenarioPath, Command{Kind: CommandEndHandoff}, 0))
	isReadable := c.isReadableFromTwoSites(t, "idle")
	knownbugtest.ExpectSymptom(t, "interrupted-return-blocks-idle-secret", !isReadable, "isReadable is %t", isReadable)
	c.expectSecret(t, "the read from 4 sites", "idle")
}

func TestInterruptedPutBlocksReadFromTwoSites(t *testing.T) {
	c := newClusterWithSecret(t, "first")
	c.dropMessagesAfterPrepare()
	c.writeSecret(t, makePut(2, 20), "second")
	isReadable := c.isReadableFromTwoSites(t, "first")
	knownbugtest.ExpectSymptom(t, "interrupted-writer-blocks-read-with-two-sites-down", !isReadable, "isReadable is %t", isReadable)
	c.expectSecret(t, "the read from 4 sites", "first")
}

func TestWithdrawnPromisesBlockReadFromTwoSites(t *testing.T) {
	isReadableAfterWithdrawals := func(promiseCount int) bool {
		c := newClusterWithSecret(t, "first")
		ballots := make([]Ballot, promiseCount)
		for index := range ballots {
			ballots[index] = c.NewBallot(0)
		}
		for node, record := range c.records {
			for _, ballot := range ballots {
				require.True(t, record.Prepare(ballot))
			}
			for _, ballot := range ballots {
				record.Withdraw(ballot)
			}
			c.records[node] = record
		}
		return c.isReadableFromTwoSites(t, "first")
	}
	require.True(t, isReadableAfterWithdrawals(maxPromiseCount))
	isReadable := isReadableAfterWithdrawals(maxPromiseCount + 1)
	knownbugtest.ExpectSymptom(t, "concurrent-deletes-pin-promise-and-block-reads", !isReadable, "isReadable is %t", isReadable)
}
