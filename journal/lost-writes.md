# Unfinished writes that lose their items

**Problem.** Four known bugs had one cause: a commit both ordered a write and ended its predecessor. A ballot that had to adopt a write without 8 shares could neither omit it, because a read may have returned it, nor commit it. It aborted, and so did every later delete, expiry, move and fence. Five earlier fixes each moved the boundary between omitting and committing ([1](bugs/recovery-spreads-proposal-without-items.md), [2](bugs/displaced-put-without-items-blocks-path.md), [3](bugs/put-without-items-replaces-acknowledged-version.md), [4](bugs/lost-refresh-replaces-retained-version.md), [5](bugs/read-put-is-omitted-after-three-losses.md)).

**Rule.** A ballot commits what it adopts. It ends a predecessor only if two members of a group have the commit, or if the holders show 8 shares without the report of any one member of each group. [The manual](../docs/reference/register.md#lost-writes) has the cases, and `model/lost_write.pml` checks them.

## Where the predecessor comes from

|Option|Result|
|-|-|
|Take it from the committed state in the promises|No bytes in the record. But the unfinished state may also hold a delete or destroy of that version, which a limit of 1 hides, so the ballot would revive it. Kept only for proposals of format 8 and below, which name nothing|
|Retain it in each put, and end it by a second ballot|Exact, but doubles the ballots of each refresh, and of each put under a limit of 1|
|**Name it in the proposal, and let the commit end it as before**|Exact, because every command applies to it too. No further ballot. It stays in the record until the next one|

**Wrong guess: a ballot that has verified the write can drop the predecessor.** That ballot may be accepted by one group only, be copied, and lose the items afterwards. Only a witnessed commit drops it (`DROP_VERIFIED_PREDECESSOR`).

## A refresh

|Option|Result|
|-|-|
|Keep both writes of the version until one is verified|Never waits. But repair, rebuild, moves and the dealer all key on the version. Rejected on paper|
|Revert whenever the refresh is not verified|Loses data: a delayed commit erases the source in each group that has the refresh (`COUNT_ERASABLE_SOURCE`)|
|**Revert if the refresh has fewer than 8 shares, or if the source has 8 outside the stripes and slots of the refresh**|One write for each version, so no other package changes. The ballot waits if both writes are in doubt, which needs an absent or lying holder and damage to the source too|

A refresh of an unfinished refresh is fenced, because it would need a stack of sources. The same ballot commits the first one, so the dealer's retry succeeds.

An acknowledged `keys writer rewrite` has witnesses, so it is never reverted to a removed key. For that, each promise now carries the committed value and history. They replace the commit query.

## A put

A pinned predecessor is an ordinary retained version, so reads by number, deletes, repair and moves needed no change. A lost version has no secret, so every maintenance loop skips it.

**Wrong guess: treat a pinned version as the latest in local repair.** `Stripe.IsReplaced` also identifies a stripe in the repair queue, so the pinned one was never repaired. Seeds 800008 and 800017 of the new family showed it at once. Local repair now gives it the priority of a retained version; `rebuild` and `rebalance` treat it as the latest.

**Wrong guess: the expiry of the pinned version is early enough to check an unverified put again.** That is 7 days. With one site down at the first ballot, the path would have timed out its reads, and failed `status`, for that long. The state now has `CheckedAt`, and voters ask for a ballot every 20 s.

**Wrong guess: a version that was pinned can simply stay retained once the put is verified.** Under a limit of 1, an ordinary outage then kept an overwritten secret for 7 days. Seed 607159 showed it. The state now remembers which versions only the pin retains, and the verification evicts them again.

**A plain read still refuses.** A put that two sites accepted has the records of one that was read. So has a put of one site that two others copied, if those rolled back together (`OMIT_COPIES`). A recovery could tell the second case apart by marking a copy only while all three other groups are current. That needs a sound "current" for each record and key range, through moves and suspensions, in code whose marks were refuted twice. It was not built. Nor does a worker put the predecessor again: no client would have written that version.

The marks thus had no user left, and are deleted with about 250 lines. The seven tests that 7fe9ae12 weakened therefore cannot require the plain read again. The cases of five now require, for a put too, the commit, the refusal by name and the readable predecessor. The other two tested the marks.

## What remains (by reading)

- A writer or learner that has its write quorum and its evidence can commit after three sites have lost the items, if no ballot came between. That write is lost like [any committed one](lost-commits.md). Seed 400800035 showed it with a fast clock, so the family runs at the normal rate.
- A ballot can miss a commit that only one group has, and name the predecessor again. That group then cancels its erasure. If it has already erased, it has also forgotten which slots its spares had, so repair may give a spare a second slot of that write.
- A liar can keep a put with 7 shares unverified. Reads of it then time out, and `status` counts its stripes as lost, until the next put.
- If a put replaces an unverified one while holders are down, that one stays as a retained version without the mark.
- A state names at most 10 predecessors: the oldest, and the newest.

## Cost

|Record of a settled path|Added bytes|
|-|-|
|A first version|5|
|After a put under a limit of 3|2|
|After a refresh|48|
|After a put under a limit of 1|78|

A ballot that adopts an unfinished put checks its items also if it applies a put on top, in parallel with the checks of its commands. A check waits for 5 reports in two stripes, not 4. An uncontended put sends no further message.

## Runs

The new family of seeds, from 800,000 in each hundred million, destroys three stripes of an unfinished put or refresh before its random faults. At 4d7b6474 and its predecessor, these new seeds passed:

|Seeds|Offsets|Count|
|-|-|-|
|That family, in each of the 5 hundred millions|`801000:801200`|1,000, with 519 lost puts and 481 lost refreshes|
|The 50 [earlier families](simulation.md#the-final-run)|`61000:61080`|4,000|

After the fix for seed 607159, 400 further seeds of the new family passed.

In the second row, ballots also pinned a predecessor in 5 families, where no write had lost three stripes. One such seed on another branch tripped the checker's limit of retained versions with an erased entry, so that check now allows an ended pin.

On processes, the scripts of the lost refresh and of the lost put over a deleted secret each passed their one run. The simulation has no rebuild or listing; `integration.TestLostPutsBlockNoOperation` covers those.
