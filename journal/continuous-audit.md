# A continuous audit that survives dead nodes

## Problem

At 1dced01, each incremental run read and rewrote the whole state, which never dropped a write. Two nodes of different sites that died with their logs made all nine claims a gap for good, and a run without a proof pruned nothing. At 30 deaths a day that takes hours.

## State

The scanner, the shards and the evaluation are unchanged. Instead of merging saved shards, the evaluation of a write fetches and replaces one record.

|Store|Why or why not|
|-|-|
|Rewritten shards|Work proportional to the state: 11 GB for each round|
|`internal/store`|Not built. Its index takes 32 B of memory for each record, and a day of repairs has over 100 million masks. It has no atomic batch|
|bbolt, already a dependency|Not built. A random update rewrites at least one 4 KB page, and a rack repair makes 37 million|
|Pebble (chosen)|Atomic batches, and snapshots of hard links. An empty program that links it has 18 MB. It runs without a write-ahead log, because segments are pruned only after the flush|

A matched item becomes a holding of 8 bytes. The old state dropped its digest, so the seeded "other bytes under the name of an item" would pass across rounds; a holding keeps 4 bytes of it. A complete sum becomes holdings too, if it gives its target one item and its site nothing else. That is exact only while its masks are not reused, so masks have records of their own. They outlive their write, and end with the epoch after theirs: a fixed retention would not follow the rate of deaths.

`sharevault audit` could have printed a report file of the collector. It runs its own rounds on a snapshot instead, so `--path`, `--until` and logs outside the collector keep working, and it needs no running collector.

## Dropping a write

"Erased everywhere" fails as a rule: a killed node loses its last erasure records, and a dead one logs none. A write is dropped when no group has the 3 items that a repair needs. Whatever a node sends of it later has no client at its origin, and is flagged, so no tombstone is needed. A late item from a client is not flagged, because it looks like a new write. Tombstones would cover that only for their lifetime, at about 180 MB an hour; a time in the write ID would cover it for good.

An expiry index was rejected for a sweep of 4 records for each one written. The condition also depends on replacements and late logs, which would each have needed an index.

## Late logs

Reading only up to the slowest log was rejected: some node is always dead. Everything is read on arrival, and a write with an unmatched receipt is indexed by sender and time. Findings are either permanent or recomputed in each round, so a late log or statement removes those that it explains.

A dead node stops holding the proof when 7 others install an epoch without it. That is evidence from other logs, and no node can produce it alone.

## Lost tails

- **Inside a group, epochs replace clocks.** With a margin of a minute, an ageing run at one death in 10 s would be all gaps. Two members conflict only if neither log reaches its next promise after one active epoch of both. An epoch that only lost logs name needs 7 simultaneous gaps, which is a second rule.
- **Between groups, counterparts were not enough.** A handoff return has two ends, and both can die. Inferring it from the protocol proves nothing, since the protocol is what the audit checks. Waiting for a collector would stop moves during its outage. So the sender first has a third node log the record. The cost, one call and one sync inside the site for each return or batch of rebuild terms, was not measured.
- **A dead gateway** explains only receipts near its last block, and only a margin later. Otherwise the receipts in transit from another process with its name would be excused.

## Wrong guesses

- A round that stopped at its read limit first suspended every judgement about that node. Such rounds recur, so the grace period of a missing segment restarted forever. Only what follows the unread blocks is suspended now.
- An installation first closed the previous epoch. It is not synced at once, so the log of an idle node would have seemed to lack an epoch that it had left. The promise closes it now.
- A client that was an hour behind the nodes counted as dead, and its open segment was pruned. One that ships a backlog is behind too, so it must also have stopped growing.
- A send without a receipt was assigned to an incarnation by its time. If the replacement's log is late, that blames the dead machine, so the assignment waits until the proof has passed that time.

## Measurements

`BenchmarkDesignLoad`, single runs, on a machine with a load average of 40 to 340. Only CPU times compare.

|Saved writes|Repairs in a round|CPU s for 1 s of load|CPU µs for a repair|
|-|-|-|-|
|1 million|100,000|1.19|125|
|5 million|500,000|1.60|152|
|40 million|100,000|1.94|207|

In the last run, rounds took 0.34 s of wall-clock time for each second of load, and 29 µs for each repair. At those rates a rack repair of 100 s would put the proof about 310 s behind; by CPU time on 16 free cores it is under 140 s. In the second run, lookups took 17% of the audit's CPU, compaction 16% and the sweep 14%. The sweep was serial at first, and 14% of the work.

Those runs used one `Get` for each lookup. With one iterator for each worker, the second row became 1.43 s and 124 µs, and 23 µs of wall-clock time for a repair at a load average of 90 or more. That run had its files in memory, so the gain is not the iterator's alone. Two repetitions at 40 million writes exceeded their timeouts at load averages above 150.

Two later runs had 40 million writes, 30 s of load and 2 million repairs, on 16 vCPUs of an otherwise idle guest. Its host was contended both times, so free cores remain unmeasured.

|Commit|Withheld vCPU-s|CPU s and wall s for 1 s of load|CPU µs and wall µs for a repair|Peak lag|Caught up, after the repair|
|-|-|-|-|-|-|
|a5799b1|701 in 403 s|2.62, 0.47|215, 37.0|291 s|551 s|
|8f388c9|371 in 391 s|3.65, 0.53|290, 47.5|395 s|848 s|

The last two columns are computed for 9.3 million repairs in 100 s. The peak lag is the wall-clock time for those repairs and 100 s of load, less 100 s. The earlier 310 s was the time to catch up. **The limit of 5 minutes is met for the load alone, and not reliably during a rack repair.** The estimate of 140 s assumed 16 busy cores; about 6 were.

The phases of a round of 500,000 repairs, with 8 million writes on a loaded machine, took 0.8 s to scan, 3.9 s for writes, 1.1 s for masks, 1.1 s to commit, 2.3 s to sweep, and 0.7 s to flush and publish. Commit, flush and publication are serial, and a fifth of the time. The other phases kept 6 to 8 cores busy; whether contention or the code limits them is not known. Not tried: overlapping the serial phases with the next scan, and postponing the sweep during a backlog, which is a quarter of the time.

On a local cluster of 50 nodes at 300 requests a second, 36 nodes died in pairs from different sites within 200 s, with their disks. The audit was PROVED. The state directory stayed between 11 and 16 MB after the first minute, and the collected logs between 25 and 60 MB. It was also PROVED after 26 replacements, each followed by a SIGKILL of the collector. A campaign with moves, a rebuild and a rollback had no violation, and gaps only where two members of a group were wiped together.
