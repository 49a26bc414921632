# Fault tests on whole clusters

## Problem

The model and the simulation check the protocols. They do not run the wiring: the scheduler,
the status report, the transport, the store, and the binary. `internal/integration` does.

## The harness

| Option | Result |
|-|-|
| Processes from `devcluster` for every test | Cannot lose unsynced writes, fail an fsync or alter a reply. Used for the two tests of the binary only. |
| `repair.Agent` with injected calls | Leaves out the real epochs and keys, which are what a heal changes. |
| **Real nodes in the test process (chosen)** | Loopback sockets, `storetest` disks, and a TLS proxy before each node of one site that can hold, replay and alter replies. |

The tests read durable copies of the disks, and do not trust the nodes' counters for
"28 items", "erased" or "on its home". Histories go through Porcupine.

Each test has its own cluster, because most of them destroy it. In a CPU profile of 14
clusters, TLS handshakes were 34% and reading the disks 8%; nothing else stood out.

## Bugs found

**The repair budget did not bound the first burst** (`TestRepairBudgetHoldsAtSources`). A step
is charged after its bytes have moved, and took up to 128 keys of any size on each of 9 owners.
With a budget of 1 MiB/s and 16 KiB secrets, the helpers sent 6.8 MB, the whole repair, in
1.03 s. A step now takes as many keys as fit 250 ms of its owner's budget, at a decaying peak of
the bytes per key. The first step assumes the largest item. Fixed in 29404ea.

**A wiped handoff site was reported as healthy** (`TestStripesLostWithTheirHandoffSiteAreReported`).
Catch-up restores a record only to its primary groups, and a primary group does not track a
stripe that it does not hold. So nobody counted the 19 lost stripes, and `status` exited with 0.
A group that loses its disks always raises its recovery generation. On seeing that, one primary
group runs an empty ballot for each key handed off to it. Rejected:

- *The primary repeats a commit notice until the stripe is back.* One message between sites per
  key every 4 s, for the whole outage.
- *One commit notice from the primary's own record.* That record can be old, and nothing would
  ever correct the handoff group's copy. A ballot carries the current state.

## Seeded bugs

Each was applied with `go test -overlay`, so none is in the source tree.

| Seeded bug | Caught by |
|-|-|
| Vote before the fsync | `TestAcknowledgementNeeds28DurableItems`, `TestFailedFsyncStopsTheNode`, `TestWholeClusterPowerLoss` |
| No epoch check at the commit point | `TestHealInMidRepairRejectsOldEpochMessages` |
| Helpers' confirmations ignored | `TestHealInMidRepairRejectsOldEpochMessages` |
| No catch-up | `TestOldDisksAnswerNothingBeforeCatchUp` |
| No digest check | `TestLateRepairReplyIsNeverStored` |
| Several shares of a write accepted from one node | `TestReadToleratesWrongShares` |
| Any certificate may read | `TestOnlyAClientCertificateReadsShares` |
| Read quorum of 7 share positions | `TestMinorityNeverReturnsStaleRead`, after a change |
| A rebuilt obsolete item is not retired | `TestRewriteOrDeleteDuringRepair`, after a change |

The last two passed at first. A minority with 7 shares cannot return a stale secret whatever its
quorum is, so the stale state is now a tombstone. And a repair that commits within 2 s of the
rewrite is erased with the old version, so the test now holds it until that erasure is over.

## Tests that were wrong

- `TestReadRefusesWithSevenShares` killed 3 spares to hold repair back, and expected the read to
  succeed after their restart. With 6 caught-up donors, and two other groups at 6 members, they
  must not catch up. It now partitions them.
- The handoff test first expected exactly 19 undecodable stripes, and saw 152. It now expects at
  least 19; see below.

## Open

- The backlog counters are upper bounds. Every member that has a key in its queue counts it, and
  the 7 homes of a lost stripe queue it as well as its owner.
- By reading, not by test: a client that stalls for 700 ms finds all its stores overdue and sends
  slots to all 3 spares. They can take no other slot of that write, so a later rack loss waits for
  the replacement node. `createSecrets` rewrites such secrets before a fault.
- Six clusters on one core, on a machine with a load average of 200, did not become healthy
  within 2 minutes. The package runs at most 2 clusters on up to 5 cores.
- Six clusters in one process on 4 starved cores ran out of the 20,000 file descriptors, and 4 tests
  failed. In one of them, writes kept going to spares and no node logged that error. The limit is
  now 3 clusters. A fresh cluster holds about 1,800 descriptors, and returns them when it stops.
- The whole package passed as `nobody` on 2 shared cores with 8 min 50 s of CPU time, in 10 min 29 s
  at a load average of up to 226, with up to 5.3 GB resident. An earlier, smaller version took
  4 min 48 s on a less loaded machine.
- Under the race detector, 3 clusters on 6 shared cores took over 200 s for single tests, and one
  timed out. Race builds now run one cluster at a time with longer timeouts.

## Found on 2 cores after the message log was merged

- **A scrub did not verify record headers** (`TestScrubRepairsBitRot`). A read needs only the value,
  so a record with a damaged header passed and then vanished at the next scan of its segment.
- **A store that arrived after its commit left a copy on a spare** until the 30-minute scan
  (`TestClientCrashAtEachStepOfAWrite`). The spare now inspects the stripe itself. The cause was
  inferred from the failure and the simulation's earlier finding, not reproduced.

Neither test was changed. Of the open points above, an undecodable stripe is now counted once, by
its owner, and a stalled client no longer spends spares.

**A withdrawal overtook its prepare** (`TestTwoSitesDown`, once, on a loaded machine). A store to a
dead node fails synchronously, so the writer gave up and withdrew in a nested step while the rest of
its stores were still unsent. Their promises stayed, and the path refused reads until a third site
returned. Notices now wait for the calls before them. The cause was found by reading; the simulation
could not show it, because it has its own environment.

**`TestConcurrentUseDuringCompaction` ran for 7 minutes once**, beside 20 test clusters on one disk.
It writes until compaction has copied a record. The stack showed the compactor at work and the
directory held 13 MB, so the inferred cause is that it only ever removed fully dead segments. The
writers now slow down after their 2,000 steps; the assertions are the same.

*Independent check, by a helper that did not write the change: the test is as strict as before.* The
first 2,000 steps, the assertions and the exit condition are unchanged, and the sleep applies only
while compaction has copied nothing. That was reached in 8 of 500 runs, with the directory in memory
on a shared machine; in the rest every worker saw a copy by its last step. The slow disk of the
original failure was not reproduced. Seeded with `go test -overlay`:

| Seeded bug | Failed runs without the sleep | With it |
|-|-|-|
| None | 0 of 500 | 0 of 500 |
| Compaction copies superseded records | 100 of 100 | 100 of 100 |
| Compaction drops the records that it should copy | The first run, by a panic | The same |
| No second check of a record before its copy is appended | 6 of 500 | 6 of 500 |
| `Get` does not retry after compaction closed the file | 0 of 500 | 2 of 500 |

Both versions are thus weak on the two narrow races. `interleaving_test.go` now forces each from
inside a file read, and fails on its seeded bug.

## Independent check of the simulation's refresh checks

By a model helper that wrote neither change. Both changes were needed, and both left a gap, now closed.

**Waiting for delayed dealers** (seed 3994 at the time) is right. A refresh from the fault period may
supersede the final one, and the final refresh must still return "refreshed" at its first attempt.
But the wait timed out silently after a minute, so a dealer that never returned was no violation.
It is one now.

**Comparing payload write IDs** is right, because a version keeps its payload but not its write ID.
Alone it would accept two refreshes of one write both being chosen, and a return to an erased
write. The lineage check that came with it covered both, but only for a commit notice above all
earlier ones, whereas the old check covered every notice. Now all announced writes of a version
must descend from each other in ballot order, in whatever order the notices come.
`TestCheckVersionFindsForksInEitherAnnouncementOrder` shows that it fails on each fork.

With both, seeds 0 to 199 and 3,700 to 4,099 pass, and the mutations "refresh a superseded write" and
"commit a refresh without all items" are caught at seeds 11 and 2. The simulation has changed since
seed 3994 failed, so that run was not reproduced.

## The duration of the suite

The binary is linked once. Clusters of processes no longer count against the limit of 3 clusters in the
test process, which its file descriptors set, and run beside them with about 2 CPUs each. No cluster is
shared between tests: most tests destroy theirs or count its messages. Single runs, with a load average
of 40 to 300 from other work, so they do not measure the gain:

|Run|`internal/integration`|Total|
|-|-|-|
|Before, 16 cores, without Vault and Prometheus|499 s||
|After, `.ci/run` on 14 cores|384 s|1,104 s|
|After, `go test ./...` on 2 cores, without root or build cache|964 s|1,245 s|

In `.ci/run`, the race step took 475 s, of which `sim` alone ran 441 s. The two simulations are
single-threaded and now skip that step; the total was not measured again.

## Independent check of the tests that map changes altered

By a helper that did not write them, from `git diff 832ed92`.

|Test|Verdict|
|-|-|
|Simulation, erasure|As strict. Without a move the primary group is always named, so the old condition is a special case, and it now covers homes in handoff groups too|
|Simulation, quorums|As strict. With one map nothing changed. With more, it checks every range version that a client may have, and leaves out only nodes whose replies production code discards. It trusts `Role`, which three mutations test|
|Simulation, convergence|Stricter: a stripe must be in the map's primary group, and only a named group may keep an item. The last availability check gives its client the latest map, so it does not show that a stale client recovers; `TestAddSiteAndDrainAnotherUnderLoad` does|
|Forgery tests|As strict. The forger first announces a handoff, without which its stores would be refused early and the read would have nothing to reject. The assertions are unchanged|
|`TestNodeCertificateIsLimitedToItsDuties`|Keeps all 4 refusals, with the announced write ID so that each fails for its own reason, and adds one|
|`TestOnlyPrimaryAndHandoffGroupsPropose`|Unchanged, but **no longer sufficient**: it uses map version 0, and the rule was off from version 1. The rule is restored for values, with `TestOtherGroupCannotChangeAValueAfterAMapChange`|
|`TestEndHandoffMovesOnlyItsWrite`|One expectation went from obsolete to undecided, which is the safe side of an intended change. The command's new condition on the primary group had no assertion; it has one now|

## The campaign with a lost group

`dev campaign --changes grow,lose --rate 100 --keys 300 --refresh-rate 3 --interval 10s --seed 3`, on 5 sites and 16 shared cores at a load average of 150 to 376:

|Duration|Losses|Linearizable and read at the end|Answered with quorums|
|-|-|-|-|
|4 min|2|300 of 300, and the audit proved every claim|**98.25%, below the limit of 99%**|
|65 s|1|300 of 300|99.64%|

Of the first run's 421 failures, 412 came in its first 54 s, while builds and other tests ran, and 93 before any key range moved. Its first growth took 106 s, against 8 s in the second run, which had the same faults and no failure in that period. That points to CPU starvation, but no run on idle cores confirms it. `lose` is therefore not among the default changes.

## The long campaigns

`--seed 2 --rate 2000 --interval 7s --duration 30m` ran on 12 namespaced sites before refresh and map changes existed. It had 332 faults in 248 rounds, and 3,600,039 operations, of which 6,396 were refused and 26 indeterminate. The cluster ended healthy and every path was read. The audit read 463 million records in 15 s; the worst rank was 1 for a node, and 4 for a group or site.

`--seed 71 --rate 1000 --duration 22m` ran on 1060c96, with growth, drains, rebuilds and refreshes. [Verification](../docs/reference/verification.md#results) has the results of both.
