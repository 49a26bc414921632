# An abandoned change of the mount overrode a later one

**Found by** a model tester, after a model that reviewed the design had named it as a lead. A gateway paused with `max_versions: 1`, its callers left, and another gateway acknowledged 10. The limit then became 1, and puts erased retained versions.

**Cause.** Only the register's writer ran the check of the caller. `UpdatePolicy` writes to the signed set, and took its version from the clock after the pause.

**Fix.** It runs that check, which includes the token and the bound of 25 s, after it has chosen the version and before it sends. A change that starts after the caller has left thus has a later time. That order rests on the sites' clocks: the signed set has no ballot that could fence an unsent entry.

**Test.** `integration.TestChangeOfTheMountChecksItsCaller`.

**Cost.** None.
