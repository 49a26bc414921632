# Repair beside slow members

## Problem

At full size, a rack's repair took 71 and 117 s on 4 vCPUs a node, against 25 s on a quiet machine. The machines were 42 to 49%
idle, and [waited for the starved members](where-the-time-goes.md#what-the-machines-wait-for) of each group. A step has four rounds:
inventory, claim, contribution and confirmation. With 1,024 keys, each round involved every member.

## Options

|Option|Result|
|-|-|
|**A claim ends at 7 grants**|Built. Helpers need 6, and the spare cannot verify tags, so 7 tolerate one liar. With one dead member, that omits one slow member|
|It ends at 6, and waits for all after a refusal|Not built. It would omit two, but helpers also refuse for harmless reasons, and a fast liar would spoil each first attempt|
|The late claim is cancelled|Not built. Dealers and rebuilds count the members that know a binding. The call continues, and at most 32 are pending for one member|
|Helpers are chosen without the slow member|Built first, and not enough: the step still waited twice. My wrong guess was that each slot has several sets of 3 helpers. [An earlier attempt](not-shipped/repair-per-item.md#slow-members) had found that 19% of the items have no alternative|
|4 helpers instead|Not built. The brief says 3|
|Those stripes go to the queue|Not built. A step of the queue has no survey, so its inventory asks all members, and waits a third time|
|**They wait in the scan until they fill a step**|Built. It costs them a second reading of the record. The same rule covers the stripes whose inventory needs the slow member|
|Another member takes over the slow member's keys|Not built. It owns a ninth of them, and is their target|

Lateness is measured against the median reply of the same exchange, so a stalled or distant observer sees no slow member, and uniform
overload makes none. A stripe whose step has failed ignores it, because every set of helpers without the slow member can include a liar.

`model/bindings.pml` already let a spare claim at any members at any time, so the one-slot rule is unchanged. Its new configuration
`HONEST_SPARE` checks the rule for ending the wait, and catches stopping at 6, counting refusals, and never asking a backlogged member.

## Results

`scripts/slow-member-benchmark BINARY DIRECTORY 1:50:100 1:200:250 -- --secrets 600000 --budget 120000000 --processors 4`, on an idle
machine with 32 vCPUs, three alternating runs. The budget is the pace of a full node, and the 418,000 items are 22% of one. The
times count from the death, and include about 3 s before the first item.

|One member is stopped for|Seconds until|`33dad620`|`9b6313c2`|
|-|-|-|-|
|50 of every 100 ms|The last item|8.3, 8.3, 8.2|8.2, 8.3, 8.3|
|200 of every 250 ms|The last item|15.2, 15.0, 15.8|13.9, 13.9, 12.4|
||The first owner has finished|14.0, 13.5, 14.3|10.3, 10.1, 9.4|
||The group is healthy|18.0, 17.8, 19.4|16.7, 17.0, 15.0|

**Short stalls never delayed repair:** six concurrent steps hide them, and the budget sets the time. With long ones, the first owner ends 4 s
earlier, but the last item only 1 to 3 s. Probably the last owner is the slow member itself; the benchmark does not name it. Scaled by items after the
first 3 s, a full node would take 45 to 52 s instead of 57 to 60, so **the target of 45 s is not shown**. The CPU time of an item is unchanged, at 84 to 106 µs.

Single runs on a shared machine: with three members stopped for 150 of every 250 ms, 348,000 items took 11.2 s against 14.8. The early end of claims and the choice of
helpers, without the separate steps, took 12.7 s against 16.7 in the second case above, so the gain of those steps alone is not shown on machines. In virtual
time they leave only the stripes that need the slow member waiting for it (`TestOnlyStripesThatNeedASlowMemberWaitForIt`).

## What stands in the way

- A slow member's own keys, and the fifth of the others that need it as a helper.
- The group that took 117 s had five starved members. A claim omits one, and a plan avoids two, so such a group gains less. The full size was not run again.
- In one run with stalls of 400 of every 500 ms, the slow member left the epoch and joined the next. Longer stalls are thus a matter of the failure detector, and were not measured.
