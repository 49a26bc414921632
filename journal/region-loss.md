# A region lost for good

## Problem

`rebalance --lost-site` refused a key range with two lost groups, so the loss of one of 3 regions needed 200 new machines. Three things stood in the way, found by reading:

1. A target inherits votes from a promise quorum of the previous primary groups, which takes 3 of them.
2. A key range has one move at a time, and `rebalance` waited for the second removed group to serve.
3. Half of the secrets have exactly 8 shares, and a rebuild from those had no check (`--allow-unverified`).

## Votes

|Option|Result|
|-|-|
|Move both stripes in one map|A new map format, and every user of `Move` changes. Writes need one of the two targets anyway|
|Keep the pair as the quorum until both targets have merged|No pause under the goal `region`, but it needs a suspension, which the default goal lacks, and a second read rule|
|**Two single moves; the first inherits from the two survivors**|One rule in `IsDonorQuorum`. No format or message changes|

The survivors intersect every quorum of 3 groups, and no client sees a proposal that has only an accept quorum. Failover rests on the same argument. `model/lost_region.pml` verifies it in 346,464 states, and its 5 seeded bugs fail. It also shows the limit: two lost groups that run again answer a reader with the old map. New hardware for both had the same limit.

The cost under the goal `region` is a pause of writes while the first target inherits, because the key range then has one suspended group and so no pair. Those moves start in batches, so that a key range waits for its own batch only. The pause is not measured at scale.

## Verification from 8 shares

|Option|Result|
|-|-|
|A hash of each stripe's digests in all 28 items|A new item format, and nothing for existing secrets|
|A verifying read|The operator's machine would combine every affected secret, and a failure names no stripe before the wrong one is stored|
|**Compare sums over repair pieces**|No format change, no plaintext, and nothing wrong is stored|

"Exactly 8 shares leave no redundancy" was a wrong guess of the earlier design: the two stripes have 14 items of rank 8. Three bases leave out each item once, for example slots {0,1,2,3}, {4,5,6,0} and {1,2,3,4} of both stripes. Two cannot, because two disjoint bases of a stripe need 8 items. The traffic is that of a lost site, 168 times the item size for a stripe.

`selectSums` is one greedy rule, which also yields the former 3, 4, 5 and 9 sums for 12 to 9 shares. Two liars in different sites that coordinate stay undetected, as with 12 shares. All 9 combinations of the bases would detect one in each site, at three times the traffic; that was not built.

The first version selected the sums at each use, which took 60% of the CPU time of `BenchmarkRebuildStripes`: 8.9 ms for a stripe of a lost site, on 3 shared cores. Selecting them once for each task takes 4%, and gives 3.4 ms, or 2.9 ms for a stripe of a lost region. The fuzzer then found that a failed decoding reached the selection with an invalid stripe index.

## Order of the rebuilds

The first plan was to move both stripes and rebuild once. It stalls on a secret whose second move needs a refresh, because the first stripe is then in a live group without items. So the first stripes are rebuilt between the moves. That also takes every secret from 8 to 12 shares before any goes to 16. A key range keeps 3 voting groups for that time.

For the same reason, a secret with two lost stripes is refreshed before either moves, if one of them needs it.

## A stale read

A put that the lost groups had committed, and one survivor had only accepted, is a copy in both targets. If it also had fewer than 8 items left, a ballot omitted it, although a client may have read it. That was [a stale read](bugs/read-put-is-omitted-after-three-losses.md), and is now a refusal.

## Independent test

The tester was a model. These ran once each, with 30 secrets in 6 sites under the goal `site`. Each ended whole, and read every secret after the loss of two further sites:

- Two dead nodes in surviving groups. The run stalled with `home_unavailable` until they were replaced, so the runbook now says to replace them first. `status` meanwhile gave 4 shares as its lower bound, although every secret was readable.
- The second site died during the moves from the first, some of which had it as their target.
- Both died and were declared in separate commands, and a surviving site lost power during the moves.

## Measured

12 sites of the reference topology with 400 secrets, the goal `region`, and 120 nodes on 3 overloaded cores: the first version moved 1,366 key range stripes and rebuilt 532 stripes in 102 and 114 s, and the final one in 94 s. All secrets were then readable and writable. There is no figure for an idle machine or a large cluster.
