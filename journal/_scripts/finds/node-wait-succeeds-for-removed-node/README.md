# `node wait` reports a dead node of a removed group as serving

**Class:** false success, minor. **Promise:** `node wait --help`; the rolling upgrade "stops at the first node that does not come back".

**Trigger:** `node wait 4/0 --version v99.0.0` waits for a dead node, and `rebalance` removes its group meanwhile.

**Expected:** a failure. **Actual:** `[4/0]: serving`, exit code 0.

**Cause:** `maintenance/readiness.go:83` (`CheckServing`) visits only the groups of the report, which omits removed ones. A node that it never visits has no obstacle.

**Elsewhere (by reading):** `node replace --wait-healthy`.

**Repeats:** 2 of 2 on 3ca00ba; the control passes.
