# A deleted version is erased before the time that `get` states

Wrong answer, minor; V4, V15. Model-labelled.

**Trigger.** A version is both soft-deleted and replaced, and its retention as a replaced version ends first. With default settings, that holds for each `delete --versions` of a replaced version: one replaced 6 days ago lasts 1 more day. The script uses `--retention 10s`.

**Expected.** An undelete succeeds until the stated time. **Actual.** `get --version 1` prints "undelete restores it until" a time 7 days ahead, as does `DeletedError.RetainedUntil`. After 25 s the undelete exits with 9, and the value is gone. By reading, `history` has the right time.

**Cause.** `client/deletion.go`, `newDeletedError`, takes `Value.RetainedUntil` and ignores `RetainedVersion.ExpiresAt`. `newHistory` takes the earlier of the two.

**Repeats.** 2 of 2. The control, without the second put, passes.

**Elsewhere.** V4's "until eviction, destroy or 7 days" and `delete --help` omit this limit.
