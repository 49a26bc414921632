package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sharevault/internal/register"
)

const readDuration = 10 * time.Millisecond

// versionedRegister returns the version that was current at the start of a read,
// which is the oldest that a linearizable read may return.
type versionedRegister struct {
	combiner           readCombiner
	version, readCount atomic.Uint64
}

func newVersionedRegister() *versionedRegister {
	return &versionedRegister{combiner: readCombiner{waiters: map[string][]readWaiter{}}}
}

func (r *versionedRegister) readValue(ctx context.Context) *register.ReaderResult {
	return r.combiner.readPath(ctx, "path", func(ctx context.Context) *register.ReaderResult {
		r.readCount.Add(1)
		version := r.version.Load()
		select {
		case <-ctx.Done():
			return new(register.ReaderResult)
		case <-time.After(readDuration):
			return &register.ReaderResult{IsAnswered: true, Value: register.Value{Version: version}, Secret: []byte("secret")}
		}
	})
}

func TestCombinedReadsAreFreshAndOwnTheirSecrets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, interval = 100, time.Millisecond
		shared := newVersionedRegister()
		var callers sync.WaitGroup
		for range callerCount {
			time.Sleep(interval)
			acknowledged := shared.version.Add(1)
			callers.Go(func() {
				result := shared.readValue(t.Context())
				if result.Value.Version < acknowledged || string(result.Secret) != "secret" {
					t.Errorf("read returned %q of version %d, expected the secret of version %d or later", result.Secret, result.Value.Version, acknowledged)
				}
				clear(result.Secret)
			})
		}
		callers.Wait()
		synctest.Wait()
		if count, limit := shared.readCount.Load(), uint64(callerCount*interval/readDuration)+2; count > limit || len(shared.combiner.waiters) != 0 {
			t.Errorf("%d reads ran and %d paths remain, expected at most %d and none", count, len(shared.combiner.waiters), limit)
		}
	})
}

func TestCancellationOfOneCallerFailsNoOther(t *testing.T) {
	for cancelledIndex := range 3 {
		synctest.Test(t, func(t *testing.T) {
			shared := newVersionedRegister()
			var callers sync.WaitGroup
			for index := range 3 {
				timeout := time.Minute
				if index == cancelledIndex {
					timeout = readDuration/2 + time.Duration(index)*readDuration/2
				}
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					if result := shared.readValue(ctx); result.IsAnswered == (index == cancelledIndex) {
						t.Errorf("caller %d is answered: %t, after the timeout of caller %d", index, result.IsAnswered, cancelledIndex)
					}
				})
				synctest.Wait()
			}
			callers.Wait()
		})
	}
}
