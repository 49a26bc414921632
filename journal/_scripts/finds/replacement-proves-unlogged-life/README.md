# A replacement proves a time at which two sites ran without logs

**Class:** false verdict. **Promises:** S15, B3; outside the known issue, which excludes two sites.

**Trigger:** all sites are killed and declared `--stopped`. With the collector down, sites 3 and 4 run for 8 s, and then lose their disks, which declares their logs `--lost`. They are replaced.

**Expected:** a gap, as in the control, whose first chains end with seals.

**Actual:** `audit --until` a time in that run exits with 1 before the replacement, and with 0 after it: all 9 claims `proved`, no gap. The collector agrees. The script shows the missing evidence, not an exchange of material.

**Cause:** `checkChainEnd` (`internal/audit/gaps.go:370`) accepts `isStopped(life)` although the successor is not linked and a later statement declares a loss. `addUnlocatedLosses` runs only without a state (`audit.go:162`). `findProofEnd` (`proofend.go`) takes the replacement's log as cover for the time before it. e251b66 is incomplete here.

**Repeated:** 2 of 2 at 1f2b6d9; the control passes. One run of the parent passed with gaps for only 2 of the 20 nodes, probably because `dev kill` timed out shipping; repeat a pass.

**Elsewhere (by reading):** a wiped or rolled-back disk after `--stopped` is accepted without any loss statement.
