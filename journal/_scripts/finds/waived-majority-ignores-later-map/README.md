# `node replace HOST --without-majority` revokes a healthy node

**Class:** false success (model-labelled). **Promises:** O16; CHANGELOG: "It revokes no node on another host". The fix 20a932c is incomplete; 65e2c59 has the bug too.

**Trigger:** a host passes from node 0/0 to 0/1 and dies. Only its site runs. The command uses a cluster directory from before those moves.

**Expected:** a refusal, or the replacement of 0/1.

**Actual:** exit code 0; healthy 0/0 is revoked and exits. Both flags' statements are true, and all 9 replies report a later map version.

**Cause:** a command adopts a map only from 2 sites, so `latest` stays outdated. `checkSelection` (`internal/maintenance/selection.go:55-59`) counts a later `MapVersion` only as a missing confirmation, which `IsMajorityWaived` ignores.

**Smallest fix** (not tried): despite the waiver, refuse a host or address selector while replies report a later version. Keep names and `GROUP/MEMBER` permitted, because that map cannot be adopted.

**Elsewhere,** by reading: with a name, the bundle is written for the former host.

**Repeats:** 2 of 2 at ed827e2, 1 of 1 at 65e2c59. `CONTROL=1` (two sites run) passes.
