# One site's slow clock erases retained versions during a failover

**Class:** lost data.

**Promises:** V8 ("the wrong clock of one site or client erases nothing early"), V3, V4, C12.

**Trigger:** goal `region`. East is cut off, and the clock of one surviving site is 8 days slow. Clients with correct clocks delete or overwrite secrets. Then both faults end.

**Expected:** the deleted and the replaced versions stay for 7 days.

**Actual:** 46 s later, version 1 is erased for 19 of 60 deleted and 13 of 60 overwritten secrets. `undelete` exits with 9, and `history` dates the delete 8 days before the creation. By reading, a smaller error shortens the retention by as much.

**Cause:** `getQuorumTime` (`internal/core/register/deletion.go:153`) takes the 11th-highest clock of the promises. A pair has 16 to 20 voters, so that is always a clock of its slower site. `startRetention` and `applyPut` (`history.go`) count from it.

**Repeats:** 2 of 2. The control has the slow clock without the failover, and loses nothing.

**Elsewhere, by reading:** the same time sets `IsStable` (V2), and the `ReplacedAt` and `DeletedAt` that `rollback --to-time` uses. A start of retention needs a clock that no single site can lower.
