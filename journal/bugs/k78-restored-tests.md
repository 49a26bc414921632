# Tests that were loosened in the last round: K78 to K86

**Found** by a model, reading the history. The verdicts are by a model that wrote none of the loosening changes, and the lead model is the second reader of each replacement. [The earlier list](k37-loosened-tests.md) has the older changes. No restored test showed a bug of the product.

|ID|Change|Verdict|
|-|-|-|
|K78|c703c2d7: 12 region seeds instead of 26|**Restored.** All 26 pass, in three parallel tests|
|K78|No required suspension with liars|**Restored.** 7 of the first 12 seeds have one|
|K78|No required suspension with moves|**Replaced**; see [below](#suspensions-during-moves)|
|K78|Health instead of the disks, in two failover tests|**Restored.** Each passed 7 of 7 runs|
|K79|e5c54719: 4 seeds instead of 6 for contended paths|**Restored**, also for the test that this commit added|
|K80|29e7e5e6: the promise check waits 30 s before its final reads|**Half right, and completed.** Disks and backups can only be compared with a read after indeterminate writes have settled. But the wait also hid a path that is unreadable until a worker heals it. Every path is now read at once after the load too, under the same check. Three doctored records show that it can fail. One run of `unattended` at 100 operations a second, on 3 cores, passed 17 of 17 and read 7,567 paths twice|
|K81|7fe9ae12: seven tests accept a refusal after a lost put|**Replaced by the fix** in 9d997220; read, not repeated. The former tests were wrong to require the previous value from a plain read: `register.TestLostPutOfTwoGroupsIsIndistinguishableFromOneThatWasRead`. The new ones require that the ballot commits, that deletes and expiry apply, and that the predecessor stays readable by its version, also after a series of lost puts|
|K82|08451254, 7d98643b: wider bounds of the throttle|**The former test was wrong; unchanged.** It took one sample of an oscillation, whose range of 160 to 232, 23 to 64 and 5 to 8 items [exceeds each former bound](../upgrade-check.md#second-reading-of-changed-tests). No promise names those bounds. Half of 200 samples must meet them, and all the wider ones|
|K82|87e69284: a seed search continues for 5 times its seeds|**Accepted.** It runs every former seed with every checker, and still fails without the event. Only the required frequency of the event is lower, which any change of timing draws anew|
|K83|b9852ff2: `is_whole` for stored clusters|**Restored:** `status --wait-healthy` must exit with 0, before and after the repair. The fixture had given the cluster a new authority without trusting the stored one, which signed the tokens|
|K83|742839ae: a gap instead of a proof in a move test|**The former test was wrong; unchanged.** It kills a group and declares nothing, so a proof is possible only if that group never sent a message. The test requires exactly that gap, and the proof of secrecy|
|K83|5a54c8d5: four tests use only `shamir` items|**Restored.** Each runs in both formats, the default with 8 times the secrets and the same limits|
|K84|Closed loop in `TestAgeing`|**Replaced in part.** `TestRepairKeepsUpWithAFixedScheduleOfDeaths` has the script's 24 deaths, 8 s apart in each group, on virtual time. No event waits, all 28 items must exist before each replacement and each death, and no request may fail. It fails at the fourth death without renewal, and at the first with a repair delay of 4 s. It has no reboots, and virtual time hides the cost of CPU and disk: only `dev age` shows the throughput|
|K84|`verifyNoViolation` omits `log_integrity`|**Restored.** Four callers allow no violation, and two only findings about the nodes that they destroy|
|K84|A campaign retries any command error beside a fault|**Not narrowed.** `rebalance` and `rebuild` return untyped errors of any step that a fault interrupts, so a list of permitted ones would be a guess. An error that lasts beyond the fault fails the campaign; a wrong one that ends with it goes unnoticed|
|K84|`advanceWorkerClocks`|Belongs to [its bug](k13-future-birth-outlasts-erasure.md), and is not judged here|
|K85|Coverage|See [below](#coverage)|
|K86|Adapted bug scripts|See [below](#adapted-scripts)|

## Suspensions during moves

With the former assertion, the test failed: no pair committed in the seeds 1900000 to 1900014, and in only 3 of the first 30. Without moves, 7 of 12 seeds have such a commit. More seeds would have satisfied the assertion, and tested little.

|Scenario|Seeds with a commit of a pair|
|-|-|
|Unchanged|3 of 30|
|Maps spread without faults, and no outage includes the target of the first path's move|3 of 30|
|Also: outages follow the first inheritance, with the lower loss rates and no other scheduled fault|11 of 30|

The first guess, that [ranges which move into a suspension](../region-failover.md#a-move-into-the-suspended-sites) explain the rate, was wrong or incomplete. In the three traces that were read, other faults overlapped the outages, and in one an inheritance waited for the failed sites. The 3 former seeds stay, and 8 of the last scenario must have the commit.

Seed 1990019 of that scenario failed with "retains 1 versions under a limit of 0". One ballot had pinned a predecessor and then destroyed it, which left an entry without a secret. The checker allowed that only in seeds with a lost write; 19fc7625 corrects it.

## Coverage

|Gap|State|
|-|-|
|No seed destroys three stripes|Closed by `sim.TestLostWrites`, for unfinished puts and refreshes, with and without liars. No seed does so during a move or a failover|
|Few commits of a pair during moves|Closed above|
|The simulation omits rebuilds, listings, the store's files and the message log|**Open.** Cluster tests cover each under chosen faults, but not under random ones that replay|
|Nothing checks the code against the models|**Open.** It needs a mapping of traces for each model|
|No upgrade with dead nodes or unfinished writes|**Open in CI.** The stored clusters have bound spares and handed-off stripes, but every node starts, and no write is unfinished|

## Adapted scripts

The copies have replaced their originals, which the repository never had. Each was therefore read against the trigger and the expectation in its README, and not line by line against the original.

|Script|Second reading|
|-|-|
|`fewest-shares-too-high-during-hold-off`|As strict. It omits a path only if the other groups hold all 16 shares. A run in which no stripe lacks two shares shows nothing, so it needs its 5 runs|
|`spare-erases-only-intact-copy`|As strict. The inverted bit is inside the compact item, and the secret must be readable before the home returns|
|`settled-put-commits-without-its-items`|As strict. `is_whole` only paces the replacements, and the script itself stops the gateways|
|`uncommitted-acknowledged-put-is-never-repaired`|As strict. It had not run on 669c360, where it loses 4 of 8 secrets (1 run)|
|`interrupted-delete-blocks-read-write-client`|As strict, and exits with 2 if no delete was interrupted. It had not run on 669c360, where 6 paths stay blocked (1 run)|
|`full-token-table-blocks-revocation`|Requires more token data than the former limit, the revocation and the 403|
|`import-state-resumes-other-vault`|Meets its README, but any failure of the second import passes|
|`token-table-outage-stops-every-request`|The bounds of 260 reads and 12 writes, and the check of each read, do not depend on the adaptation|

**`bad-sector-is-repaired` was wrong.** After its last restart, the node had all 33 items and `rebuilt_items` was 0. The script now stops the cluster, removes the failing segment if it remains, and requires `recover` to find all 4 shares of each of the 40 stripes. It also checks the reads during the fault. It passed 3 of 3 runs. Without the fault, and so without a repair, it finds 24 whole stripes and exits with 1.

The three [passes that show little](../bug-script-runs.md#passes-that-show-little) are unchanged.

## Cost

The tests take about 4 more minutes of one CPU, spread over parallel processes. The longest new one takes about 70 s.
