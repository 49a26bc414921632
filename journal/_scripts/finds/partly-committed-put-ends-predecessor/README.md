# A partly committed put that loses its items makes its predecessor unreadable

**Class:** lost data. It needs three rolled-back sites.

**Promise:** a put that loses its items leaves the version that it replaces readable by its number.

**Trigger:** as in `settle-reports-lost-put-as-saved`, whose writer this script uses. The version limit is 1.

**Expected:** each path returns version 1 by its number, or the interrupted put.

**Actual:** paths whose commit only site 0 had return neither. [The journal](../../../lost-commits.md#runs) has the counts.

**Cause:** `finishCommittedWrites` removed the name of the predecessor on the witnesses of a commit.
