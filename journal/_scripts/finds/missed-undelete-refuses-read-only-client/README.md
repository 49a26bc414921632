Class: availability. Promises: B1, C9. A site misses an undelete, and returns while two others are down. Expected: a `read` certificate reads from the 8 shares. Actual: exit code 4 for 11 to 20 s. The control uses `read+write`.

Cause: `isDeletedForSender` in internal/storage/replica/history_guard.go (c4d836f6) withholds the share until the periodic comparison. Repeats: 2 of 3, because that comparison can come first; not on 32ddcf31. Fixed.
