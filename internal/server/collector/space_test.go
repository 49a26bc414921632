package collector

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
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
		state.AfterPrune = (&server{storage: copies}).releaseConsumedBlocks
		clear(copies.senders)
		for hasBacklog := true; hasBacklog; {
			report, err := state.RunRound(f.t.Context(), options)
			require.NoError(f.t, err)
			for _, claim := range report.Claims {
				require.NotEqual(f.t, audit.StatusViolated, claim.Status, report.FormatText())
			}
			require.Empty(f.t, report.EvidenceFiles, "no copy may read as damaged")
			hasBacklog = report.HasBacklog
		}
	}
	for _, segment := range segments {
		content, err := os.ReadFile(segment.File)
		require.NoError(f.t, err)
		for offset, retryCount := int64(0), 0; offset < int64(len(content)); {
			_, frameTime := msglog.FindFrameAfter(content[offset:], offset, time.Time{})
			size, _ := msglog.FindFrameAfter(content[offset:], offset, frameTime.Add(pacingWindow))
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
			for index := range 2000 {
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
		require.NoError(t, f.shipBacklog(segments, totalBytes, segmentBytes*13/4), "0.25 segments fit beside the state")
		require.ErrorContains(t, f.shipBacklog(segments, totalBytes, segmentBytes*7/2), "reserved for its audit",
			"the state leaves only the reserve")
	})
}
