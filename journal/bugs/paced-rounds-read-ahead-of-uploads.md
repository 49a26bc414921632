# A collector that was once behind did not catch up

**Found by** the full-size run of 3ca41fa0. In the preload of 41,000 writes a second, 7 collectors stayed 20 to 47 s behind. The eighth fell behind under stolen CPU time, and its lag then grew to 308 s on a machine that was 40% idle. Its state had 5.9 GB against its partner's 2.6, and it wrote 300 MB/s.

**Cause.** Its samples show cycles of 11 s, each with an upload of 4 to 5 s. A paced round started 1.2 s after its window was admitted, when the nodes' short logs had arrived and the gateways' had not. It saved most writes as unmatched facts, 20 times the size of a matched write, and the next round read and rewrote them. The window also advanced only from where the gateways had been, so a cycle gained about 10 s of log.

**Fix.** A paced round waits until its window has arrived, for at most 15 s. The next window is admitted as soon as a round has read all logs, so its upload overlaps the evaluation and the flush.

**Measured** [on 50 nodes](../_scripts/finds/paced-rounds-read-ahead-of-uploads/scenario.py), with a backlog of 100 s behind a link of 20 Mbit/s, one run each:

| |Before|After|
|-|-|-|
|Peak state|37 MB|6 MB, its final size|
|Bytes that the collector wrote|1,059 MB|106 MB|
|Time to catch up|47 s|65 s|

**Cost.** Where only the link limits, as there, waiting for the last sender of each window leaves it idle. At full size the audit was the limit.

**Test.** `collector.TestRoundWaitsUntilItsWindowHasArrived`.
