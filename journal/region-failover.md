# Region failover

**Problem.** With one of 3 regions out, half of all writes failed (`region-partition-refuses-writes`): those keys have two of their four groups there, and a write needs three. A site that restarted meanwhile blocked a fifth of the reads. [The manual](../docs/reference/failover.md) has the resulting protocol. All code, models and measurements here are by a model.

## Options

Floors are p50/p99 in ms on the reference topology. Only the chosen design was built.

|Design|Read|Write|8 surviving shares are refused if|
|-|-|-|-|
|None (the default, `site`)|15/43|145/234|No added case|
|**Suspension of a region or two sites**|31/43|145/234|Only 2 sites or 1 region are reachable|
|Suspension by 7 of 12 sites|34/43|145/234|Under 6 sites are reachable|
|A fifth witness group, quorums of 3|34/49|128/164|The key's 3 other voter sites are down|
|Quorums that span two regions|34/51|138/230|The key's 2 other sites are down|

Only suspension keeps the read p99 and leaves the default untouched. Every option narrows the first promise, so it is the customer's choice.

## What changed from the first design

|First design|Built|Why|
|-|-|-|
|The map service orders the states|Each term is a Paxos ballot on the nodes|Only operators may write to the map service, the simulation lacks it, and no read or write depended on it. "Refuse a second state with one number" deadlocks when two gateways see different outages|
|States are signed|Two members of a group witness them|A state lasts for years, longer than a certificate. A reader needs no proof: a higher term only removes that reply from its quorum|
|Ballots carry a tag, in record format 9|Each vote reports the voter's pair, like its range version|No record changes. The proposer counts only matching votes|
|A state is installed on every group outside the suspended sites|On all but any tolerable set|Otherwise one further dead site blocks the closing for ever|
|The reader's map says whether to confirm|The replies do, and arming precedes any suspension|A client with an old map would read stale values in the region that is cut off|
|Copies of a pair's proposals are exempt from marking|They are marked|A copy is skipped only if three stripes of its write are lost|
|The suspended sites are fixed|An opening can add sites, and a closing can leave one out|Sites of a region die and return seconds apart, and one may never return|

## Wrong guesses

- **A site that is still down need not stay suspended**, because three other groups hold each write of the pair. Spin found a stale read: group b answers before its merge, the suspension closes, and the unmerged group a then answers as current. It is the seeded bug `FORGET_ABSENT`. Such a site now stays suspended, and a returning group merges all its ranges.
- **A vote stays a vote across a suspension.** Groups c and d accept ballot 5 and are suspended. The pair promises ballot 10 without seeing it. In a later suspension c and d are the pair, and a reader counts their old votes (`KEEP_VOTES`). The merge now discards them, as an inheritance does.
- **Quorums of three stay valid throughout.** They do for reads and ballots, but not for a group that recovers from its partner alone: a commit on a, b and c would be lost with c (`NO_CLOSING_FENCE`, `NO_PAIR_MERGE`). So a pair votes in no quorum while a suspension opens or closes, for a few round trips.
- **Two groups without disks are a bounded loss**, as they are for quorums of three. If they were a pair, the suspended groups recovered without their writes and without a warning. Found by reading; such a recovery now waits for an operator.
- **The simulation's 6 s of faults would do.** 60 seeds had 35 commits of a pair. With 18 s, 80 seeds had 458.
- A model of 5 sites that each learn a state at any time exceeded 37 million states. A site now learns it at its installation or when it acts.

## A site that restarts during the outage

It recovers from its partners once they have merged it in the active term. Without a suspension, or before that merge, a write on the two absent groups and this one may be on no other disk, and a restored disk looks intact. `node force-recovery --accept-data-loss` is then the operator's statement, and loses nothing if no disk was restored.

## Measurements

`scripts/region-outage-benchmark` with 30,000 secrets and 4,800 operations a second; 120 nodes in 12 delayed sites on one idle machine with 32 cores. The runs alternated, with one binary. Latencies are p50/p99 in ms.

|Run|Read, `site`|Read, `region`|p99 ratio|Write, `site`|Write, `region`|
|-|-|-|-|-|-|
|1|30.3/63.3|41.2/67.2|1.06|204/311|218/319|
|2|31.3/61.5|42.0/66.5|1.08|219/319|223/329|
|3|26.0/51.2|37.8/55.4|1.08|196/286|205/330|

|Region cut off, at 3,200 a second for 18 s|Failed reads|Failed writes|Last one in second|Read; write in the last second|Healthy after the heal|
|-|-|-|-|-|-|
|west|0|934|4|37/55; 150/192|28 s|
|central|0|862|4|72/89; 245/295|26 s|
|east|0|801|4|40/56; 156/197|28 s|

No answer was wrong. A read has 13 calls instead of 8; the 5 further ones touch no disk. Sharing them between concurrent reads was not tried, because the p99 met its target of 1.1.

## Not modelled

Liars, beyond the intersection of 8 and 4 members, and moves of key ranges during a suspension. The simulation covers both.

## Independent test

A second model reviewed each path that reads or writes the register, and added the region scenario to the promise check.

|Find|How it was found|Fix|
|-|-|-|
|**Stale read.** Arming took effect on a node before it was installed. If a change to the goal `site` reached only the region that was then cut off, the others opened a suspension in a higher term, and that region answered as unarmed. A new site could likewise confirm under regions that never applied|Review: every other first state is safe if a higher term overrides it. No model or seed changed the topology. `TestInterruptedChangeOfTheGoalPermitsNoStaleRead` read version 1 after version 2|The phase announcing keeps the previous topology until all groups hold it (`suspension_topology.pml`). Letting an arming node confirm nothing is shorter, but an outage in that phase would then refuse half of the reads|
|**Lost write.** Both groups of a pair lost their disks, and recovered from the suspended groups without an operator|A cluster test read version 1 after version 2. The author had fixed it minutes earlier|The recovery waits for `--accept-data-loss`|
|A partner's merge skips a moving key range, but counted for it once the move had finished|Review; unit test only|The mark has the version up to which all moves had finished|
|A new client, such as a CLI command, assumed that the suspended sites answer. Its delete went to a relay there, and ended indeterminate after 5 s|The promise check: 1 of 1,104 requests. Under virtual time, 1 of 3 deletes|A write first asks for the state unless a write quorum has answered this client. That costs a new client one round trip, and only in a cluster that has had the goal `region`|
|The removal or replacement of a pair's group needed no `--accept-data-loss` while the two suspended groups served, although those lack its writes|Review; unit tests|Suspended members do not count as caught up there|
|Under the default goal, one liar that claimed to be armed disabled a read from 8 scattered share positions|Review; unit test|Only that voter does not count|


## A move into the suspended sites

New simulation seeds found a stale read (301977003). With the sites 0 and 1 suspended, a map changed a range from the groups 4, 1, 2, 3 to 0, 1, 2, 3, and the pair 2, 3 committed a put. Every other write quorum of a new layout intersects the reads of the old one, or includes the new group, whose inheritance has fenced that layout. A pair does neither, so the groups 4 and 1 answered a client with the old map.

|Option|Assessment|
|-|-|
|A read does not count a group that the other one knows as suspended|Keeps the writes, but the reports of a listing name no key range, and group 1 could later merge from a group 4 that still has the old map. Not built|
|The pair votes once 8 members of the leaving group have the new map|Keeps the writes, but needs a new exchange and a durable mark. Not built; the way to lift the limit|
|**Such a range has no pair until its move ends**|One rule for reads, listings and merges. The range refuses writes for the outage, even if the inheritance had finished|

The model has no moves during a suspension, so only the simulation checks this rule.

In one cluster run each, a put to such a range was refused, and succeeded after the region's return or after `rebalance --lost-site`. With the rule, 130 seeds with moves and a failover passed.

## Further seeds

Seed 600006 found [a missing backoff](bugs/lost-handoff-stripe-repeats-ballots.md) in repair. Of 220 further seeds, one fails at 290b7a66, and is **not fixed**:

    go test ./internal/tests/sim -run 'TestSeeds$' -seeds 640021 -events

17 s after the last suspension has closed, a put records two spares in one group. A refresh that starts at its acknowledgement is refused: "group 4 has 5 of the 7 items of stripe 0". The next read succeeds, and repair fills both homes 70 ms after the refusal. It also fails at e8473f62, and `sim.TestRefreshRightAfterAPutWithSparesIsRefused` expects that.

**Cause.** A `go test -overlay` build printed the replies in `locateItems`. All 7 items were stored: 5 on homes, and the slots 4 and 6 on spares. But only 3 of the 10 members of group 4 had the put's record; the others still reported the previous ballot. A member learns the writer's spares from that record, so the two spares had 3 and 2 witnesses, and `isSpareConfirmed` requires 6. The dealer counts both slots as missing, and refuses without a retry. That rule does not depend on the survival goal, but the refusal was seen only in this seed.

**Not tried:** repeating the request while members report a ballot below the survey's. Fewer witnesses are no fix, because they keep a lying spare from obtaining a second slot. It is still unknown why the put used spares after the faults had ended.

After these fixes, the region scenario passed once under each goal, at 60 operations a second on 3 busy cores. Four changes of the goal, each with a partition just after its first promise, gave no stale read. Two workers that each lacked another region alternated their suspensions every 4 s: their own clients had 93 of 290 puts refused, and a client that reached all sites none of 150.

The review missed a stale read in which a stripe moves to a suspended group; a simulation seed found it.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Measured

`scripts/region-outage-benchmark BINARY DIRECTORY 30000 4800 region west` runs 120 nodes in 12 delayed sites on one machine. With 32 AMD EPYC cores, three runs of each goal gave:

|Goal|Read p50; p99|Write p50; p99|With one region cut off|
|-|-|-|-|
|`site`|26–31 ms; 51–63 ms|196–219 ms; 286–319 ms||
|`region`|38–42 ms; 55–67 ms|205–223 ms; 319–330 ms|No read failed, and no write after the first 4 s of the load. Healthy 26–28 s after its return|

### Protocol

Gateways **suspend** the failed sites. For a key with two suspended groups, the other two, its **pair**, are the quorum: 8 members of each for a write, and 7 for a promise. A pair intersects every quorum of 3 groups, so no record moves first. A put hands off both stripes, and still stores 28 items in 4 sites. The code is `internal/core/suspension`, `internal/cluster/failover` and `internal/redundancy/catchup/suspension.go`.

#### States

Each node stores the highest **state** that it has received, ordered by **term** and phase. A set of sites is **tolerable** if it is a minority, and has at most two sites or lies in one region. A state is **installed** once 8 members of each group, except in a tolerable set, report it twice without a restart between. Each phase follows the installation of the previous one.

|Term begins|Phase|Votes for a key with two suspended groups count in|
|-|-|-|
|Two groups of a key range have lacked 8 members for 3 s|Opening|No quorum|
||Active|The pair. Its groups merge each other's records|
|No gateway has needed the suspension for 10 s|Closing|No quorum|
||Merging|Quorums of 3 groups. Each suspended group merges 8 members of a group that is not, and discards its votes for unfinished proposals|
||Closed, once 8 members of each have merged|Quorums of 3 groups. A site that is still down stays suspended|
|The goal, the groups or the regions have changed|Announcing, on all groups. Reads still use the previous goal and regions, because a higher term can open a suspension until then|Quorums of 3 groups|
||Arming, on all groups; then closed|Quorums of 3 groups|

Writes that meet an opening or closing phase wait for the next. The state holds its own copy of the groups and regions, so processes with different maps agree on the quorums.

A term is a Paxos ballot, and needs no map service. A gateway installs a promise for it, and derives the first state from the highest of that quorum: an opening keeps all sites that are suspended there. That state counts as installed only on nodes without a higher promise. Any gateway can finish the term of another. Nodes take states only from clients with all rights and from operators, or from two members of one group. The timeouts affect no answer.

#### Reads

Each reply reports the sender's term, and whether it is suspended. A read quorum of 4 members in each of 2 groups also needs one of these:

|Evidence, from 4 members of each group|Reason|
|-|-|
|A third voting group|3 groups intersect every pair|
|One of the two is not suspended in its term, and 3 sites of 2 regions report no higher term|Those sites are no tolerable set, so one holds each installed state|
|Both are the pair of an active suspension|It closes only after 8 members of one of them have left it|
|Neither is armed|No suspension opens before all groups are|

The rule depends on the replies, not on the client's map. Listings, incremental backups and refreshes apply it too. Tokens have their own quorums.

#### Restarts

A member takes the state from its group, as it takes the records. A group recovery first learns it from caught-up sites that are no tolerable set; or from sites of which 3 are outside each tolerable set; or from all. One of its 2 current groups must not be suspended. If both groups of a pair have lost their disks, or all sites outside a tolerable set have, it waits for an operator. While the suspension is active, 7 members of the partner suffice once they have merged the recovering group: they hold its earlier votes, and no other quorum has existed since.

#### Format

Message type 210 merges and returns a node's promise and state, and type 211 returns its report. A node stores both in row 2 of table 6, in format 1. A map with `survival_goal` has format version 4. Records do not change.
