package collector

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// shipBacklog sends segments to a collector whose disk has totalBytes, of which its audit state takes stateBytes.
// A refused frame is repeated after a restarted audit has read all copies. It returns the refusal that persists, or nil.
func (f *fixture) shipBacklog(segments []msglog.Segment, totalBytes, stateBytes int64) error {
	const maxRetryCount = 3
	copies, stateDirectory := &storage{directory: f.t.TempDir(), senders: map[string]*senderLog{}}, f.t.TempDir()
	copies.space.getSpace = func(directory string) (int64, int64, error) {
		return totalBytes - stateBytes - measureSegments(directory), totalBytes, nil
	}
	options := audit.Options{
		Map: f.clusterMap, Authorities: f.issueCredentials(testOperator).GetAuthorities(), LogDirectories: []string{copies.directory},
	}
	runAudit := func() {
		state, err := audit.OpenContinuous(stateDirectory)
		require.NoError(f.t, err)
		defer func() { require.NoError(f.t, state.Close()) }()
		for hasBacklog := true; hasBacklog; {
			report, err := state.RunRound(f.t.Context(), options)
			require.NoError(f.t, err)
			hasBacklog = report.HasBacklog
		}
	}
	for _, segment := range segments {
		content, err := os.ReadFile(segment.File)
		require.NoError(f.t, err)
		for offset, retryCount := int64(0), 0; offset < int64(len(content)); {
			_, frameTime := msglog.FindFrameAfter(content[offset:], offset, time.Time{})
			size, _ := msglog.FindFrameAfter(content[offset:], offset, frameTime.Add(pacingWindow))
			copies.space.grantCompletion(copies.directory, copies.getCopyFile(testNode, segment), offset, int64(size), int64(len(content)))
			switch copySize, err := copies.appendFrames(testNode, segment, offset, content[offset:][:size]); {
			case err == nil:
				require.Greater(f.t, copySize, offset)
				offset, retryCount = copySize, 0
			case retryCount == maxRetryCount:
				return err
			default:
				runAudit()
				retryCount++
			}
		}
	}
	return nil
}

func TestIncompleteSegmentAtTheReserveIsCompletedAndPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount, recordInterval = 5, 20 * time.Second
		f, directory := newFixture(t, 0), t.TempDir()
		writer, err := msglog.Open(msglog.Options{Directory: directory, Credentials: f.issueCredentials(testNode), CheckpointInterval: time.Hour})
		require.NoError(t, err)
		// A record at the instant of a rotation could be in either segment, whose sizes would then differ.
		time.Sleep(time.Millisecond)
		for range segmentCount * msglog.DefaultSegmentAge / recordInterval {
			time.Sleep(recordInterval)
			// The records outweigh the header, whose size varies with the certificate.
			for index := range 100 {
				writer.AppendErasure(sharing.WriteID{byte(index), 1})
			}
			require.NoError(t, writer.Sync(t.Context()))
		}
		require.NoError(t, writer.Close())
		segments, segmentBytes := f.listSegments(directory), measureSegments(directory)/segmentCount
		// The reserve is half of segmentBytes, and the backlog exceeds the disk.
		totalBytes := 4 * segmentBytes

		require.NoError(t, f.shipBacklog(segments, totalBytes, 2*segmentBytes), "1.5 segments fit beside the state")
		require.NoError(t, f.shipBacklog(segments, totalBytes, segmentBytes*11/4), "0.75 segments fit beside the state")
		require.ErrorContains(t, f.shipBacklog(segments, totalBytes, segmentBytes*13/4), "reserved for its audit",
			"a segment does not fit even with the reserve")
	})
}

// The senders seal together, and their incomplete copies fill the disk down to the reserve.
func TestSendersCompleteTheirSegmentsInTurnWithinTheReserve(t *testing.T) {
	const senderCount = 6
	f := newFixture(t, 1)
	c, credentials := f.collectors[0], f.issueCredentials(testClient)
	contents := map[string]string{}
	sendFrames := func(name string, offset, end int, parameters string) int {
		path := fmt.Sprintf("%s%s?offset=%d&groups=1&size=%d&backlog%s", logship.SegmentPath, name, offset, len(contents[name]), parameters)
		statusCode, _ := f.sendRequest(credentials, http.MethodPut, path, contents[name][offset:end])
		return statusCode
	}
	// frameEnds holds the end of the header, and that of the first block.
	frameEnds, remainingBytes := map[string][2]int{}, 0
	for range senderCount {
		name, content := f.createSegment(testClient, t.TempDir())
		var ends [2]int
		for index, offset := 0, 0; index < len(ends); index++ {
			source := strings.NewReader(content)
			frames, err := msglog.ReadFrames(source, int64(offset), strings.NewReader(content[offset:]), 1)
			require.NoError(t, err)
			offset += len(frames.Data)
			ends[index] = offset
		}
		contents[name], frameEnds[name], remainingBytes = content, ends, max(remainingBytes, len(content)-ends[0])
		require.Equal(t, http.StatusOK, sendFrames(name, 0, ends[0], ""))
	}
	// Three quarters of the reserve hold the rest of 2 segments.
	reserveSize, storedBytes := int64(3*remainingBytes), measureSegments(c.directory)
	getAvailableBytes := func() int64 { return reserveSize + storedBytes - measureSegments(c.directory) }
	c.stopServer()
	c.getSpace = func(string) (int64, int64, error) { return getAvailableBytes(), reserveSize * reserveDivisor, nil }
	f.startCollector(c, identity.RoleCollector)

	var admitted []string
	for name, ends := range frameEnds {
		require.Equal(t, http.StatusServiceUnavailable, sendFrames(name, ends[0], ends[1], ""), "the segment may still grow")
		if sendFrames(name, ends[0], ends[1], "&finished") == http.StatusOK {
			admitted = append(admitted, name)
		}
	}
	require.Len(t, admitted, 2)
	for _, name := range admitted {
		require.Equal(t, http.StatusOK, sendFrames(name, frameEnds[name][1], len(contents[name]), "&finished"))
	}
	require.GreaterOrEqual(t, getAvailableBytes(), reserveSize/completionDivisor)
}
