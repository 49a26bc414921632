# A collector that filled its disk with a backlog never recovered

**Found by** a model tester, who stopped a collector until the backlog exceeded its disk. It then stayed at 0 free bytes, printed 300 errors a second, and panicked at its next start.

**Cause.** Logs could take the last block, and pruning follows a saved state, which needs space.

**Fix.** Logs leave a reserve of an eighth of the disk, at most 2 GiB; appends in progress count. With under 16 GiB available, the collector also takes backlogs in the order of time: 15 s of every log for each audit round.

A disk that something else has filled gives a plain error in place of the panic, the database's retries pause, and a flush that takes 2 minutes fails its round.

**Failed attempts.**

1. The reserve, with a stricter limit for senders that had two segments. Three nodes were refused while the others had sent minutes of log. The audit had to save all unmatched records, its state took the reserve, and the script still failed.
2. Pacing only senders whose last round had failed. The script passed, but the disk filled again when all senders restarted with their backlog.

**Cost.** The reserve, and two `statfs` calls for each request. A paced backlog drains at no more than 12 times real time, and [one deferred frame](deferred-uploads-flood-collector.md) is sent again each second. `log ship` and the last round of a client are not paced. A disk that another program fills in the middle of a round is [another bug](full-disk-crashes-collector.md). On an overloaded machine the script can still fail, because its disk is then [too small for one segment of each sender](collector-stalls-at-its-reserve.md).

**Tests.** `collector.TestBacklogLeavesSpaceForTheAudit`, `TestBacklogOnASmallDiskAdvancesOneWindowForEachRound`.
