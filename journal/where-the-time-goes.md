# Where the time goes at full size

## 600 processes on one machine

At 55ce7038, `dev up --sites 12 --groups-per-site 5 --netns` on 32 vCPUs, with gateways, map servers and a collector, 100,000 secrets and uniform keys. One run.

|Phase|Result|
|-|-|
|Start|14 s, and 21 GiB. Idle, the 600 nodes use 3 vCPUs|
|Quiet, 1,200 operations a second|Read p99 46.2 ms against a floor of 43; write p99 246 against 234|
|A rack of 5 nodes is killed and wiped|Rebuilt in 4.3 s. Read p99 59.8 ms, in 4,311 reads of which the generator started 1% over 8 ms late. No failure|
|The region `west` is cut off for 35 s, goal `site`|No read of 26,690 fails, p99 48.9 ms. 45% of the writes are refused, and 15 of 5,396 are indeterminate|
|It returns|Healthy after 21 s. All secrets read back, with no wrong answer, and the audit is proved|

Nothing needed a fix. But a node has 4,900 items there instead of 1.87 million, so the repair ends before it can delay anything, and the machine could not serve the design load.

## The question for many machines

Does the read p99 hold at 20,000 reads and 4,000 writes a second on 40 million secrets, while full nodes are repaired, when each node has its own CPUs and disk and almost nothing batches? And where does the time go then: in computing, sending, the disk or waiting?
