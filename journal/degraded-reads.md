# Reads that ignore a slow or dead node

## Problem

A read waited for the slowest of 8 fixed nodes. On 60 machines its p99 rose from 57 ms to 75 with a rack
cut off, to 90 with one node 40 ms late, and to 516 with one slow site. Groups were ranked by their least
round trip, there was one hedge timer for the farthest group, and a missing share was repaired before it
was read: 3 round trips and 2 syncs inside the site (`repair-on-demand.md`), and one spare for good.

## Options

|Variant|Commit|
|-|-|
|Fixed homes, repair on demand, one share from a third site|`79f35f3`|
|The 8 fastest of the 16 shares, a deadline for each group, a budget|`910bcd4`|
|**And a degraded read (chosen)**|`e0c3cb9`|

`degraded.TestSlowNodesStayOutOfTheP99` runs the real reader, reply time tracker and helpers in virtual time,
without noise: 4,000 reads, groups at 12, 38, 70 and 90 ms, the fault in the second group. Cells are the
p99 in ms and the messages for each read. A quiet read takes 38 ms and 16. These are not measurements of machines.

|Fault|Third site only|Degraded read|
|-|-|-|
|One node 40 ms late|70, 16.0|38.2, 17.8|
|5% of its replies 200 ms late|70, 16.0|38.2, 17.7|
|Pauses of 40 ms in every 200|73, 16.2|38.2, 17.7|
|A late and a lossy node in one group|70, 16.1|38.2, 19.2|

One node holds a share of 40% of its group's keys, so whatever replaces it sets the p99. The third site is
the cheaper remedy where it is as near, and the reader then takes it: both are options with an expected time.

## The flow of a degraded read

|Flow|Calls to the group|Inside the site|Why not|
|-|-|-|-|
|The combiner calls the helpers, and relays sealed votes|1|A round trip|Votes need end-to-end keys|
|The client calls 3 helpers and a fourth member|5|3 terms, one way|One more node to wait for|
|**The helper that holds the piece combines**|4|2 terms, one way|Chosen|
|The client adds the masked terms|4|Nothing|More than a share leaves the site|

A share is a sum of 2 other shares and a piece. The client asks those share holders anyway, and needs a
fourth vote, which the piece holder gives on its own connection. So no vote is relayed, and a dead home
costs no call. The combiner knows two of the three pairwise masks, so its ignorance rests on the pads, as
it would for any fourth member, which could otherwise add the terms up to a second slot. The masks remain:
with a broken pad it learns one share and not two, and they tie the terms to one active epoch.

- A pad depends on the whole spec. With only the ID and target in it, and a reader and helpers that repeat
  their random values, the 234 pads of `TestCombinersLearnNothing` have rank 24.
- A sum counts as the combiner's one share. A helper can only add an offset to a value that it does not
  know, so forging a payload still takes 8 nodes. Two missing shares therefore need two combiners.
- Only the sender logs a term, without a sync. The audit checks its group, epoch, reader and pad, and keeps
  it out of the spans. It saves no pad between rounds: epochs do not rotate, so that state would grow for as long
  as a node is slow.

## Policy

- A home without its item, such as a replacement during repair, would cost a second round trip on 40% of
  its group's reads. Its reply says so, and the client adds a degraded read for 2 s.
- A budget of 5% cannot pay for asking both a late home and its helpers when two nodes are slow. It therefore
  limits the call to the home, and the degraded read replaces that call. Only a home that is rarely and mildly
  late is asked alone instead. Such second calls may use half of the budget, which leaves the rest to hedges.
- A noisy client sees only the groups that it asks as late, and would alternate with farther ones. Delay
  that most members of both nearest groups share is discounted, up to 50 ms.
- A wrong first version restarted the escalation timer from the latest call alone. A degraded read in the near
  group then made it expire before the far group was due, and every such read asked a third site.

The reader alone (`BenchmarkQuietRead`, 100,000 reads, user CPU seconds on a shared machine) took 1.48, 1.59 and
1.54 before, and 1.90, 1.44 and 1.55 after, with the same 46 allocations and 1.2 KB more.

## Removing repair on demand

Degraded reads cover its cases: a dead home, an empty replacement, and up to 3 missing items of a stripe where
the rest determine the share. Both need an active epoch. What is lost: a read no longer moves its key to the front
of the repair, and during a rekey it goes to a third site instead of waiting up to 50 ms.

## On real machines

`slow-members.md` has the method and the comparison of the variants. The virtual-time tests had no noise, and three rules failed on 60 machines, where a quarter of the healthy nodes have a tail of 14 to 30 ms at any time. Each figure is one run.

- **Ranking by the tail** sent 14% of reads to a third site, and 39% through a degraded read, to avoid a delay that 1 or 2 replies in 100 have. A farther site costs its distance every time. A frequent delay now counts half, and a rare one an eighth, and helpers must halve the home's delay. The first form of this (`b848a97`) took the quiet read p99 from 56.4 to 54.8 ms, and the slow site's from 108 to 79. Ignoring rare delays altogether was too slow to notice a pausing node: 51 ms against 38 in virtual time.
- **Hedges rarely win across sites.** A reply that is 20 ms late still beats a second round trip of 39 ms. All members of a repairing group are late at times, so no choice of helpers avoids them. The reader now asks at once for a ninth share from the next source, and a fifth vote, when that source is nearer than a chosen home's tail (`d1988aa`). That needs 2 calls on a third of the reads, so the budget rose from 5 to 10%. With `fc390e7`, the p99 in repair fell from 60.0 to 57.5 ms; I did not separate the two. A later deadline for hedges was tried and removed, because the first escalation then preceded it.
- **Adding the delays of the 3 helpers**, instead of taking the largest, made a degraded read look slower than a site 24 ms farther, and 2% of two gateways' reads went there.
