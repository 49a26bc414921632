# The cost of a commit

## Problem

A write needs 56 durable votes, and the benchmarks run 50 to 120 single-threaded nodes on one disk that completes about 20,000 fsyncs a second. A fixed 10 ms between fsyncs kept that count down, but delayed writes even at low load.

The roofline of a small commit on this virtual disk is one data write and one flush: 0.2–0.4 ms and about 110 CPU-µs in the kernel. Encrypting a vote takes 1–3 µs, so only the number of commits and their thread switches matter.

All figures come from 16 cores of a shared AMD EPYC virtual machine, with ext4 without a journal. Its load average was 19 to 77, and other work used the disk.

## How to sync

`experiments/syncbench` (commit `8eaac70`): 120 processes with `GOMAXPROCS=1`, each syncing 8 KB 80 times a second. CPU time includes the kernel's worker threads and the process's own timer.

|Method|CPU-µs per sync|p50, ms|
|-|-|-|
|Growing file, `fdatasync`|471|10.2|
|Overwrite, `fdatasync` (the previous design)|561, 563, 494|1.3, 0.8, 0.7|
|The same, on zeros written in 16 KiB chunks|624, 496|3.3, 0.9|
|`O_DIRECT` and `O_DSYNC`|560, 507|2.5, 1.5|
|Raw write and asynchronous `fdatasync`|230|1.2|
|The same, on chunked zeros|190, 214, 188|0.9, 2.4, 0.9|
|Asynchronous `O_DIRECT` and `O_DSYNC`|195, 184|1.7, 2.7|

The guess was that `O_DIRECT` would win. It gained nothing, and would make the first read of each record a disk read. The cost was in the Go runtime: during a blocking call, its monitor thread takes the processor away, starts another thread, and the first must get it back. A sync had 16 context switches, and has 3 when a kernel thread runs it and signals the network poller.

The product keeps an ordinary `pwrite`, which wakes the monitor thread. A raw one could block the whole node for as long as a slow disk does. At 40 syncs a second and process:

|Method|CPU-µs per sync|Context switches, with start-up|
|-|-|-|
|Blocking|429, 434|15, 16|
|Ordinary write, asynchronous sync (chosen)|308, 324|8, 8|
|Raw write, asynchronous sync|252, 247|5, 5|

**The gain shrinks on busy cores.** In `BenchmarkManyProcesses`, the asynchronous sync alone took 4.6 cores against 5.2. In a cluster of 40 nodes at 900 operations a second, on oversubscribed cores, the nodes' own time fell from 3,240, 3,580 and 3,310 to 2,590, 3,110 and 2,260 CPU-µs per operation, but the kernel's workers took the difference: the sums were 3,390, 3,770, 3,440 against 3,380, 3,960, 2,980. Latency was too noisy to compare. It stays because it wins with idle cores, and because a node with one processor no longer stops serving until the monitor thread notices the sync. **CPU time per operation must include `kworker` threads.**

Not built:

- Preallocating the message log. With 12 processes it would save 20–60 CPU-µs and 0.1 ms per sync, but a torn overwrite can look like an edit.
- io_uring, which would make the write asynchronous too. Container runtimes often refuse it.

Smaller changes, whose own gains were not measured: sealing a segment no longer runs between two commits, compaction no longer bypasses the pacing, a batch above 512 KiB preallocates 128 KiB instead of 512, and a cached read is a raw `preadv2`, as the transport's reads are.

## When to sync

Commit `d767dce` has the policies. `BenchmarkManyProcesses`, two runs each. Cells: thousand syncs a second; p50 and p99 of the wait for durability in ms.

|Least interval|120 × 30 votes/s|120 × 200|50 × 3,000|
|-|-|-|-|
|None: flush at once|3.6, 3.5; 0.5, 0.7; 3, 5|6.7, 19.7; 28, 1.1; 63, 4|22.3, 23.2; 1.9, 1.5; 13, 9|
|10 ms after a sync of 1 ms or more (previous)|3.5, 3.6; 0.5, 0.6; 3, 8|12.4, 14.6; 5.7, 2.4; 14, 13|6.2, 7.4; 7.4, 6.6; 17, 19|
|2 × mean duration, at most 10 ms|3.5, 3.6; 0.5, 0.6; 2, 5|19.2, 18.7; 1.2, 1.3; 7, 7|14.7, 13.9; 2.9, 3.0; 9, 34|
|4 ×|3.6, 3.6; 0.5, 0.6; 3, 5|17.4, 16.3; 1.7, 2.1; 9, 13|9.6, 9.6; 3.8, 3.7; 11, 12|
|8 ×|3.5, 3.5; 0.6, 0.5; 13, 5|14.2, 15.2; 3.4, 2.6; 10, 9|5.1, 6.5; 6.5, 4.8; 19, 14|

Flushing at once has the lowest latency until the disk saturates, which it did in one run. At 50 × 3,000 it also took 1.3 more cores in kernel workers than 8 × did. A write waits for the slowest of 28 nodes, so the tail matters more than the median. The choice is 6 ×, between the last two rows: it has about the previous policy's number of syncs under load, and one slow sync no longer causes a 10 ms pause.

## No pacing at moderate load

On separate machines a sync takes 0.5 to 1 ms, and at the design load about 0.4 waiters arrive during one. The fixed factor of 6 then merged few commits, but each of a write's two rounds waited for the unluckiest of 28 nodes, which is nearly the whole interval. Since `5ae71ec` the factor rises from 0 to 6 between 0.75 and 1.5 waiters per commit, and calls are batched only above 3 ms of queueing. That commit alone lowered the median excess of a write over its floor from about 22 to 12 ms (one run each, 60 machines).
