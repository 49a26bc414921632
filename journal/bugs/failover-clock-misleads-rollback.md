# A rollback skipped changes that a failover had dated too early

**Found by** the model that added the voters' times, by reading. A model tester then showed it on real processes.

**Symptom.** A region was cut off, and one surviving site's clock was 30 s slow. Its gateway overwrote or deleted 60 secrets. A rollback to 1 s earlier exited with 0, and left 11 of them changed without naming them.

**Cause.** The two sites of a pair cannot outvote each other, so the client's clock decided between theirs. A gateway shares the clock of its site.

|Option|Result|
|-|-|
|Always record the later clock|A fast site then dates good puts after the target time, and the rollback reverts them|
|Refuse writes while the pair disagrees|One wrong clock would end the failover's purpose|
|Store the other clock as the writer's time|It covers puts under a slow site, but no deletion and no fast site|
|**Record the difference of the two clocks**|Chosen. Nothing in a pair tells which clock is right, so a rollback can only refuse|

**Fix.** If the clocks differ by over 2 s, the version stores `TimeError`. A rollback fails each path whose deciding put or deletion is that close to the target time. The interval in which a path was absent outlasts its versions, so it shrinks by their error.

**Test.** `register.TestVersionRecordsTheDisagreementOfAPair`, `TestIntervalOfAbsenceExcludesTheTimeError` and `rollback.TestPlanFailsOnlyWithinTheTimeErrorOfAFailover`.

**Cost.** 4 to 6 bytes for such a version. The rollback also fails paths that a client with a right clock changed in that interval.
