# Repair

## Problem

Restore every slot of every stripe inside its group, without a node ever receiving two slots
of one write, while epochs change and secrets are rewritten.

## Who drives it

- **Each target scans for itself** (the starting design). Three spares must agree on who takes
  which slot, so each would query all members: 27 lookups per key, and nobody has the count of
  missing items that `status` needs.
- **One owner per key (chosen).** The owner takes an inventory of the 10 members and runs a
  pure planner. The same step rebuilds on a home, rebuilds on a spare, releases a spare and
  returns a handoff. Any member may run it for any key, so a read can trigger it
  (`repair-on-demand.md`). `repair-speed.md` has the cost at full size.

## Remembering which slot a spare had

A spare whose disk is wiped forgets, yet it is the same machine.

- *The spare remembers.* Fails on a wipe or rollback.
- *The 3 helpers remember.* With 7 members answering a later inventory, the 3 absent ones can
  be exactly the helpers.
- *A spare is ineligible for writes older than its start.* A rolling upgrade would leave no
  eligible spare at all.
- *Bindings on 7 members (chosen).* Two conflicting bindings cannot both reach 7 of 10. The
  cost is one small record on each member and one fsync round per batch.

Known consequence: spares are used up. Each loss of a member binds one spare for 70% of the
keys, and only the replacement of that spare or a rewrite of the key frees it.

A restart that outlasts `repair_delay` binds spares too, for the keys that the scan reaches until
the node is back. Raise the delay above the restart time before planned restarts of full nodes.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### One slot for each spare

No machine receives two slots of one write, even if it lies or the group loses its disks.

A spare **claims** its slot at every member. A member stores the **binding** under the spare's incarnation in the epoch. It **grants** the claim if the write is its committed one and it knows no other slot for that machine. A helper needs the grants of 6 members other than the spare, so two slots would need 3 members to grant both. The spare carries the grants to the helpers, with one HMAC for each batch under the key that each member shares with each helper. A refresh or rebuild takes a spare for the holder of a slot on the same 6 answers.

The bindings are in memory, in about 29 bytes for each write. A batch of changes is one numbered record of the store (format 1), and the member rewrites those once they are twice as large as needed. The first start converts the single records of earlier releases. A member that finds a record corrupt or missing treats its lease as open. It also keeps an 8-byte fingerprint of each committed write whose item it lacks, so that neither a claim nor a rebuilt item needs a read of the register record.

A member grants only under a **lease**. It first records the number in 2 or 3 other sites. After 2 to 4 s without a claim it closes the lease on its own disk. Catch-up and synchronization spread the numbers to all nodes. After a start, a member grants nothing until one of these applies:

|The member finds|It|
|-|-|
|That its disk has closed the latest lease that any witness group knows, after enough have answered|Has all its bindings. This covers a restart and a power loss of the whole site|
|6 other members that have all their bindings|Copies all of theirs. This covers a replacement, a rollback and a crash during a lease|
|That 5 or more members have lost bindings, or that for 15 s fewer than 6 in the epoch have kept theirs|Marks every spare of every write that it holds as used, unless the spare's machine is newer than every lease. Renewal then refreshes those secrets|

Repair onto a home needs neither grants nor witnesses. For repair onto a spare:

- It waits while the group reaches too few witnesses.
- The first claim of a lease waits for a round trip to the witnesses. Members connect to them during the repair delay, one at a time.
- A power loss of the site during a lease counts as a rollback.
- A lying member can report false bindings, which use up the spares of a write until its refresh. It can also withhold the repair of the keys that it owns, or its grant where only 7 members remain.

### Pending writes

A write is **pending** on a node that has accepted it or holds an item of it, and knows neither its commit nor a fence. It may have been acknowledged. From an age of 1 s, each such node inspects the stripe in each new epoch and every 10 s, and has missing items rebuilt on their homes, which also save its path so that they can request a fence. Only a committed write is repaired onto spares.

|The stripe of a pending write|`status`|
|-|-|
|Lacks an item, and the write is accepted|Counts it like a committed one, but as one incomplete stripe for each node that inspects it|
|Lacks only the items of absent homes, and the write is not accepted|Lowers only the fewest shares|
|Is undecodable, and the write is not accepted|Ignores it: its writer may never have sent the rest|

A node without a worker also asks the voters for their votes (type 139), with a backoff from 1 s to 32 s. It commits a proposal that a write quorum has accepted and whose holders report 8 shares, or that two members of a group have committed. For a proposal from before a restart or from a catch-up, it asks even with a worker, and each voter that has promised no higher ballot accepts its copy again.

### Handoff

While a primary group is unavailable, writers store its stripes in a **handoff group** in a fifth site. Each holder, also a spare whose home cannot store, copies its item to the slot's home in the primary group, once that group has caught up. If that group has 7 members and a home stays unreachable for `repair_delay`, and at least 10 s, the register names a spare for the slot. It also does so after 10 s of failed copies to a home. If the write has used all three spares, a gateway renews the secret first. An owner that has not reached the primary group for 10 s asks another member to run its returns.

The gateways set the pace. Each ends up to 256 handoffs at a time, and fewer while its calls to the nodes queue, like a bulk job. An owner returns 4 to 64 stripes in a step: it doubles that after a success, and halves it after a step of over 1.5 s.

If 2 or 3 holders have sent nothing for 10 s, their items are first repaired onto spares of the handoff group, which send them.

A handoff keeps the limit of 2 stripes in one region, for which both the primary and the handoff groups of the other stripes count. If no available site fits, a put waits for a slow group, and is refused if the group has failed. With 3 sites outside each region, one failed site never causes this.

A handoff group may have lost its records in a recovery. Each key's owner in a primary group therefore runs ballots until 7 of its members have the record, the handoff ends, or the group is removed. Until then, `status` shows the owner as checking its stripes.

A gateway ends the handoff only after it has asked both groups, and found all 7 items with the holders' digests in the primary group. If a holder has sent nothing for 10 s, 6 items and a vacant receiver of the seventh suffice, and the primary group repairs that item. A former holder still keeps its item until the new group confirms to it that the slot's home has the item, or that the stripe is decodable without any one member.

A move to another group is such a copy too. These copies and rebuilds are the only item traffic between the nodes of different sites.

### Remote groups of a lease

A group has one **witness group** in each other site. A witness answers once 7 of its caught-up members hold the numbers durably.

|Other sites|A lease needs|A start needs, unless 6 members kept their bindings|
|-|-|-|
|3 or 4|Any 2 witnesses|All|
|5 or more|Any 3 witnesses|All but one|

The member asks up to 5 reachable witnesses, which it takes from the regions in turn, and all of them if those form no quorum. All but one witness of a lease must be outside the member's region, unless the outage of one other region would then prevent leases.

A start needs all witnesses if the disk is new, or was last used with another cluster map or with a release in which one witness sufficed. A witness with a later map counts only once the member has installed that map.
