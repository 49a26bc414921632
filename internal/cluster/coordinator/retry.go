package coordinator

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const (
	// maxRefusalRetryCount bounds the retries of a write that nodes refused during a
	// restart in their group. See journal/deployment.md.
	maxRefusalRetryCount = 2
	// fenceMargin, in microseconds, keeps the retry of a client with a slow clock
	// ahead of the fence of a hot key, which advances while the retry runs.
	fenceMargin = 1_000_000
	// settleRetryDelay is the wait after an attempt that found no write quorum.
	settleRetryDelay = 100 * time.Millisecond
)

// RetryResult is the outcome of [Coordinator.RetryWrite].
type RetryResult struct {
	register.WriterResult
	// IssuedAt is that of the last attempt's command.
	IssuedAt register.Timestamp
	// Cause is set if the context or the message log ended the retries of a write without effect.
	Cause error
}

// RetryWrite calls attempt with new timestamps in command, until the write may have taken effect or
// no retry can help. attempt must choose a new write ID. RetryWrite returns only the errors of attempt.
func (c *Coordinator) RetryWrite(
	ctx context.Context, command register.Command, attempt func(register.Command) (register.WriterResult, error),
) (RetryResult, error) {
	var fence register.Timestamp
	for retryCount := 0; ctx.Err() == nil; {
		command.IssuedAt, command.Birth = c.GetWallTime(), c.NewTimestamp(fence)
		result, err := attempt(command)
		final := RetryResult{WriterResult: result, IssuedAt: command.IssuedAt}
		switch status := result.Status; {
		case err != nil, status == register.StatusApplied, status == register.StatusConflict, status == register.StatusIndeterminate:
			return final, err
		case status == register.StatusFenced:
			fence = result.Fence + fenceMargin
		case !result.HasMapChanged:
			if command.Kind == register.CommandPut && c.messageLog != nil {
				final.Cause = c.CheckMessageLog()
			}
			if final.Cause != nil || !result.HasAvoidedNode || retryCount == maxRefusalRetryCount {
				return final, nil
			}
			retryCount++
			// The estimate of an avoided home does not recover while no write succeeds.
			command.WaitsForLateHomes = retryCount == maxRefusalRetryCount
			// The refusals then no longer count, and the probes have returned.
			_ = c.runtime.SleepFor(ctx, refusalBackoff+probeInterval) // The loop ends with ctx.
		}
	}
	return RetryResult{WriterResult: register.WriterResult{Outcome: register.Outcome{Status: register.StatusUnavailable}}, Cause: timing.GetCause(ctx)}, nil
}

// SettleCommand submits the command of an indeterminate write until it is applied, conflicts or is fenced, or ctx ends.
func (c *Coordinator) SettleCommand(ctx context.Context, path string, command register.Command) register.WriterResult {
	for {
		result := c.SubmitCommand(ctx, path, command, 0)
		isDecided := result.Status == register.StatusApplied || result.Status == register.StatusConflict || result.Decision != nil
		if isDecided || c.runtime.SleepFor(ctx, settleRetryDelay) != nil {
			return result
		}
	}
}
