package token

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sharevault/client"
	"sharevault/internal/access"
	"sharevault/internal/timing"
)

const (
	maxRetryDelay = 100 * time.Millisecond
	// quorumTimeTimeout leaves most of a command's timeout for the change itself.
	quorumTimeTimeout = 2 * time.Second
	// clockPath has the ballots that ask for the time, and never a value. Without a write quorum, an
	// interrupted ballot on TablePath would keep every gateway from reading the table.
	clockPath = access.ReservedPrefix + "/clock"
)

// ErrNoAccessor reports a revocation of a token that the table does not hold.
var ErrNoAccessor = errors.New("no token has this accessor")

// CreateToken adds a token and returns its text, which is stored nowhere. A lifetime
// of 0 means no expiry.
func (r Registry) CreateToken(ctx context.Context, name string, rights access.Rights, lifetime time.Duration) (text string, record Record, err error) {
	switch {
	case !namePattern.MatchString(name):
		return "", Record{}, errors.New(`token name must have 1 to 64 letters, digits, "_", ".", "@" or "-", and start with a letter or digit`)
	case rights.IsZero():
		return "", Record{}, errors.New("token has no rights, expected at least one grant")
	case lifetime < 0:
		return "", Record{}, fmt.Errorf("token lifetime is %v, expected 0 or more", lifetime)
	}
	text = generateText()
	record = Record{Name: name, Rights: rights, CreatedAt: time.Now().UTC().Truncate(time.Millisecond)}
	record.digest, _ = hashText(text)
	record.Accessor = record.digest.formatAccessor()
	if lifetime > 0 {
		record.ExpiresAt = record.CreatedAt.Add(lifetime).Truncate(time.Millisecond)
	}
	err = r.updateTable(ctx, func(current *table) (isChanged bool) {
		if isChanged = current.findAccessor(record.Accessor) < 0; isChanged {
			current.records = append(current.records, record)
		}
		return isChanged
	})
	if err != nil {
		return "", Record{}, err
	}
	return text, record, nil
}

// RevokeToken removes the token of accessor. Its errors never quote accessor, which
// may be a token that was passed by mistake.
func (r Registry) RevokeToken(ctx context.Context, accessor string) (record Record, err error) {
	err = r.updateTable(ctx, func(current *table) (isChanged bool) {
		index := current.findAccessor(accessor)
		if index >= 0 {
			record = current.records[index]
			current.records = slices.Delete(current.records, index, index+1)
		}
		return index >= 0
	})
	if err == nil && record.Accessor == "" {
		err = ErrNoAccessor
	}
	return record, err
}

// SignTable writes the table again, with the same tokens, under the current certificate.
func (r Registry) SignTable(ctx context.Context) error {
	return r.updateTable(ctx, func(*table) (isChanged bool) { return true })
}

// ListTokens returns the tokens that have not expired, oldest first.
func (r Registry) ListTokens(ctx context.Context) ([]Record, error) {
	current, _, err := r.readTable(ctx)
	current.removeExpiredRecords(r.newQuorumClock(ctx))
	return current.records, err
}

func (t *table) findAccessor(accessor string) int {
	return slices.IndexFunc(t.records, func(record Record) bool { return record.Accessor == accessor })
}

// newQuorumClock returns a function that asks the nodes for their time once. If they do not
// answer, it returns the zero time, at which no token has expired.
func (r Registry) newQuorumClock(ctx context.Context) func() time.Time {
	return sync.OnceValue(func() time.Time {
		ctx, cancel := context.WithTimeout(ctx, quorumTimeTimeout)
		defer cancel()
		now, _ := r.Store.GetQuorumTime(ctx, clockPath) // now is zero after an error.
		return now
	})
}

// removeExpiredRecords needs the nodes to agree, because the operator's clock may be fast.
func (t *table) removeExpiredRecords(getQuorumTime func() time.Time) {
	now := time.Now()
	t.records = slices.DeleteFunc(t.records, func(record Record) bool { return record.IsExpired(now) && record.IsExpired(getQuorumTime()) })
}

// updateTable applies the idempotent function change until a write of its result
// succeeds, it changes nothing, or ctx ends.
func (r Registry) updateTable(ctx context.Context, change func(*table) (isChanged bool)) error {
	// A later refusal does not prove that an indeterminate write has no effect.
	var indeterminateErr error
	getQuorumTime := r.newQuorumClock(ctx)
	for {
		err := r.attemptUpdate(ctx, getQuorumTime, change)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, client.ErrIndeterminate):
			indeterminateErr = err
		case !errors.Is(err, client.ErrConflict):
			return cmp.Or(indeterminateErr, err)
		}
		if timing.SleepFor(ctx, rand.N(maxRetryDelay)) != nil {
			return cmp.Or(indeterminateErr, fmt.Errorf("%w: concurrent changes of the token table: %w", client.ErrUnavailable, ctx.Err()))
		}
	}
}
