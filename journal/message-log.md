# Message log: durability at the price of one sync

## Problem

The audit needs each item's record to be durable at the sender before it leaves, and at the receiver before it is acknowledged. CPU time and syncs already limit the write rate. The direct design, a sync of a separate log at both ends, adds 29 syncs to a write.

All timings are from a shared AMD EPYC with a load average of 100 to 350, at nice 19 on 8 cores. CPU time (user and system, three runs) is usable there. Wall time mostly is not.

## The receiver's record

| Option | Cost for each item | |
|-|-|-|
| Sync the log concurrently with the store | One append and sync, 340 to 380 µs of CPU when nothing shares it. At 190 items a second on a node, little would | Costed from `BenchmarkSyncedWrite`, not built |
| Treat the stored item as the record | None | Rejected: it lacks the sender, a refused item has none, and a superseded one is erased after 2 s, before the log's sync |
| Put the whole log in the store | No sync | Rejected: the auditor would need node keys, and compaction would rewrite evidence |
| A copy in the store's commit, deleted after the log's next sync | 5.9 to 7.8 µs | Chosen |

The copy makes recovery a special case: a life logs what its predecessor left, so the auditor must accept duplicates.

Contributions come in batches, so they use plain syncs. The target's overlaps the reconfirmation round. A read that waits for an urgent repair now waits for the helpers' syncs and the target's. That is the one read that waits for a disk; the alternative is a contribution without a durable record.

## The client's sync

It is on the critical path: 4.3 to 5.2 ms of wall time for an isolated write on this machine. The writer's timers start with its first step, so a slow local disk would look like 28 slow nodes and send items to spares, each with another sync. The operation's clock therefore stops while stores wait for the log.

Not tried: preallocating segments so that `fdatasync` needs no journal commit, as the store does. Pages of an overwrite may reach the disk in any order, so a crash could leave a hole before valid blocks, which looks like an edit.

## Records

| | Bytes | CPU |
|-|-|-|
| Message | 4 to 5 | 39 to 46 ns |
| Share in a read reply | 53 | 1.0 to 1.1 µs, with a digest of 1,088 B |
| 28 items at the client | 620 | 2.5 µs |

- A hash for each record would be 32 B on a 4 B record, so the chain links blocks, and only blocks have times.
- Digests are truncated to 16 B, and a record inherits the write and the epoch from the previous one of its block. Without both, the 28 items would take 1,930 B.
- A read hashes the share that it sends instead of copying the stored digest. That costs most of the microsecond, but the record then describes the bytes.
- Mask identifiers are derived from the mask key inside the function that adds the mask. Deriving them from the spec would be free, and would not show an omitted or reused mask.

## Whole cluster

40 node processes, 300 secrets, 6 s runs, alternating with a build whose log is disabled. CPU time includes idle work.

| | Node CPU, s | Client CPU, s | p50, ms |
|-|-|-|-|
| 400 reads/s, log | 6.9, 6.5, 6.9 | 2.3, 2.2, 2.6 | 4.0, 5.9, 1.4 |
| 400 reads/s, no log | 6.3, 6.8, 6.7 | 2.1, 2.6, 2.5 | 6.4, 1.9, 3.1 |
| 40 writes/s, log | 11.5, 10.9, 10.7 | 1.9, 2.0, 1.9 | 55, 17, 15 |
| 40 writes/s, no log | 11.1, 11.0, 10.8 | 1.7, 2.1, 1.8 | 28, 10, 26 |

The difference is below the noise. An earlier series at 1,000 reads and 100 writes a second saturated the cores, which it shared with a test suite. There the median read took 131, 2,746 and 295 ms with the log (1,073 refusals in the second run) and 116, 185 and 73 ms without, and node CPU overlapped (9.9 to 15.1 s against 9.4 to 12.0 s). The cause was not found. One candidate is the single append mutex, whose holder a starved process can lose the CPU with. The effect on peak throughput is not measured.

## Mistakes

- The first reader called a mismatch torn if the file ended in a zero byte, so 1 in 256 edits of the last block passed as a crash. It now needs zeros from a block or sector boundary.
- Checking the epoch and then appending a repair commit would let a promise fall between them, and the audit would report a repair in a superseded epoch. The check runs under the log's mutex.
- A scrub that found a damaged copy in the store treated it as a lost vote and restarted the node.
