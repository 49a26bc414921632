# The restore of a single file revived destroyed secrets

**Found by** a model tester: a destroyed and a leaked value were readable again, with exit code 0.

**Cause.** Two of the three guards depended on flags that only a directory set.

**Fix.** One rule for every exported record, in any cluster. See [the decision](../restore-decision.md).

**Cost.** A file needs `--restore-destroyed` where `--restore-deleted` sufficed.

**Tests.** `migrate.TestNoFormatRevivesADestroyedSecret`.
