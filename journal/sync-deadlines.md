# Syncs by deadline

## Problem

In the rack-loss benchmark, the median write took 55 ms more than its floor, although a sync took 2.6 ms. A node had 520 votes a second and made 120 syncs. The [pacer](fsync.md#when-to-sync) was therefore fully on, and added up to 10 ms to each of a write's three rounds.

Only the votes of one group end a round. The others arrive 10 to 60 ms early, and their requests used half of that time to share packets.

## Options

|Option|Result|
|-|-|
|No pacing|Not run: 120 nodes would ask one disk for 40,000 syncs a second, and it completes 20,000|
|A call carries its remaining slack, and the node requests its sync after that|Write p50/p99 of 196/285 and 189/280 ms, beside 200/294 and 191/278. **Wrong guess:** I expected a third fewer syncs, and saw none fewer. The pacer still counted every vote|
|**The same, and the pacer counts only votes without slack**|Below|

## Result

120 nodes on 32 idle vCPUs at 4,800 operations a second, switched in one cluster, in windows of 2 s ([method](read-tail.md#method)). The third cluster had up to 1.8 cores of steal time, and is omitted.

|Windows of two clusters|Write p50, ms|Write p99, ms|Syncs for an operation|
|-|-|-|-|
|Before|197, 213, 197, 197|290, 323, 289, 294|2.8 to 3.3|
|With slack|194, 190|288, 290|3.8, 4.0|
|With slack and the asynchronous access log|191, 182, 189, 182|292, 285, 284, 277|4.2 to 4.5|

The gain is about 10 ms, at the price of a third more syncs, whose CPU time is within the noise. The shared disk is then the limit: the pacer turns on again as syncs slow down. A node with its own disk is unpaced at the design load, so there the slack should instead save syncs. That was not measured.

At saturation, the first version made 1.5 syncs for an operation in one window, against 1.1. A congested client therefore gives no slack.

## Independent test

The tester was a model. The store's test checked only the time of a callback with slack, and the simulation's disk ignores the slack. `TestWriteWithSlackSurvivesAPowerLossAtItsCallback` now loses power at each callback, and fails if the callback runs at its deadline instead of after its sync.
