# `access query` forgot the gap of removed sites

**Found by** a model tester, at 9494dd22.

**Symptom.** A read inside a region that was then lost left a gap, which vanished after `rebalance --lost-site`.

**Cause.** Coverage was checked only for the groups that the map still had in service.

**Fix.** A removed group needs logs until its removal, which the audit state of a collector dates. A closing seal does not suffice, because the site may have run again while it was cut off. A log of a group that the map lacks is a gap too.

**Test.** `accessquery.TestRemovedGroupsNeedLogsUntilTheirRemoval` and `TestOutdatedMapIsAGap`.
