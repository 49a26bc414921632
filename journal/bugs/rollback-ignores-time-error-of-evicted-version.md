# A rollback ignored the time error of an evicted version

**Fixed. Found by** a model reviewer, by reading. A test on the state then reproduced the cause; it was not shown on processes.

**Symptom.** A failover with a fast site dates version 2 up to 30 s too late, and later puts evict it. The stable version 1 stays. A rollback to a time within those 30 s restores version 1 and succeeds, although version 2 may have been the latest then.

**Cause.** Across a gap, `findSource` trusts the `ReplacedAt` of version 1. Its [error](failover-clock-misleads-rollback.md) was stored only in version 2.

**Fix.** `ReplacedAt` is the earliest possible time of the put that followed, as the end of an interval of absence already was. The rollback then refuses. A field for the error would have needed a further flag in each value, for the same decisions.

**Test.** `register.TestTimeOfAReplacementExcludesTheTimeError`.

**Cost.** `history` shows such a replacement earlier than the next put, by the error.
