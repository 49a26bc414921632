# Removing a site with sealed logs proves an unlogged life

**Open. Found by** a model tester who checked e986631, in 2 of 2 runs. Two sites stopped on SIGTERM, later ran without shipping logs, and were declared lost. After one was removed, the audit proved that time.

**Cause.** `listSiteEnds` omits removed groups, and `checkUnlinkedStops` considers only chains with a `--stopped` statement.

**No fix was tried.** This, [restored disks](bug-restored-disks-prove-declared-lost-life.md) and [the erased gap](bug-restarts-erase-unlinked-stop-gap.md) suggest one rule: the time from a node's last log to its loss statement is unlogged, however that log ended, and such times in groups of two sites are a saved gap.

**Lead,** by reading. An audit without a state dates a removal by its own start, unless the tails are declared lost, which may give a false gap.

**Test.** `audit.TestRemovedSealedSiteProvesAnUnloggedLife` is expected to fail.
