package accessquery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// readUnderClockOffset has a client read in the middle of a time of 2*margin in which the clocks of the nodes
// are wrong by offset. It returns the options of a query for the true time of that read.
func (f *fixture) readUnderClockOffset(offset, margin time.Duration) Options {
	time.Sleep(10*segmentAge + checkpointInterval)
	f.clockOffset.Store(int64(offset))
	time.Sleep(margin)
	since := time.Now()
	f.sendShares("library", testPath)
	time.Sleep(time.Second)
	options := f.getOptions(since)
	time.Sleep(margin)
	f.clockOffset.Store(0)
	time.Sleep(5 * step)
	return options
}

func TestReadBetweenClockStepsIsAGap(t *testing.T) {
	testCases := []struct {
		name           string
		offset, margin time.Duration
	}{
		{"steps in one segment", -20 * time.Second, 6 * time.Second},
		{"slow clock in two segments", -90 * time.Second, 25 * time.Second},
		{"fast clock in two segments", 90 * time.Second, 25 * time.Second},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runWithLogs(t, func(t *testing.T, f *fixture) {
				options := f.readUnderClockOffset(testCase.offset, testCase.margin)
				for range 2 {
					report, err := RunQuery(t.Context(), options)
					require.NoError(t, err)
					require.Contains(t, fmt.Sprint(report.Gaps), "have no complete log")
					time.Sleep(step)
					f.pruneSegments()
				}

				since := time.Now()
				f.sendShares("library", testPath)
				report := f.runQuery(since)
				require.Empty(t, report.Gaps)
				require.Equal(t, []string{"library 8"}, listReaders(report))
			})
		})
	}
}

func TestSteadilySlowClocksHideARead(t *testing.T) {
	const clockError = 90 * time.Second
	runWithLogs(t, func(t *testing.T, f *fixture) {
		options := f.readUnderClockOffset(-clockError, 5*step)
		report, err := RunQuery(t.Context(), options)
		require.NoError(t, err)
		knownbugtest.ExpectSymptom(t, "steady-clock-error-hides-read-from-access-query",
			len(report.Gaps) == 0 && len(report.Recipients) == 0, "the gaps are %v, and the readers %v", report.Gaps, listReaders(report))

		options.Since = options.Since.Add(-clockError)
		report, err = RunQuery(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, []string{"library 8"}, listReaders(report))
	})
}

func TestReadAfterARestartWithAFastClockIsAGap(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.stopNodes()
		f.clockOffset.Store(int64(90 * time.Second))
		for node := range f.credentials {
			f.startNode(node)
		}
		time.Sleep(20 * time.Second)
		since := time.Now()
		f.sendShares("library", testPath)
		time.Sleep(time.Second)
		options := f.getOptions(since)
		f.clockOffset.Store(0)
		time.Sleep(5 * step)
		report, err := RunQuery(t.Context(), options)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(report.Gaps), "have no complete log")

		since = time.Now()
		f.sendShares("library", testPath)
		report = f.runQuery(since)
		require.Empty(t, report.Gaps)
		require.Equal(t, []string{"library 8"}, listReaders(report))
	})
}
