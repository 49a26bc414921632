# A collector stalls when incomplete segments and its state reach the reserve

**Fixed**, see the end. **Found by** a model developer, who repeated the script of [the backlog bug](collector-backlog-fills-disk-permanently.md) at a load average of 260. On a disk of 14 MiB the proof stopped with 1,843,200 bytes available, 8 KiB above the reserve. A restart did not help, and 28 MiB did.

**Cause.** The audit prunes only whole segments, and `admitFrames` refuses the frames that would complete one as it refuses any other. The senders of a local cluster start together, so they also seal together. The state can take twice its size: the snapshot keeps the tables that a later compaction replaces. That compaction can then fail with ENOSPC.

A stalled run of 65e2c59 had these sizes:

|Content|KiB|
|-|-|
|The third segment of each of 55 senders; the earlier ones were pruned|9,772|
|Database|1,860|
|Snapshot|1,920|
|Available, with a reserve of 1,792|780|

The script has little margin: its control peaks at 10.8 of the 12.25 MiB below the reserve. In this run, the overloaded nodes also repaired 4,360 items, which adds to both logs and state.

**A wrong guess.** The audit's changes eee266c, 06a1d01 and d7e48af were suspected. In simultaneous runs at load averages of 230 to 420, 65e2c59, which lacks them, stalled for over 40 s, and resumed after a restart. 7eff018, which has them, passed with 1,928 KiB available at its fullest sample.

**Affected disks.** By calculation, those below the sum of the reserve, one segment of each sender (2 minutes of its log, at most 16 MiB), and up to twice the state. At [the design load](../../docs/benchmarks-repair.md#audit) that is 2 + 1.4 + 24.6 = 28 GiB, or 37 GiB if all 612 segments are full. A late log enlarges the state. The stall was seen only at 14 MiB. The senders keep what is refused.

**Rejected on paper; none was built.**

- *Admit the rest of a started segment into the reserve.* Nearly every frame belongs to one, so logs could take the last block again.
- *A larger reserve.* It refuses the same frames earlier.
- *Prune the audited prefix of a segment.* Appends and recovery verify a copy from its header, so this needs another stored format.

**Fix.** The first rejected idea, with a budget. A sender states that its segment is finished, and the collector commits the whole rest of it, for only as many segments as fit in three quarters of the reserve. Each of those can therefore be completed, audited and pruned. Such a request skips the pacing and the cutoff for late logs, which would otherwise hold a commitment for ever. A collector also prunes a node's last segment once it has a rotation seal; it used to wait for the next one, for which there was no space.

**Later replaced.** Completions ran out of the order of time and enlarged the state. The collector now [releases the consumed prefix](../collector-disk.md), the third rejected idea.

**Tests.** `collector.TestIncompleteSegmentAtTheReserveIsCompletedAndPruned` is the former expected failure. Its records used to coincide with the rotations, so that half of the runs had a segment of 7 instead of 6, which does not fit above the last quarter of the reserve; they are now 1 ms later.
