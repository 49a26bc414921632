# Restarted sites wait while another site is down (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Two sites that restart together [wait](../../docs/reference/guarantees.md#restarts-and-lost-disks) while a third is down, as does one while two are down, or if two groups each have 4 full disks. Intact shares stay unreadable until the site returns or [an operator acts](../../docs/operations/blocked-recovery.md).

**Cause.** A restarted disk cannot be told from a snapshot, so the recovery [waits](../../model/README.md#rollback-bound) rather than risk an acknowledged write.

**State.** Not fixed. The expected-to-fail test is `integration.TestTwoRestartedSitesWaitForASiteThatIsDown` (the first only).
