# Deterministic simulation

## Problem

The register, catch-up and repair protocols were checked on paper only. A process cluster cannot
replay a failure, and rarely loses a disk between one vote and the next.

## Design

`internal/sim` runs the production `register`, `replica`, `catchup` and `repair.Agent` code of 40 or
50 nodes on one thread. Blocking code runs in `iter.Pull` coroutines. A seed draws the parameters,
a subset of 16 fault kinds, 6 s of workload on 1 to 4 keys, and then waits for convergence.

- **Epochs.** One seed in 128 runs the real membership machine. The others use an oracle with
  separate promise, confirm and install steps.
- **No copied logic.** See [Deleting the copies](#deleting-the-copies). The store, the transport and bit rot
  are not simulated.
- **Cost.** The cluster map lists 8 key ranges. A seed cost 0.14 CPU-s at first, and 0.46 now.
- **Disk losses** pass a gate: at most one group has more than 3 members that lost data and have not
  caught up, and at most two groups ever lose a stripe beyond local repair. Such a stripe need not
  become whole; everything else is still checked.
- **Submit requests are never duplicated.** A late copy could apply a refused write. The protocol
  relies on the transport delivering at most once.

## Bugs found

Seeds refer to the simulation as it was at the time; any change to it or to the protocol moves them.

| Seed | Bug | State |
|-|-|-|
| 46 | After 4 or more members restarted, those that had counted the leader as a donor never saw its group recovery, and never became ready. About 1 seed in 7. | Fixed in `catchup` |
| 306 | The 28 holders of an abandoned item each started ballots on their own timers and preempted each other without end. About 1 seed in 70; the 6 examined had timers at 4 or 8 times real speed. | Fixed in `replica`: an item triggers a ballot only on a settled key |
| 557 | A crash between the write of an item and that of its first record left an item without a path, which was never erased. | Fixed in `replica`: the record comes first |
| 6904 | If completing a catch-up failed on a full disk, each retry used up one more donor, until the node could never finish. | Fixed in `catchup` |
| 401 | A handoff group that missed a commit or rolled back, and whose old stripe is undecodable, never learns that the stripe is obsolete. It keeps the items and reports the stripe forever. | Fixed in `repair`: an empty ballot for each such stripe, paced like returns |
| 3771 | A home loses an item and learns the commit during catch-up, which reports nothing. The owner scans before it learns the commit, and its notice causes no inspection. | Fixed: an owner merges its members' commits before it scans |
| 224 | The new-cluster marker is removed before the disk is recorded as complete. A power loss in those milliseconds leaves a cluster that never starts. | Fixed in `node`. The simulation's faults still begin after that point |

A store that reaches a spare after the owner's inspection leaves a redundant copy until the rescan
(687 of 50,000 seeds). The simulation runs that rescan for spare copies only.

## The long run

Seeds 0 to 49,999 at commit f07ea91 took 6,968 CPU-s on 12 cores of a shared machine. They contained
325,500 scheduled faults, 619,747 lost disks, 969,239 epochs, 167,635 client deaths, 214,057 rebuilt
items and 1,484,053 successful operations.

No seed violated a safety checker. 48 did not converge: 20 from the full-disk bug, 15 and 10 from the
two open repair bugs, and 3 because the simulation ran its one rescan before a delayed store arrived.
The 20 and the 3 pass with their fixes.

### 100,000 seeds, twice

Each run took 2 minutes on 20 machines of 8 cores.

At 57c5e5f, 29 seeds failed, none in a safety checker:

- 27 puts ended as indeterminate after the faults. Most came from a change made minutes earlier for
  slow machines: a 30 s ballot timeout, and a backoff in proportion to the failed ballot's duration.
  A ballot that began in a partition then kept its delegate busy long after the heal. Restoring
  the timeout left 11, and the backoff 1. Both now scale with the measured queueing delay.
- That last one (55195) took three guesses. A put from a clock 20 s behind was applied in a preempted
  accept and fenced in the retry. The version had not advanced, which proves it unapplied
  (`register.FailedBallots`).
- In 2 seeds a handoff group kept obsolete items. In the one examined, its disks were full when the
  end of the handoff was committed, and the owner took the successful ballot as the end of its work.

At 1857f68, all 100,000 pass. The checker of commit notices, which b73afe8 had loosened, is strict
again in that run.

## Seeded bugs

Four are injected through the simulation's dependencies, and the rest through `go test -overlay`.

| Bug | First seed | Checker |
|-|-|-|
| acknowledge before fsync | 0 | 28 durable items |
| skip the epoch check | 7 | superseded epoch |
| skip catch-up | 0 | quorum misses a chosen state |
| resume repair before confirmation | 2 | unconfirmed epoch |
| combine two writes | 4 | right bytes |
| commit a repair without reconfirmation | 45 | superseded epoch |
| read without proof of freshness | 4 | linearizability |
| read an unchosen proposal | 4 | quorum misses a chosen state |
| catch up without accepted proposals | 796 | quorum misses a chosen state |
| recover a group from its own disks | 23 | quorum misses a chosen state |
| apply a fenced command | 9 | current item erased |
| reuse a spare; reuse a handoff site | 1; 2 | two slots; two stripes |
| store a wrong sum | 7 | item equals the writer's |

**Not caught in 1,500 seeds** by the quorum checker: counting votes across epochs, counting votes of an
old generation, and catching up without promises. The long run is weak evidence for those three rules.

## A lost group

Seeds from 2,000,000 remove one of 5 groups from the map, in half of them after a batch of ordinary moves. In half, the group is destroyed first; in the others it keeps serving clients that have the old map. The fault model reserves the one large disk loss for that group. There is no rebuild, so a put replaces each write that needs one.

**A livelock, in 2 of the first 3,000 seeds.** A group restarted just before the map forgot its move, and so lost the inherited votes. Each of its 10 members then started a group recovery. Each recovery raises the generation, which aborts the others ("a donor knows a later recovery generation", about 1,800 times for a group in 3 virtual minutes). Ordinary catch-up had always left the recovery to the lowest member; this path had not. With that rule, both seeds pass on the same commit. `TestOneMemberRecoversTheVotesOfAFinishedMove` counts the recoveries: 10 before, 1 after.

|Seeded bug|Result|
|-|-|
|The new group counts the lost one as a donor|Caught by seed 2000666: a quorum misses a chosen state|
|A group recovery counts the lost group as complete|Not caught in 1,500 seeds|
|A group recovery waits for the lost group|Not caught in 1,500 seeds. It first seemed caught, by a seed that had the livelock|

The last two presumably need a second group without disks, which the fault model excludes here.

**A late refresh (seed 1100228).** A dealer with the old map committed 64 ms after the operator had forgotten the move, which put a stripe back in its former group. The secret stayed readable, but the convergence check requires the primary group. `rebalance` has the same window, and its next run moves the stripe. The simulated operator now makes that run if a dealer was still active at its last pass; the check is unchanged. After a loss, the same window left a put with 12 shares, which `status` did not show. `rebalance` now waits for every write that has stored its items (`TestLateWriteIsRebuiltAfterASiteLoss`). It asks the nodes for the age of their oldest undecided item; a fixed wait for the fence would have cost every run 35 s.

The first version of that wait had three flaws. It ended at once if no node answered, so a short partition of the operator left a late write in its former group (`TestLateWriteIsMovedAfterAPartitionOfTheOperator`). It waited for items of the current write in a site that the locations do not name, which no fence retires, so one faulty writer could stall every later `rebalance` (`TestRebalanceIgnoresItemsThatNoFenceDecides`). And one node that could not run a ballot was enough to hold up the rebuild of a lost site. The wait now needs a write quorum of answers, omits the current write, and disregards 3 members of each group. Under load, some write is usually abandoned at a map change, and the wait lasts until its fence: the two waits of `TestAddSiteAndDrainAnotherUnderLoad` took 24, 22 and 19 s together in three runs on shared cores.

An independent review of that change found two things. The later run could hide a write that the earlier passes had missed, so it now moves only writes chosen after them. And a drain had a related hole: a draining group refused the items of a stale writer, but not those that a handoff group with a stale map returned. Such a return after the last item count would have left the only copy of a stripe in a removed group. The group now refuses both (`TestLeavingGroupTakesNoReturn`).

The delegate's ballot loop used to be a copy in the simulation. Both now call `register.DecideBatch`.

## Deleting the copies

The simulation had its own coordinator, delegate queue, retry loop, polling, handlers, parking, loops and repair scheduler, because the originals used goroutines and real time. They had drifted: the copies had almost no authorization, and no refusal retries, batching, reply-time tracking, announcements, paced returns or budget.

|Option|Verdict|
|-|-|
|`testing/synctest`|Not tried. It has virtual time, but the Go scheduler still chooses the order of goroutines and of `select`, so a seed would not replay|
|Rewrite the loops as state machines|Not tried. It would replace readable blocking code, and the coroutines already exist|
|One interface, `timing.Runtime`, beside `transport.Caller`|Chosen|

The only waits are a sleep, `RunAll` and `WaitForSignal`. A signal is a buffered channel, so production keeps the same `select`, and a full signal is a semaphore. In the simulation every wakeup and task start is an event of its own, because its cause often holds a mutex. `node.Member` is a node without files and sockets. Two things still differ: reachability comes from a delayed oracle instead of pings, and the faults of an operation are drawn when the coordinator asks for the congestion.

Statement coverage by seeds `0:40`, `1000000:1000010` and `200000000:200000010`:

|Files|Before|After|
|-|-|-|
|`coordinator`: execution, delegate, batching, retries, maps|0%|91%|
|`delegation/polling.go`|0%|87%|
|`replytime`|0%|100%|
|`node`: handlers, authorization, parking, loops, services|0%|77%|
|`repair`: scheduler, queue, scan, announcements, returns|0%|91%|

**Cost.** Seeds `0:80`, run side by side on shared cores, took 25 CPU-s before and 37 after. The profile is flat: the polling loops of 50 nodes, and a scan by every member in each epoch. Scans and sweeps now stop at the last key range of the map, and the disk filters empty buckets. A GC target of 200% instead of 800% took 40 CPU-s. In production, a put allocated 320 objects in the client before and 317 to 319 after; the counts of reads and of nodes varied by 10 to 25% with the hedges on a loaded machine.

|Seed at the time|Finding|Fix|
|-|-|-|
|2000000, and 5 more of the first 10|A donor with an old map denied the new key ranges before it could report its version, so an heir never offered it the map. Inheritance depended on the periodic exchanges. The copy had no authorization|`catchup` offers the map after a failed comparison during a move|
|1000021|A refresh ended as indeterminate, and the dealer gave up although the register was available. The events suggest that two relays passed it to dead workers until it was fenced; the seeds moved before the fix could be tried on this one|`refresh.GetSubmitStatus` retries it|
|200000100|The final checks began while a client's destroy was in progress. This was a flaw of the simulation|It waits for every operation, and requires each to return|

A node still holds the poll of a dead worker for up to 10 s, and a command that it relays in that time loses 1.2 s.

**Mutations became harder to catch.** "Catch up without accepted proposals" survived 1,500 seeds, and "count the lost group as a donor" a search of 9 minutes. Both had been caught late, at seeds 796 and 666. The first also ended some seeds in a panic, since catch-up had come to call the mutated function twice. A rare variant of an existing fault did not help. Two directed faults did: three rounds of disk losses while a commit is held (seed 128), and an heir that reaches only a stale donor (seed 2000024). The seeded bug "resume repair before confirmation" was hidden once repair on demand was gone, because a scan waits for every member; it now installs the view on all of them. All 27 mutations are caught. The slowest are the reconfirmation (seed 592) and the donors with the old map (1000407).

## What did not work

- Independent random faults with a linearizability check missed the catch-up and recovery mutations.
  They were caught after three changes: a direct check that the serving voters below a chosen ballot
  form no quorum, delaying one message type of a ballot, and correlated disk losses.
- The reconfirmation mutation survived until the oracle let a minority notice its isolation late.
- Accepting any violation as a catch credited three mutations with an unrelated open bug. Each
  mutation now names its checker.
- Two early reports were wrong. The checker ignored commit notices without a state, and the oracle
  could leave a group split after a late promise.
- With the real membership machine, confirmations are private. The checker sees only that every member
  durably promised the epoch and that all hold the same key fingerprint.

## New seeds after the commit before the acknowledgement

After [that change](commit-before-acknowledgement.md) only `4100000:4105000` had run, which all lose a group. Its two failures were [a fence that missed its witnesses](bugs/obsolete-item-outlasts-the-faults.md) and [a wrong check](bugs/operation-outlasts-the-faults.md).

Each of the 21 families then ran new seeds. A family's first seed is the sum of one number from each list:

- 0; 100,000,000 (soft deletes); 200,000,000 (soft deletes and liars).
- 0; 500,000 (pauses, no worker); 900,000 (rollbacks); 1,000,000 (moves); 1,500,000 (moves, pauses); 2,000,000 (a lost group); 2,500,000 (a lost group, pauses).

|Code|Offsets in each family|Seeds|Failures|
|-|-|-|-|
|e9d7b60, only the families 200,000,000 and 200,900,000|`70000:70400`|800|0|
|The fix of the fence (`Wait for the witnesses of a fence beyond the worker's clock`)|`71000:71400`|8,400|0|
|baa3637|`72000:72450`|9,450|0|
|4c2f288|`88000:88240`|5,040|0|
|da78571|`93000:93240`|5,040|[1](bugs/delegate-retries-below-newer-ballots.md)|

With about 1,000 seeds of each family, a failure as rare as those two, 1 in 5,000, that needs one particular family would probably have been missed.

## The final run

At a1ef2429, which has the fixes of [the lost refresh](bugs/lost-refresh-replaces-retained-version.md) and [the omitted put](bugs/read-put-is-omitted-after-three-losses.md), 5,200 new seeds ran in 50 families. A family's first seed is the sum of 58,000 and one number from each list:

- 0, 100,000,000 and 200,000,000, with 80 seeds each; 300,000,000 (retained versions) and 400,000,000 (with liars too), with 140 each.
- The seven scenarios above; 600,000 (region faults under the goal `region`); 700,000 (under the goal `site`); 1,900,000 (under the goal `region`, with moves).

They had 29,538 scheduled faults, 76,252 lost disks, 6,810 outages of a region or two sites, 3,593 refreshes of a replaced version and 131,583 successful operations.

**No seed violated a safety checker, and one failed.** In seed 401958078 a refresh right after a put was refused: "group 2 has 6 of the 7 items". An overlay build showed a spare with 3 of the 6 witnesses that it needs. That is [the open bug of seed 640021](region-failover.md#further-seeds), and the seed fails alike at 55ce7038.

The random faults destroy the stripes of at most two groups, so no seed reaches either fixed bug. They show only that the fixes break nothing else. `TestLostRefreshKeepsItsVersionUntilADestroy` directs the first, and tests on the records cover the second. The run also precedes a change of the workers' polling (263400be).

The search for the mutation "recover from any partner" took 360 seeds. `catchup.TestGroupOfAPairWaitsForItsPartner` now catches it in 2 s, including its compilation.

The same 50 families then ran 5,200 further seeds, from the offset 59,000, on the release's code (ba0b2dce). None violated a safety checker. Seed 100659013 failed with the same refused refresh.
