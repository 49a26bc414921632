# A smaller node that starts sooner

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

With [compact items](../../docs/reference/sharing-format.md#formats), a full node should have 1.5 GB of live bytes, serve 5 s after a start, and peak at 400 MiB. It had 4.1 GB, 10–12 s and 536 MiB. "Before" is `669c360` with items of the compact size, so that no figure here includes their gain. The machine had load averages of 40 to 140 on 32 cores.

## Bytes

The benchmarks wrote unsigned records with one decision. A real record has a signature, and 4 decisions once its secret has been overwritten. With those, compact items alone give 1.8 GB. The rows are calculated from the layouts, except the measured total.

|Change|Bytes less|MB on a full node|
|-|-|-|
|A decision 10 minutes older than the next moves behind the fence|60 for each record|160|
|A layout that omits home locations and the write's own decision, and has times relative to the creation|56 for each record|150|
|Segment format 2: header tags of 8 bytes, summaries without offsets|14 for each value|64|
|No write ID in a stored item|16 for each item|30|
|**Live, with paths of 45 bytes**||**1,429**; 1,470 with bindings|

The store's share was the smallest, against my expectation. Of its remaining 64 bytes, 32 are the ID in both the log and the summary, which is why damage to either loses nothing. One ciphertext for header and value would save 8 more, but a scan could then not name a corrupt value. The signature is 192 MB and [must stay](../lying-nodes.md).

An old item starts with its random key, so no version byte fits. The layout is instead recognized by the write ID at offset 16. A writer can choose an ID that equals the following fields; such an item is stored whole.

## Start

One core, a cold cache, garbage at its limit, and bindings for each item. CPU-s, alternating:

||Before|After|
|-|-|-|
|`store.Open`|4.0, 3.3, 3.1|2.1, 2.0, 2.0|
|`replica.Open`|9.1, 9.0, 8.0|5.5, 4.6, 5.3|
|Both on 4 cores, elapsed s|10.7, 9.2, 9.4|4.3, 4.4, 4.7|
|Item scan, while serving|9.2, 9.0, 8.0|2.6, 2.3, 2.4|

On separate machines, without garbage or bindings, `98cee2a` served after 3.8 s on 4 vCPUs and 5.2 s on one (one run each). **One vCPU misses the target**, by about 2 s with garbage and bindings.

The steps were measured in single runs only, so differences under 15% mean little:

|Step|CPU-s|
|-|-|
|Sort the summaries' entries by bucket, and build each bucket once, inside the cache|`store.Open` 4.8 → 2.6|
|A bitmap of obsolete values for each segment (7 MB) instead of an index lookup for each record|2.2 → 0.3 in the profile of `replica.Open`|
|Shorter records|`replica.Open` 9.4 → 7.8|
|Batches without allocation or a lock for each record, with bindings in batch records|7.8 → 6.2|
|Fingerprints of the current items, so that the scan reads no record for them|Scan 8.5 → 2.3; 20 MB until it ends|
|Prefetch for those fingerprints and for the load of bindings|4.8, 4.9, 5.4 → 4.9, 5.6, 4.8; removed|

The profile is now flat. A third is cache misses that already overlap, and AES-GCM and SHA-256 are a sixth. Only not reading the records would gain much, and neither design for that was built:

- **A checkpoint** of digests and summaries. After a crash it needs the old value of each key, item and binding that changed since, so compaction must keep those. A wrong digest hides a record from a catch-up.
- **A digest in each summary entry**, and everything else after serving: 21 MB, and an estimated 2.5 s. Repair would have to wait for summaries that are computed while writes change them, and a damaged record would be found only after the node has voted.

On one vCPU the read p99 was 37–40 ms for 10 s after a start. The path index ran whole merges inside one task of the gate, or outside it. It now passes the gate every 1,024 entries. The effect on the p99 was not measured here.

## Memory

A heap profile of a survivor in a repair of 600,000 secrets had 34 MB of index, 12 of bindings and 19 of everything else. The collector never scans the first two, so moving them off the heap would save only its headroom. Lowering that from 20% to 10% does the same without an allocator: 25 MiB by calculation. Visits now parse a summary piecewise, where each of up to 8 workers held 5 to 20 MB. The peak of a full node through a repair was 385 MiB at `98cee2a`. That includes the bindings' move out of the store and smaller repair buffers, whose gains were not measured apart.

An index entry cannot shrink usefully: listing needs the whole ID, which leaves 44 bits of a 20-byte entry for a location of at least 58.

## Batches

`ReadEach` reads one in 9 records of 370 B in 0.85–0.99 µs each, against 1.87–1.93 with one call for each. On a replacement, `Put` with its mutex and encryption was 4% of the CPU time and the writer 8%, nearly all in the kernel. A batched put and a second writer were therefore not built.
