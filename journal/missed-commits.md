# Erasure without a commit notice

**Problem.** A handoff group learned the end of a write from one notice without a reply. `recover` read [120 of 120 destroyed secrets](bugs/cut-off-handoff-region-keeps-destroyed-secrets.md) from running nodes. Primary groups already compare digests of their records, but a handoff group has few of a range's records, so those digests always differ.

**Rule.** Each holder compares what it holds with the voters. It adopts a state with a higher ballot that two members of one primary group have committed. That is the evidence of a catch-up, and it equals a late notice, so the check has no erasure path of its own. [The manual](../docs/reference/repair.md#missed-commits) has the periods, and `model/erasure.pml` checks the rule.

## Options

The figures are computed for 4 hours without one of 12 sites, at 4,000 writes a second: about 350,000 handed-off stripes in each group. Nothing was measured at that size.

|Option|Result|
|-|-|
|Confirm the notice, and repeat it|The proposer may die, and a rolled-back disk forgets it|
|An empty ballot for each handed-off key|35,000 ballots a second for each group at a period of 10 s. It also needs a worker and a write quorum|
|Ask the voters for each key|As many record reads on each asked voter|
|Synchronize the whole range|40,000 records for each range, with paths that the group has no need to see|
|**A digest of the stripes that are handed off to the group**|One SHA-256 for each change of a handed-off stripe, and 520 bytes for each range and handoff group. Up to 165 small requests in 10 s, and no read while they are equal. A missed commit costs the keys of one bucket, at most 611|

The digest covers no ballot. Otherwise each fence or change of the settings would make it differ.

**Three members of each group, not a read quorum of 7.** The evidence is a witnessed commit, which needs no freshness: an older state is ignored. A commit that those 12 lack reaches them by their own synchronization. A quorum of 7 would fail in the outage in which the check matters most.

**A primary group that returns differs in every bucket** until it has caught up. Querying at once would read all 350,000 records at the worst time. A bucket that two groups confirm therefore waits 80 s. It cannot wait for ever: under the goal `region` the two may be the stale pair.

Former ranges and departures used only empty ballots. They now ask the voters first, so they too work without a worker.

## Runs

The family of seeds from 300,000 in each hundred million cuts off one of 5 sites and drops 90% or all of the commit notices. It requires that no other disk keeps an ended write while both faults last. It skips that check in about 55% of its seeds, in which a second group has restarted and waits for the absent one, so that no ballot decides an abandoned write.

**Wrong guess: two seeds were a livelock of fast timers.** 301124 and 301158 chose nothing for 3 minutes, also with one worker, and at the normal clock rate. The simulation stored certificates under another ID than its signatures named, so no promise carried one. Proposals that single voters had accepted stayed unproved, and with a site down the rest were no quorum. Production has the same stall, by reading, only if the key that signed those proposals is no longer valid.

**A late return.** In 5 of 450 seeds before that correction, each member of a handoff group had learned another ballot from the reply to its own fence, and the owner none. No two were witnesses, so the stripe did not return within 3 minutes. With certificates, the 300 seeds that had 3 of them pass. The reply to a fence carries no certificate, so seed 100301084 still failed, until [a later fix](bugs/unlearned-handoff-returns-late.md).

**Wrong guess: each scripted eviction or refresh shows the bug.** If the successor is handed off to the same group, its undecided items already make that group ask. Only an eviction by a put without that handoff fails without the check.
