# `SettleWrite` reports a lost put as saved if one site had its commit

**Class:** false success. It needs three rolled-back sites, as every lost put does.

**Promises:** B1, C5, H13; "`SettleWrite` never reports a lost put as saved".

**Trigger:** all servers die during puts. Site 0 has synced the commit of some, but no write quorum has, so they are indeterminate. Sites 1 to 3 return to snapshots, and the writer settles its puts.

**Expected:** a put with 4 shares stays indeterminate.

**Actual:** `SettleWrite` succeeds for 14 of 29 and 17 of 28 puts. None of those is readable.

**Cause:** `finishCommittedWrites` (`internal/core/register/verification.go`) takes two witnesses of a commit for evidence of the items. The repeated command finds its decision, and no holder is asked.

**Repeats:** 2 of 2. The control reads 29 of 29.

**Elsewhere:** the same puts are not marked as lost, and pin nothing. Under a version limit of 1, their acknowledged predecessor is "not retained", although 12 of its shares survive. Reads time out, `status` fails, and `rebuild` repeats its passes until each path is put again.
