package audit

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStateSurvivesADiskThatFillsBeforeItsManifestIsWritten(t *testing.T) {
	for name, isClosed := range map[string]bool{"the process continues": false, "the process stops": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isFull atomic.Bool
				disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
						return syscall.ENOSPC
					}
					return nil
				}))
				var c Continuous
				var err error
				key := []byte{byte(prefixMask)}
				c.database, err = c.openDatabase(disk, databaseDirectory, false)
				require.NoError(t, err)
				require.NoError(t, c.database.Set(key, nil, pebble.NoSync))
				isFull.Store(true)
				flushed, err := c.database.AsyncFlush()
				require.NoError(t, err)
				require.ErrorIs(t, <-c.fileSystem.failures, syscall.ENOSPC)
				if isClosed {
					require.ErrorIs(t, c.Close(), syscall.ENOSPC)
				}
				isFull.Store(false)
				if <-flushed; !isClosed {
					require.NoError(t, c.Close())
				}

				require.Eventually(t, func() bool {
					c.database, err = c.openDatabase(disk, databaseDirectory, false)
					return err == nil
				}, time.Minute, time.Second)
				_, closer, err := c.database.Get(key)
				require.NoError(t, err)
				require.NoError(t, closer.Close())
				require.NoError(t, c.Close())
			})
		})
	}
}
