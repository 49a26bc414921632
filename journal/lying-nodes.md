# One lying node in each group

## Problem

Nodes proposed: each was the delegate of contended keys and the resolver of abandoned ballots.
So one stolen node certificate could commit a tombstone, and 28 honest nodes then erased their
items. Proposers, readers and catch-up also believed any single reply.

## Two kinds of evidence

|Evidence|Cost|Shows|
|-|-|-|
|Two members of one group say the same|A comparison|One honest node says it|
|A client's Ed25519 signature over path, ballot and state|1 signature for each ballot, 72 bytes in each record, about 55 µs to verify|A client proposed it. Not that it is chosen|

The recommended design signed proposals and commits, and verified whatever came second-hand. Three
things spoke against signatures alone:

- A replacement merges 2.7 million records. At 55 µs each that is 150 CPU seconds, against a
  target of 30 s for the whole replacement.
- 40 million stored records have no signature. A migration by ballots takes about an hour, needs
  an unsigned path meanwhile, and then a switch that closes it.
- A signature must then verify for the life of a secret, across rotations of the authority.

Witnesses alone fail too: an accept quorum and a prepare quorum can meet in one node, whose
proposal must be adopted although nobody confirms it.

**Chosen (b988dc6): witnesses first, and the signature only for what one node alone reports.** A
committed proposal was accepted by a write quorum, so any write quorum or 7 donors contain 3 honest
holders. Commits therefore need no signature, old records need no migration, and there is no
unsigned path to downgrade to: one rule covers both formats. A signature is verified only for a
proposal of the last seconds, or after a disaster.

The signature stays in the committed record. Without it, three honest donors that each committed a
different ballot of a busy key leave a restarted node with nothing that it may believe, and it
cannot abstain without giving a liar the same power.

A proposer does not *ignore* an unproved proposal, which would be unsafe if it is true. It does not
count that promise. The remaining promises are an ordinary Paxos quorum.

## Who orders contending writes

|Option|Verdict|
|-|-|
|Each gateway runs its own ballots|12 sites preempt each other on a hot key. Kept as the fallback|
|Gateways call each other|A new listener, discovery and firewall rules|
|Nodes stay delegates, and acceptors verify 21 signed promises|21 × 28 × 55 µs = 32 ms for a ballot|
|A node grants turns|12 turns of 200 ms|
|**A node relays signed commands to its nearest gateway, and signed decisions back**|One hop inside a site, and no new connection. The same poll carries the node's own requests|

The price: a relay can hold a signed command and pass it on twice, so no refusal is believed after
the command has left the client. A fence is then definite only if the version has not moved. To
keep a client with a slow clock from meeting that on every hot key, votes carry the fence, and the
writer checks it before it signs.

## Paths that the issue did not list

Found by going through every field that a node sends.

|Field|Effect|Now|
|-|-|-|
|A floor 100 years ahead in a rejection|It entered the client's clock, and nodes then refused all its writes|Two witnesses, or at most 7 days ahead; it never enters the clock|
|A high generation in a vote or a comparison|Voided the votes of any group|Two witnesses, except from the group itself|
|A high epoch in a vote|The other members were asked again without end|Once for each liar|
|`HasRecoveredGroup`, `InheritedVersion`|One donor made an empty node a voter|3 members. With 2, the liar could refuse to confirm the honest one's records|
|A listing probe|Hid a path, also from a backup|Two witnesses, or a read|
|A fence request|A fence in the future blocks writes|10 s in the past, or the birth that two members hold as abandoned|
|A donor that never answers|No timeout|21 s|

## What went wrong

- Simulation seeds 143 and 168 kept an obsolete item. In a handoff group one member learned the
  result of its ballot, and the others used to copy it. With the witness rule they never did. A
  node that is no voter now takes a signed claim as an accepted proposal, and so resolves it itself.
  That alone was a livelock in 10 of 113 seeds with map changes, which I had not run: each ballot
  told one member, and so unsettled the other nine. The worker now tells the whole group.
- An item with a birth in the future that only one member of each group holds is not fenced until
  that time has come. An abort by write ID instead of a fence is unsafe: once its decision is
  evicted, the write can commit without its items. The simulation advances the workers' clocks for
  this case after 90 s without convergence.

## Review

A second author went through every field that a node sends, and wrote
`TestLyingNodeCannotDeleteOrRollBack`: 24 cases on 50 real nodes, of which one in each group lies.
23 were ported to 1dced01 (it has no expiry), without the check of `status`. 18 fail there:

|Cases|On 1dced01|
|-|-|
|Accept; commit; commit of a handoff group; deletion and rollback in a promise; record in a catch-up; record of format 1|Honest nodes hold the tombstone or version 1|
|Commit in a read; write-back|The read returns "deleted"|
|Withdrawal|The promise is lost|
|Relay|A check-and-set that conflicts is acknowledged|
|Completion of a catch-up, and of an inheritance|A node answers with version 0|
|Listing probe|The path is missing|
|Generation in a vote; in a comparison|No write is decided in 30 s; other groups' generations are raised|
|Fence and deletion in a refresh|The refresh fails, or reports no secret|

The other 5 pass there, so they only guard the new code. Old nodes could not submit commands (fence
and maintenance requests). A false floor or epoch cost seconds, until a sweep or the vote timeout.
A silent donor met the transport's 30 s timeout, so "no timeout" above was a wrong guess.

These paths were still open after b988dc6. Each has a test that fails without its fix.

|Field|Effect|Now|
|-|-|-|
|The fence in a reply to a dealer|It entered the gateway's clock, and nodes refused all its writes. A false margin makes every gateway deal|Witnesses|
|The value in that reply|No refresh, or one with false locations|Witnesses|
|An entry in a rebuild's scan|A lost stripe was skipped|Witnesses, and one slot for each node|
|An item that a spare of a handoff group returns|7 forged items on honest homes, which blocked the true ones also after the liar's replacement|Another member confirms the digests. A home can forge only its own slot, so ordinary returns pay nothing|
|A path in a task, margin or listing|Above 256 KiB, honest nodes close the gateway's connections. A reserved one failed the listing|Limits at decoding|
|The end of a listing's scan|No page was ever complete|That node is asked last|
|`Life` or `IsComplete` of a donor|It blocked the recovery of *other* groups|The next member replaces it|
|One bucket every 20 s|A pull of 15 days|60 s, plus 1 ms for each record|
|A record with an invalid path|No ballot could resolve it|False evidence|
|The shares of a read reply; the workers of a heartbeat reply|Unbounded CPU time in a gateway|At most 2; 1,024|
|A signed delete that a relay holds|It applied at any later time|30 s|
|A write-back (no liar needed)|A revoked or expired key, or one with only write or only delete, had any state accepted|The signer's own rights|

The common cause of the first three: the rule of witnesses was applied to the register's callers,
but refresh and rebuild read records through messages of their own.

`model/liar.pml` first failed for a liar that keeps its vote but donates a forged record instead of
it. In a promise, that costs the liar its place in the quorum; in a catch-up it still counts as a
donor, so it is a withheld vote. With one restart, "believe one recovery" lost nothing, and was
caught only by an assertion on the number of honest holders. The 6 `liar:` mutations of the
simulation are caught within 171 seeds.

## Second review

A third author, a model like the others, read the senders and handlers of every wire type, the
collector's and the map service's endpoints, and the first review's fixes. Of the audit it read only
the scanner, and it did not read the monitor or the transport's handshake.

It found no way to erase, roll back or obtain a second slot: not in the degraded read, claims, leases,
releases, returns, refresh, rebuild or map exchange. It found 9 violations of the third requirement.
Each test fails without its fix.

|Field|Effect|Now|Test|
|-|-|-|-|
|`floors` in a round message|Honest members durably ignored each other. The group was lost, also after the liar's replacement|Two members|`TestGroupRecoversOnceALyingMemberIsReplaced`|
|Another member's incarnation in a proposal|The same for that member|Only an incarnation that the promiser has heard|The same|
|An epoch number of 2^63 - 1|No successor could be decoded|At most 2^62 above the clock|The same|
|Bytes after a certificate's signature, which Go's parser ignores|Each variant of a revocation order was a new one; 4,096 block all revocations. Maps and stored signers could be padded too|One encoding|`TestDenylistRefusesOtherEncodingsOfASigner`|
|The receiver in a witnessed send|Any node could grow another's peer table, which each segment repeats, past the 64 MiB that readers accept|No name; 16,384 entries|`TestWitnessedSendsCannotInflateTheLog`|
|A refusal of the status request|No report at all, so no liar was named|Unreachable, unless two members refuse|`TestLyingNodeCannotSuppressTheStatus`|
|The birth of a returned item|Once the write was superseded, its home could witness a fence 99 years ahead|At most the state's highest birth|`TestSpareCannotReturnAForgedItem`|
|The certificate in a read reply|The write-back exceeded 256 KiB, which closes the reader's connections|32 KiB|`TestReadReplyHasNoOversizedCertificate`|
|`byteCount` in a repair result|2 TB of debt in an owner's budget|40 MiB for each reply|`TestTrafficThatAMemberReportsIsBounded`|

The first six were missed because "a liar can stall its group" and "rates are not limited" seemed to
cover them. The question to ask is whether an effect outlasts the liar. The last three tests check the
bound, not the whole chain of effects.

The threat model overstated several limits, and now states them. The most important: liars in two
groups make a read quorum with 3 spares each, which normally learn of a write only from its commit
notice, so a stale read needs no partition. A reader asks those spares only after other faults.

A revoked client key in a liar's hands is outside the requirement, which grants only a node's
certificate. A list in workers would not end it: the key also signs proposals in promises and
catch-ups, and decisions, so every client would need the list. Not built.

A last pass over the changed code found no further path.

## Third review

A fourth author, also a model, read the second review's 7 commits, the transport's handshake, renewal
and admission, `status` and most of the monitor. Of the core it read the reader, proposer, catch-up's
claims, slot claims, releases, returns and erasure, but not leases, group recovery, refresh or rebuild.
Of the audit it read about a third: rounds, chains, epochs and write records.

The 7 commits hold, and by reading break no replacement, rollback or rekey. No erasure or second slot
was found. **The pass was not clean.** Each test fails without its fix.

|Path|Effect|Now|Test|
|-|-|-|-|
|Two liars report a missing item, so the reader asks spares that await the commit notice|With the other nodes 80 ms late and no partition, "not found" for an acknowledged write|Spares count beside 2 homes, or after a poll of all nodes has timed out|`TestLiarsAndUninformedSparesCannotHideAWrite`|
|The same, while a higher chosen proposal lacks shares|The reader may return the lower one|Spares do not count then|`TestSparesDoNotCountAgainstAHigherChosenProposal`|
|4,096 connections for each certificate|4 liars occupy all of any node's; one can hold 32 GiB of partial requests|8 for a node; the oldest is closed|`TestLyingNodesCannotOccupyAllConnections`|
|1,024 background requests of 8 MiB|8 GiB on any node|256 MiB|`TestBackgroundRequestsHaveBoundedMemory`|
|`StorageProblem` in a status reply|A line feed forges an accusation; an escape sequence hides the true one|128 printable bytes|`TestReplyTextIsShortAndPrintable`|

Only the first and third tests show the effect; the others check the rule.

Requiring 5 members in each group would close this stale read, but would add calls to each read. Requiring
3 homes would add a round trip whenever two shares of a group are on spares. The chosen rule changes no
read that has 2 homes in each group and no newer commit. It leaves a race if a home in each of the two
groups missed the write, which a liar may arrange by having it excluded from the epoch.

Not followed to the end: the audit believes one log's epoch installation, so invented epochs with high
numbers may raise `ForgottenNumber` for good. That affects the verdict, not reads or writes. Decoding
can also multiply the 256 MiB. These fixes have had no reader but their author.

## Fourth review

A fifth author, also a model, read the third review's 4 commits, leases and the recovery of bindings,
group recovery and inheritance, a refresh's dealer and holder, a rebuild's planner, helper and target,
and the audit's epochs. It did not read refresh's renewal, margins and scans, or a rebuild's outer loop.

The 4 commits hold by reading; nothing was measured. The reader only counts fewer voters, so it stays
linearizable. With 3 dead homes of shares in a group (3% of keys after a rack's loss) it can need one
more round trip. A restarted node's new connections evict its old ones. **The pass was not clean.**

|Path|Effect|State|
|-|-|-|
|A lease number raised to the witnesses' limit|A member whose clock is a second behind ignored it, and so missed its own rollback. In a rolled-back site that permits a second slot|Fixed: the number is limited instead, and reopens the lease. `TestRaisedLeaseNumberCannotHideARollback` shows the missed rollback, not the second slot|
|The digests of a stripe's only survivor, true for the 3 rebuilt slots and false for the others|3 honest homes store them. Each later rebuild ends in `wrong_contribution`, also without the liar. Reproduced on rebuild's in-memory cluster|Open, and now stated. The sums without digests would avoid it, but need 7 homes and 9 sources, and miss liars in two sites|
|Over 16 invented epochs with high numbers|`ForgottenNumber` passes all true epochs for good. By reading only; whether that can hide a finding is not settled|Open, and now stated. Outside the three requirements. An installation should need two logs|
|The 8 homes of shares as a read quorum|The stated bound omitted it: with 3 or 4 liars, fewer honest nodes must miss the write|Now stated|

**The stale read.** During a partition it is the withheld vote that the third requirement allows. But a
home that is 300 ms late also misses a write, and then two liars and late replies suffice. That is a
wrong answer without a partition, which this review does not count as allowed. Quorums that meet in two
members of a group would end it, at the price of more calls in each read.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Bounds on the time and load that a liar costs

|A liar can|Bound|
|-|-|
|Stall `rebalance`, a rebuild (also an automatic one) or `refresh`, or make `status` report false counts|Until it is stopped. A scan gives up on a node after 4,096 pages, plus 256 for each key range that it has passed. `rebalance` and `refresh` also do once it has taken 30 s more than 4 times as long as 7 members of its group; in `rebuild` each page can take a timeout. A rebuild without digests misses errors that liars in two sites coordinate|
|Cost time|A vote timeout in each round of a write, 1 s in a read that has no strict quorum without it, 2.4 s as a relay (or 24 round trips, if that is more; 2 s more for each relay while a write quorum needs late members), and as a donor 60 s plus 1 ms for each record. It can move the ballots of a key 7 days ahead, which sends its writes to a delegate|
|Add load|128 maintenance ballots and 1,024 relayed commands at a time on each gateway. Each ballot can create a record. It can occupy 8 connections and 128 background requests (32 MiB) of any node; the liars of other groups together get half of a node's 1,024, so its group and its clients keep the rest. It can make each reader of the signed set hold 128 MiB of entries that are never believed. Rates are not limited: it can add to a node's message log until the disk refuses writes|

### Liars among 8 survivors

A reader that reaches only one site and 4 further share holders must answer, because they may be the last 8 shares. A writer on the other side of that partition sees one site and some nodes down. If the holders that both reach lie, neither side can tell the partition from those crashes.

|If writes continue with one site down and|Then, in any protocol, a read can be stale with|
|-|-|
|3 further share holders|1 liar|
|2, as in sharevault|Liars in 2 groups|
|1|Liars in 3 groups|
|None|No number of liars, but every dead node then stops writes during a site outage|

`scattered_liars.pml` searches all partitions for this table, and `register.TestLiarsOfTwoGroupsAmongEightSurvivorsAreIndistinguishableFromCrashes` compares the replies. Such a read reaches no 4 members in each of 2 groups for 1 s, and no two members of a group that have the write's commit. A machine that runs on after its replacement counts as a liar.
