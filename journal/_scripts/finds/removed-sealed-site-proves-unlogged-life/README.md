# Removing a site that had sealed its logs proves an unlogged life

**Class:** false verdict. **Promises:** S15, S17, B3.

**Trigger:** sites 3 and 4 stop on SIGTERM, which seals their logs. With the collector and the other sites down, they run, lose their disks and are declared `--lost`. `rebalance --lost-site site-4` follows.

**Expected:** no proof for a time in that run, as with sites declared `--stopped`.

**Actual:** `audit --until` that time exits with 1 before the removal, and with 0 after it: all 9 claims `proved`. The collector agrees.

**Cause:** `listSiteEnds` (`internal/audit/proofend.go:40`) omits removed groups. `isUnlinkedStop` (`unlinkedstops.go:45`) needs a `--stopped` statement, so the period that e986631 adds is ignored after a seal. That fix is incomplete; its journal has the lead. `docs/audit.md:66` says that the proof resumes after a removal.

**Repeats:** 2 of 2 at 4098332. `CONTROL=1` passes.
