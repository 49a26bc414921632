# Telling a restored disk from a power loss

## Problem

Three groups that returned from snapshots [served an older version](bugs/three-rolled-back-groups-lose-write.md). Their disks looked like those after a power loss, from which a cluster must recover unattended. Nothing may be added to a read or a write.

## Options

Only the last was built. The others were compared by counting.

|Option|Verdict|
|-|-|
|Count the undecided items of the fourth stripe as evidence|A power loss during a put leaves the same items, and a delete leaves none|
|Reuse the leases|They are open after a power loss too. They are also relayed and merged by their maximum, so one liar could accuse every node, and block each restart|
|Counters with a MAC of their owner|One witness would do. But a snapshot from before the key cannot verify them, and only the accused could judge|
|Count a restored disk as an empty one|No new rule. But one restored site would then wait while another is down, which it need not|
|**A counter on each disk, which its owner announces to 3 members of one group in each other site (chosen)**|Two of them must agree, and nobody relays it. A restored disk stops counting only as a holder of its group's writes|

A node raises its counter only after its commits have changed, so an idle cluster writes and sends nothing, and its restore needs no consent. It tells one site a second. The members of a group start at different sites, so the first second already spreads a group's counters over up to 10.

## What the first plan lacked

- A donor can catch up, and announce, between its pull and the query of a recovery. In a restart of the whole cluster that would be common. Asking first would miss a witness that starts during the pulls. A witness therefore keeps the counter of the previous life too.
- A snapshot between a commit and its counter lacks nothing, but counted as restored. An announcement now also has a hash of the commits.
- An outage of the witness would have ended the refusal without consent. A restored node now stores the proof until it has caught up.
- The test that first showed the bug takes the snapshots, puts and crashes within one interval. Only its handoff group has evidence, so a recovery merges the commits of those groups. It asks only for key ranges with a handoff, because a group keeps all records of its former ranges.

## Cost

By the code: a node with new commits makes 3 calls, 1 sync and about 4 small writes a second. At full size that is 1,800 calls a second, beside over 500,000 of clients. A recovery that depends on restarted groups asks every node once more. Restored sites that a witness exposes need an operator also if the fourth group has every write, because nobody can know that.

With a fixed interval all voters synced at once, and `sim.TestHotPathLatencyIsNearItsFloor` failed, so the intervals are drawn. That test is sensitive to any change of the random stream: of 40 slightly different loads, 2 exceeded its limit without the counters, and 6 with either kind of interval. Their pooled read p99 was 75 ms without, and 78 ms with them.
