# The return of a site

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

**Problem.** One group took 67 s for 34,000 handed-off stripes. An hour's outage leaves 4.8 million, and they should return at 5 times the write rate: 1,350 a second for each group. Each owner ran one step of 16 stripes, of about 6 round trips between sites, and then idled twice as long. The total therefore depended on the number of owners: too low with 10, and uncontrolled with 400.

## Who sets the rate

|Option|Verdict|
|-|-|
|Each owner, from its own repair pace|The load meets at the primary group and the gateways, which the owner's probes do not see. 400 owners would ask for 100,000 ballots a second|
|A fixed part for each owner|The handoff groups get uneven parts, and a map change has few|
|A window that follows the step's latency|It finds the rate by building queues, which reads share|
|**Permits from the members of the primary group**|One more round trip for each 40 stripes. Exact for any number of owners, follows that group's pace, and a group that is catching up grants none. Chosen|

A permit is advice and protects nothing. A lying issuer delays a tenth of the batches by at most 2 s. A lying requester has one permit at a time, and its permits do not draw on the repair budget itself, so it cannot slow a repair. The first version refused a request that did not fit within 2 s, by which small requests could starve whole batches; a permit now begins when the earlier ones are covered.

## Batching

|For 40 stripes|Before|After|
|-|-|-|
|The gateway's requests that check the copies, each with a sync|800|20 for each poll reply|
|A holder's calls of its log witness|28|At most 10|
|Stores|280|280, sent together|
|Ballots|40|40, sorted by key range|

The checks against lying nodes are the same. The ballot remains, because the location is in each path's register, and it is most of the cost: a return costs about as much as a write. Ending handoffs for a whole key range in one decision would need a second source of truth for readers.

## A slow primary group

Returns load the group that writers avoid. A delay probe misses a slow route on a new connection, and a slow disk. The holders see the writers' own verdict instead: new handoffs arrive. Stripes wait until 3 s after the last one, and at most 10 minutes, so that one client cannot stop all returns. Moving key ranges are exempt. The effect on the write p99 beside a slow site is not measured.

## Measurement

`scripts/site-return` times one group's return under load.

These runs have 8,000 secrets, 30 requests a second, and 5 sites with the reference delays. The 50 nodes and 5 gateways had 4 cores of a machine with a load average of 80 to 160. The first two rows alternated, and the third ran later, on a later commit. The read p99 covers the 15 s after the restart, which include the site's recovery.

|About 6,000 stripes|Stripes a second|Seconds until 99% are back|Read p99, ms|
|-|-|-|-|
|Before|225, 233, 257|42, 44, 38|354, 466, 311|
|Permits, at least 98 a second|147, 149, 150|50, 49, 48|317, 326, 143|
|**Permits, at least 250 a second**|249, 243, 219|33, 34, 37|351, 337, 279|

**This shows neither the target nor a gain in rate.** The cores are saturated near 250 a second, with a flat profile led by the ballots' messages, and a group this small gets the least rate. The second row shows that a least rate from the stored size alone was slower than the old code, so it is now 250. A full group's permits allow 1,550 to 1,700 a second; that rate and its read p99 need more machines.
