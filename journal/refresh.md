# Share refresh

**Problem.** Items never changed, so an attacker could collect 8 of them over years: from replaced disks, from spares, from a handoff site. A write that had used up its spares or sites could not get them back. A refresh must give a version new items while nobody combines, and three things that a put gets for free were missing: nobody knows the new items, so nobody can compute their digests; the payload is bound to the put's write ID; and the dealer may not propose ballots.

Only one design was built. The alternatives below were rejected on paper.

## Digests

|Option|Verdict|
|-|-|
|Holders keep the sum in memory between reporting its digest and storing it|Saves one copy of the delta, but needs a bounded table, timeouts and a story for restarts|
|Store the sum first, and add the digests later|Items stop being immutable, and an item without digests can commit if the second write is lost|
|**Send the delta twice**|The holder is stateless, and the second exchange is an ordinary store with the ordinary digest check. Costs twice the bytes of a put. Chosen|
|Homomorphic digests that the dealer can update|Would also stop a holder from lying. A hash that is linear over GF(2^8) is not collision resistant, and it leaks linear forms of the item; Pedersen commitments need a prime field and a new code|

So a holder can lie about its digest. It can then make its own slot unrepairable until the next put (`TestRefreshWithAFaultyHolderOrDelta`). Checking a digest before the commit means recomputing the item on another node, which spends a spare on every slot. A lying node can already commit a deletion, so this adds no new power.

A corrupt old item is more dangerous than a liar, because an honest holder would certify the wrong sum with a correct digest. Holders check the old digest in every exchange.

A wrong sharing of zero destroys the secret, and the old items are erased 2 s later. Verification by the holders would need an exchange between sites for each refresh, and would protect only against a party that may overwrite the path anyway. The dealer checks its own deltas, and holders check the deltas' digests.

## The register

The command goes to the delegate, as a contended put does, so the dealer needs no right to propose and the write path has no new branch. The price is a separate prepare: 6 round trips and about 180 messages, against 2 and 96 for a put.

The original write ID could live in each item or in the value. In the item it would have to pass through repair and rebuild. In the value, a flags byte replaces the zero byte of `DeletedAt`, so a live, unrefreshed value has its old size and a tombstone has one byte more.

## Finding secrets that were on a dead disk

A marker for each repaired item would add 1.9 million index entries to every replacement node. One timestamp per disk gives the same answer: a home whose disk is newer than the write had a predecessor that held the item. It also covers a wiped disk with the same incarnation.

A refresh onto a spare makes a write that has "been on a spare", so a continuous run would refresh it forever. Such writes are deferred until their items are home. A write whose spare was bound by repair is refreshed at once, because its home may be a dead disk.

## Audit

First guess: a joint elimination over all writes of a version, with 7 more unknowns for each refresh. It is unnecessary. The two polynomials share only their constant term, so a combination that yields the secret yields it from one write alone. A delta is the sum of two items, so counting it as both is an upper bound, and exact for a holder. Writes stay in separate shards.

The bound is loose in one case. If a spare is replaced between two exchanges of a refresh, the new machine gets a delta without having the item. The refresh fails, but if repair later gives that machine another slot of the old write, the audit reports two slots where the truth is one slot and a delta of a write that was never stored. No run has shown it.

## Measurements

The machine was shared, with a load average near 50 on 32 cores, so rates are low and latency under refresh was not measured. [The figures](earlier-benchmarks.md#refresh) give 9.6 to 10.5 ms of node CPU for a refresh against 3.6 to 3.7 ms for a put; the message count predicted a factor of 1.9, not 2.7. The rest was not profiled; a holder reads and hashes its old item three times. At the default 100 a second that is one core of a 600-node cluster, so it was left.

The simulation ran 6,000 seeds with 0 to 2 dealers: 1,804 refreshes committed under faults, 720 were superseded and 16,191 failed, as most faults leave fewer than 28 items. One seed failed a new check, that a refresh succeeds after the faults: a delayed dealer from the fault period had won the race, which is correct. The check now waits for those dealers. The mutations "refresh a superseded write" and "commit a refresh without all items" are caught at seeds 17 and 39.

A 60 s campaign (`--rate 200 --keys 500 --interval 5s --seed 3 --refresh-rate 40`) had 15 faults and 1,445 refreshes, all 500 histories linearizable, and a proved audit.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Renewal of spares

A spare takes only one slot of a write, so deaths use spares up. The **spare margin** of a stripe is the number of its spares that are in the epoch and unused. By default the gateways refresh each secret with a stripe whose margin is 0, also while a member is dead, unless 3 absent members leave no spare anyway. Sizing has the cost.

|Part|How it works|
|-|-|
|Finding|The owner of a key keeps its margin in memory. It reads its keys once in each epoch, after the scan of repair, and then only those that change. An interrupted scan continues where it has stopped, and lists keys as it finds them. It lists none while repair awaits an absent member|
|Dividing|Every 2 s a gateway sends a heartbeat (type 105) to one member of each group, which answers with the live gateways. A rendezvous hash over them assigns each node. A dead gateway's nodes are taken over in about 8 s. Two gateways that overlap only waste work|
|Order|A gateway polls its nodes (type 107), at most 50 a second while idle, and takes the lowest margins first. A secret that fails is listed again after 4 s, doubling to 17 minutes|
|Rate|Each node's backlog takes 10 minutes, whatever its size. The cluster refreshes at least 50 secrets a second, and at least 50 for each node with an item that no spare can take. A gateway refreshes up to 40 for each processor, and a tenth of its rate while its requests queue. A node that lies about its backlog can use that whole rate|
|An item that no spare can take|The dealer adds the masked terms of 3 or 4 helpers (type 108), and checks the result against their digests. It adds the delta itself, and sends the sum to a vacant spare, which the new write may use. It restores at most 7 items of a secret, learns no other, and needs the right to read it|
|An item whose repair fails its digest|The owner lists the stripe as one without a spare. If the dealer's sum fails too, it computes another without each helper. It takes one that matches the digest, or else requires all to be equal, which excludes one lying helper|
|A group of which fewer than 7 members answer|The dealer computes that stripe as masked sums over 4 items of each of two other stripes (type 180), with mask keys from X25519 between the helpers. It computes three sums, one without each other stripe, and requires them to be equal. It adds the deltas and hands the stripe off. The stripe counts as 4 of the 7 items that it may restore|
|A holder that cannot store|The dealer tries again without it, and restores its item in the same way|

Renewal combines no secret, and is not in the access log. Like a put, it needs a write quorum and four available sites within the region limit. It therefore waits for a secret with two unreachable primary groups, or with one while its key range moves.
