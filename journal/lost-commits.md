# Committed writes that lose their items

**Problem.** [A ballot keeps the predecessor of an unfinished write](lost-writes.md), but two witnesses of a commit finished it. One group can have that commit before any acknowledgement. If the other three then return to snapshots, the acknowledged version has 12 shares and no name ([the bug](bugs/partly-committed-put-ends-predecessor.md)). The records are those of an acknowledged write, so no rule can tell the two apart. The fix must suit both.

**Rule.** A commit ends the retention of the replaced write, as before. Only a **proof** removes its name: 8 verified shares of the successor, and witnesses of its commit in 3 groups. While the name stays, a ballot restores the replaced write if the successor certainly has fewer than 8 shares. [The manual](../docs/reference/register.md#lost-commits) has the cases, and `model/lost_write.pml` checks them.

The items needed no change: a node without the successor already kept the replaced item.

## Where the evidence comes from

|Option|Result|
|-|-|
|Ask the holders in each ballot that finds a name|A fourth round trip and 40 calls for each put. Rejected on paper|
|Keep the predecessor retained, and end it by a second ballot|Twice the ballots and record writes, and no erasure without a worker. Rejected on paper|
|A notice after the acknowledgement|40 messages and 40 record writes for each put, and the writer may die before it. Rejected on paper|
|Let the next put drop the names without evidence|Free. But two concurrent puts, of which one group has committed the first, lose the acknowledged version|
|**Each promise reports the voter's items of the unproven writes**|One byte, no message and no record write. The name was already in the record until the next ballot|

The homes among the voters report from their index, without a disk read. That suffices, because a proof erases nothing. If their reports are too few, a put keeps the names, up to 10, and any other ballot asks the holders.

## What a ballot does with a lost commit

|Option|Result|
|-|-|
|Mark the put as lost, like an unfinished one|Reads would refuse at once, and `status` would pass. But it erases the last shares of a write that may be acknowledged, and hides that loss (`MARK_FINISHED`)|
|Restore the predecessor whenever the put is not verified|Two rolled-back groups and an outage of a third would bring back an evicted version, within the rollback bound (`RESTORE_UNVERIFIED`)|
|**Restore only if the put certainly has fewer than 8 shares, and leave it unmarked**|Chosen|

A refresh follows the same rule. Reverting one that is merely unverified could return an acknowledged `keys writer rewrite` to a removed key.

**Wrong guess: items and one group's commit are a proof.** That ballot may itself reach one group only, before the three others roll back (`ONE_COMMIT_IS_PROVEN`).

**Wrong guess: the source of a lost refresh must be verified.** Nothing repairs it while it is only a name. In 8 of the first 600 seeds, further faults left it 8 shares that needed every report, so the refresh was never reverted, and its holders asked for ballots without end. The refresh is certainly lost by then, so 8 reported shares now suffice.

**Wrong guess: each ballot may renew the time of the check.** A node whose clock was over an hour ahead then found each new time due, which ended its backoff (3 of 600 seeds). The time now moves only when the voters' clocks have reached it.

**Wrong guess: a retained predecessor may expire while its name stays.** With a holder down, the ballot of the expiry then removed it, and the next one restored it. That showed only in seeds with a retention of seconds. An expiry now waits for the proof.

## What remains

- Between the rollback and the restoring ballot, a read by number reports the evicted version as not retained. That ballot needs a worker, or a client that may write.
- A plain read of such a put times out instead of refusing at once, and `status` and `rebuild` count a lost secret until the next put. For an acknowledged put that is the truth.
- Each silent holder counts as a share. With 4 shares left, 4 dead members delay the restoration until they are replaced.
- A proven write has no fallback, even if its writer died before the acknowledgement. It is then as safe as an acknowledged one.
- A group that held a handed-off stripe of the predecessor erases it on the commit, without a confirmation.
- The group that had the commit has forgotten which slots of the predecessor its spares had, [as after a missed commit](lost-writes.md#what-remains-by-reading).

## Cost

|Where|Cost|
|-|-|
|Messages, round trips and record writes of a put|None added (`TestPutDoesNotWaitForTheHoldersOfAFinishedWrite`)|
|Any other ballot|None if the promises show 8 shares (`TestPromisesProveAWriteWithoutAnItemCheck`), and otherwise one round trip|
|A promise|1 byte, and one index lookup for each unproven write, normally one|
|The proposer|0.8 to 0.9 µs and one allocation for each ballot, in three runs on a shared machine|
|A settled record|Unchanged. While proofs fail, up to 78 bytes for each further name|
|A site that returns to a snapshot|About one empty ballot for each path whose refresh, or whose put under a limit of 1, it has lost|
|A lost commit with a pinned predecessor|One ballot an hour|

## Runs

The script of the bug interrupts 120 puts on real processes. Before the fix, 69 paths returned neither version, in one run. After it, none did in three runs. The groups now detect this rollback, so the last two needed `node force-recovery`. Two further runs failed in their set-up, because `dev up` timed out before any consent.

The model verifies with 1.7 and 3.8 million states. An earlier draft also verified a put with empty disks, in 12 million, which is too slow to keep.

The new seeds start at 880,000 in each hundred million. The machine was saturated, so the final rules ran only 640 new seeds, not 5,000. All passed:

|Seeds|Family|
|-|-|
|`400883000:400883300`|Lost commits, with retained versions and liars|
|`300803000:300803100`|Lost unfinished writes, with retained versions|
|60 each from 300,065,000, 300,565,000, 300,965,000 and 301,065,000|Retained versions: plain, without a worker, with rollbacks, with moves|

Lost commits under a limit of 1 last ran in numbers before the rule for expiries: `200881000:200881300` passed.
