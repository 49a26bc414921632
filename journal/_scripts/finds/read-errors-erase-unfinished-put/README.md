# Three seconds of read errors erase an intact put that a read has returned

**Class:** lost data. New in 9d997220.

**Promises:** C3, C12, C23 ("a whole-disk read fault erases nothing").

**Trigger:** a gateway dies between the accept and the commit of a put, and a read returns the new value. `pread` then returns EIO in three sites for 3 s, during which a ballot runs. No byte changes.

**Expected:** the value is readable once the disks are.

**Actual:** the version is marked as lost for ever, and the nodes erase its 28 intact items. `get` says "version 4 lost its items before its put was acknowledged".

**Cause:** `HandleItemCheck` (`internal/storage/replica/pending.go:128`) reports "no item" after any failed read. `itemCheck.isUnrecoverable` takes that as proof, and `verifyPuts` now sets `IsLost`. Before, the ballot only aborted.

**Repeats:** 2 of 2 (4 of 4 and 2 of 2 values), and in 2 of 7 runs of earlier drafts. The control and 9494dd22 lose none (one run each). The script must kill the gateway in the right phase, so run it 3 times.

**Elsewhere:** `verifyRefresh` reverts a refresh on the same evidence.
