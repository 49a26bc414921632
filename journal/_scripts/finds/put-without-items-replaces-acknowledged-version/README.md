# A put without items replaces the acknowledged version

**Class:** lost data. **Promise:** B1.

**Trigger.** Sites 0 and 1 accept a put, and its writer dies. Sites 2 and 3, and 7 members of site 1, return from snapshots that precede it.

**Expected.** Reads may refuse. Version 1 stays committed, `recover` names and returns it, and a put heals the path.

**Actual, before the fix.** The put commits with fewer than 8 shares, and no record names version 1.

The pauses depend on timing. A run in which no path reaches the state exits with 2.
