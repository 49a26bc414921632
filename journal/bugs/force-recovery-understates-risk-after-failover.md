# `force-recovery` understates its risk after a failover

**Found by** a model tester. The command said that a loss needs two restored sites. With one, 7 and 6 of 150 reads returned the older version.

**Cause.** `findRangeGap` counted two suspended groups as holders of a pair's write. A unit test asserted that result.

**Fix.** The gap lacks disks if `Holders.CountFewest` of the answering groups is below 2. The same mistake was in `findStateGap`: if one rollback can hide a suspension, the stronger warning applies too. The manual claimed that nothing is lost without a restored site, which is false when only one site answers.

**Elsewhere.** `map recover` assumed that a move needs 3 donors, but after the loss of two groups it needs 2. It now asks for `--accept-data-loss` if a third group without supporters could have inherited. A group that only the omitted map adds is invisible to that check, so the prompt of `--without-group` names this risk.

**Tests.** `catchup.TestGapLacksDisksIfOneRollbackLosesAWrite`, `TestGapLacksDisksIfOneRollbackHidesASuspension`, `mapsync.TestUnfinishedMoveNeedsSupportersInThePreviousGroups`.
