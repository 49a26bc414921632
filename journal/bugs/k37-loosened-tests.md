# Tests that were loosened after a failure, or accepted too much

**Found** by a model, reading the history and the checkers. The verdicts are by a model that wrote none of the loosening changes. [A later list](k78-restored-tests.md) revisits the closed loop, `verifyNoViolation` and `repeatCommand`.

|Change|Verdict|
|-|-|
|4ebc47d, spacing of disk losses|[Restored](k24-losses-within-one-margin.md) earlier|
|e942721, a gap ends 1 s after the epoch|The earlier probe was wrong: the audit dates a record by its block, and the log's `flushInterval` is 1 s. The allowance is no larger|
|e942721, rebuilt items are counted after the scan|The earlier probe was wrong: it charged a scan's repairs to reads. The count must still not change at all across the reads|
|a912c69, closed loop in `TestAgeing`|**Weaker, not restored.** A fixed schedule needs free cores that a parallel suite does not have, but the replacement does not show that repair keeps up. `dev age` keeps the fixed schedule, and [its failures](k18-ageing-runs-failed.md) are a known issue|
|The limiter's warm-up of 40 s|**The earlier test was right; [fixed](../load-shedding.md).** After 10 s at twice the capacity, 762 or 763 of 1,000 were served. `admission.TestSlowClusterServesItsCapacityEarlyInAnOverload` now requires 900|
|a5891a1, kept log in the refresh test|Restored earlier|
|Kept logs in `TestSparesOutlastTheDeathOfEveryMember`|Restored: all 10 logs are destroyed. 3 of 3 runs passed|
|`verifyNoViolation` omits `log_integrity`|Right where a log is deleted without a declaration, which must violate that claim. **Wider than needed** for callers that delete no log; unchanged|
|c4a50e3, a restart for a replacement|The earlier script became wrong when `dev replace` began to destroy the log. `audit-continuous.txtar` requires a proof after two replacements|
|ceb12e2, settled margins|As strict for its claim: the counts must be equal, and a used spare stays used. The one failure behind it is unexplained|
|48da42d, rewritten secrets|The earlier test was right. The bug is open, with `register.TestHandoffReturnsAfterItsWriterUsedAllSpares`; the rewrite covers only that trigger|
|15be675, `createSecrets` rewrites|A fixture's precondition: a write may use a spare, and the tests need known homes. Spares for late homes are an open bug, with `register.TestLateHomesUseEverySpareOfAStripe`|
|`lose` not a default of the campaign|Restored. [Verification](../../docs/reference/verification.md#results) has two runs; only the second had the two checks below, and only the first reached `lose`|
|Expiry in the history checker|[Fixed](k39-checker-allows-early-expiry.md) earlier, except for the simulation's short retentions|
|Any number of failed refreshes|Narrowed: not all may fail under load, and none of 100 in the healthy cluster. Under faults there is no bound, because a refresh needs all 28 items. `campaign.TestRunReportsFailingRefreshes`|
|`repeatCommand` retries every error|Narrowed: an error without a fault or an interruption fails the campaign. Any error beside a fault is still retried. `campaign.TestCommandIsRepeatedOnlyAfterAFaultOrAnInterruption`|
|The rolling upgrade's previous release is the same source|It tests only the procedure. Upgrades from 1dced01 and 669c360 are stop-and-start, and `TestStoredClustersStayReadable` opens data that they wrote. **No archive of 7359ca7 exists**|
