# A collector that frees its own disk

## Problem

A collector pruned only whole segments, and only after it had saved its state, which needs space. Senders deleted what it had received, so it could drop nothing. [At full size](bugs/slow-collector-fills-its-disk.md) one of four stopped for good with 21 GB of logs. A disk holds five things:

|Content|Bound before|Freed now by|
|-|-|-|
|The audit state|About 320 B for each live write|Nothing|
|Tables that only the snapshot keeps|The size of the state|Renewing the snapshot when a write of the database fails|
|Unread frames|1 GiB and 15 s|Discarding them; the sender keeps the segment|
|Consumed blocks of incomplete segments|16 MiB for each sender, 10.5 GB in all|Punching holes. A node's segment also has at most 4 MiB, 3.4 GB in all|
|A round's temporary facts|2.6 times the logs that it reads|The discard, which sizes the round; and each start, after a kill|

## Decisions

**Unread frames are a cache.** A sender marks its requests `retained`, and asks again about a finished segment until the reply has no cache generation. One that exits or lacks space omits the mark, which pins the copy. The collector discards only copies whose sender has asked in the last 10 s, so a discard loses no more than a deferral would have. The latest frames of all logs go first, so that the rest stays aligned in time.

- *An absent copy means "consumed".* That needs no table, but a discard must also delete whole segments. Only positive evidence now lets a sender delete; without it, the sender uploads again.
- *A discard can race an upload of the next segment,* which the audit would take as a hole, and after a minute as a violation. The generation in the request prevents that, also across a restart.
- *A byte limit inside the audit* was not built. The discard leaves a quarter of the available space unread, which has the same effect.

**Consumed blocks are released.** The copy keeps its header and its offsets, and a small file has the reader's state after the hole. This happens only below twice the reserve, where the read log, which needs whole segments, already takes nothing. It replaces the [completion grants](bugs/collector-stalls-at-its-reserve.md).

**The pacing window waits for a sender that is still uploading.** It used to advance from the earliest deferred frame, so a gateway, with several times the bytes of a node, could fall further behind in each window. This was found by reading.

## What each step gained

[Real processes](_scripts/finds/slow-collector-fills-its-disk/scenario.py): 50 nodes, 200 puts a second to new paths for 110 s, which is 59 MB of log and 7 MB of state, on a small tmpfs, at load averages around 300. From the fourth row on, the collector is also killed twice. The sizes marked * are without 16 MiB that a mistake took: the ballast of the first start had moved with the data directory, and was never resized.

|Build|Disk, MiB|Result|
|-|-|-|
|32ddcf31, with the kills|48|Stalled, with 37 MB of logs and no space, until the test ended|
|Discard of unread frames alone|32*|Stalled. 29 MB of consumed blocks stayed, and completions out of the order of time took the state to 17 MB|
|With the release, without completions|32*|Proved; 10 s behind at the end of the load|
|The same|16*|Stalled. A flush waited with 4 MB available, above the threshold for renewing the snapshot, which kept 15 MB|
|Renewal after each failed write|16*|Stalled, as it must: the state and one compaction exceed the disk|
|With the ballast resized|26|Stalled with 6 MB available; see below|
|Final|26, 26, 20|Proved in all three, 11 to 21 s after the first sample that followed the load|

**A bug of the discard.** The [cutoff for late logs](bugs/late-log-fills-collector-permanently.md) refused a sender's later frames, so the sender never learned that its earlier ones were discarded, and the proof waited for those. A request beyond the end of a copy is now answered before any deferral: `collector.TestDeferredSenderLearnsOfADiscard`.

**Wrong guesses.**

- That the discard, which a review had proposed, was the fix. Pacing already bounds the unread frames, so they are the smallest part of a full disk.
- That the stall on 16 MiB came from nodes that took scarce space ahead of the gateway. Commit 52ca1029 let no log lead a waiting one by more than 2 s. It proved on 26, 26 and 20 MiB, but so did the same build without it, as quickly, so it was removed.

**Limit.** A disk that cannot hold the reserve and twice the state stops the proof until it is enlarged. The senders keep their logs meanwhile.

## At full size

`BenchmarkDesignLoad` with 40 million writes and the partition 1/4, on 4 vCPUs, one run: 1.3 CPU-seconds for a second of 20,000 writes and 100,000 reads, 21 µs for a repaired item, 1.0 ms for a rebuilt stripe, 3.2 GB of memory and 3.0 GB of state. Reception is not included.
