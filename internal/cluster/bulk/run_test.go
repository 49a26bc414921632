package bulk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	testPartCount = 20
	itemsPerPart  = 100
	itemsPerPage  = 10
	testItemCount = testPartCount * itemsPerPart
)

var errTransient = errors.New("transient failure")

// testJob has the items from 0 to testItemCount. An attempt takes up to 7 ms.
type testJob struct {
	Job[int]
	getError func(item, attemptCount int) error

	mutex                      sync.Mutex
	attemptCounts              map[int]int
	runningCount, highestCount int
}

func newTestJob() *testJob {
	j := &testJob{attemptCounts: map[int]int{}, getError: func(int, int) error { return nil }}
	j.Job = Job[int]{
		PartCount: testPartCount, ListPages: listTestPages, ProcessItem: j.processItem,
		IsTransient: func(err error) bool { return errors.Is(err, errTransient) },
	}
	return j
}

func listTestPages(_ context.Context, part int, cursor string, emit func(Page[int]) error) error {
	for offset, _ := strconv.Atoi(cursor); offset < itemsPerPart; {
		var page Page[int]
		for range itemsPerPage {
			page.Items, offset = append(page.Items, part*itemsPerPart+offset), offset+1
		}
		if page.Fraction = float64(offset) / itemsPerPart; offset < itemsPerPart {
			page.Next = strconv.Itoa(offset)
		}
		if err := emit(page); err != nil {
			return err
		}
	}
	return nil
}

func (j *testJob) processItem(ctx context.Context, item *int) (Outcome, error) {
	j.mutex.Lock()
	j.attemptCounts[*item]++
	j.runningCount++
	j.highestCount = max(j.highestCount, j.runningCount)
	err := j.getError(*item, j.attemptCounts[*item])
	j.mutex.Unlock()
	time.Sleep(time.Duration(1+*item%7) * time.Millisecond)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.runningCount--
	return "done", errors.Join(err, ctx.Err())
}

func newTestOptions() Options {
	return Options{Throttle: NewThrottle(Limits{Concurrency: 8}), RetryTimeout: time.Second}
}

func TestRunCommitsEachItemOnceInOrderWithinItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := newTestJob()
		var committed [testPartCount][]int
		var partLengths [testPartCount]int
		job.CommitPage = func(_ context.Context, part int, page Page[int]) error {
			committed[part] = append(committed[part], page.Items...)
			return nil
		}
		job.CommitPart = func(_ context.Context, part int) error {
			partLengths[part] = len(committed[part])
			return nil
		}
		progress, err := Run(t.Context(), &job.Job, newTestOptions())
		require.NoError(t, err)
		require.Equal(t, map[Outcome]int{"done": testItemCount}, progress.Counts)
		require.Equal(t, 1.0, progress.Fraction)
		require.Equal(t, 8, job.highestCount)
		for part, items := range committed {
			require.Equal(t, itemsPerPart, partLengths[part])
			require.IsIncreasing(t, items)
		}

		job.GetCost = func(*int) int { return 50 }
		progress, err = Run(t.Context(), &job.Job, Options{Throttle: NewThrottle(Limits{Concurrency: 8, Rate: 1000})})
		require.NoError(t, err)
		require.InDelta(t, 100, progress.Elapsed.Seconds(), 0.1)
	})
}

func TestRunRetriesTransientErrorsAndContinuesPastFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job, errPermanent := newTestJob(), errors.New("permanent failure")
		job.getError = func(item, attemptCount int) error {
			switch {
			case item == 5:
				return errPermanent
			case item == 6 || item%10 == 0 && attemptCount < 3:
				return errTransient
			}
			return nil
		}
		// Each listing of part 1 fails after one page, for longer than the retry timeout in total.
		job.ListPages = func(ctx context.Context, part int, cursor string, emit func(Page[int]) error) error {
			return listTestPages(ctx, part, cursor, func(page Page[int]) error {
				if err := emit(page); err != nil || part != 1 || page.Next == "" {
					return err
				}
				return errTransient
			})
		}
		progress, err := Run(t.Context(), &job.Job, newTestOptions())
		require.ErrorIs(t, err, ErrIncomplete)
		require.ErrorIs(t, err, errPermanent)
		require.Equal(t, testItemCount-2, progress.Counts["done"])
		require.Equal(t, []error{errors.Join(errPermanent), errors.Join(errTransient)}, progress.Failures)
		require.Equal(t, 1, job.attemptCounts[5])

		job.StopsAtFailure = true
		progress, err = Run(t.Context(), &job.Job, newTestOptions())
		require.ErrorIs(t, err, errPermanent)
		require.Less(t, progress.FinishedCount, testItemCount/2)
	})
}

func TestResumedRunOmitsNoItemAndCountsEachOnce(t *testing.T) {
	file := filepath.Join(t.TempDir(), "checkpoint")
	synctest.Test(t, func(t *testing.T) {
		job, startTime := newTestJob(), time.Now()
		runFor := func(timeout time.Duration) (Progress, error) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			options := newTestOptions()
			var err error
			options.Checkpoint, err = OpenCheckpoint(file, "job")
			require.NoError(t, err)
			require.True(t, startTime.Equal(options.Checkpoint.GetStartTime()))
			return Run(ctx, &job.Job, options)
		}
		_, err := runFor(500 * time.Millisecond)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = OpenCheckpoint(file, "other job")
		require.ErrorContains(t, err, `belongs to the job "job"`)

		const failedItem = testItemCount - 25
		job.getError = func(item, _ int) error { return map[int]error{failedItem: errTransient}[item] }
		progress, err := runFor(time.Hour)
		require.ErrorIs(t, err, ErrIncomplete)
		require.Greater(t, progress.InitialFraction, 0.3)

		job.getError = func(int, int) error { return nil }
		progress, err = runFor(time.Hour)
		require.NoError(t, err)
		require.Equal(t, 3*itemsPerPage, progress.ListedCount, "the pages from that of the failed item")
		require.Equal(t, map[Outcome]int{"done": testItemCount}, progress.Counts)
		require.Len(t, job.attemptCounts, testItemCount)
		require.NoFileExists(t, file)
	})
}

func TestOpenCheckpointKeepsAForeignFile(t *testing.T) {
	for content, expectedError := range map[string]string{
		"key = 1\n": "is not a checkpoint", "{}": "is not a checkpoint",
		`{"format":2,"job":"job","counts":{},"started_at":"2026-01-01T00:00:00Z"}`: "has format 2",
	} {
		file := filepath.Join(t.TempDir(), "checkpoint")
		require.NoError(t, os.WriteFile(file, []byte(content), 0o600))
		_, err := OpenCheckpoint(file, "job")
		require.ErrorContains(t, err, expectedError)
		actual, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	}
}

func TestShardsPartitionTheKeyRanges(t *testing.T) {
	require.Len(t, new(Shard).ListRanges(), placement.RangeCount)
	for _, count := range []int{1, 3, 1000, placement.RangeCount} {
		var all []placement.RangeIndex
		for number := range count {
			var shard Shard
			require.NoError(t, shard.Set(strconv.Itoa(number+1)+"/"+strconv.Itoa(count)))
			require.NotEmpty(t, shard.ListRanges())
			all = append(all, shard.ListRanges()...)
		}
		require.Equal(t, new(Shard).ListRanges(), all)
	}
	for _, text := range []string{"", "1", "0/2", "3/2", "1/1025", "a/2", "1/2/3"} {
		require.ErrorContains(t, new(Shard).Set(text), "expected I/N")
	}
}

func TestRepeatPassesStallsOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		err := RepeatPasses(t.Context(), time.Minute, func() (PassResult, error) {
			return PassResult{HasProgressed: time.Since(startTime) < time.Hour}, nil
		})
		require.ErrorIs(t, err, ErrStalled)
		require.InDelta(t, 61, time.Since(startTime).Minutes(), 0.01)
	})
}

func TestRemainingTimeIsEstimatedOnlyFromTheFractionsOfPages(t *testing.T) {
	for pageFraction, expectsEstimate := range map[float64]bool{0: false, 0.5: true} {
		synctest.Test(t, func(t *testing.T) {
			// Part 0 ends long before part 1.
			job := &Job[time.Duration]{PartCount: 2}
			job.ListPages = func(_ context.Context, part int, _ string, emit func(Page[time.Duration]) error) error {
				duration := time.Second + time.Duration(part)*time.Hour
				return emit(Page[time.Duration]{Items: []time.Duration{duration}, Fraction: pageFraction})
			}
			job.ProcessItem = func(_ context.Context, duration *time.Duration) (Outcome, error) {
				time.Sleep(*duration)
				return "", nil
			}
			hasEstimate := false
			_, err := Run(t.Context(), job, Options{
				Throttle:   NewThrottle(Limits{Concurrency: 2}),
				OnProgress: func(progress *Progress) { hasEstimate = hasEstimate || progress.EstimateRemainingTime() > 0 },
			})
			require.NoError(t, err)
			require.Equal(t, expectsEstimate, hasEstimate)
		})
	}
}
