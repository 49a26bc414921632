# A restore of all disks revives revoked tokens (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** [Repeat the later revocations](../../docs/guide/access.md#when-a-change-takes-effect) after it. Removed [voters](../../docs/reference/signed-set.md#quorums) that still run can also void the bound of 30 s.

**Cause.** The nodes' disks hold the only durable copies of the signed set.

**State.** Not fixed. The expected-to-fail test is `login.TestRestoreOfAllDisksRevivesARevokedToken` (the first only).
