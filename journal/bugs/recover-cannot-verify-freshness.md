# `recover` can return an outdated or unacknowledged version (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [cannot verify freshness](../../docs/recovery.md#which-version-is-returned), and exits with 8 for that reason. It prefers an accepted version that may be unacknowledged, and fails rather than return a complete older one.

**Cause.** It reads only the disks that it is given, and runs no ballot.

**No fix is possible.** Disks that a write has missed, or that were copied before it, equal those of a cluster that never had it, and `recover` is for the case in which nothing else answers. Exit code 8 says so.

The other two choices follow from the rule that no read returns an older version. An accepted version that is not committed on the given disks has two histories: its writer died, or it was acknowledged, and these disks missed that or were copied before. Returning it is right in both, because an indeterminate write may take effect. Returning its predecessor is stale in the second. Only a read quorum of current disks excludes the second, and nothing offline proves that a disk is current: [rollback counters](../rollback-counters.md) can only show that one is not. `--write-id` gives an operator the other version.

**State.** Not fixed. The expected-to-fail test is `recovery.TestRecoveryPrefersAnUnacknowledgedVersion` (the unacknowledged version only).
