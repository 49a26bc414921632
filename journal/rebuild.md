# Rebuild across sites

## Problem

After `dev replace site:0`, the new nodes regain their records but no items: with 1,001 secrets, `status` showed 1,001 stripes beyond local repair. A masked sum over 8 shares gives any item, but an item carries only the digests of its own stripe. When the whole stripe is lost, nothing tells a right sum from a wrong one, and nothing supplies the 7 digests that local repair needs later.

## Detecting a wrong contribution without a digest

|Option|Traffic per slot|Result|
|-|-|-|
|Store all 28 digests with each item|8 items|Not built. It adds 672 B to each of the 28 items of every write, and changes the disk format, for a rare operation|
|One sum, unchecked|8 items|Kept behind `--allow-unverified`, because exactly 8 shares have no redundancy to check|
|Two sums that must agree|16 items|The first idea, and unsound. Two sets of 8 among 12 shares have at least 4 helpers in common, and one of them can add the same error to both. With `listSums` limited to two sums, `TestWrongTermOfAnyHelperIsDetectedWithoutDigests` fails: the wrong stripe is accepted|
|Sums such that each helper is absent from one|24 items with 12 shares|Chosen. One sum is free of any given helper, so agreement implies the right item. In stripe order, each sum omits a whole site|
|Check sums over a random linear hash of the item|About 8 items + 16 × 128 B, by calculation|Not built. It needs one more round and a new linear map in `sharing`. It is the next step if the cross-site budget matters|

More sums leak nothing: each has its own masks, and each yields the same item.

## Digests of a wholly lost stripe

Four shares would let local repair restore the pieces, but local repair needs the pieces' digests, and only the home of a slot may see its item. The options were to let local repair accept an unknown digest, which weakens its one check; to add an in-site masked sum over unstored shares, which is a second protocol; or to rebuild all 7 slots across sites. The last costs 7/4 of the traffic and was chosen. Items stay in memory until all 7 digests exist, so each stored item is complete, and an interrupted store leaves an ordinary partial stripe that the next pass finishes against its digests.

## Who chooses the helpers

If the target chose them, as in local repair, it could name an accomplice spare as the holder of any slot. The other 7 terms and the target's own item then reveal that share, and repeating this gives two nodes a whole stripe. So the operator signs the helper lists, a target's request carries only the order ID, and a spare counts only with 3 witnesses. Sending the order once to each participant also keeps its certificates out of every target-to-helper request.

## A false holder

Any node that may propose can commit a state, and the rebuild took its target and its helpers from that state. `TestFalseHolderReceivesNoTerm` names a fifth group as the holder of each stripe in turn: it received 672 terms, which are all 28 items, so two of its members had 8. A second flaw appeared while reading for the first. A node whose group is named as a holder becomes a helper without having the share, and with a lying target it derives that share from the other 7 terms (`TestFalseHolderIsNoHelper`).

|Option for the target|Result|
|-|-|
|Require surviving items in the holder group as witnesses|A replaced handoff group has none|
|Rebuild in a handoff group only while the primary group is down|Each outage would give the false holder another stripe|
|Only the group that the signed map names|Chosen. A lost handoff is rebuilt in the primary group, and a ballot then ends it. It waits while that group is down|

Restricting the helpers to the map's groups too would leave 8 shares, and no verification, whenever another stripe is handed off. So another group counts if 4 members hold items of the stripe. A description has no stripe index, and the first draft would have counted honest members with items of another stripe; they now omit such an item.

|Other path|Finding|
|-|-|
|Handoff return and move|The sender already takes the group from the map|
|Refresh|A group named for all stripes received all deltas (84 in 3 attempts). The dealer now requires distinct sites|
|Write, read, `recover`|A writer uses only the map. The others send no item to a node|
|Site history before a move|Open. Only the writer knows its handoffs, and no node can verify a writer's statement. Refusing states that shrink the history fails against a node that commits before the writer does. Refreshing before every move would be sound if the sender could verify it, and costs 56 more items for each 7. Neither was built|
|Slot of a spare|Open. A lying spare can change its recorded slot, or reset its binding with a higher incarnation, and so repair each slot of its own stripe. Closing one route gains nothing while helpers cannot verify that a binding reached 7 members. Found by reading|

## Finding the stripes

Asking each group for its undecodable keys misses a replaced handoff group: catch-up restores only the ranges for which a group is primary, so the group does not know what it lost. The command therefore compares the lists of all nodes. The cost is about 40 list entries per key and pass, which has not been measured beyond 1,001 keys.

## Measurements

One run each: 4 sites on loopback, 1,001 secrets of the reference sizes, default budget of 100 MB/s, 32 shared cores at a load average of 23.

|Case|Items|Contributions|Time|
|-|-|-|-|
|One site replaced|7,007|255.3 MB|3.2 s|
|Two sites replaced, `--allow-unverified`|14,014|170.2 MB|2.4 s|
|Nothing to do|0|0|0.12 s|

The budget accounts for about 2.4 s of the first run, and the pause before the confirming pass for 0.5 s. After each rebuild, all 1,000 benchmark secrets were read with two other sites killed. Nothing was measured with wide-area delay.

Five seeded bugs, applied with `go test -overlay`, each failed a test: two sums only, no digest check, no check of the current write, no witnesses for a spare, and no check of the target's group against the record.

## A write that is decided after the scan

The promise check saw `rebuild` exit with 0 and leave one secret with 12 shares. A scan listed only committed values. A write that stored its items before a site was lost can commit up to 35 s after a crash, when a worker resolves it, and its range was by then recorded as whole. `TestRebuildRestoresAWriteThatIsDecidedAfterItsScan` reproduces that symptom; I did not trace the secret of the check itself.

Each listed entry now has the earliest birth among the key's undecided items. If two members of a group report one from before the start of the run, the range is scanned again. Waiting for every undecided write would never end on a hot key, and a fixed wait of 35 s would slow every rebuild. The rule compares the operator's clock with the writer's, so it needs the skew to be less than the time between the loss and the run.
