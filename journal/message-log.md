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

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Records

**Material** is any payload that depends on an item. A **contribution** is one helper's masked term in a repair or rebuild.

| Record | Logged by | Content | Bytes |
|-|-|-|-|
| Message | Both ends of each frame except pings; a client only when it sends | Direction, peer, type, size; the epoch of a vote, read reply, repair or membership message | 4 to 6, and 16 when the epoch changes |
| | Outside repair and rebuild, one record counts the equal messages since the last checkpoint | Count and total size | 2 to 4 more |
| Material | Both ends of a store, refresh delta or handoff return; the sender of a share to an operator | Peer, key ID, write ID, stripe, slot, size, payload digest | 21 or 22, and 32 when the write changes |
| | From or to an operator also | The key class: whether the request's path is below `sys/` and has that key ID | 0 |
| | For a client's later batch of a write, and for a term of a degraded read, also | A sequence number: that of the batch, or the counter in the pad's nonce | 1 to 4 |
| | For a delta also | The write ID that it refreshes | 16 |
| | For a term of a degraded read, at its sender only and as durable as a share | Coefficient, pad identifier, the reader's role, the spec | |
| Contribution | Both ends, in a repair or rebuild | Peer, stripe, slot, size, payload digest, coefficient, the partners of its masks, their checksums, and the spec | 23; 51 to 70 with a new spec |
| Abbreviated share | The sender of a share to a client | Peer, stripe, slot, 4 bytes each of key ID and write ID | 10 |
| Promise, confirmation, install | Each member; one confirmation for itself and one for each member that matched its key | Epoch, members, incarnations, key fingerprint | |
| Repair commit | The target, before it stores a sum | Spec, members that reconfirmed the epoch, digest of the sum | 45 |
| Checkpoint | The writer | Chain, block count, hash, signature | |
| Replicated checkpoint | Three group peers | The same, and who sent it | |
| Announced life | The receiver of each connection that a node opens, before any request | The sender and its chain | 24 |
| Announced epoch | Each node of the other sites. A member tells the node with its index in each group, which tells the others | Group and active epoch | 20 |
| Removal | A node, when it starts with or installs a map that has removed its group | | 1 |
| Omission | The writer, after a full or stalled disk | Number of dropped records | |
| Erasure | A node, after it deletes an item. A crash may lose the record | Write ID | 17 |
| Witnessed send | A third node, durably, before a return or rebuild contribution leaves its sender: a member of the sender's group, or else of the receiver's | The sender and its material record | |

A material record states that the payload is `coefficient · item(stripe, slot) + masks`. A helper logs the coefficient and masks that it used, and sends both with its contribution, so the target's log is complete without the helper's.

A helper's contribution and a target's commit precede that node's promise of any later epoch in its log.

#### Masks

A mask is a pseudorandom function of the key of two helpers and of a transcript that contains the spec. A contribution logs two checksums from that computation: the first 4 bytes of SHA-256 of the spec in its transcript, and the **mask sum**, which is the XOR of the first 8 bytes of each mask's identifier.

### Durability

| Record | Durable | Additional syncs |
|-|-|-|
| Items of a write | Before the client sends them | One, shared by concurrent writes; one more if items go to spares or a handoff site |
| Item at its receiver | Before the acknowledgement | None: a copy precedes the item in the store's commit (table 7) and is deleted after the log's next sync. After a crash, the next life logs the copies as recovered |
| Contribution or return at its sender | Before it is sent | One for each batch |
| Contribution at its target | Before the sum is stored | One for each batch; in a local repair it overlaps the reconfirmation round |
| A member's own confirmation | At once, in the background | One for each epoch |
| Counts | Within 6 s | One for each checkpoint |
| All others | Within 1 s; without a collector, synced within 6 s | One each second |

A read never waits for the log.

While the log cannot be written, the process refuses to send or accept material for nodes and retries each second. A node keeps serving reads and votes, and writers use its spares. A client keeps reading and deleting, and its writes fail as unavailable. Records wait in memory; beyond 8 MiB, messages, shares for clients, terms of degraded reads, announcements and replicated checkpoints are dropped and counted in an omission record.

### Shipping

Each second, a process syncs its new blocks and sends them to each of its `collector_addresses`, oldest first. A machine that dies therefore takes about a second of records with it, which the audit reconstructs from the other ends. No read or write waits for a collector.

A segment is sealed at 16 MiB, after 2 minutes, and when the process exits.

| Case | Local segments |
|-|-|
| Every collector has consumed or pinned a finished segment | Deleted. A node keeps its latest one |
| Only some have it | A file `*.shipped-ID` for each of those prevents a second upload, until that collector names another data directory. Kept for 48 hours, or until the available space is below both 4 GiB and 10%, or below both 384 MiB and 37.5%. Even then, each partition must have it. The other collectors must then be replaced |
| A collector reports more collectors than the sender lists | As if only some had it. `log ship` fails until `collector_addresses` is corrected |
| None has it | Kept. A full disk stops writes |
| A collector that has it is silent for 10 s, unreachable, or revoked | Its copy does not count until it names the same data directory again |
| The sender has reached 5 members of no group for 20 s | Kept and not shipped, because a collector may be revoked |
| A read fails | Kept, and attempted each second; later segments wait. After 10 minutes in a bad sector, the rest counts as damaged, here and in a collector's audit |
| A starting node cannot read its directory or latest segment | The node serves reads, and refuses material until it can link its new chain. It refuses to start on a segment of a later format |
| Its end is damaged | The valid part is shipped, and the file is renamed to `*.damaged` |
| A process exits | It ships its seal for up to 1 s. The next process with its identity and directory ships what remains, and so does `sharevault log ship`. Until then, the audit has a gap for its writes |
| A client exits within a second, and has sent no material | Deleted without shipping, if it has collectors |

Without collectors, `sharevault log archive SOURCE DESTINATION` verifies and moves the finished segments of a directory, for an audit by hand.

A collector serves HTTP over mutual TLS, and verifies the certificate of each request. It keeps segments in `logs/SENDER/`, statements in `logs/statements/`, its audit in `audit-state/`, the reads of pruned segments in `reads/`, and a random identifier in `directory-id`. Logs leave the audit a reserve of an eighth of the file system, at most 2 GiB. With under 16 GiB available, or from 2 GiB of unpruned logs until the backlog ends, it takes old frames in the order of time, 15 s of them for each audit round. While the proof is over 15 s behind the logs of most nodes, it also reserves twice the size of the state, at most 4 GiB, for the late log, and defers all later frames. That log, `audit declare --lost` or more space ends the deferral. The logs of a stopped site are late too. Both rules apply to requests with the parameter `backlog`, which `log ship` and an exiting client omit. With under 128 KiB available, rounds fail and the collector refuses to start.

| Request | Role | Effect |
|-|-|-|
| `PUT /v1/segments/NAME?offset=N&groups=G&size=S` | The segment's writer | Appends whole frames that continue the hash chain, if `N` is the size of the copy. Returns its durable size, the directory identifier, its partition, and whether the proof is over 2 minutes old. Deferred while the collector's map has fewer than `G` groups, or its disk is down to the reserve. With the parameter `retained`, the reply has a cache generation until the saved state has consumed the copy; a request without frames asks again, and one with another `generation` is refused. A copy shorter than `S` is not pruned for 2 minutes. Refused once a later incarnation has sent |
| `PUT /v1/statements` | Operator | Stores a statement about a lost log |
| `GET /v1/directory` | Node, client, operator | The directory identifier |
| `GET /v1/report` | Collector | The result for its partition |
| `GET /v1/status` | Operator, monitor | The verdict, its time, and the sizes of logs and state |
