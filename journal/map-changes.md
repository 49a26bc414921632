# Map changes

## Problem

A key range must change one of its 4 primary groups under load, also when that group is gone. Three things were tied to a fixed map: the quorums, the meaning of a stripe's location ("in its primary group"), and the bound of one stripe per site, which holds over all time. Clients may have any earlier map, and a node may come back with one.

The options were compared by reasoning and by the model. Only the chosen design was built, so there are no timings of the others.

## Votes

|Option|Verdict|
|-|-|
|Joint quorums, as in the starting design|Every quorum test would take two layouts and 50 voters, on the hot path. It still needs a fence against clients with the old map, and a transfer for keys that nobody writes. With the old group dead, the old half of the quorum is the other 3 groups anyway|
|A seals the range, and B copies A|Needs a second protocol for a dead A. Also unsafe as first sketched: with 7 members of A sealed, its 3 others can be at share positions, and complete a read quorum of 8 for a stale client|
|One Paxos reconfiguration per key|40 million ballots before a lost site's ranges have 4 voters again|
|**Range versions, and B merges a write quorum of the previous groups**|One protocol for a live and a dead A. The merge is the fence. It reuses catch-up, and costs 2 bytes in each reply|

Details that the argument or the checkers forced:

- **7 donors in each of 3 groups are not enough.** A's 4 share positions and 3 unfenced members in each other group are a read quorum. The donors must have 9 share positions for every key.
- **Each member of B must inherit, not only 7.** The 3 others can be at share positions, and would answer a read with nothing.
- **A group that returns to a range must not count what it accepted after it left** (`KEEP_OLD_VOTES` in the model).
- **"Has inherited" is not on disk.** Every start is a possible rollback, so catch-up restores it from the donors, like the map.
- The first idea was to fold the range version into the generations, so that only A's votes are voided. A client several moves behind cannot tell which of its groups are still right. Strict equality costs the operations in flight on a moving range one more attempt.

## Items

Locations were relative to the map. They now name their groups, for 8 more bytes in a value, and a move is a handoff to a new primary group.

|Option|Verdict|
|-|-|
|Bulk copy, then switch the map|No ballot per key, but nothing records that a site was sent a stripe. After an abandoned move, a later one can give that site another|
|Copy, then one ballot|The same hole, between the copy and the ballot|
|Refresh every moved secret|Always safe, but a refresh sends 56 deltas for 7 copied items|
|**A ballot, the copy, a ballot; a refresh only if the target site has a history**|Chosen. First growth needs no refresh. Draining 1 of 6 sites after a growth refreshed 972 secrets for 3,746 stripes|

## Mistakes

- **A lying node could have collected items.** Holders first copied to the group that the register named, and any node can propose a state. One liar would have received 4 items of a write, and two in one group 8. No checker models liars; it was found by rereading the threat model. A holder now copies only to the group of its signed map.
- **A home erased an item of the current version,** in 1 of 4,000 simulation seeds (`ERASE_UNNAMED_ITEM` in the model). A node erased what its committed state did not place in its group, and a state from before the move does not. The first defence was to refuse copies until the home had learned the move. Then local repair was made faster by filling homes without a look at their records, which reopened the hole. Now a node erases only if the state proves that the stripe has left its site.
- **Refusing those copies broke `TestHandoffSiteMissesRewrites`.** A stale handoff group had learned of a rewrite only through the ballot after a successful return. A refused return now runs an empty ballot.
- **The operator's command first ran the ballots itself,** and every one was denied: an operator may not write users' paths. It now submits to the node that reported the key, which thereby also learns the result.
- **11 of 833 simulation seeds never finished a move.** A secret that two moves had left behind waited for one stripe to leave a site, while that stripe needed a refresh which the plan never chose, and which its holder would have refused. A secret left behind by 3 moves can still have two stripes that wait for each other, until its next put. The command finishes each batch before the next, so that needs a write that commits 3 batches late.
- **One dead node in a target group stalled every batch,** because a return needed all 7 homes. At 30 failures a day a drain would rarely have finished. The ballot of a move now records a spare for such a slot, as a writer does.
- **The greedy plan made 761 moves where 683 suffice,** when draining 1 of 6 sites. Redirecting planned moves along augmenting chains reaches the bound in all 10 tested changes.
- **The simulation first missed the seeded bug "donors need not have the new map"** in 1,500 seeds, because maps spread too fast. With whole groups left on the old map, it fails within 305.

## A client paused across a loss

`rebalance` waited for the undecided items that nodes had when its wait began. Two clients escaped it, and `integration/paused_client_test.go` reproduces both: each had stored 7 items in the group that was then lost, and stored the other 21 after the run.

- A **writer** with a handoff to the lost group. Its key's primary groups had not changed, so it met no later range version. The first guess, a writer whose *primary* group is lost, was already stopped by that version.
- A **dealer**, whose replies carried no version at all.

Both committed a value with 12 shares. `status` said healthy, because only the holder's repair queue counts a stripe. It said the same of every secret between the removal of a group and the ballot of its move.

|Option|Verdict|
|-|-|
|Acceptors refuse a state that names a removed group|A few may have accepted it. Every later ballot must then propose it, and the key is stuck|
|The map carries a birth fence|Depends on clocks, and misses a stale client's new write|
|A removal raises the version of every key range|Three lines, but interrupts all reads in the cluster while the map spreads|
|**Replies to stores carry the map version, and the sender gives up before its ballot**|Chosen. One more byte in each reply. Only writes that name a non-primary group restart|

The sender needs 8 such replies, because fewer may lie. With at most 7, 14 of the 21 items predate the map, so some group has 5 and the wait covers them. Nodes that still lack the map when the run ends weaken that count. So each node also counts its committed values by holder, and `status` shows those in removed groups.

The same rule ended the repeated wait of a resumed run. Nodes note the map version with each undecided item, and the run waits for those of earlier maps, not for those older than itself. A restarted node reports all its items as such until it has classified them; it used to report none.

## Not done

Former groups keep the register records of their ranges. Deleting them would race with the synchronization among members, which would restore them.

## Independent review

A helper that wrote none of the code read it for interactions with the features built beside it. Each of these has a test in `map_interactions_test.go`.

- **Revoking the operator who had signed the present map stranded every node that later lost its disk.** It refused the map, so it never caught up. Signing again in `certificate revoke` was the first idea, but needs the map service, and leaves a half-spread map stuck. A node now takes such a map from 8 nodes in 2 sites, a coalition that can read secrets anyway.
- **One lying node with a revoked key could give a map to an operator,** whose next `rebalance` would have signed its successor. A list of revoked keys on clients would be empty in every fresh command, so clients wait for a second node instead. Operations meet 8 nodes anyway, so this adds no round trip.
- **Any map change, even of one address, let every node delete every key.** Keeping each range's former groups in the map would not cover former handoff groups. Other groups may now only propose the value that the acceptor has, unless its record names them.
- **`refresh --before` could exit with 0 and skip secrets.** Only stripe 0's group reports a key's age, and during a move the old group no longer did and the new one had no records. Such a scan now counts as failed.
- **Every refresh pass failed after a drain or loss,** because it scanned removed groups.
- **A dealer counted a joining group toward its read quorum,** and could report "no secret" without one.
- **A writer with an earlier map could hand a stripe off to a drained group** between the count of its items and its removal.
- **After `--lost-site` for one of two lost sites, the other could never recover.** A recovery with 2 complete groups waits until the other two answer, and a removed group never does. It now counts as a lost disk. The same dead end was one typing error away, so `--lost-*` now refuses a group that serves.

Not closed: a `rebuild` restores a stripe in the group that the register names, so a lying node can direct it. Rebuilding only in the map's primary group would first need a ballot that ends an undecodable handoff.

Former groups' records were judged harmless: they hold no item, count in no quorum or listing, and a returning group merges a write quorum over them.

## A revoked signer

A client had no revocations and took a map from any 2 nodes, so two liars with a revoked operator's key could give it one. A wiped node took a map from one liar before its first pull of revocations. Eight such nodes, poisoned one at a time, would have been the quorum that makes every other node accept the map. Both are reproduced in `mapsync/confirmation_test.go`.

|Option|Result|
|-|-|
|Clients pull and save the revocations|Not built. A new client still needs a quorum to know that its list is complete, and the same quorum can confirm the map|
|Wait until 8 nodes in 2 sites have supplied the map in the periodic exchanges|Not built. At one exchange in 2 s, that takes 16 s or more|
|Poll 8 nodes in 2 sites of the present map|Failed `TestAddSiteAndDrainAnotherUnderLoad`: a client with the first map file reaches one of its sites, and the other serving site is new|
|Also poll the groups that the new map adds|Chosen. Known groups keep their known addresses, states and incarnations, so a false map cannot revive their retired certificates|

A node cannot wait for a quorum to have a new map, because some node must be first. It pulls the revocations of a quorum instead, for each version.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Versions of the map

An operator signs each version, stores it in the map service by compare-and-set, and only then sends it to the nodes. The service orders versions and does nothing else: every process takes a later map from its peers, if an operator signed it, and it keeps the salt and the site of every group. Within a generation, it must revert no removal or move.

A signature is not enough, because the signer's key may have been revoked. A process therefore also polls a quorum: 8 nodes in 2 sites, with 5 members of one group. Two of those 5 have any confirmed revocation. It takes the map if one of these holds:

|Process|Condition|
|-|-|
|Node|It has just pulled the revocations of a quorum, and the signer is not revoked|
|Node|It has just pulled the revocations of 2 members of a group, the signer is not revoked, and a quorum at the new addresses has installed this map|
|Any|A quorum has installed this map. The groups that the map adds count too, and so do its new addresses unless 2 members of a group at the earlier ones lack it. A map thus outlives the operator who signed it|

Maps spread like this:

|Process|Exchanges maps|Keeps the map in|
|-|-|-|
|Node|With 2 nodes every 2 s, and with each donor of its catch-up|Its store, synced before the map takes effect|
|Client, gateway|With a node every 2 s, at once when a reply has another range version, and with all nodes in turn when a request reaches none|A file beside its revocation file, ending in `.map`|

A process starts with the later of its map file and its saved map. An old file works as long as one of its nodes is still in the cluster. A node whose disk is rolled back or empty regains the map in catch-up, before it votes.

### Generations

One map service orders the versions of one **generation**, so each derives from the previous one. The generation is the version divided by 1,000,000, and is 0 in a new cluster. A new service, or `map recover`, starts a later one. So all maps have one order, and no former service can overtake its successor.

1. The operator selects the latest map of the nodes as the **base**, and a generation above every known one: usually the Unix time.
2. Each node promises, durably, to install no map of an earlier generation, and reports its map. It is a **supporter** if the base derives from that map.
3. With enough supporters, the operator publishes the base as the first version of the generation.

|Condition|Consequence|Waiver|
|-|-|-|
|The other nodes are no quorum|The base has every acknowledged change|`--without-group`|
|Each key range has 5 supporters in each of 2 primary groups, and during a move also in 2 of the previous ones|No group has inherited votes under an omitted map, or ever will: the donors include 7 members of 3 groups, and so an honest supporter|`--accept-data-loss`|

Under an omitted move, votes have therefore counted only in the previous groups, which have them all. Its holders adopt the new generation like any later map, and keep their disks.

A node forgets its promise with its disk. The conditions allow for one lying or forgetful supporter in each group.

### Votes

The **range version** is the map version at which the primary groups of a range last changed. Every vote and read reply carries it, and only replies with the requester's range version count toward a quorum. A client that meets a later one fetches the map, and restarts its read or write. If the write has done more than store its items, the client passes it to a delegate instead.

To move a stripe from group A to group B:

1. The operator publishes a map in which group B replaces group A. B abstains, so the other 3 groups are the write quorum.
2. Up to 4 members of B each merge the records, promises included, of a promise quorum of the *previous* primary groups. Each of these **donors** must have installed the new map first, and must not restart until all have been merged.
3. The other members of B merge the records of 3 of those, so that no single one is believed. Each votes once its own copy is durable.
4. When 7 members vote and the secrets have moved, the next map forgets the move.

That quorum intersects every quorum of the previous version. So each vote that counted under it is in B, and no such quorum forms again, even if A never hears of the change.

- The share positions differ from key to key, and the donors must be a promise quorum for every key. With A lost, at most 3 of the other 30 members may therefore be down.
- A range has one move at a time. Until it ends, a group recovery must meet its conditions for both the previous and the new primary groups.
- If B loses these votes and the map has already forgotten the move, B runs a group recovery.

#### Two lost groups

A key range with two removed groups has no write quorum, and replaces them in turn.

1. The first target merges 7 members of each survivor. The two survivors intersect every write and promise quorum, so the target has each proposal that a client has seen. It can miss one that only the lost groups had accepted. The key range has 3 voting groups again.
2. `rebalance` rebuilds that stripe, because the move of the second may need a refresh.
3. The second move is that of one lost group.

The survivors must not be suspended, or else the lost groups may have been the pair; `rebalance` then requires `--accept-data-loss`. Nothing can fence the lost groups from a client that reaches only them, so they must stay off.

### Items

A register names the group of each stripe, so a reader finds the shares under any map. It also names every other site that was ever sent an item of that stripe. For each secret:

1. A ballot records B as the stripe's primary group and A as its handoff group. It applies only if the locations are those that the operator checked.
2. A's members copy their items, slot to slot, to the 7 homes in B, as after any handoff. The slot of an unreachable home goes to a spare, which a ballot has recorded first. A holder sends only to the group of its own signed map, and a receiver takes an item only once it has learned step 1.
3. A second ballot ends the handoff, and A erases its items. A node erases an item of the current write only if a chosen state shows that the stripe has left its site, and the new holder has confirmed the copy.

Each item is copied once, and no node receives a second slot. Writes that begin after the map change go to B directly. Until its copy ends, a read that starts at B takes one more round trip.

After a restore from before the move, A's records still name it as the primary group. Once its map has forgotten the move, A asks a worker for an empty ballot on each such secret, and applies the chosen state as in step 3. The map alone erases nothing.

No site may ever see two stripes of one write, so the first step depends on the target's history:

|The target site has had|First step|
|-|-|
|Nothing of this write, or only this stripe in its present primary group|The ballot above|
|Another stripe, or this one in another group|A refresh first. The site has seen none of the new items|
|Another stripe, and still holds it|That stripe leaves first|
|Another stripe, which in turn awaits this one's site or region, directly or through others|After the last batch, or before the rebuild if one of them is lost, the map gives one of them a group in a fifth site, within the region limit. Without such a site, `rebalance` finishes all other work, and fails with the paths of those secrets|
|Another stripe, which it holds for a lost group|A refresh that omits that stripe. The rebuild restores it. If that would omit a second stripe, or free no site, the batch ends without the secret and that stripe moves first|

A move that would give a region a third stripe waits until another stripe has left that region, unless A is lost.

If A is lost, step 1 names no handoff group, a refresh covers the surviving stripes, and `rebuild` restores the lost one in B. A refresh that needs that stripe follows the rebuild.

A write or refresh that began under an earlier map must not commit unnoticed with the earlier locations. It ends before its ballot if nodes of 2 groups that stored its items had a later range version, or, if it names a group other than the primary ones, any later map. Otherwise it stored its items before the change. Before a rebuild, before it moves a range in which two stripes have moved, and before its last pass, `rebalance` waits until each such write has committed or is fenced, at most about 35 s after the last map change. The wait needs answers from 3 primary groups of each key range, and disregards up to 3 undecided members of each group.

A drained group is removed only when all 10 members report that they have no item. No node answers them afterwards, so they could erase nothing more. No write can still commit there: it would have left its items, and a draining group refuses items of the ranges that it has given up, from writers and from handoff groups alike.

`status` is unhealthy, and counts 4 shares fewer, while any register names a removed group as a holder.
