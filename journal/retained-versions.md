# Retained versions in the register

## Problem

A trial as the application team overwrote 500 secrets with a bad deploy. The 200 that had been rotated since the last backup were lost, because a put erased the previous version within seconds. [rollback.md](rollback.md) covers the user's side; this entry covers the register and the nodes.

## Where the versions live

|Option|For|Against|
|-|-|-|
|**A list in the path's state**|One ballot for a put with its eviction, and for a change of several versions. Items are named by write ID, so nothing is copied|Every promise, accept and record of the path carries the list|
|A derived register for each version|Repair and moves need no change|A second ballot for each put, a tombstone for each eviction, and no atomic metadata. Not built|

An entry is a `Value`, like the latest version. Each function that took a `*Value` (move planning, spares, the end of a handoff) therefore works on an old version unchanged, and the other packages only gained a loop. An encoded string instead of a slice would have saved one allocation for each promise, but each commit would decode two of them.

|Limit|Encoded proposal|Allocated by its decoding|
|-|-|-|
|1|228 B, as before|512 B|
|3|369 B|960 B|
|10|832 B|2,560 B|

A plain read's reply has the same size under each limit (`TestPlainReadReplyOmitsTheHistory`). A state without a history keeps its encoding, so the signatures of stored proposals stay valid.

## Decisions

- **The mount's settings travel in the command.** The first idea was that voters report them in their promises, as they do their clocks, so that no client could be outdated. Nodes outside the signed set's voters lag by up to 10 s, though, and a client that changes the limit and then writes expects its own change. A writer already reads the signed set with a bound on its age, so the setting costs no message.
- **Eviction is by version number, at a put,** as in Vault. By list position, the stable version would have displaced a recent one.
- **Stability is measured by the voters' clocks** (`LatestSince`). The creation time is the writer's, and an import sets it to the past.
- **One rule for the proposals that a read may omit.** A plain read could omit an unfinished destroy of an old version, and a read of that version could not. Two rules would also need two states in `Retraction`. Such a ballot now delays plain reads like a put.
- **Evidence for each new write, and none for an old one.** A ballot used to check only its last write. An earlier put of a batch is now retained, and the refresh of an old version erases its previous items, so both are checked. A failed check fences that command alone. Checking the writes that are already retained would let one lost version block the path.
- **The successor of an obsolete item depends on its version.** Waiting for all writes of the state would let a lost version prevent every erasure. Waiting for the latest alone would erase a refreshed old version before its refresh is verified; the model's `VERIFY_LATEST_ONLY` shows that. After a restart a node no longer knows the version of an obsolete item; see the independent test.
- **The history right is a positive rule.** The first design withheld the writes in the retained list. A reader that remembers a write ID would then get its shares in the 2 s between eviction and erasure. A node now sends only the latest write, an undecided one, or one that was the latest within 2 s of its own monotonic clock. Without that last case, a reader could starve on a busy path.
- **Expiries take 8 bytes each.** The map of soft deletions has an entry of 24 B before its overhead, and was scanned whenever any key was due. With retained versions most of a full node's 2.7 million keys have an expiry. They now wait in a list for each bucket, as 4 bytes of the key and a second, and enter the map when due. This was calculated, not measured at that size.
- **The irregularity summary hashes the write ID.** With a hash of the key, two missing items of one path cancelled each other, and repair would have seen neither.

## Cost to the main job

One benchmark compared the limits 1 and 3 on the same code: 120 nodes, 20,000 secrets with filled histories, 4,800 requests a second and the loss of a rack, three alternating runs each.

|Limit|Read p99 in repair, ms|CPU time that the host withheld, s|CPU time of the run, s|Repair|
|-|-|-|-|-|
|1|77.0, 50.8, 51.1|247, 2, 1|1,084, 1,099, 1,111|4,100 items in 4.7 s|
|3|62.4, 52.4, 59.9|16, 5, 31|1,175, 1,156, 1,198|12,400 items in 6.0 s|

The CPU time rises by 7%, with the longer repair, and the rate of closed-loop puts falls by 4 to 8% in the undisturbed runs. The p99 is not settled: its median rises by 17%, but two of those runs were disturbed, and the least disturbed one is 3% higher. The next gain to try is a promise that names the committed proposal by a hash, because all 28 replies of a put carry the same list.

## Limits

- Nodes cannot check that a proposed state follows from the previous one. A modified client with `write` can drop the list, and with `read` too can make an old write the latest. A check against the node's own record would deny honest proposals on each node that has missed a commit, and a refresh would still circumvent it.
- If three sites lose the items of a refresh before its commit, [that version blocks the writes of its path](bugs/lost-refresh-replaces-retained-version.md) until it is destroyed.
- Each version that reaches its retention costs a worker's ballot. A cluster whose secrets are each rewritten less than once a week runs one such ballot for each put.

## Verification

- `model/retained_versions.pml`: 3 writes under a limit of 2 verify in 353,337 states, and 8 seeded bugs fail. With 4 writes the search did not end in 100 s.
- The simulation's seeds from 300,000,000 retain versions. Before `rebalance` listed retained writes, 10 of the first 81 seeds with moves failed with "version 1 of 2: stripe 2 is not in its primary group".
- The first run of the new seeds failed the final refresh of a path in 11 of 50 seeds. That check relied on a put to replace each write that has lost a stripe, because the simulation has no rebuild. In seeds with a history it now refreshes each whole write by its ID.
- That check then excused each superseded refresh under a short retention, and missed the expiry of a soft deletion (seed 300500006). It now requires that the version has ended.
- `history.CheckVersions` tests necessary conditions for each read of a version. An exact Porcupine model would have needed a new reduction, because the present one assumes that each result holds during one interval.

## Independent test

A second model tested the nodes.

|Suspicion|Result|
|-|-|
|A restarted node verifies only the latest write|Confirmed: it erased the item of an old version whose refresh no member had. It now finds the version by the write IDs in the state, or else waits for the latest and each refreshed version. A lost refreshed version can thereby delay the erasure of such items until it ends|
|An unfinished refresh of an old version is adopted without a check|Confirmed, and [fixed](bugs/lost-refresh-replaces-retained-version.md)|
|Many versions expire at once|On 40 processes, 3,018 puts at 150 a second took 45 s of CPU time above the idle load, and their expiries 38 s, in one run. A sample of 37 versions had all expired. The burst was below the limit of 8 a second for each node; a backlog was not run|
|Batches on a hot path during a failover|2 paths, each with 3 writers and 3 loops of destroys, refreshes and reads of old versions, under virtual time, with each region cut off in one run: 178 puts, 34 destroys, 71 refreshes and 180 reads. No version was wrong, lost or readable after its destroy. The test took 60 s for each region and was not kept|
|A modified client|The threat model had no statement. Nodes also let a client with only `delete` make a replaced version the readable latest, which they now deny|

Of 400 new seeds with a history (the offsets from 77,000 of 8 scenarios), one failed, by [a bug of the failover](region-failover.md#a-move-into-the-suspended-sites).

## Cost of three versions

`scripts/rack-loss-benchmark` with 20,000 secrets and `kill:4800:0`, on 32 vCPUs of an AMD EPYC guest, after `settings set --mount --max-versions N` and 12 s of closed-loop puts that fill the histories. Each cell has three alternating runs. No request failed or was wrong.

|`max_versions`|Read p99 in repair, ms|Write p99 in repair, ms|Items repaired|Repair time, s|Closed-loop puts a second|CPU time of the run, s|
|-|-|-|-|-|-|-|
|1|77.0, 50.8, 51.1|393, 296, 322|About 4,100|4.7, 4.6, 4.7|2,809, 4,660, 4,848|1,084, 1,099, 1,111|
|3|62.4, 52.4, 59.9|337, 310, 354|About 12,400|6.0, 6.0, 6.1|4,233, 4,455, 4,465|1,175, 1,156, 1,198|

The host withheld 247, 2 and 1 s of CPU time in the first row, and 16, 5 and 31 s in the second. The latencies follow that, so these runs do not isolate the cost to the read p99: it is 17% by the medians, and 3% by the least disturbed runs.

Each version that reaches its retention costs a worker's ballot, about 0.8 of the CPU time of a put: 12.5 against 15 ms, summed over 40 nodes and their gateways on 4 busy cores, for 3,018 of each at 150 a second. An evicted version costs none. These rates are calculated:

|Expiries a second, at 4,000 puts a second to 40 million secrets|Rate|Added to the CPU time of the puts|
|-|-|-|
|Default settings: each path has at most 3 replaced versions, and each stays for 7 days|At most 200 on average|4%|
|A retention below the time between two puts of a path|4,000|80%|

A node requests at most 8 expiries a second, so the versions of a bulk rewrite can outlast their retention: by at least 2.3 hours for 40 million on 600 nodes.
