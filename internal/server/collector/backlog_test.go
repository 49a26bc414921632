package collector

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

func TestBacklogLeavesSpaceForTheAudit(t *testing.T) {
	const reserveSize = 1 << 20
	f := newFixture(t, 0)
	var availableBytes atomic.Int64
	copies := &storage{directory: t.TempDir(), senders: map[string]*senderLog{}}
	copies.space.getSpace = func(string) (int64, int64, error) {
		return availableBytes.Load(), reserveSize * reserveDivisor, nil
	}
	sendSegment := func(sender identity.Peer) error {
		name, content := f.createSegment(sender, t.TempDir())
		segment, _ := msglog.ParseSegmentName(name)
		_, err := copies.appendFrames(sender, segment, 0, []byte(content))
		return err
	}
	availableBytes.Store(reserveSize * 3 / 2)
	require.NoError(t, sendSegment(testClient))

	availableBytes.Store(reserveSize)
	err := sendSegment(testClient)
	require.ErrorContains(t, err, "reserved for its audit")
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(err), "the sender must keep its segment")
	require.NoError(t, copies.space.checkAuditSpace(copies.directory))
	availableBytes.Store(0)
	require.ErrorContains(t, copies.space.checkAuditSpace(copies.directory), "free some space")

	availableBytes.Store(3 * reserveSize)
	require.NoError(t, sendSegment(testNode))
}

// createOldSegment writes a segment of owner with itemCount items, itemInterval apart.
func (f *fixture) createOldSegment(owner identity.Peer, itemCount int, itemInterval time.Duration) (directory string) {
	options := msglog.Options{Directory: f.t.TempDir(), Credentials: f.issueCredentials(owner), CheckpointInterval: time.Hour}
	synctest.Test(f.t, func(t *testing.T) {
		writer, err := msglog.Open(options)
		require.NoError(t, err)
		for range itemCount {
			require.NoError(t, writer.AppendMaterial(&msglog.Material{Peer: testNode}))
			require.NoError(t, writer.Sync(t.Context()))
			time.Sleep(itemInterval)
		}
		require.NoError(t, writer.Close())
	})
	return options.Directory
}

func TestBacklogOnASmallDiskAdvancesOneWindowForEachRound(t *testing.T) {
	const itemCount = 3
	f := newFixture(t, 1)
	c := f.collectors[0]
	c.storage.pacer = new(backlogPacer)
	c.storage.space.getSpace = func(string) (int64, int64, error) { return 1 << 30, 1 << 30, nil }
	c.auditedMap.Store(f.clusterMap) // It orders the assignments before each request.
	log := f.openLog(testClient, f.createOldSegment(testClient, itemCount, 2*pacingWindow))
	for expectedCount := range itemCount + 1 {
		f.waitUntil("frames are deferred", func() bool {
			c.storage.pacer.mutex.Lock()
			defer c.storage.pacer.mutex.Unlock()
			// A request records its deferral before it ends the unfinished upload, which would hold the window back.
			return !c.storage.pacer.earliestDeferral.IsZero() && len(c.storage.pacer.unfinishedUploads) == 0
		})
		f.waitForItems(c, expectedCount)
		require.True(t, c.storage.pacer.advanceWindow())
	}
	f.waitUntil("the backlog is empty", func() bool {
		c.storage.pacer.advanceWindow()
		return log.GetBacklogBytes() == 0
	})
}

func TestLaterProcessDoesNotResendWhatItRetainsForADeadCollector(t *testing.T) {
	f, directory := newFixture(t, 2), t.TempDir()
	healthy, dead := f.collectors[0], f.collectors[1]
	dead.stopServer()
	name, _ := f.createSegment(testClient, directory)
	first := f.openLog(testClient, directory)
	f.appendItems(first, 1)
	f.waitForItems(healthy, 4)
	require.NoError(t, first.Close())
	prunedFile := filepath.Join(healthy.directory, getSenderName(testClient), name)
	require.NoError(t, os.Remove(prunedFile))

	second := f.openLog(testClient, directory)
	f.appendItems(second, 1)
	f.waitUntil("the second chain is shipped", func() bool {
		segments := f.listSegments(healthy.directory)
		return segments[len(segments)-1].Chain == second.GetChain()
	})
	require.NoFileExists(t, prunedFile)

	f.startCollector(dead, identity.RoleCollector)
	f.waitForItems(dead, 5)
	f.waitUntil("the segment and its mark are deleted", func() bool {
		files, err := filepath.Glob(filepath.Join(directory, name+"*"))
		return err == nil && len(files) == 0
	})
}

func TestCopyIsUploadingUntilItHasTheSizeOfTheSendersFile(t *testing.T) {
	f := newFixture(t, 1)
	name, content := f.createSegment(testNode, t.TempDir())
	frames, err := msglog.ReadFrames(nil, 0, strings.NewReader(content), 1)
	require.NoError(t, err)
	start := 0
	for _, end := range []int{len(frames.Data), len(content)} {
		path := fmt.Sprintf("%s%s?offset=%d&groups=4&size=%d", logship.SegmentPath, name, start, len(content))
		code, text := f.sendRequest(f.issueCredentials(testNode), http.MethodPut, path, content[start:end])
		require.Equal(t, http.StatusOK, code, text)
		file := f.listSegments(f.collectors[0].directory)[0].File
		require.Equal(t, end < len(content), f.collectors[0].storage.uploads.isUploading(file))
		start = end
	}
}

func TestFailedRoundKeepsItsVerdict(t *testing.T) {
	violated := &audit.Report{Claims: []audit.Claim{{Name: audit.ClaimSecrecy, Status: audit.StatusViolated}}}
	status := describeRound(logship.Status{IsProved: true}, violated, errors.New("permission denied"))
	require.Regexp(t, "secrecy.*; the last round failed: permission denied", status.Failure)
	require.True(t, status.HasFailedRound)
	require.Equal(t, logship.Status{IsProved: true}, describeRound(status, &audit.Report{IsProved: true}, nil))
}
