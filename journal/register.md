# The register

## Problem

Each path needs a linearizable register whose value is 28 items on 28 nodes, of which no
node may see more than one. Reads must take one round trip to two sites and survive two dead
sites. One path takes 300 writes a second from 12 sites under Zipf 0.99.

## Choice

Single-key Flexible Paxos over metadata, as in the starting design. The items are immutable
and named by a random write ID, so versions cannot mix whatever the register does.

| Quorum | Members | Why |
|-|-|-|
| Prepare, and acknowledgement | 7 of one epoch in each of 3 groups, with 9 share positions | Intersects every read |
| Chosen | 4 of one epoch in each of 2 groups | Two surviving sites can finish a write |
| Read | 4 in each of 2 groups, or 8 share positions | The 8 nodes that return the shares anyway |

## Where the implementation differs from the starting design

These were decided by reasoning, before any measurement.

- **A fence instead of "a highest version at which a write may commit".** The first round
  carries the prepare, so the writer knows no version when it stores its items. Each command
  has a birth timestamp instead. The state keeps recent decisions and a fence: a command
  applies only if it is born after the fence and is not among the decisions. Trimming a
  decision raises the fence, so any trimming policy is safe, and a resolver that raises the
  fence proves that an orphan can never commit. One mechanism gives apply-once and erasure.
- **Decisions are kept for 3 s, not 20 s.** Estimated for the reference workload (100,000
  keys): 20 s of decisions, sent to 68 nodes per ballot, is about 200 MB/s; 3 s is about a
  fifth of that. The cost: a write that stalls for over 3 s on a key with 4 later writes ends
  as indeterminate.
- **A failed check-and-set is a decision too.** Otherwise a duplicate that is still in flight
  could apply after the conflict was reported, if the client guessed a future version.
- **Withdrawal lowers the floor.** A withdrawn ballot never reaches phase 2, so its promise
  protects nothing. Keeping a separate floor would make replicas differ for ever after a
  refused write, and catch-up would have to transfer those differences.
- **Low-priority prepares.** A writer's own prepare is rejected while another is unresolved or
  a delegate is at work. Without this, 300 prepares a second preempt the delegate for ever.
- **The read rule uses any subset of the replies.** A value may be returned if the replies at
  or below its ballot contain a quorum. One node with a stale promise then blocks nothing.
- **Share positions count only inside a group with 7 votes.** Catch-up restores a vote only if
  enough members of the same group cast it.
- **An inherited accept is no vote.** A node that catches up merges a promise b2 from one donor
  and an accept b1 < b2 from another. If 4 such nodes in each of 2 groups counted as votes, a
  reader would take b1 as chosen although b2 had prepared without seeing it.
- **Generations instead of echoed epochs** fence a whole group that recovers from the others.
  After a site is wiped, nobody knows its highest epoch, so epochs cannot be ordered.

## Rejected

| Option | Reason |
|-|-|
| Raft or Multi-Paxos per key range | A read goes to the leader or needs a lease, and safety must not depend on clocks. The leader adds a hop to the 8 shares. |
| Chosen only at a write quorum | Simpler recovery, but an acknowledged write whose commit notice is lost is unreadable with two sites down. |
| ABD or CAS registers | No check-and-set, and no consecutive versions. |
| Protocol Buffers for messages | Fixed-size identifiers become slices that need checks and copies at each use. One `Code` method per type serves both directions with precise types. |

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Late writes

A client can pause at any step while disks are replaced, so a write replaces the previous version only on current evidence of its items.

|Who|Rule|
|-|-|
|A proposer without the replies to the stores: a delegate, a dealer, or a client that settles a write|Asks the holders after the prepare (type 138), which adds a round trip. It fences the command if a stripe is beyond local repair, and gives up the ballot unless the answers yield 8 shares|
|An acceptor|Refuses an accept that names another epoch as the one in which its group held the stripe|
|A proposer that finds an unfinished proposal|Asks its holders likewise. Without 8 shares, it needs a promise quorum that lacks the write. If none can exist, a read may have returned the write, and the ballot fails. The previous version stays committed and is repaired, until a put or a hard delete changes the path. Such a write commits only if it replaces no secret, or two members of a group have already committed it|
|A node that catches up|Marks an unfinished proposal as a **copy** if only one other group shows votes for it. Beside it, the node keeps the highest unfinished proposal that it or any further group holds, which a ballot that omits the copy finds instead. That one is a copy too if one group alone shows votes for it, and the node knows of no third unfinished proposal. A vote query does not turn a copy into a vote. A value that an earlier release accepted is never marked, because it may have been acknowledged without a commit|
|A proposer that finds copies|Counts them as promises that lack the write only if the holders' answers rule out 8 shares. While absent holders leave that open, only a put or a hard delete changes the path. A write that a read returned before its commit is omitted only if two sites are rolled back together and a third loses its stripe|
|A proposer that finds the only unfinished vote of a voter|Counts that promise with the committed proposal if the holders' answers rule out 8 shares, and a promise quorum has promised without a vote for that ballot|
|A reader|Writes a new write back only if its holders yield 8 shares. If they rule that out, its refusal names the version, so that a check-and-set can replace it|
|A voter or holder without an item of the new version|Keeps its previous item until the slot's new home has the new one, or the new stripe is decodable|

### Each write applies once

A command carries its creation time. The register remembers the results of recent commands as **decisions**, and refuses all commands up to a time called the **fence**. A repeated command therefore either finds its earlier result or is refused. Raising the fence lets the register forget the decisions that are over 3 s old by the voters' clocks, except the last such one and the last 4. It keeps at most 2,048. A fenced command has certainly not applied if the oldest kept decision precedes its submission; its writer then repeats it with a later time.

The register also stores the last version that a check-and-set wrote. A command that leaves its writer names a chosen version that the writer has seen, and any later check-and-set **supersedes** it. A writer whose caller still waits then submits it again, and otherwise it never applies. A gateway checks the caller's connection before each submission, and between its promises and its accept.

### Contended paths

|Who|Rule|
|-|-|
|A client|Takes its relay from the site in which ballots are fastest for the farthest client, or without round trips in the map from a primary group. It takes the next group after 1.2 s or 12 round trips|
|A relay|Gives a path to one of its nearest workers by a rendezvous hash, and keeps that one until the path has been idle for 2 s|
|A delegate|Applies the commands in the order of arrival. After it has superseded one, later check-and-sets wait for the resubmission, for up to 4 round trips and 300 ms|
|A voter|**Reserves** the path for the delegate with the earliest **ticket**, until that one commits or gives up, and at most for the same time (0.4 to 2 s). Meanwhile it rejects the prepares of later tickets, and for the whole time those of writers|

A ticket is the path's highest ballot at the time when the delegate's oldest command began to wait, so it needs no clock. Delegates that compete, as after the loss of a relay or without workers, therefore take turns. A rejected delegate repeats its prepare for 6 s. Each turn takes 4 round trips, so a path with many distant writers needs a worker. A reservation is only in memory, and no answer depends on it.

### Workers

Only clients propose. A **worker** is a gateway with all rights, or a running `renew-spares`, `rebalance` or `rebuild`. It polls every node, and a node gives its nearest worker two kinds of task:

|Task|The worker|
|-|-|
|A contending client's signed command, for which the node is the **relay**|Verifies it, refuses it after 30 s, and signs the decision. After two relays, or without a worker, a client that may write or delete is its own delegate|
|The node's own request|Runs only a fence (10 s in the past, or at an item that two members hold as abandoned), an expiry, the end of a handoff whose copies it has checked, or a choice of spares that it has computed|

If a worker's next poll is 300 ms and a round trip late, the relay probes the other workers, and passes the signed commands to one that answers. It checks this at each task and twice a second.

A client with only one of write and delete, such as a waiting `refresh`, can poll too. A node without a worker gives it only its own fences, for the paths of that right. The node takes no commit from its result, but asks the voters.

Without a worker, reads, writes and repair continue. Cleanup, expiry and handoff returns wait, and so does step 4 of a read by a client that may only read.

### Reads

1. The client asks the 8 fastest share positions, normally those of the two nearest groups, for their record and their share. Most reads end here. A new client also asks each group whose round trip it has not measured.
2. If they have accepted a write without its commit, it asks a third group. It asks the first two again, so late that all replies arrive together.
3. If that decides nothing and a write quorum has answered, it takes the votes for the unfinished proposal, and sends it to the voters that lack it (a **write-back**). They verify its signature.
4. As a last resort, it has the delegate run a ballot.

At each step, the client returns a value that meets both conditions:

|Condition|Evidence|
|-|-|
|A write quorum has accepted it, so that every later read quorum reports it and it survives a rollback|Two members of a group report its commit, or the read has the votes of a write quorum|
|No later value was acknowledged or returned|A read quorum has accepted no higher ballot. One that is not strict never counts against a higher value that meets the first condition|

Promises do not affect reads. A voter also omits two kinds of accepted proposal:

|Proposal|Omitted if|
|-|-|
|One that keeps the committed versions and settings: a fence, a conflict, a refresh, a move, a choice of spares or the end of a handoff|The voter compares the two states itself, and finds at most one applied command between them|
|A retracted one|No reader or node has taken the voter's vote, and the voter could omit the proposal that it replaced. A voter forgets a retraction when it restarts|

Any other accept without a commit needs a write quorum to resolve it. No protocol avoids such a step. Guarantees lists when a read refuses.

### Restart and catch-up

A node cannot tell whether its disk was rolled back, so every start counts as a rollback. Before it votes or answers, the node joins a new epoch and merges the records, promises included, of 7 caught-up members. Any 4 votes that included its earlier life intersect those 7.

To transfer only what differs, the members compare digests at three levels: key ranges, buckets, and sections of a millionth of the key space. All of them supply a part of the difference at once. A digest of a catch-up hashes commits and promises with a salt that only one donor learns. The node computes its digests before the donor does. A donor thus cannot hide the records of another.

A donor syncs its disk first, and waits for 1 s or twice a recent sync, up to 20 s. While that sync is overdue it refuses at once, like a dead node.

With fewer than 7 caught-up members, as after a power loss, the group runs a **group recovery**. Four members each merge the records of the epoch, of which 7 members must donate, and of the other primary groups. Another member joins them for each that keeps failing, and every member merges 3 of those that finish. A donor counts only if it has not restarted by the end of the last pull from any group.

The recovery raises the group's **generation**, and votes of an earlier generation no longer count. There is no leader: a generation names its epoch, and each member adopts the highest that another has selected for that epoch. A donor with a full disk echoes the generation from memory, and does not count among the 7 that store it. Guarantees states when it completes.

Running nodes also compare their committed records with a member about every 3 s, and with another group about every 10 s.

### What is believed

One member of each group may lie. A proposer signs path, ballot and state with its certificate's key. A claim is believed if two members of one group make it (**witnesses**), or as far as a signature proves it: that a client proposed it, not that it is chosen. Uncontended reads and writes verify no signature. That of an expired or revoked key proves nothing, and can make a catch-up abstain.

|Claim|Needs|Otherwise|
|-|-|-|
|A proposal in a promise|Witnesses or a signature|The promise does not count|
|A commit in a read reply|Witnesses|It counts as one vote|
|A commit in a catch-up|Witnesses|With a signature or one holder, it is an accepted proposal|
|A promise in a catch-up|Nothing, or witnesses if it is over 7 days ahead|It is ignored|
|A finished recovery or inheritance|3 members|The node keeps waiting|
|A fence, a value for a refresh or rebuild, another group's generation|Witnesses|It is ignored|
|A ballot to exceed|Witnesses, or at most 7 days ahead|It is ignored|

An acknowledged write has at least 4 honest holders (3 if an earlier release wrote it) among any 7 members of a group that accepted it. Commits therefore need no signature, and the same rules cover the unsigned records of format 1.

#### Abstention

A catch-up that receives an unwitnessed proposal of an expired or revoked key asks all voters of the path.

|The voters show|The node|
|-|-|
|Two holders in one group|Keeps it as an accepted proposal|
|That it has no accept quorum or, if the donor is in another group, no write quorum; or its ballot is over 7 days ahead|Drops it|
|Neither|Stores it as **unconfirmed**, and abstains for that path|

An abstaining node shows the proposal to no client and is no witness of it. It counts toward no read quorum of the path. Its promise counts only beside a strict read quorum of promises from nodes that do not abstain. It passes the abstention to later catch-ups, and asks a worker for a higher ballot, whose commit ends it. That needs 4 members that do not abstain in each of 2 groups.
