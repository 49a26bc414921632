# `recover` can return an outdated or unacknowledged version (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** It [cannot verify freshness](../../docs/recovery.md#which-version-is-returned), and exits with 8 for that reason. It prefers an accepted version that may be unacknowledged, and fails rather than return a complete older one.

**Cause.** It reads only the disks that it is given, and runs no ballot.

**State.** Not fixed. The expected-to-fail test is `recovery.TestRecoveryPrefersAnUnacknowledgedVersion` (the unacknowledged version only).
