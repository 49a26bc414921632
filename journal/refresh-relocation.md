# A refresh into any layout

## Problem

A holder could only add a delta to an item that it had. The dealer computed every other item itself, so it had to stay below 8 of them. Five bugs followed from that one limit:

|Bug|The refresh would have needed|
|-|-|
|[`rebalance` discards a stripe](bugs/rebalance-discards-stripe-of-whole-secret.md)|Two stripes that swap sites|
|[The runbook for a lost region fails](bugs/lost-region-rebalance-fails-after-failover.md)|Two stripes that swap regions|
|[8 missing items stay unrepaired](bugs/power-loss-during-repair-stops-repair.md)|8 restored items|
|[Dead disks add up in a region's outage](bugs/dead-disks-determine-unrefreshed-secret.md)|Two handed-off stripes|
|[An old version stalls a drain](bugs/old-version-stalls-drain.md)|A restored stripe, by an operator, who may see no item|

## Options

|Option|Result|
|-|-|
|Postpone the secret, and fail if no fifth site fits|Loses nothing, but fails half of the placements with 4 remaining sites. Not built|
|Helpers send a rebuild's terms to the new holder, and the dealer sends the delta|The holder learns the old item, so a site of a swap has 8 shares of the old write. `SEPARATE_DELTA` in the model|
|The dealer splits the delta among the helpers as their masks, and they send to the holder|Sound against nodes, but needs calls between nodes, and a span over two writes in the audit. Not built|
|**The dealer sums padded terms and adds the delta, and the holder removes the pads**|Chosen|

The new holder is one more participant of an ordinary masked sum, with the coefficient 0. It receives one payload, which is its new item under pads. The audit therefore needs no new algebra: that payload is a delta without a previous write, and the terms reach no node. They are logged like those of a degraded read, with the identifier of each pad. A dealer that may read relays unsigned keys, so its helpers log a share as before. No log format changed, but an earlier release misjudges both records.

## Verification

The first plan took the 3 sums of a rebuild. They miss liars in two groups that coordinate. A rebuild then loses one stripe, but a refresh would erase the true write. `selectSums` instead searches for liars, one in each group, who would touch every sum, and adds a sum without them until there are none.

|Old items|Sums|Terms for each item|Time to select|
|-|-|-|-|
|All|2|4|0.2 µs|
|2 missing in each stripe, for slot 0|4||0.5 µs|
|None of the stripe|9|72|78 µs|

A copy from the old holder alone would take 1 term. But a liar could then plant a wrong item with a valid digest on an honest node, where nothing would find it.

The dealer still restores up to 7 items itself. That takes 3 terms, and the old digest lets it succeed beside a liar, where unequal sums only make the refresh fail.

## What the model and the tests found

`model/relocation.pml` has 644,923 states and 5 seeded bugs.

- **The revert of a refresh assumed one layout.** A ballot counted a stripe of the source as safe if the refresh had lost that stripe. After a swap, its holders have another stripe of the refresh, and erase on the commit without a confirmation. The ballot now counts only a group that the refresh names for that stripe (`COUNT_ANY_HOLDER`). This was seen by reading, and the model confirmed it.
- **A new holder must not be a helper.** The first version allowed that, with a separate key for its pad. But it could then claim any item as its own, and learn that item from the sum, so an operator and one node had the secret. Two whole stripes still suffice without it and a liar.
- **The dealer was not the only obstacle in a failover.** With it fixed, the test still found 8 shares on dead disks: nodes listed no write with two unavailable groups.

## What it costs

A renewal that hands off one stripe has 504 terms instead of 168. Its CPU time fell all the same, from 14.0 to 11.3 ms for the dealer and all nodes, because nodes now keep their pairwise keys. That is one run of 100 refreshes for each, in one process on a loaded machine.

An operator may not read, so it must show each node's signature of its key, and name only primary groups. Alone it learns nothing, and with one node at most a stripe and an item. With a new holder and a second node that poses as a helper, it obtains the secret. A check of the helpers against the record would not prevent that, because an operator runs ballots and signs the map. It can also create a token, but that leaves access records. [A later rule](bugs/false-history-gives-site-two-stripes.md) ended that without the record.

Deleted: the omission of a stripe, the detour of cycles through a fifth site with its changes of the map, and the dealer's own computation of a stripe. The refresh in place before a move stays, with its wait for the rebuild. It is cheaper, and works while a primary group is still removed.

## What remains

Under the goal `site`, two groups can commit nothing. They could store a second write without a quorum, but to make dead disks useless they must erase the old one. The two absent sites would then hold 8 shares of one write, and the others shares of another. "Any 8 shares" fails as soon as one site of each side is all that remains, unless the second write has its own 4 sites and a record that the absent sites cannot have seen. So no such refresh was built or modelled.
