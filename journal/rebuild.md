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

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### What is verified

|State of the stripe|Slots rebuilt|Sums per slot|Check|
|-|-|-|-|
|2 or more items survive|The fewest that let local repair finish|1|The writer's digest, on which all survivors must agree|
|1 item survives|All others|1|The survivor's digests. Nothing is stored unless all match|
|No item, 12 other shares|All 7|3|The sums are equal. Each omits one site, so wrong contributions from any one site are detected|
|No item, 11, 10 or 9 other shares|All 7|4, 5 or 9|The sums are equal. Each helper is absent from one, so any one wrong helper is detected|
|No item, at most 8 other shares, and survivors in the handoff group|All 7|1|The digests of those survivors. Nothing is stored unless all match|
|No item, at most 8 other shares, as after the loss of a region|All 7|3 for two whole stripes|The sums are equal. Repair pieces replace shares, so that each helper is absent from one|
|The same, and some helper has no substitute|All 7, with `--allow-unverified`|1 or more|None for that helper|

In every case a helper first checks its item against its own writer's digest. A sum uses repair pieces if shares are too few, so a secret that reads refuse can become readable again.

When no item survives, each of the 7 homes hashes its item, and the signer hands the 7 digests back to all of them. Nothing is stored until all 7 have verified their sums. These digests equal the writer's if the sums are right, and local repair and later rebuilds rely on them.

Not detected: helpers in two sites that coordinate their errors, a home that reports a false digest for its own slot (a gateway then renews the secret, once that home is stopped), and a wrong helper that colludes with all survivors of a stripe. A wrong item costs redundancy but never yields a wrong read, because a client verifies the secret's HMAC. Writing a secret again replaces all its items and digests.

### Protocol

The **signer** of an order is the command or a gateway. A pass of the command scans one part of the key space for every 4 groups, at most 16 at once, in pages of at most 4,096 reads, 512 KiB or 1 s. Refresh and rebalance use the same pages. One order covers up to 256 stripes of one group and 16 MiB of contributions.

|Type|Message|From and to|Content|
|-|-|-|-|
|190|Losses|Gateway to nodes|Up to 102 random keys beyond local repair, their number, that of the stored items, and whether the scan is complete|
|56, 57|List (operators only), describe|Signer to nodes|Committed values, stored slots, digests and the slots of spares|
|59|Open|Signer to participants|Each returns a fresh X25519 key, signed with its certificate and bound to the order ID|
|60|Authorize|Signer to participants|The signed order: ID, expiry (5 minutes), target group and incarnations, all signed keys, and each stripe's write ID, slots and helpers|
|61|Sum|Signer to targets|The target collects and verifies its sums, and returns digests|
|62|Contribute|Target to helpers|Only the order ID. The reply has the masked terms|
|63|Close|Signer to participants|Targets store their items and sync. All discard the order and its keys|
|55|End handoff|Signer to a member of a primary group|A stripe that its handoff group has lost and the primary group can serve. The member runs the ballot|

The mask key of two helpers is HKDF-SHA-256 of their X25519 secret, salted with the order ID. An order contains each participant's ephemeral key, so it cannot be replayed after its session closes or the node restarts.

A helper contributes only if all of these hold:

- The cluster's authority certifies the order's signer as an operator or a client with all rights, and the signer of each key that it uses as a node. The order has not expired by the helper's clock.
- The requester's certificate has the order's group and incarnation, and the requester is the home of the slot.
- The helper's signed cluster map gives the stripe to the target group, or did before an unfinished move. A client that may write the path can commit any locations, so a record alone directs no item.
- By the helper's own record, the write is a committed version, the target is the stripe's primary group, no site has two stripes, and each helper is in a group of its stripe, as the home of its slot or as a spare.

A helper that lacks its share would learn it together with the target. The signer therefore uses a spare only if 6 other members confirm its slot, and a group that the map does not give the stripe, such as a handoff group, only if 4 members hold items of it. Helpers trust the order on these points and on the target's incarnation, so protect the operator's key: an operator who also controls a target and a spare can obtain the shares of that spare's stripe, and [with a false record the secret](bugs/false-history-gives-site-two-stripes.md). A client with all rights can read them anyway.

A target stores an item only in an active epoch, and only while its version is kept. An item whose write is superseded later is erased like any other.

A stripe that a handoff group has lost is rebuilt in its primary group, and waits while that is down. The next pass ends the handoff, which is the only change that a rebuild makes to a register.
