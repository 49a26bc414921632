# Batching messages, and backing up a missing share

## Problem

With 120 nodes on one machine, a packet cost about 175 µs of CPU in all, mostly cold caches and
wake-ups, and a connection was too idle to batch by itself.

## Options

Commit `f039b16` holds every variant. Cells are closed-loop operations/s in three runs. The host
was contended in the first run of each series.

| Series | Variant | Capacity |
|-|-|-|
| 20,000 secrets | Slack delay, 100 ms commit notices and congestion delay | 9,312, 11,243, 13,542 |
| | None of them: flush at once | 7,860, 9,646, 10,363 |
| 8,000 secrets | All three | 6,375, 9,175, 10,966 |
| | Without slack | 6,930, 9,669, 11,622 |
| | Commit notices after 8 ms | 8,823, 9,455, 11,455 |
| | Without the congestion delay | 8,084, 9,409, 10,985 |
| | All three, asking a third group at once | 8,093, 9,754, 10,668 |

Together they gain 17 to 31%. Removing any one showed no loss, so no gain is attributed to one
alone; they probably overlap. A third group at once gave no better read p99 at 6,000 operations/s
(63 against 62 ms on the quiet host) and used more cores (25.3 against 23.0), so reads ask 8.

A read whose share needs a rebuild also asks a third site for one share. During a rack repair at
4,000 operations/s, read p99 was 59.3 and 61.9 ms with that, and 60.4 and 70.4 ms without. Pausing
maintenance on a contended CPU gave 71.5 (busy host) and 61.6 ms against 66.6 and 60.7 ms: no shown gain.
