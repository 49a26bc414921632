# Additions to import-export.md

**Not shipped.** These passages extend [import-export.md](../import-export.md). Their code exists only in commit 66d0846, which squashes the commits named below.

## Rate

A new secret takes two reads and a write, about 250 ms across the reference sites, so 128 in progress gave 500 a second. 40 million in an hour need 11,200.

|Option|Assessment|
|-|-|
|A default of 4,096|Saturates a small or near cluster, which other clients pay for. On 50 nodes and 4 cores, 2,048 had 16,000 operations refused for 8,000 secrets|
|Raise it while the latency stays low|Needs a controller beside the client's own limiter; not built|
|**Nodes × 30 a second × 3 round trips**|Little's law with the measured round trips: each node gets the same load in any cluster. 3,726 for 600 nodes, from the westernmost site|

With the p99 floors as delays and simulated time, that exceeds 11,200 a second. **It was not measured on a delayed cluster.** The importer used
1.3 ms of CPU for each secret on contended cores, so that rate needs up to 15 of them.

The check before the import was a second bound: `encoding/json` scans each value four times, and read 16,000 records of the reference sizes
a second, or 42 minutes for 40 million. `jsontext` reads 62,000, as fast as CSV. Each is one run of 100,000 records.
