# Abstention in a catch-up

## Problem

A catch-up kept an unwitnessed proposal of a revoked key if it could not refute it. The node thereby became the liar's second witness; see [the bug](bugs/k29-invalid-key-through-a-liar.md).

## Options

|Option|Assessment|
|-|-|
|Drop the proposal|`DROP_UNCONFIRMED` in `model/abstention.pml` loses a write, if only one holder answers|
|Store only a flag or a ballot|A later catch-up must inherit it (`ABSTENTION_IS_NOT_DONATED`), and could not verify it. Any liar could then make nodes abstain, without a key|
|Mark `Accepted` as doubtful|Every reader of that field would need the exception|
|**Store the signed proposal in a field of its own**|Built. Nothing that reads `Accepted` sees it, and a later catch-up judges it anew by its signature and the voters|

## Ending it

The first plan was that an abstainer casts no vote. Then 4 abstainers in each of two groups block the ballot whose commit would end their abstention, for good (`ABSTAINER_NEVER_PROMISES`). An abstainer therefore promises without reporting a proposal, and such promises count once 4 others in each of 2 groups have reported theirs. Those meet every write quorum in an honest member. A proposal that only an accept quorum has can then be lost, as it can by a withheld vote; no client has seen it.

One donor could still have made all voters abstain in a restart of the whole cluster with 3 dead members in two groups. A pull from another group therefore drops a proposal that cannot have a write quorum. A ballot over 7 days ahead is dropped too, because no worker would exceed it.

## What remains

If 7 members in each of 3 groups abstain before any ballot runs, the path is blocked, and no command ends that. It takes a holder of such a proposal in each of the 3 groups, and their restart while two groups lack members.

A catch-up first refuted each proposal by itself, which [could forget a replaced vote](bugs/catch-up-forgets-a-replaced-vote.md).

## Cost

None for reads and writes: one more bit in a record, a vote and a read reply.
