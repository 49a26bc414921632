package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundWaitsUntilItsWindowHasArrived(t *testing.T) {
	const evaluationTime = 3 * time.Second
	testCases := map[string]struct {
		isPaced                  bool
		uploadTime, expectedWait time.Duration
	}{
		"no backlog":                   {false, time.Hour, roundInterval},
		"upload during the evaluation": {true, time.Second, 0},
		"longer upload":                {true, evaluationTime + 2*time.Second - time.Millisecond, 2 * time.Second},
		"dead sender":                  {true, time.Hour, uploadTimeout},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				copies := &storage{pacer: new(backlogPacer)}
				copies.space.getSpace = func(string) (int64, int64, error) { return 1 << 40, 1 << 40, nil }
				schedule := newRoundSchedule(copies)
				require.NoError(t, schedule.waitForRound(t.Context()))
				if testCase.isPaced {
					copies.pacer.earliestDeferral = time.Now()
				}
				schedule.admitNextWindow()
				admittedUntil := copies.pacer.admittedUntil
				copies.pacer.recordUpload("gateway", time.Now())
				defer time.AfterFunc(testCase.uploadTime, func() { copies.pacer.recordUpload("gateway", time.Time{}) }).Stop()
				time.Sleep(evaluationTime)
				schedule.finishRound(false)

				finishedAt := time.Now()
				require.NoError(t, schedule.waitForRound(t.Context()))
				require.Equal(t, testCase.expectedWait, time.Since(finishedAt))
				require.Equal(t, admittedUntil, copies.pacer.admittedUntil, "a round admits one window")

				schedule.finishRound(true)
				finishedAt = time.Now()
				require.NoError(t, schedule.waitForRound(t.Context()))
				require.Zero(t, time.Since(finishedAt), "a round with a backlog is followed at once")
			})
		})
	}
}
