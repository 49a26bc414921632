# Additions to lying-nodes.md

**Not shipped.** These passages extend [lying-nodes.md](../lying-nodes.md). Their code exists only in commit 66d0846, which squashes the commits named below.

## Strict quorums

The stale read without a partition came from quorums that meet in one member: 7 + 4 = 11 of 10.

|Rule|Cost|Verdict|
|-|-|-|
|Reads ask 5 members of each group|10 calls for 8 in every read|Rejected. Kept for listings, whose keys have different homes|
|Writes need 8 members|No write with 3 dead members|Rejected|
|Writes need 2 of the 4 homes of shares|A group misses it for 4 of 120 sets of 3 late members. Each degraded read needs a fifth call|Not built|
|**Writes need 5 of the 7 homes; reads 4 homes or 5 members**|A group misses it for 35 of 120 sets, but the fourth group replaces it. No call more in an uncontended or degraded read|Chosen|

A read's freshness rests on promises, so a promise counts as knowing the write. A put has them from all
4 groups before its accept, and so waits only if two groups each lack 3 homes, or one does and another
is absent. The check is at the acknowledgement, not before the accept: there it would add a round trip
whenever spares replaced those homes, and a home outside the epoch, which a liar can arrange, refuses
every prepare. It takes the commit notice and answers an accept, so the writer sends both and waits.

Late and dead cannot be told apart, so the wait ends at 1 s, and at once for unreachable members. A
reader's ordinary quorum counts 1 s after its poll of all nodes, instead of about 100 ms. Availability is
unchanged, but a read that has only 4 members with a spare among them now takes over 1 s. A read with
shares from three groups adds a vote in a near one. I measured none of this on real machines.

`TestLiarsAndLateMembersCannotHideAWrite` has 40 simulated clusters, each with 4 denying nodes and members
0.6 to 0.9 s late. 23 fail without the writer's rule, and 8 without the reader's. Its first version
passed with neither, because the simulation falsified only the replies of its other liars.

**What remains** is in the threat model. One part needs no partition: a reader takes 4 accepts in each of
2 groups for a choice, so a liar's vote can show an unacknowledged write to one read and not to the next.
Ending that needs a fifth vote in every read that overlaps a write. Not built.

## Fifth review

A sixth author, also a model, wrote the strict quorums and these fixes. Each test fails without its fix.

|Path|Now|Test|
|-|-|-|
|A listing from a liar and 3 members that await the commit notice|5 members|`TestLiarAndUninformedMembersCannotHideAPath`|
|The digests of a stripe's only survivor|All other slots are rebuilt, each with one sum, and stored only if all match. That costs 6 sums for 3, and needs all homes. Unlike sums without digests, it also detects liars in two sites|`TestSoleSurvivorCannotPlantFalseDigests`|
|Invented epochs. One of them also excluded a member, so that the proof did not await its log|An epoch of one log can only lower a claim. It is dropped once two logs show a later epoch with a lower number. Ignoring it would hide a true epoch whose other logs are lost|`TestEpochsOfOneLog`|
|The offline audit of a replaced node without a log|The replacement's certificate declares the loss, as for a collector. `TestRefreshSelectsExposedSecrets` had been changed to keep that log, which hid this; it is restored|`TestMissingLogOfAReplacedNodeIsAGap`|
|Seed 200000262. Both relays were honest, and held the polls of 5 dead workers, each of which could take one command|A new worker makes the node end the held polls. With that, the seed passes at 68bbd6f; later commits had moved it|`TestPollsOfDeadWorkersTakeNoTaskAfterARestart`|
|Seed 200001044 at 669c360. Both workers' clocks were 30 minutes behind, so expiry ballots repeated without effect|21 voters' clocks suffice. With 11, a site's wrong clock and one liar would erase early|`TestExpiryNeedsTheClocksOfTwoGroups`|

It also read the last lease fix, refresh's renewal, margins, scans and restoration, and a rebuild's outer
loop, and found no violation of the three requirements. The lease fix holds because a member counts a
witness only if its reply has the member's number. Two effects are outside the requirements, end with
the liar, and are now stated: it can hide a secret from a pass of `refresh`, as its only reporter or
by naming a later write, and it can delay repair onto spares by raising lease numbers to their limit.

2,700 seeds of all scenarios then ran at 5d18021. Four failed, all among the 1,300 with liars and no map
change: a delegate's new backoff grew with a ballot that had timed out in a partition, and idled it for
up to 9 s after the heal. `simulation.md` records the same mistake once before. The backoff now ends before
the clients' relay timeout, and with that the four pass on that commit.
The next run failed nearly every seed: 8eeabff had pooled the record that a promise's reply points into.
With that fixed, 2,000 seeds pass at c5dd8fd, 1,500 of them with liars.

## Sixth review

A seventh author, also a model, read the changes from 669c360 to 1fb801e, none of which it wrote: quorums
and confirmation, the reader and proposer, record and wire layouts, both item formats with masks and refresh,
bindings, vacancies, claims, orders, contributions, releases, returns and permits, the start of repair, catch-up
and group recovery, the sole survivor, the delegate and broker, degraded reads, admission, segment format 2,
and the pooled readers, replies, records and bodies. It did not read the audit's epochs, status, the monitor,
metrics, tokens, the gateway's listener, inheritance, the benchmarks, or most changes of `sharing`'s tests.
Of the joins by token, which landed last, it read only the verification of certificates, the collector's service
and the revocation list, once and without a test. It did not read the relays of writes.

**The pass was not clean.** Three paths violated the first requirement. Each test fails without its fix.

|Path|Effect|Now|Test|
|-|-|-|-|
|A donor withholds true commits whose hashes cancel. A digest was the XOR of public 64-bit hashes, so any 65 records have such a subset|An honest replacement lacks those records. No honest donor and no later synchronization sends them until one changes, so each replacement adds an honest member that denies the write. The same in 1dced01|A digest includes the sum of the committed ballot times|`TestLyingDonorCannotHideTheRecordsOfOthers`|
|A donor invents promises whose hashes cancel any difference|The node counts 6 honest donors, and lacks their commits and votes|Each pull salts those hashes, and only its donor learns the salt|The same|
|3 homes in each of two groups reject the confirmation for a higher promise, which is then withdrawn|"Not found" for an acknowledged write with no late message, in 8 of 20 simulated clusters. The confirmation was meant to follow the commit notice, but the coordinator sends calls first. The real transport usually sends both in one packet, so the window there is smaller|The confirmation carries the commit|`TestLiarsAndWithdrawnPromisesCannotHideAWrite`|

The catch-up test shows the missing record, not the stale read that several such nodes permit. Five reviews
missed it because they asked what a liar can *send*: here every record is true, and the lie is their choice.
`one-slot.md` had noted the same weakness for bindings. `model/liar.pml` has neither digests nor withdrawals.

|Digest|Verdict|
|-|-|
|A count beside the XOR|Misses withheld overwrites|
|A wider XOR, or a sum of hashes|The first is still linear, and the second needs hundreds of bytes for each section|
|A secret key for each pair|Committed digests are incremental, so each node would keep one set for each peer|
|**The sum of ballot times**|Each missing or older commit lowers it. Only a commit that the node has and all honest donors lack could offset that, for the 100 ms of its notice. It doubles the digests, to at most 18 MB|

Lesser effects:

|Path|Effect|State|
|-|-|-|
|A writer that could reach no strict quorum waited for no late home. A group with 2 dead homes and a liar counts as not strict, but hides nothing|A stale read that the wait would have prevented. The bound covered it only if a liar counts as unreachable|Fixed: it waits for each group that can still become strict. `TestWriteWithoutAStrictQuorumWaitsForLateHomes`|
|Two fixes of one hour cancelled: workers refused each expiry that was early by their clock, so the rule of 21 clocks never ran|No erasure while all workers' clocks are behind; no liar needed|Fixed: one such ballot every 2 s. `TestDeletionExpiresAlthoughAllWorkerClocksAreBehind`|
|Decoding appended to a list that was not empty|None known: a probe in the tests of 15 packages found no such caller|Fixed. `TestDecodingReplacesAListWithoutOverwritingIt`|
|Any node may ask for return permits|A few liars can stall the returns to a group without one. By reading only|Stated|
|"Unreachable" in the bound of a stale read|It means silent for about 0.2 s, not 1 s; a full disk counts too|Stated|

No second slot, reused mask, escaping buffer or acknowledgement before a sync was found.

**The bounds.** Each is a withheld vote, a stall, or a cost that ends with the liar, which the third requirement
names. Two are wider than its examples suggest: liars in two groups can stop a key's writes until one is stopped,
and a withheld vote for an unacknowledged write needs no partition.

**Changed tests.** The two rebuild counts are as strict: exactly 6 items and all 7 slots, and minimality is waived only
where all slots are now required. The audit's "earlier incarnation deleted" is deliberately weaker, a gap instead of a
violation. That needs a log under a later certificate, which a node cannot make, and a new case keeps the violation
for a missing later log. `FuzzParseSummary` compares records instead of bytes, because a varint has several encodings.
The other changes of existing tests follow sizes and layouts. Admission replaced two tests with its limiter; those were
not compared.

After the fixes, 900 further seeds passed, 580 of them with liars. These fixes have had no reader but their author.

## Seventh review

An eighth author, also a model, read the sixth review's digests and confirmation; all of `join`, the verification of
certificates and its callers, the collector's server, the revocation list and `node sync`; vacancies with the grants and
stores that use them; inheritance; and `status`'s replies, accusations, availability and problems. Of the gateway's
listener, metrics and tokens it read the added lines, and of the monitor about half of them. It did not read the audit's
epochs, the benchmarks, `sharing`'s tests, the join's commands or `install-host`. The relays of writes are not in the product.

**The pass was not clean.** One path violated the first requirement. Each test fails without its fix.

|Path|Effect|Now|Test|
|-|-|-|-|
|A liar asks workers for fences on paths that hash to one bucket, and its floors select the ballot times. About 10,000 such commits wrap the 64-bit sum of times|As a donor it withholds them with one true commit, and both parts of the digest are unchanged. An honest replacement lacks that record, as in the sixth review|The sum has 84 bits. Its overflows take 20 bits of the hash, so no digest grows|`TestLyingDonorCannotHideTheRecordsOfOthers`|

The sixth review's "more than a bucket has" held only for records that clients create. The test scales the times so that 4
records wrap the sum, and shows the missing record. That a liar can create the records follows from reading
`checkMaintenance`; the whole chain was not run. A third word would have raised the digests from 18 MB to 27 MB.

These need no lying node, and are outside the three requirements:

|Path|Effect|State|
|-|-|-|
|A joined certificate includes its signed request, and a node presents it to any peer|A replay without credentials returned the cluster map with its salt, and the node settings. Each made the collector call the group twice and log a join|Fixed: the body also has a signature under the node key. `TestPeerWithoutCredentialsGetsNothingFromACollector`|
|Headers of 1 MiB on a connection without a certificate|A collector's memory|Fixed: 4 KiB, to which Go adds 4 KiB; the same test. The number of such connections is limited only by file descriptors|
|A stolen collector key pads the certificate of a true join|Nodes keep that evidence for good, and replies with it exceed 8 MiB. The test shows only the limit|Fixed: 16 KiB. `TestJoinedCertificateNeedsAllThreeSignatures`|
|It lists joins in the future|Every collector finds the limits reached. By reading only|Stated|
|With a provisioner's key too, it dates a join in the past|Neither expiry nor revocation ends that pair. By reading only|Stated|

Nothing was found in the confirmation, vacancies or inheritance. A vacancy's fingerprint has a secret seed, and each change
of a committed ballot removes it under the range's lock. A joined certificate is checked for expiry and usage as its own
root, and needs both signers under a current authority. 19,863 reports with one random reply in each group made no summary
of `status` fail.

**Admission's tests.** The three earlier tests of open loops pass unchanged on the new limiter. The replacement for twice
the capacity is stricter: 9,500 served for 9,000, and 700 ms for 1 s. That for a load below capacity was weaker, because it
checked refusals but no longer waits. It now checks both.

These fixes have had no reader but their author.

## Eighth review

A ninth author, also a model, read the seventh review's commits; all of `catchup`; the six commits from b636dad to d394d18;
the product commits between the sixth and seventh reviews, except the audit's; the proposer, reader, writer, relays and workers;
a replica's votes, sweeps, erasure, bindings and leases; repair's claims, contributions, releases, returns and recovery of
bindings; the join's commands and client; and the monitor's state, progress and view. It did not read the audit's epochs,
the rest of the monitor, the benchmarks, `sharing`'s tests or `install-host`, which decide no read, write, erasure or slot.
Nor did it read the epoch protocol, listings, degraded reads, rebuild or a refresh's dealer again.

**The pass was not clean.** Each test fails without its fix.

|Requirement|Path|Effect|Now|Test|
|-|-|-|-|-|
|3|A donor invents promises between 7 days and 50 years ahead. The node merges them, but no worker exceeds such a floor on one node's word, and the ballot succeeds without that node|The record never settles, also after the liar's replacement, and each member that restarts merges it. A node requests 8 ballots a second, so about 80 such records can take all of its fences and expiries|Such a promise needs a witness, which one of a write quorum has|`TestDonorCannotPlantAPromiseThatNoBallotResolves`|
|1|Two commits of one path have the same time. A lying relay gets that from one floor, if the second proposer number is the higher|A member that was down between them keeps the older commit, if the liar withholds about 45 such updates whose hashes cancel. No synchronization corrects that. It must crash while the relay holds the command|A prepare needs a later time than the latest proposal|`TestLyingDonorCannotHideTheRecordsOfOthers`|

The first test shows the unsettled record in the simulation; the spread and the starvation follow from reading. The second
shows the older commit, not the relay's part or a stale read. Two limits that were each safe caused the first: 50 years in
catch-up, and 7 days in workers.

One more fix closes a gap in the argument below, and may not have been a usable path. The node compared a donor's reply with
digests that it computed afterwards, so commits that a liar requested in between could offset withheld ones. The test chooses
their hashes, which a liar cannot predict, because proposer numbers are random. The node now keeps its digests from before the
request, at most 1 MiB.

**Can a donor still hide a commit?** Let an honest donor have a commit that the node lacks, and let their digests of the
section be equal.

1. The times of a path's commits rise strictly: a commit needs a write quorum, which meets the next prepare in honest members.
   The sum cannot wrap below 3 billion records in a bucket. So the node has some newer commit than the donor.
2. At each of the three levels the node's digest is the earlier one, so that ballot was complete before the donor's digest.
3. If the donor held it as accepted, its digest would have a hash under a salt that the liar does not know. Equality then has
   a probability of 2^-64. So it missed the accept and the notice, or accepted a later ballot before the notice.
4. That must hold for each honest donor with the commit: at least 3 for a write that the group accepted, and normally 6.

A liar cannot cause this alone, since it can neither supply a commit without an honest witness nor stop a worker's notice. With
a partition, or a later ballot that stalls during all the pulls, it remains possible until one of those donors learns the newer
commit. The threat model now says so. Digests under a secret key for each pair would end it, at the price that the sixth review gives.

Those six commits, and the three up to 0693c36, hold by reading.
Nothing points into a reused page: an accepted proposal is copied, and
promises are inserted one by one. No second slot or erasure was found. These fixes have had no reader but their author.

With the fixes, the default simulation passes, and so do 499 of 500 further seeds with liars. **Seed 201000243 fails at f7888a6**, and
passed before eba8c3d. A put stores its items before a map change, and commits 5 s after its client has given up, after the
last pass of the simulated operator. Its stripe stays in the former group. `rebalance` waits for such items (`EarlierItemCount`), and
the simulated operator does not. With that wait the put commits at the same time, is moved, and the seed passes. That change of the
test is not committed: it alters every seed with moves, and there was no time for those or for a second reader.
