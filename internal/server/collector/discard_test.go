package collector

import (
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
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// auditingCollector is the first collector of a fixture, with a cache and an audit whose rounds the test runs.
type auditingCollector struct {
	*testCollector
	fixture *fixture
	state   *audit.Continuous
	// usableBytes is the space that the logs and the audit share.
	usableBytes atomic.Int64
}

func newAuditingCollector(t *testing.T) *auditingCollector {
	const totalBytes = 2 << 20
	f := newFixture(t, 1)
	c := &auditingCollector{testCollector: f.collectors[0], fixture: f}
	c.usableBytes.Store(1 << 30)
	c.getSpace = func(directory string) (int64, int64, error) {
		return c.usableBytes.Load() - measureSegments(directory), totalBytes, nil
	}
	c.hasCache = true
	c.restartCollector(t.TempDir())
	t.Cleanup(func() { require.NoError(t, c.state.Close()) })
	return c
}

func (c *auditingCollector) restartCollector(stateDirectory string) {
	t := c.fixture.t
	if c.stopServer(); c.state != nil {
		require.NoError(t, c.state.Close())
	}
	c.fixture.startCollector(c.testCollector, identity.RoleCollector)
	c.authorityFile = filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, c.fixture.authority.Save(c.authorityFile, filepath.Join(t.TempDir(), "key")))
	var err error
	c.state, err = audit.OpenContinuous(stateDirectory)
	require.NoError(t, err)
	c.state.IsUploading, c.state.AfterSave = c.storage.uploads.isUploading, c.storage.cache.recordReadSizes
	c.state.AfterPrune = c.releaseConsumedBlocks
}

func (c *auditingCollector) runCheckedRound() *audit.Report {
	t := c.fixture.t
	report, err := c.runRound(t.Context(), c.state)
	require.NoError(t, err)
	for _, claim := range report.Claims {
		require.NotEqual(t, audit.StatusViolated, claim.Status, report.FormatText())
	}
	return report
}

// createBacklog writes a closed chain with frameCount frames of 1,000 records.
func (f *fixture) createBacklog(owner identity.Peer, frameCount int) (directory string) {
	options := msglog.Options{
		Directory: f.t.TempDir(), Credentials: f.issueCredentials(owner), SegmentSize: 100 << 10,
	}
	writer, err := msglog.Open(options)
	require.NoError(f.t, err)
	for range frameCount {
		appendFrame(f.t, writer)
	}
	require.NoError(f.t, writer.Close())
	return options.Directory
}

func (c *auditingCollector) waitForDiscardableCopies(segments []msglog.Segment) {
	c.fixture.waitUntil("the collector has cached every segment", func() bool {
		for _, segment := range segments {
			file := c.storage.getCopyFile(testClient, segment)
			if getFileSize(file) == 0 || getFileSize(file) != getFileSize(segment.File) || !c.storage.cache.isDiscardable(file) {
				return false
			}
		}
		return true
	})
}

func TestFullCollectorDiscardsUnreadLogsAndFetchesThemAgain(t *testing.T) {
	const frameCount = 50
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c := newAuditingCollector(t)
			f := c.fixture
			directory := f.createBacklog(testClient, frameCount)
			segments := f.listSegments(directory)
			f.openLogWith(testClient, directory, msglog.Options{})
			if c.waitForDiscardableCopies(segments); isRestarted {
				c.restartCollector(t.TempDir())
				c.waitForDiscardableCopies(segments)
			}

			c.usableBytes.Store(measureSegments(c.directory))
			require.Error(t, c.storage.space.checkAuditSpace(c.directory))
			recordCount := c.runCheckedRound().Read.RecordCount
			require.Positive(t, recordCount)
			require.Less(t, recordCount, int64(frameCount*1000/4), "the round must read only what its space allows")
			require.FileExists(t, segments[len(segments)-1].File)

			f.waitUntil("the sender has deleted its backlog", func() bool {
				recordCount += c.runCheckedRound().Read.RecordCount
				return f.listSegments(directory)[0].Chain != segments[0].Chain
			})
			require.GreaterOrEqual(t, recordCount, int64(frameCount*1000))
		})
	}
}

// discardAllFrames returns the number of discarded bytes.
func (c *auditingCollector) discardAllFrames() (byteCount int64) {
	usableBytes := c.usableBytes.Swap(-1 << 40)
	defer c.usableBytes.Store(usableBytes)
	require.NoError(c.fixture.t, c.state.VisitUnreadLogs(func(getReadSize func(msglog.Segment) int64) (err error) {
		byteCount, err = c.storage.discardUnreadFrames(getReadSize, roundSpaceFactor)
		return err
	}))
	return byteCount
}

// putFrames returns the status code and the body of the reply.
func (c *auditingCollector) putFrames(name string, offset int, frames, parameters string) (int, string) {
	path := fmt.Sprintf("%s%s?offset=%d&groups=1%s", logship.SegmentPath, name, offset, parameters)
	return c.fixture.sendRequest(c.fixture.issueCredentials(testClient), http.MethodPut, path, frames)
}

func TestCopyThatMayBeTheOnlyOneIsNotDiscarded(t *testing.T) {
	c := newAuditingCollector(t)
	name, content := c.fixture.createSegment(testClient, t.TempDir())
	_, reply := c.putFrames(name, 0, content, "&retained")
	require.Contains(t, reply, "cache_generation")
	require.EqualValues(t, len(content), c.discardAllFrames())

	c.putFrames(name, 0, content, "&retained")
	file := c.fixture.listSegments(c.directory)[0].File
	c.storage.cache.entries[file] = cacheEntry{retainedAt: time.Now().Add(-retentionClaimTimeout)}
	require.Zero(t, c.discardAllFrames(), "its sender is silent")

	for _, parameters := range []string{"", "&retained"} {
		_, reply = c.putFrames(name, len(content), "", parameters)
		require.NotContains(t, reply, "cache_generation")
		require.Zero(t, c.discardAllFrames(), "a sender has had a final confirmation")
	}
}

func TestDiscardKeepsWhatTheSavedStateHasRead(t *testing.T) {
	c, stateDirectory := newAuditingCollector(t), t.TempDir()
	segment := c.fixture.listSegments(c.fixture.createBacklog(testClient, 3))[0]
	data, err := os.ReadFile(segment.File)
	require.NoError(t, err)
	name, content := segment.GetName(), string(data)
	frames, err := msglog.ReadFrames(nil, 0, strings.NewReader(content), len(content)/2)
	require.NoError(t, err)
	readSize := len(frames.Data)
	require.Less(t, readSize, len(content))
	c.restartCollector(stateDirectory)
	c.putFrames(name, 0, content[:readSize], "&retained")
	c.runCheckedRound()
	for range 2 {
		c.putFrames(name, readSize, content[readSize:], "&retained")
		require.EqualValues(t, len(content)-readSize, c.discardAllFrames())
		c.restartCollector(stateDirectory)
	}

	c.putFrames(name, readSize, content[readSize:], "&retained")
	c.runCheckedRound()
	require.Empty(t, c.fixture.listSegments(c.directory))
	_, reply := c.putFrames(name, len(content), "", "&retained")
	require.Contains(t, reply, fmt.Sprintf(`"size":%d`, len(content)))
	require.NotContains(t, reply, "cache_generation")
}

func TestSegmentIsRefusedAfterADiscardOfItsPredecessor(t *testing.T) {
	c := newAuditingCollector(t)
	segments := c.fixture.listSegments(c.fixture.createBacklog(testClient, 10))
	putSegment := func(index int, parameters string) int {
		content, err := os.ReadFile(segments[index].File)
		require.NoError(t, err)
		statusCode, _ := c.putFrames(segments[index].GetName(), 0, string(content), "&retained"+parameters)
		return statusCode
	}
	require.Equal(t, http.StatusOK, putSegment(0, ""))
	generation := c.storage.cache.generation
	require.Positive(t, c.discardAllFrames())
	require.Equal(t, http.StatusServiceUnavailable, putSegment(1, "&generation="+generation))
	require.Equal(t, http.StatusOK, putSegment(0, ""))
	require.Equal(t, http.StatusOK, putSegment(1, "&generation="+c.storage.cache.generation))
}

func TestDeferredSenderLearnsOfADiscard(t *testing.T) {
	c := newAuditingCollector(t)
	name, content := c.fixture.createSegment(testClient, t.TempDir())
	header, err := msglog.ReadFrames(nil, 0, strings.NewReader(content), 1)
	require.NoError(t, err)
	offset := len(header.Data)
	c.putFrames(name, 0, content[:offset], "&retained&backlog")
	require.Positive(t, c.discardAllFrames())
	c.storage.lateLogs.cutoff = header.Header.Certificate.NotBefore
	statusCode, reply := c.putFrames(name, offset, content[offset:], "&retained&backlog")
	require.Equal(t, http.StatusOK, statusCode, reply)
	require.Contains(t, reply, `"size":0`)
}

func TestSenderThatExitsNeedsNoAudit(t *testing.T) {
	c := newAuditingCollector(t)
	f := c.fixture
	directory := f.createBacklog(testClient, 1)
	log := f.openLogWith(testClient, directory, msglog.Options{})
	c.waitForDiscardableCopies(f.listSegments(directory)[:1])
	require.NoError(t, log.Close())
	// The last round of the log has a timeout, and this one has none.
	require.NoError(t, logship.ShipLogs(t.Context(), logship.Options{
		Network: logship.Network{
			Addresses: []string{c.address}, Credentials: f.issueCredentials(testClient), Revocations: f.revocations,
		},
		Directory: directory, Map: placement.NewLiveMap(f.clusterMap),
	}))
	require.Empty(t, f.listSegments(directory))
	require.Zero(t, c.discardAllFrames())
}

func TestBallastFreesAFullDiskAndReturns(t *testing.T) {
	const totalBytes = 64 << 20
	usableBytes := int64(totalBytes)
	copies := &storage{ballastFile: filepath.Join(t.TempDir(), ballastFileName)}
	copies.space.getSpace = func(string) (int64, int64, error) {
		return usableBytes - getFileSize(copies.ballastFile), totalBytes, nil
	}
	require.NoError(t, os.WriteFile(copies.ballastFile, make([]byte, maxBallastSize), 0o600))
	require.NoError(t, copies.adjustBallast())
	require.NoFileExists(t, copies.ballastFile, "it is from a larger disk")
	for range 2 {
		usableBytes = totalBytes
		require.NoError(t, copies.adjustBallast())
		usableBytes = getFileSize(copies.ballastFile)
		require.Error(t, copies.space.checkAuditSpace(""))
		require.NoError(t, copies.adjustBallast())
		require.NoError(t, copies.space.checkAuditSpace(""))
	}
}

func TestWindowAwaitsASenderThatIsStillUploading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		pacer := &backlogPacer{admittedUntil: start.Add(pacingWindow), earliestDeferral: start.Add(pacingWindow)}
		pacer.recordUpload("gateway", start.Add(time.Second))
		require.True(t, pacer.advanceWindow())
		require.Equal(t, start.Add(time.Second+pacingWindow), pacer.admittedUntil)

		pacer.earliestDeferral = pacer.admittedUntil
		require.True(t, pacer.advanceWindow())
		require.Equal(t, start.Add(time.Second+2*pacingWindow), pacer.admittedUntil, "a silent sender holds one window")
	})
}
