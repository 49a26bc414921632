# Reads that overlap a write

## Problem

Under Zipf keys the quiet read p99 was 94 to 104 ms, against a floor of 70. Traces of the slow reads
showed one pattern: the read had asked a write quorum, exactly one of the three groups reported a new
proposal, and so neither the old value nor the new one was provable. The read then asked its two nearest
groups again, which cost a second round trip.

Two causes widened that window. Batching delayed the calls to near groups by up to 75% of their slack,
so a read also learned late of a promise. And accepts reached the groups up to 45 ms apart.

## What cannot change

A promise must block a read of two groups. The other two may hold an accepted proposal, and a reader
that is cut off with them has to return it, because it may be acknowledged.

## Options

Real clusters were too noisy to compare variants: 97 to 168 ms for one binary on a shared machine. Commit
`2a47e2a` therefore runs the real state machines in virtual time, with 2 ms of mean delay for each
message and 5 ms for each sync. It gives 93 ms for the old code, and 55.8 ms for uniform keys where the
cluster gave 56. Cells are the read p99 in ms for four seeds, at 5,000 operations/s on 500,000 keys.

| Variant | Read p99 | Calls per read |
|-|-|-|
| Before | 93.5, 92.6, 93.3, 97.1 | 12.3 |
| No slack for reads; a write's calls arrive together at the latest | 90.8, 88.5, 89.8, 91.5 | 12.3 |
| **And a recheck of the near groups, timed to return with the third** | **81.1, 80.5, 75.7, 82.9** | 13.1 |
| And a node holds a read until its accept is durable | 78.9, 77.3, 75.2, 81.9 | 13.0 |
| Recheck, and one contended read predicts the next | 80.9, 79.5, 75.6, 82.7 | 13.4 |
| Before, at 24,000 operations/s | 100.5, 100.1, 99.6, 103.8 | 13.6 |
| Recheck, at 24,000 | 82.8, 83.0, 79.5, 83.9 | 14.9 |

Holding reads was rejected: for 2 ms it would make reads depend on the disk. The wrong guess was that
mispredicted contention caused the tail; a more eager predictor changes nothing. Asking all four groups
always decides in one round, but the farthest is up to 78 ms away, so it was not built. Write latency
and uniform reads did not change.

## Combining the reads of a hot path

Under congestion, `6b13e81` ran one read of a path at a time and answered all callers that arrived
meanwhile with the next. Cells are operations/s in a closed loop with Zipf keys on 5 sites, three runs.

| Workers | Without | With |
|-|-|-|
| 1,024 | 11,006, 12,139, 11,255 | 10,309, 11,596, 12,725 |
| 2,048 | 11,026, 13,442, 12,795 | 11,418, 13,939, 13,385 |
| 4,096 | 10,732, 13,122, 13,119 | 12,765, 14,195, 14,282 |

It gains only far beyond saturation, so it was removed. The guess was that hot reads make Zipf keys
dearer than uniform ones. The profile points to the delegates' ballots, whose node-to-node connections
are too idle to batch. `SCHED_BATCH` for all processes made no difference in the same runs.
