package collector

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// frameSender offers the frames of one segment to a storage, one at a time.
type frameSender struct {
	sender  identity.Peer
	content []byte
	offset  int
}

func (f *fixture) newFrameSender(sender identity.Peer, itemInterval time.Duration) *frameSender {
	content, err := os.ReadFile(f.listSegments(f.createOldSegment(sender, 10, itemInterval))[0].File)
	require.NoError(f.t, err)
	return &frameSender{sender: sender, content: content}
}

func (s *frameSender) getNextTime() time.Time {
	_, frameTime := msglog.FindFrameAfter(s.content[s.offset:], int64(s.offset), time.Time{})
	return frameTime
}

// sendUntil returns the error of the first frame up to limit that copies does not admit.
func (s *frameSender) sendUntil(copies *storage, limit time.Time) error {
	for s.offset < len(s.content) && !s.getNextTime().After(limit) {
		size, _ := msglog.FindFrameAfter(s.content[s.offset:], int64(s.offset), s.getNextTime())
		admitted, err := copies.selectFrames(s.sender, s.content[s.offset:][:size], int64(s.offset))
		if s.offset += len(admitted); err != nil {
			return err
		}
	}
	return nil
}

func TestNearlyFullCollectorKeepsItsSpaceForTheLateLog(t *testing.T) {
	const (
		totalBytes, stateBytes = 80 << 20, 10 << 20
		itemInterval           = 10 * time.Second
	)
	f, copies, availableBytes := newFixture(t, 0), new(storage), int64(totalBytes)
	copies.space.getSpace = func(string) (int64, int64, error) { return availableBytes, totalBytes, nil }
	node, late := f.newFrameSender(testNode, itemInterval), f.newFrameSender(testClient, itemInterval)
	startTime := node.getNextTime()
	getItemTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * itemInterval) }
	finishRound := func(auditedUntil time.Time) {
		copies.reserveSpaceForLateLogs(auditedUntil, stateBytes)
	}

	require.NoError(t, node.sendUntil(copies, getItemTime(2)))
	finishRound(startTime)
	require.NoError(t, node.sendUntil(copies, getItemTime(3)), "a disk with space takes logs ahead of the proof")

	availableBytes = totalBytes/reserveDivisor + stateBytes
	finishRound(startTime)
	require.ErrorIs(t, node.sendUntil(copies, getItemTime(4)), errAfterCutoff)
	finishRound(startTime)
	require.ErrorIs(t, node.sendUntil(copies, getItemTime(4)), errAfterCutoff, "a round must not move the cutoff")
	require.NoError(t, late.sendUntil(copies, getItemTime(3)))
	require.ErrorIs(t, late.sendUntil(copies, getItemTime(4)), errAfterCutoff)

	finishRound(getItemTime(3))
	require.NoError(t, node.sendUntil(copies, getItemTime(5)), "a current proof needs no further space")
}

func TestSenderThatPausedAcrossTheCutoffShowsItsResumption(t *testing.T) {
	f := newFixture(t, 0)
	copies, paused := new(storage), f.newFrameSender(testNode, 2*maxProofLag)
	startTime := paused.getNextTime()
	require.NoError(t, paused.sendUntil(copies, startTime))
	copies.lateLogs.cutoff = startTime.Add(maxProofLag + time.Second)
	resumptionTime := paused.getNextTime()
	require.True(t, resumptionTime.After(copies.lateLogs.cutoff))
	require.NoError(t, paused.sendUntil(copies, resumptionTime))
	require.ErrorIs(t, paused.sendUntil(copies, paused.getNextTime()), errAfterCutoff)
}

// A sender offers one frame after a deferral, and its checkpoint can be in a later one.
func TestResumptionSpansSeveralRequests(t *testing.T) {
	copies, paused := new(storage), newFixture(t, 0).newFrameSender(testNode, resumptionSpan/2)
	resumptionTime := paused.getNextTime()
	copies.lateLogs.cutoff = resumptionTime.Add(-time.Second)
	require.NoError(t, paused.sendUntil(copies, resumptionTime.Add(resumptionSpan)))
	require.ErrorIs(t, paused.sendUntil(copies, paused.getNextTime()), errAfterCutoff)
}

// sendAfterStopOfSites audits complete logs, of which those of siteCount sites end early. It returns
// the result of the next frames of a running node at a nearly full collector.
func sendAfterStopOfSites(t *testing.T, siteCount int, isDeclaredLost bool) error {
	const totalBytes, stateBytes = 80 << 20, 10 << 20
	f, directory, copies := newFixture(t, 0), t.TempDir(), new(storage)
	copies.space.getSpace = func(string) (int64, int64, error) { return totalBytes/reserveDivisor + stateBytes, totalBytes, nil }
	writers := map[placement.NodeID]*msglog.Writer{}
	for node := range f.clusterMap.AllNodes() {
		owner := identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1}
		writer, err := msglog.Open(msglog.Options{Directory: directory, Credentials: f.issueCredentials(owner)})
		require.NoError(t, err)
		if writers[node] = writer; int(node.Group) >= placement.StripeCount-siteCount {
			require.NoError(t, writer.Close())
		}
	}
	time.Sleep(3 * maxProofLag)
	for node, writer := range writers {
		if require.NoError(t, writer.Close()); isDeclaredLost && int(node.Group) >= placement.StripeCount-siteCount {
			_, err := audit.Declare(audit.Declaration{
				Subject: identity.Peer{Role: identity.RoleNode, Node: node}, IsLoss: true,
				Operator: f.issueCredentials(testOperator), OutputDirectory: directory,
			})
			require.NoError(t, err)
		}
	}
	state, err := audit.OpenContinuous(t.TempDir())
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(directory, msglog.Segment{Chain: writers[testNode.Node].GetChain()}.GetName()))
	require.NoError(t, err)
	report, err := state.RunRound(t.Context(), audit.Options{
		Map: f.clusterMap, Authorities: f.issueCredentials(testOperator).GetAuthorities(), LogDirectories: []string{directory},
	})
	require.NoError(t, errors.Join(err, state.Close()))
	node := &frameSender{sender: testNode, content: content}
	require.NoError(t, node.sendUntil(copies, time.Now().Add(-maxProofLag)))
	copies.reserveSpaceForLateLogs(report.Own.Until, stateBytes)
	return node.sendUntil(copies, time.Now())
}

func TestDeclaredLossOfStoppedSitesEndsTheDeferralOfOtherLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, sendAfterStopOfSites(t, 0, false))
		for _, siteCount := range []int{1, 2} {
			require.ErrorIs(t, sendAfterStopOfSites(t, siteCount, false), errAfterCutoff, "their logs are late")
			require.NoError(t, sendAfterStopOfSites(t, siteCount, true))
		}
	})
}
