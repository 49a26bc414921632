// Package usage applies the [token.Limits] at one gateway, and counts the requests of each token name and role.
package usage

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const (
	// MaxSeriesCount bounds the accounts with counters of their own.
	MaxSeriesCount = 1000
	// sweepInterval separates the removals of the full buckets.
	sweepInterval = time.Minute
	// retiredBucket marks a bucket that a sweep is removing.
	retiredBucket = -1
)

// Errors of [Meter.AdmitRequest].
var (
	ErrRateLimited   = errors.New("token or role exceeds its rate limit")
	ErrAddressDenied = errors.New("the source address is outside the bound CIDRs")
)

// Outcome classifies a request.
type Outcome int

// A request that is denied for a missing right also counts as admitted.
const (
	OutcomeAdmitted Outcome = iota
	OutcomeRateLimited
	OutcomeAddressDenied
	OutcomeRightDenied
	OutcomeExpired
	OutcomeCount
)

func (o Outcome) String() string {
	return [OutcomeCount]string{"admitted", "rate-limited", "address-denied", "right-denied", "expired"}[o]
}

// Account is a role, or all tokens from `token create` with one name.
type Account struct {
	Name   string
	IsRole bool
}

// GetAccount returns the account of the token of record.
func GetAccount(record *token.Record) Account {
	return Account{Name: record.Name, IsRole: record.IsFromLogin}
}

// OtherAccount counts for the accounts beyond [MaxSeriesCount]. No token or role can have its name.
var OtherAccount = Account{Name: "(other)"}

type counters [OutcomeCount]atomic.Uint64

// Meter is safe for concurrent use. A request takes no lock unless it is the first of its account.
type Meter struct {
	startedAt time.Time
	// tokenBuckets is keyed by accessor, and roleBuckets by name. Each value is an *atomic.Int64 with the time since
	// startedAt at which the bucket is full again. An absent bucket is full.
	tokenBuckets, roleBuckets sync.Map
	nextSweep                 atomic.Int64

	// mutex serializes the replacements of counters, whose maps are immutable.
	mutex    sync.Mutex
	counters atomic.Pointer[map[Account]*counters]
}

// NewMeter returns a meter without requests.
func NewMeter() *Meter {
	m := &Meter{startedAt: time.Now()}
	m.counters.Store(&map[Account]*counters{OtherAccount: new(counters)})
	return m
}

// AdmitRequest counts a request with a valid token from remoteAddress, and returns an error if it exceeds the limits.
func (m *Meter) AdmitRequest(record *token.Record, remoteAddress string, now time.Time) error {
	outcome, err := OutcomeAdmitted, error(nil)
	elapsed := now.Sub(m.startedAt)
	// A request that one check refuses takes nothing from the later buckets, which other holders share.
	if !record.AllowsAddress(remoteAddress) {
		outcome, err = OutcomeAddressDenied, ErrAddressDenied
	} else if !m.takeFromBucket(&m.tokenBuckets, record.Accessor, record.RateLimit, elapsed) ||
		!m.takeFromBucket(&m.roleBuckets, record.Name, record.TotalRateLimit, elapsed) {
		outcome, err = OutcomeRateLimited, ErrRateLimited
	}
	m.CountOutcome(record, outcome)
	return err
}

// takeFromBucket is the generic cell rate algorithm, with a burst of one second.
func (m *Meter) takeFromBucket(buckets *sync.Map, key string, limit uint32, now time.Duration) bool {
	for limit != 0 {
		value, isFound := buckets.Load(key)
		if !isFound {
			m.sweepBuckets(now)
			value, _ = buckets.LoadOrStore(key, new(atomic.Int64))
		}
		bucket := value.(*atomic.Int64)
		previous := bucket.Load()
		if previous == retiredBucket {
			buckets.CompareAndDelete(key, bucket)
			continue
		}
		fullAt := max(time.Duration(previous), now) + time.Second/time.Duration(limit)
		if fullAt-now > time.Second {
			return false
		}
		if bucket.CompareAndSwap(previous, int64(fullAt)) {
			break
		}
	}
	return true
}

// sweepBuckets removes the full buckets in the background, at most once in sweepInterval.
func (m *Meter) sweepBuckets(now time.Duration) {
	if due := m.nextSweep.Load(); int64(now) < due || !m.nextSweep.CompareAndSwap(due, int64(now+sweepInterval)) {
		return
	}
	go func() {
		for _, buckets := range []*sync.Map{&m.tokenBuckets, &m.roleBuckets} {
			for key, value := range buckets.Range {
				bucket := value.(*atomic.Int64)
				if fullAt := bucket.Load(); fullAt < int64(now) && bucket.CompareAndSwap(fullAt, retiredBucket) {
					buckets.CompareAndDelete(key, bucket)
				}
			}
		}
	}()
}

// CountOutcome counts one request of record, which must have a name that an operator has chosen.
func (m *Meter) CountOutcome(record *token.Record, outcome Outcome) {
	account, current := GetAccount(record), *m.counters.Load()
	found := current[account]
	if found == nil && len(current) <= MaxSeriesCount {
		found = m.updateAccounts([]Account{account}, false)[account]
	}
	if found == nil {
		found = current[OtherAccount]
	}
	found[outcome].Add(1)
}

// updateAccounts adds counters for accounts, up to MaxSeriesCount. If isComplete, it first removes all others.
func (m *Meter) updateAccounts(accounts []Account, isComplete bool) map[Account]*counters {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	updated := maps.Clone(*m.counters.Load())
	if isComplete {
		isListed := map[Account]bool{OtherAccount: true}
		for _, account := range accounts {
			isListed[account] = true
		}
		maps.DeleteFunc(updated, func(account Account, _ *counters) bool { return !isListed[account] })
	}
	for _, account := range accounts {
		if updated[account] == nil && len(updated) <= MaxSeriesCount {
			updated[account] = new(counters)
		}
	}
	m.counters.Store(&updated)
	return updated
}

// CollectCounts returns the counts of the roles and token names that exist, and forgets all others. An account
// without requests has zeros, so that a rate over its counters includes its first requests. Roles come first
// if there are too many.
func (m *Meter) CollectCounts(roleNames, tokenNames []string) map[Account][OutcomeCount]uint64 {
	var accounts []Account
	for _, name := range roleNames {
		accounts = append(accounts, Account{Name: name, IsRole: true})
	}
	for _, name := range tokenNames {
		accounts = append(accounts, Account{Name: name})
	}
	counts := map[Account][OutcomeCount]uint64{}
	for account, found := range m.updateAccounts(accounts, true) {
		var values [OutcomeCount]uint64
		for outcome := range values {
			values[outcome] = found[outcome].Load()
		}
		counts[account] = values
	}
	return counts
}
