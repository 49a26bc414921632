# A slow member costs no redundancy

## Problem

With one member of each group stopped for 50 of every 100 ms, a rack's repair rebuilt 46,000 to 64,000 items, about twice those of the rack. An import of 15,000 secrets beside 7 of 50 nodes that pause for 800 ms of every 1,000 to 1,300 handed off 5,500 to 6,800 stripes ([the bug](bugs/overload-spends-redundancy.md)). Each such item lowers its write's redundancy, and is then repaired onto the node that was too slow for it.

## Causes, in the order in which they appeared

The figures are from `finds/starved-nodes-spend-redundancy/run.sh` on 16 cores of a shared machine. Each row adds to the one above.

|Change|Handoffs|Stripes without a spare|Rebuilt items|
|-|-|-|-|
|None (6e39494b)|5,482; 6,751; 6,830|5,193; 2,375; 4,489|12,091; 14,442; 5,630|
|A budget for late and for silent members|2,578; 1,297|146; 35|1,329; 1,559|
|Votes wait 2.5 s for an epoch, not 0.5|1; 6; **676**|1; 3; 50|2,197; 740; 1,372|
|Probes time out after 600 ms, not 400|2; 8; 0; 2|0; 0; 1; 0|277; 352; 150; 82|

The import took 10.6 to 12.0 s in the first row, 11.8 to 15.6 in the next two, and 10.8 to 11.4 in the last. The first and last rows alternated in two of their runs. The burst was 64 items in the middle rows, and 128 in the last. With the new admission (0beec390), three more runs had 0, 1 and 1 handoffs, and 0, 2 and 2 stripes without a spare.

With the members stopped for 50 ms, a rack's repair on an idle machine rebuilt 39,994, 43,080 and 46,249 items before, and 26,222, 26,069 and 26,299 after. That is the rack's share of the 100,000 secrets and of the load's writes. The write p99 was 342, 336 and 326 ms before, and 330, 331 and 327 after. [The runs](reserve-shares.md#on-real-processes) also have the readers' changes.

1. **Writers replaced a member for any lateness.** The plan was to limit the spares of reachable members. That could not have helped the import: a paused node counts as unreachable after 225 ms. The transport now reports silence on an open connection apart from a failure, and the budget covers both. If over half of a group is unavailable, its site is taken to have failed, so a partition still hands off at once.
2. **Whole groups refused stores.** A log of each handoff showed 5 to 9 refusing members. The group had excluded a paused member and taken it back, and each round of those two rekeys waits for the pauses of the others.
3. **Some rekeys outlasted any wait.** In the run with 676 handoffs, a group refused from the 4th to the 6th second, after its votes had waited 2.5 s.

## The failure detector

The membership simulator, 40 seeds with 4 starved members. Cells are the longest time in which a healthy member had no active epoch, in seconds.

|Variant|Median|p90|Maximum|
|-|-|-|-|
|Before|1.3|3.0|5.9|
|A pause raises the timeouts by 100 ms, not 25|0.01|2.7|4.1|
|A proposal waits 200 ms for any silent member|1.3|3.0|5.9|
|Both|0|2.7|4.1|
|A probe timeout of 500 ms, and the steps of 100 ms|0|1.8|3.1|
|**A probe timeout of 600 ms**|0|0|0|
|The same, but a proposal waits for no former member|1.2|3.0|4.1|

900 ms would break the target of a new epoch within 1 s. 600 ms broke it for a member that sends but receives nothing, for which the proposer waited another 200 ms. It no longer waits for a member that reports hearing nobody.

**The limit moved, and did not vanish.** I chose 600 ms knowing the test's pauses of 800 ms. Longer ones, by my estimate from about 0.9 s, still cost a group its epoch when they begin, until its timeouts have grown. With pauses of 1.5 s, that lasted up to 6.6 s in `TestLongerPausesLeaveAGroupWithoutAnEpoch`.

## Options for the writer

|Option|Assessment|
|-|-|
|Always wait up to 3 s|Each silent machine failure, and each slow disk of a lightly loaded cluster, would delay puts for no useful saving|
|The first spare of a stripe is free|Keeps puts fast beside slow disks, but one starved member of each group would cost most puts a repair. Not built|
|Refuse a put while its group has no epoch|Turns a partition inside one site into failed writes. Not built|
|**Accept 200 ms, then a budget, and always replace beyond 3 s**|Chosen. A burst of 128 items covers the puts that meet one failed machine|

## Simulation

4,800 new seeds of 20 scenario ranges passed, from the offset 73,000 of each. Half of them ran with a budget of 0, because a simulated client writes too little to spend it.

## Cost

- **Under sustained load, puts wait for a slow disk again.** [Slow members](slow-members.md) took the write p99 beside three slow disks from 1,080 to 161–200 ms with spares. Once the budget is spent, expect the former. That was not measured again.
- With the budget spent, the puts that meet a silent failure wait up to 3 s, not 0.3.
- A silent crash leads to a new epoch after 847 ms at the median, not 647 (simulated).
- A member without an epoch refuses votes after 2.5 s, not 0.5.
