# A version outlasts its retention

**Open.** Model reviewers found it in the manual. No fix was built.

|Part|Cause|Why it stays|
|-|-|-|
|Nothing expires without a worker|Only a ballot ends a version, and no node may propose|A node that erased by its clock would lose a version that an undelete has restored behind its back|
|Hours of delay after a bulk rewrite|A node asks for 8 expiries a second, and each costs 0.8 of a put|A higher rate needs admission by load, which was not built|
|Copies in free blocks|Compaction unlinks a segment that held items which are erased later|Overwriting it first doubles the writes of compaction, and reaches no spare flash|
|A segment with a bad sector and no summary is not erased for an hour|Without a summary, a start would take an overwritten value for a torn write|Its unreadable pages may hold acknowledged records|

Test, expected to fail, for the first part: `sim.TestVersionOutlastsItsRetentionWithoutAWorker`.
