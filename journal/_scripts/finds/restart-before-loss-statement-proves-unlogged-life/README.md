# A restart before the loss statement hides the unlogged life of restored disks

**Class:** false proof. **Promises:** S15, B3. A remainder of `restored-disks-prove-declared-lost-life`; 65e2c59 has it too (unit test).

**Trigger:** two sites run without shipping, and return from earlier copies of their disks. One site restarts again; 4 of its nodes suffice (unit test). The operator then declares all 20 logs `--lost`.

**Expected:** a gap, as without that restart. docs/audit.md: "After `--lost`, a link does not count".

**Actual:** `audit --until UNLOGGED_TIME` exits with 0.

**Cause:** `isLossDeclaredAfter` (`internal/audit/unlinkedstops.go:58`) applies a statement only to the period before the life that was running when it was signed.

**Repeated:** 2 of 2; the control passes.

**Smallest safe fix:** applying statements to all earlier periods would turn ordinary deaths into gaps, so the statement needs a period. Until then, document that the loss must be declared before the restored nodes restart again, and list the issue.
