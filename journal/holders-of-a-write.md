# Which groups hold the latest write

## Problem

Reads, group recoveries, `rebalance`, `node replace` and `status` each had a rule for it. Four scripts showed three of those rules wrong during a failover, and lost acknowledged writes.

## Decision

`suspension.Holders.CountFewest` is the one rule: a write misses one primary group, or two that are both suspended. A read, and the loss of the other groups, need a count of 1. The milder prompt of a forced recovery needs 2.

`suspension.Census` feeds it from one poll of all nodes, through the same `Evidence` as a read. A recovery confirms the state by its own rule, because its donors may have restored their disks.

## Options

|Option|Result|
|-|-|
|Judge by the highest state that any two members report|Passes the scripts. It fails if the operator reaches only the suspended sites, because nobody there reports the suspension|
|Require 2 unsuspended groups with a confirmed state|Safe, but it asks for consent while the pair's other group is current. A false prompt teaches operators to pass the flag|
|The rule of a read, with 6 members for each group|Chosen. One rule, and the prompt appears exactly when the survivors cannot prove the latest write|

During a move the prompt tests both sets of primary groups. The target first counted in the new set before it had inherited, which [was wrong](bugs/lost-site-prompt-misses-two-cases.md). The new set also matters when the target is lost: the next move then forgets the source.

## Checks

`TestClaimsAndPromptsMatchTheQuorumsOfTheRegister` enumerates 3 placements, every move within the region limit before and after the inheritance, 11 suspension phases, and the 42 sets of up to 3 lost sites. It compares `status` and the prompt with the register's quorum predicates, and the prompt also with the quorums that can hold a write. It runs no nodes. `model/lost_region.pml` verifies a pair of two survivors (1,385,088 states), and one of a lost group and a survivor (1,361,632).

A wrong guess: an old test said that one region alone answers no read. The register answers if that region is the active pair, which was 9% of the key ranges there.
