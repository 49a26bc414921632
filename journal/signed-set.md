# Tokens and the writer key without a key range

## Problem

All tokens were one secret, `sys/tokens`, and its writer key was the reference of every put. Model testers showed two consequences on 12 sites. With one region dead and a third site of that key restarting, gateways served 0 of 400 reads while 90% were readable. And the region that held 2 of its stripes blocked every revocation while it was cut off. The table was also full at about 750 tokens, and logins need 100,000.

## Options

Only the last was built. The others were rejected by reasoning.

|Option|Why not|
|-|-|
|Copies of the table in several key ranges, with a majority of copies|Without a region, half of all ranges lack a write quorum, so a fixed set of ranges has no majority in some outage. Each change rewrites every copy|
|Tokens sharded over key ranges|A gateway must poll each shard to keep the 30 s bound, and half of the shards cannot revoke|
|The map service's Raft log|No request may need it, it has 3 to 5 servers, and no liar is tolerated|
|The denylist's rule: write 7 members of every group, read any one group|A revocation needs every site. Its exchange also sends all IDs each time|
|**Signed entries on every node, with majorities of sites**||

A token only ever goes from absent to live to revoked, so entries merge without consensus. That also removed the undelete, destroy and size-reserve special cases of four earlier bugs.

## Decisions

- **7 of 12 sites to write, 6 to read.** 8 and 5 would let a gateway survive one more site, but a region and one site would stop revocations. The cost: a gateway that reaches 2 to 5 sites now refuses after 30 s even for secrets that it could read. No rule avoids that if a revocation without a region is to bind it.
- **With 2 sites outside the largest region, reads win.** A write by those two and a read by the region's two cannot intersect. The brief's "any 8 shares" outranks.
- **Voters are an entry, not a function of the map.** My first design took them from the map. An outdated gateway could then read 2 of 4 old sites while a revocation went to 5 new ones of 9. A handover by the nodes, as for key ranges, needs the history of skipped maps, which a liar could invent. A signed proposal, a copy and a completion need only the client's loop.
- **Every write asks twice.** Otherwise a site can answer, be restored, and catch up from sites that have not yet got the entry. Spin finds this with one restart (`ONE_ROUND`).
- **A signature of an old key needs a second witness.** With signatures alone, one lying node and a revoked operator key could have added a token, which the table never allowed. An unconfirmed entry is not ignored: its node does not count, or a liar could hide a revocation behind the one honest holder.
- **Expired entries go by a signed horizon,** not by each node's clock. A fast site could otherwise drop a revocation while a lagging one still had its token.
- **"Revoke all" writes one revocation for each token.** A generation number would be one entry, but a forced retirement of its signer's authority would bring all tokens back.
- **Entries are in the node's store,** because rights name path prefixes and a stolen disk must not show paths.

## Results

One run each, on 4 shared cores of an overloaded machine.

|Check|Before|After|
|-|-|-|
|`token-table-outage-stops-every-request`, adapted to draw the region and site|0 of 400 reads|364 reads, 38 of 100 writes|
|`region-outage-blocks-token-revocation`|Fails|Passes for all 3|
|`BenchmarkVerifyToken`|1.1–1.5 µs, on another day|2.3–3.1 µs: it decodes the record each time|
|`BenchmarkFirstRead`, 100,000 tokens from 5 nodes|Impossible|5.2 s and 34 MB, mostly signatures|

A read of a secret gains no round trip. A gateway's poll is 10 calls a second with 4 sites and 30 with 12, in place of one read of 8 shares. The first put of a process, and one put every 3 s, wait for that poll in place of that read: with 12 sites, for the 6th nearest site and not the 2nd.

An upgrade of a running local cluster from 4434d3a kept a live token and refused a revoked one with no command, and its audit was proved.

Of 9 mutations of the new code, the tests caught 8. The survivor counted a copy's age from the end of its read: the test's delayed read had always timed out. It now succeeds late, and catches it.

The first Spin model ran the reader concurrently in every configuration, and exceeded 400 MB without finishing. A read that starts before the acknowledgement has no assertion except under the clock, so the others now start it afterwards.

## For logins

- A gateway may sign no token yet (`isSignableBy`). A login needs that right, bounded by an operator's role entry, which is one more kind.
- A renewal is a higher version. A revocation copies its token's expiry, so it must then carry the longest lifetime.
- Every `token` command loads all tokens, which exceeds its 5 s default timeout near 100,000. `create` needs none of them.
- Only operators raise the horizon. Gateways must do so once they create tokens.

## Independent test

A model tester read the code, and wrote a test for each suspicion. These failed, and pass after their fixes.

|Find|Fix|
|-|-|
|`rebalance` removed drained voters before the handover. Without a gateway with all rights, a reader that was cut off with 2 of 4 drained groups kept its read quorum|The handover precedes the removal|
|A node counted before its catch-up was on its disk. One restored site, then a power loss with 2 more restored, returned a revoked token|A sync first|
|8 sites added to 4, without a route to those, caught up among themselves and answered with an empty set|A node without records and voters trusts no site that has not caught up. For all nodes, that rule could block an upgraded cluster whose groups `force-recovery` does not reach|
|A reader kept a liar's unconfirmed entry for good, so it never counted the replacement, and two successive liars were two witnesses|Those entries end with the node's life|
|A gateway's key could write voters with groups that do not exist, which stopped every read for good|Nodes check the map version and the groups|
|After clocks had been fast, `token create` printed a token that the horizon dropped|It fails|
|With replies delayed by 200 ms, one put every 3 s took 216 ms, which is the p99 below 33 puts a second|A background read, for a minute after each put|

A revocation that only one surviving site held outlasted a restart of all nodes with a restored site, a lost site and `force-recovery`.

Found by reading, and left:

- `keys authority retire --force` without `keys sign` also ends the declared writer key. The runbook says so.
- A cluster that has had neither a gateway with all rights nor `keys sign` or `token create` declares no key, so the first put of each process needs the key range of `sys/tokens`.
- `status` judges the set by the map's voters and the reachable nodes, not by the stored voters and the nodes that have caught up.
- Nothing lowers a horizon or a writer key version that an operator's key has set too high.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

Operators sign all kinds. A **maintainer**, which is an operator or a client with `read+write:*`, may deliver entries to nodes, and sign voters, horizons, renewals, kind 8 and the two copies of version 0. So only an operator grants a right. A client with `read+write+delete:*` may sign kind 9.

No signer can block later changes with a high number. A horizon is never lowered, since a token could then outlast its dropped revocation; a new entry takes the first index whose horizon is below its expiry. A horizon from fast clocks thus ends the tokens that expire by then, and no later one. The version of a writer key or role is at most 2³² − 1 plus the Unix time in milliseconds, so it always has a successor.

A read asks the nearest quorum for what has arrived since its previous read, and all voters after a failure or 250 ms. Above 16 KiB, a node sends IDs, and the reader fetches each entry once. A writer of secrets omits kinds 4 to 8, and reads in the background for a minute after each put, so only its first put waits. Each node also pulls from 2 members of its group about every 2 s, and from a voter every 10 s.

### Restarts

A node that starts counts for nothing until it has pulled from 5 caught-up members of its group, or from enough sites. Those must include a site of every write quorum, even if 2 that have not caught up were restored from snapshots. All sites are always enough, and removed ones are not awaited. After `force-recovery`, any read quorum is. A node without records that has found no voters, as in an added site, assumes that every site which has not caught up is empty. A node syncs what it has pulled before it counts.

A write asks its quorum twice, and counts only nodes that have not restarted in between. That quorum has held the entry at one instant, so each later catch-up finds it.

### Changes of the voters

The voters are an entry, so a process with an outdated map cannot miss a write. A gateway with `read+write:*` changes them within seconds of a map change, and so do `rebalance`, before it removes a drained group and at its end, and `keys sign`:

1. It checks that a write quorum of the new voters answers, and writes a proposal. Each operation that meets the proposal starts again, and needs quorums of both the old and the new voters.
2. It writes all entries to both.
3. It marks the proposal complete, which retires the old voters.

A node takes voters from a maintainer only once it has their map version and groups, so a later map can always replace them.

Voters that have lost their write quorum to removals are ignored, and those of the map take over with the copies that they have pulled. The bound on revocation then requires that the removed machines are off.
