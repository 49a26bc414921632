package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// maxDamageRetryTime bounds the time for which one path with status 500 delays the paths after it.
const maxDamageRetryTime = 10 * time.Second

// readPath retries read, the requests for one secret or directory. A lasting status 500 is an
// [ErrDamagedSource] if the server answers another request meanwhile, and otherwise an outage.
func readPath[T any](ctx context.Context, source *VaultSource, read func() (T, error)) (T, error) {
	damageDeadline := time.Now().Add(min(source.options.RetryTimeout, maxDamageRetryTime))
	return retryOperation(ctx, source.options.RetryTimeout, func() (T, error) {
		result, err := read()
		if getInternalError(err) == nil || time.Now().Before(damageDeadline) || !source.isServing(ctx) {
			return result, err
		}
		// An outage may have ended before the probe.
		if result, err = read(); getInternalError(err) != nil {
			err = fmt.Errorf("%w: %w", ErrDamagedSource, getInternalError(err))
		}
		return result, err
	})
}

// getInternalError returns the cause of err if that is a response with status 500, and otherwise nil.
func getInternalError(err error) error {
	if unavailable, isMatch := errors.AsType[*sourceUnavailableError](err); isMatch && unavailable.isInternalError {
		return unavailable.cause
	}
	return nil
}

// isServing repeats the latest read that has succeeded. Unlike sys/health, it depends on the server's storage.
func (s *VaultSource) isServing(ctx context.Context) bool {
	_, err := s.connection.getData(ctx, *s.probePath.Load(), nil, maxReadSize, new(struct{}))
	return !errors.Is(err, client.ErrUnavailable)
}
