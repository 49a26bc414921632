# A restart leaked the bindings of an ended write

**Found by** a model reviewer, by reading.

**Cause.** The queue of erasures is in memory. After a restart the scan of the items refills it, but a member without the item had nothing to find.

**Fix.** `Open` deletes the bindings of each write that no record and no item names. It does so only on a complete disk, because a lost record is no evidence.

**Cost.** 8 bytes for each write with bindings during a start, and one pass over them if the counts differ.

**Test.** `replica.TestRestartBeforeAnErasureLeaksNoBindings`.
