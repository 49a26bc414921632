# Spares that last

**Problem.** A spare takes one slot of a write, ever, and nothing made it eligible again. When the members of one group died in turn, 24 to 57% of the lost items of deaths 4 to 8 found no spare. After a 5 s stop of each member, a death repaired nothing, and `status` had said "whole". Every test started from a fresh cluster, so none saw it.

## The model

`go test ./internal/sizing -run SimulateYear` follows 1,000 secrets on the real map of 600 nodes for a year: 30 deaths a day, a rolling reboot every 30 days, no rewrite, and a refresh within 20 minutes of becoming due. Its stripe rules reproduce the five measured fractions above within 3 points (`TestStripeModelMatchesAClusterWithoutRenewal`). It assumes that a due refresh succeeds, and has no site outages or slow homes. With replacement after 4 hours:

|Policy|Refreshes/s|Repaired items/s|Lost items without a spare|Shares not at their hashed home|
|-|-|-|-|-|
|No renewal|0|1,249|35%|0|
|Keep 1 spare, no hold-off|168|1,713|0.058%|0|
|**Keep 1, hold off repair for reboots**|121|1,307|0.037%|0|
|Keep 2|300|1,307|0|0|
|Keep 3|651|1,307|0|0|
|A spare keeps its slot, no hold-off|0|968|6.9%|90%|
|The same with hold-off|0|672|0.043%|90%|
|The same, and keep 1|3|671|0.001%|90%|

- The hold-off alone saves 47 refreshes and 400 repairs a second.
- Replacement after a minute lowers 121 to 89. A refresh while a home is dead must leave its slot on a spare, so the next cycle is two deaths and not three.
- Keeping 2 costs 2.5 times as much, and removes a term that adds 0.0016 rebuilds a year to 0.002. It is a flag.
- **The alternative wins on background work:** almost no refresh, and half the repair traffic. It lost because 90% of the shares end up where the hash does not say. Each read would ask 20 nodes instead of 8, or take a round trip more, 20,000 times a second, to save 121 refreshes. It was modelled and not built. It needs the hold-off too: a rebooted home returns as a used spare, and stays one until it dies.

## Finding the secrets

|Option|Verdict|
|-|-|
|The scan of `refresh --continuous`|Reads every record on 3 members of 4 groups, also when nothing is due|
|A margin in the value|Bindings exist only inside a group, so repair would need a ballot across sites|
|**The owner keeps the margins of its keys in memory**|One local scan for each epoch, and then only changed keys. At most 270,000 entries on a full node. `status` gets exact counts from it. Chosen|

The index omits a stripe whose margin equals that of a new write. Otherwise 3 dead members would cause refreshes without end.

## The deadlock

A refresh needs 28 items, and an item without a spare needs a refresh. It arises from two deaths within one renewal, or when no gateway ran.

|Option|Verdict|
|-|-|
|Commit 27 items, and let repair add the last|Nobody knows its digest, so repair would accept any sum|
|Read the secret and split it again|A background task would combine secrets|
|Masked terms of the new write go to a spare before the commit|Shows the dealer nothing, but has no digest check either, and is a second repair protocol|
|**The dealer fetches the 3 or 4 items that determine it**|Checked against the old digests. Needs the right to read, which gateways have. At most 7 independent items. Chosen|

The sum is logged as a store and not as a delta: the audit counts a delta as knowledge of the old item, which would be a second slot for that spare.

The token table was nearly missed. Gateways could not refresh it, so its margin would have stayed 0 for good.

## Rate

The first version let each gateway clear its own backlog in 2 minutes. Ten gateways would then have sent 5,000 refreshes a second into one group. The rate is now per node with work.

Measured on 40 local nodes with 30,000 secrets and 4 gateways, on a shared machine with a load average of 40 on 32 cores: deaths 3, 4 and 5 of one group each made 7,000 to 10,000 secrets due, and the margin was back 36 to 38 s after the kill, with the member still dead. The rate was 360 to 400 a second, and the audit PROVED. A refresh cost the gateways about 8 ms of CPU time, four times the guess, so the default cap now depends on the number of processors. An idle gateway used 0.9% of a core in all. The effect on read latency was not measured.

## Hold-off

Marking a drained member as awaited would let other repairs go on, but repeats the inventory of 1.9 million keys for the whole reboot. The hold-off extends the repair delay instead, and ends on any loss that the drained members do not explain.

Reads still repair on demand during a reboot. In the model that binds 7% of the node's shares. Without it, 1.3% of all reads would go to a third site, which is the read p99.
