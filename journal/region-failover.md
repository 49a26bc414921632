# Region failover: models before the build

Nothing here is built. With one of 3 regions out, half of all writes fail. The proposed **suspension** makes a key's two surviving groups (the **pair**) its write quorum. A signed state passes through OPEN, CLOSING and CLOSED, and a read confirms it in a third site. An earlier model covered ballots and that read rule, without commits, items or liars.

Three small models, written in a few minutes and not independently reviewed, add parts of that. Run them with `model/check journal/_scripts/suspension/*.pml`; CI does not.

## Rules that verified, and their seeded bugs

Each seeded bug violates an assertion. The explanations follow from the models' text; the trails were not replayed.

|Seeded bug|Failure|Rule|
|-|-|-|
|`NO_PAIR_MERGE`|A commit reaches a, b and c, the nearest write quorum. c is rolled back and recovers from d, which never had it|**New:** once OPEN is installed, the pair merges its records. Only then may one recover from the other alone|
|`NO_OPEN_FENCE`|c votes for an untagged commit after that merge, so d lacks an acknowledged write|**New:** a pair voter with OPEN refuses untagged commits. The design had kept quorums of 3 valid throughout|
|`TRUST_OWN_DISK`|c recovers from its own disk, which was rolled back|A restart still counts as a rollback|
|`NO_CLOSING_FENCE`|The pair acknowledges a write after a and b have merged|CLOSING refuses tagged commits, not only accepts|
|`READ_SUSPENDED`|a and b answer without the pair's write|They answer alone only before OPEN is installed or after CLOSED|
|`INSTALL_ON_SEVEN`|The only holder among 4 replies is the liar|**Changed:** install on 8 members. The fallback to 7 after 1 s does not tolerate a liar|
|`READ_FROM_THREE`|The same|A confirmation needs 4 members|
|`NO_HANDOFF`, `NO_REGION_LIMIT`|The loss of a further region leaves under 8 shares|Hand off both stripes, with at most 2 stripes in a region|
|`EARLY_ERASE`|The record names an erased copy|Erase a handoff after its end is committed|

## A site that restarts during the outage

In the model, it recovers without an operator, during OPEN or CLOSING, if the pair's merge finished before the restart and its partner was not rolled back. Before that merge, recovery from the partner and from its own disk both lose a write, so it waits for the region or for an operator's statement that its disks were not restored. That is no proof that no other rule exists. The merge's duration is unmeasured. The rule needs a suspension, so it does not help under the goal `site`.

## State counts

```
items.pml -DEARLY_ERASE: violation, 114 states
items.pml -DNO_HANDOFF: violation, 5 states
items.pml -DNO_REGION_LIMIT -DREGION_LIMIT=3: violation, 19 states
items.pml -DREGION_LIMIT=2: verified, 225 states
members.pml -DCONFIRM_COUNT=8: verified, 6828 states
members.pml -DINSTALL_ON_SEVEN -DCONFIRM_COUNT=7: violation, 2856 states
members.pml -DREAD_FROM_THREE -DREPLY_COUNT=3: violation, 2826 states
recovery.pml -DNO_CLOSING_FENCE: violation, 106503 states
recovery.pml -DNO_OPEN_FENCE: violation, 51847 states
recovery.pml -DNO_PAIR_MERGE: violation, 37086 states
recovery.pml -DREAD_SUSPENDED: violation, 90579 states
recovery.pml -DRESTART_COUNT=1: verified, 98013 states
recovery.pml -DRESTART_COUNT=2: verified, 134183 states
recovery.pml -DTRUST_OWN_DISK: violation, 42704 states
```

## Not modelled

- Competing ballots, the accept as a separate round, write-back, retraction and copies. `recovery.pml` has one write.
- The read's messages and its third site: reads are atomic, and use the global phase. The earlier model's read rule was not checked together with commits.
- The storage of "the pair has merged", which is a global flag, and how a recovering group learns the highest state. Merges are atomic.
- A restart of both groups of the pair, of a suspended group, or before OPEN is installed; a second suspension; moves.
- Liars in a recovery or merge: `members.pml` checks only quorum intersection, at full size. `items.pml` has no register, spares or repair.
- Liveness and the 15 s target.

## Build order

1. These models: join the commit, the read's messages and two ballots; store the merge marker in the groups.
2. `core/protocol`, `core/placement`, `cluster/config`: the survival goal, the signed state, pair quorums.
3. `cluster/mapservice`, `server/node`: order, spread and install states on 8 members.
4. `core/register`, `cluster/coordinator`, `cluster/listing`: the read rule, before any pair write exists.
5. `core/register`, `storage/replica`: ballot tags and both fences; copy marking of pair proposals.
6. `redundancy/catchup`: the pair's merge, recovery from the partner, and the merge in CLOSING.
7. `cluster/coordinator`, `redundancy/repair`: two handoffs and their return.
8. The worker that opens and closes suspensions; `status`; the operator's statement; simulation, campaign and audit.
