# A site's rollback can give a spare a second slot (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [goes undetected](../../docs/reference/repair.md#leases) if two remote groups of its lease have lost their disks too, or are new. By reading, a group that has erased a predecessor which a ballot names again can do the same. The audit reports a second slot.

**Cause.** The bindings of spares are stored in the site, and only the lease in remote groups shows that they are outdated. [Lost writes](../lost-writes.md#what-remains-by-reading) describes the second trigger.

**State.** Not fixed. The expected-to-fail test is `lease.TestRollbackIsUndetectedAfterTheLossOfTwoWitnesses` (the missed rollback only).
