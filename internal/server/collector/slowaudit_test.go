package collector

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// liveSender writes one frame a second, and offers a storage all that it lacks.
type liveSender struct {
	fixture   *fixture
	writer    *msglog.Writer
	directory string
	copies    *storage
}

// newLiveSender returns the sender to a collector whose disk has totalBytes.
func newLiveSender(t *testing.T, totalBytes int64) *liveSender {
	s := &liveSender{fixture: newFixture(t, 0), directory: t.TempDir()}
	s.copies = &storage{directory: t.TempDir(), senders: map[string]*senderLog{}, pacer: new(backlogPacer)}
	s.copies.space.getSpace = func(directory string) (int64, int64, error) {
		return totalBytes - measureSegments(directory), totalBytes, nil
	}
	var err error
	s.writer, err = msglog.Open(msglog.Options{
		Directory: s.directory, Credentials: s.fixture.issueCredentials(testNode), SegmentAge: time.Hour,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.writer.Close()) })
	return s
}

// sendFor returns the result of the last request.
func (s *liveSender) sendFor(duration time.Duration) (err error) {
	t := s.fixture.t
	for range duration / time.Second {
		time.Sleep(time.Second)
		appendFrame(t, s.writer)
		synctest.Wait()
		segment, offset := s.fixture.listSegments(s.directory)[0], measureSegments(s.copies.directory)
		content, readErr := os.ReadFile(segment.File)
		require.NoError(t, readErr)
		if content, err = s.copies.selectFrames(testNode, content[offset:], offset); err == nil {
			_, err = s.copies.appendFrames(testNode, segment, offset, content)
		}
	}
	return err
}

func TestSlowAuditPacesCurrentFramesBeforeTheDiskFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes = 4 << 20
		const budgetBytes = totalBytes / reserveDivisor / auditBudgetDivisor
		s := newLiveSender(t, totalBytes)
		require.NoError(t, s.sendFor(time.Second))
		frameBytes := measureSegments(s.directory)
		for range 10 {
			require.False(t, s.copies.advanceWindow())
			require.NoError(t, s.sendFor(roundInterval), "an audit that keeps up defers no frame")
		}

		s.copies.advanceWindow()
		auditedBytes := measureSegments(s.copies.directory)
		require.ErrorIs(t, s.sendFor(time.Minute), errPaced, "no round has ended without a backlog")
		require.Less(t, measureSegments(s.copies.directory)-auditedBytes, budgetBytes+frameBytes)

		for roundCount := 0; s.copies.advanceWindow(); roundCount++ {
			require.Less(t, roundCount, 5, "each round must admit pacingWindow of the backlog")
			require.NoError(t, s.sendFor(time.Second))
			_ = s.sendFor(time.Second) // It is deferred until the backlog ends.
		}
		require.Equal(t, measureSegments(s.directory), measureSegments(s.copies.directory))
	})
}

func TestFrameFromTheFutureDoesNotEndPacing(t *testing.T) {
	f, pacer := newFixture(t, 0), new(backlogPacer)
	_, content := f.createSegment(testNode, t.TempDir())
	// The clock of a bubble is years before the frames.
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			_, err := pacer.selectFrames([]byte(content), 0, true)
			require.ErrorIs(t, err, errPaced)
			require.True(t, pacer.advanceWindow())
		}
		_, err := pacer.selectFrames([]byte(content), 0, false)
		require.NoError(t, err)
	})
}
