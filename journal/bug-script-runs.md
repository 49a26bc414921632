# The 103 bug scripts on the release candidate

A model tester ran every script of earlier bugs, each race-dependent one 5 times, and 9 variants. Up to 7 clusters shared 7 cores of a busy 32-core machine. Each script first ran on 5947f27c. Later repeats ran on 263400be, most of them with the fix in 0fc9bf0e. No run lost data or returned a wrong value.

|Result|Scripts|
|-|-|
|Passed unchanged in every run|89|
|Passed unchanged, after a failure on saturated cores|6|
|Passed only, or reliably only, as an adapted copy|8|
|Failed|0|

One of the 9 variants found a regression: `slow-site-takes-handoff-of-dead-site NETNS=1` had [100 of 100 puts refused](bugs/handoff-exceeds-region-limit.md#a-refusal-that-protected-nothing), and none after 0fc9bf0e. `repair-falls-behind-under-overload` passed 3 of 3 runs, with 32 or 33 deaths and 0 of 2,000 secrets unreadable. `settled-put-commits-without-its-items/paused_dealer.py` and the OpenTofu mode of `terraform-update-405` were not run.

## Adapted copies

They are in `_scripts/adapted/`. The last five are new, and had [a second reader](bugs/k78-restored-tests.md#adapted-scripts) later.

|Script|Why the original fails|The copy|
|-|-|-|
|`full-token-table-blocks-revocation`|The tokens have no size limit|Passed|
|`import-state-resumes-other-vault`|`cas_required` is now imported, so the first import leaves no state file|Passed|
|`token-table-outage-stops-every-request`|`sys/tokens` is no secret any more|323 of 400 reads and 35 of 100 writes; it needs 260 and 12|
|`fewest-shares-too-high-during-hold-off`|It damages a repaired item itself; see below|Passed 5 of 5. Shows the bug on 669c360 in 2 of 3|
|`spare-erases-only-intact-copy`|A compact item has an eighth of the expected size|Passed. Shows the bug on 669c360|
|`settled-put-commits-without-its-items`|A cluster without gateways is not healthy; `is_whole` has the former conditions|Passed. Shows the bug on 669c360|
|`uncommitted-acknowledged-put-is-never-repaired`|The same|Passed. Not run on 669c360|
|`interrupted-delete-blocks-read-write-client`|`certificate issue` omits `source_address`, so the deleting client is outside the partition: 6 of 7 runs interrupted no delete|Passed 5 of 5, with 12 to 23 interrupted deletes. Not run on 669c360|

The first three, and the copies of five scripts that also pass unchanged, were compared with their originals line by line. Each has the same assertion and follows a deliberate change of an interface.

**`fewest-shares` looked like a wrong answer** in 7 of 7 runs: `status` reported 4 shares, and a disk had 3. The script inverts bytes, and later inverts them again. With compact items, some offsets are in the log's preallocated zeros, where repair appends an item between the two inversions. In each of 3 saved clusters, a third inversion at one such offset restored the missing share.

## Passes that show little

- `lost-operator-log-cannot-be-declared` also passes without its `audit declare`, because `token create` sends no shares any more. Its copy does not, and passed.
- `overload-with-retries-collapses` passed twice with a goodput of 186% and 170% of the measured capacity, and without a 429. Its closed loop underestimated the capacity, so these runs show little about overload.
- `single-witness-lease-gives-second-slot` ends before its rollback, because no repair starts with one witness.

## Failures that did not recur

|Script|Failure|Conditions|Afterwards|
|-|-|-|-|
|`region-loss-onto-remaining-sites`|`rebalance` exceeded 110 s; all 400 paths were readable and writable|Up to four clusters of 120 nodes on 7 cores, a scheduling mistake|Alone: 34 s|
|`region-outage-blocks-token-revocation`|2 of 3 revocations timed out|The same|Alone: at most 1 s each|
|`region-partition-refuses-writes`|`dev up` exceeded 90 s|The same|Alone: 0 of 3,270 requests failed|
|`pruning-restarts-reshipped-segment-forever`|Its load made 5,234 and 6,400 of 7,000 writes, all successful|6 and 7 clusters on 7 cores|Passed beside 3|
|`interrupted-return-blocks-idle-secret`|`dev up` exceeded 330 s|2 cores, shared with simulations and other clusters|5 other runs passed|
|`interrupted-writer-blocks-read-with-two-sites-down`|3 of 24 paths were refused until a third site returned|The same|5 other runs passed|
|`retired-disks-recover-secrets SEED=2`|Its 335 s ended at death 15 of 20, with no secret recovered|7 clusters on 7 cores|Passed beside 3|

The cause of the 3 refusals is not established. The script discards the errors of `get`, and the process logs show nothing. Timeouts of 24 concurrent commands fit, and so does [the known interval between accept and commit](bugs/interrupted-writer-blocks-read-with-two-sites-down.md).

## The scripts in `_scripts/`

|Script|Result on 5947f27c|
|-|-|
|5 of the 8 in `finds/`|Passed|
|`worker-discards-return-spares`|Its set-up fails, [as before](bugs/worker-discards-return-spares.md). Its copy and `DEAD=1` passed|
|`lost-put-over-deleted-secret-blocks-listing`, `lost-refresh-blocks-readable-secret`|Showed their bugs, which were open|
|`k22-full-cluster-refuses-deletes`|Compact items no longer filled the disks. With 8 times the limit on puts, it passed on the later commit|
|`bad-sector-is-repaired`|Exited with 1 in 2 of 2 runs. It reads a counter that the node's last restart resets. In the traced run, the node rebuilt all its items, deleted the failing segment, and was healthy. It was [adapted later](bugs/k78-restored-tests.md#adapted-scripts)|

## The 104 older scripts at b74f989c

They ran once, 12 at a time on 32 saturated cores, with the patch for status 501. 99 passed.

|Script|Result|
|-|-|
|`starved-nodes-spend-redundancy`|Shows its open bug|
|`interrupted-install-leaves-removed-unit-running`|Its set-up failed, because `install-host` had begun to need `sed`. It passes without that call|
|`pruning-restarts-reshipped-segment-forever`|Its set-up failed: 5,839 of 7,000 writes were sent in time, and none failed|
|`overload-status-acknowledges-write-in-old-go-client`, `refused-downgrade-breaks-audit`|Their set-up failed, because it downloads Go modules and the run had no network|
