# Versions for users: settings, the HTTP API and rollback

A bad deploy overwrote 500 secrets, and the 200 that had been rotated since the backup were lost. The register now retains versions. This entry covers what users see of them.

## What Vault does

We recorded Vault 2.0.1 before writing code (`compatibility/`). Four findings were not what we had guessed:

|Finding|Our choice|
|-|-|
|Every data response carries `custom_metadata`, also that of a put|It is in the latest value, so a plain read has it, and the put takes it from its decision|
|With `max_versions` on both mount and path, Vault applies the **higher**|The path overrides. Setting 1 is how a user makes an overwrite erase, and must not be ignored|
|`oldest_version` is 0 until the limit is reached|Copied|
|A PATCH without `cas` fails under `cas_required`|Ours is a read and a check-and-set, which the register would accept. Its read therefore also returns the settings|

## Where the settings of the mount live

|Option|Why not|
|-|-|
|A secret under `sys/`|One key range would stop all puts, as the token table did|
|The cluster map|Only an operator with the map service changes it, so `POST secret/config` could not work|
|Each client's configuration|One forgotten client with a limit of 1 erases the history of every path that it writes|
|**The signed set**|Chosen. Writers already reread it for the writer key, so a put gains no message|

The set merges by version and has no check-and-set, so each field is its own entry: two concurrent changes of different fields both apply. A new cluster has no entry before an operator writes one, so the difference between new (3) and upgraded (1) clusters is a constant in the map.

## Rollback

**Finding the version of a time.** Creation times are not enough. The version that survives a retry loop sits behind a gap, and one of the evicted versions may have been the latest at that time. Each retained version therefore records when it was replaced, and a time inside the gap fails instead of restoring an older value.

**Resuming.** The restoring put can evict its own source, so a second run would report a restored path as lost.

|Option|Why not|
|-|-|
|Compare the values|The source is gone|
|A file of intended puts|It cannot tell our put from a concurrent one after a crash, and is lost with the operator's host|
|Give the copy the old creation time|It falsifies the history, and a later rollback to a time in between would skip the path|
|**A marker in the write ID**|Chosen: its last 8 bytes hash the first 8, the path and the target time. It needs no format change, and survives a refresh|

A path that was written after its restoration fails, because a resumed run cannot tell a correct rotation from a faulty writer that still runs. Paths created since are kept by default: under `accounts`, most would be new customers.

## What an independent test found

A model tester read the code, and ran local clusters.

|Find|Fix|Other options|
|-|-|-|
|A destroy of an evicted version succeeded without a trace, and `import --as-of` brought that version back. With `max_versions` 1 that was every replaced version|`DestroyedVersion` covers each named version up to the latest||
|A rollback exited with 0 although a path was destroyed or purged|The path index has a third section for paths without a secret, at one entry for each tombstone|The comparison of commits finds them too, but reads the whole cluster and needs `read:*`. In the section of soft deletions they would slow `list --deleted` and each key scan|
|A put or delete from a slow clock, or from `import --keep-versions`, counted as `unchanged`|Replacements and deletions take the voters' time. A plan fails if the two clocks disagree about the target time|Correcting `CreatedAt` would also change the time at which a write counts as dealt, and differ from the put's reply. Planning by the voters' time alone would restore the oldest version of an imported history|
|A repeated rollback undid a later delete or destroy of its own version|Any change after a marked version needs `--overwrite`||
|`keys authority retire --force` silently reset `max_versions` and `cas_required`|A policy outlasts its authority, like a revocation|Refusing puts until the policy is set again needs a record that there was one|
|A dealer with `read+write` and without `history` could ask for the terms of every item of a replaced version|Nodes require `history`, or a worker's rights|Requiring it of workers too would stop the renewal of old versions in an upgraded cluster|

## Timings

`_scripts/versions-timing`, on 40 local nodes without network delay, all on 3 cores of a busy machine. Medians in ms, of one run. Large is 64 KiB with 10 versions and 4 KB of custom metadata; small is 256 B with 3.

|Operation|Library, small / large|HTTP|CLI|
|-|-|-|-|
|Latest version|0.3 / 1.6|0.7 / 2.0|65 / 71|
|Replaced version|0.5 / 2.0|1.1 / 1.7|71 / 58|
|History|0.4 / 0.7|0.7 / 0.8|58 / 60|
|Put; change of the settings|11 / 21|15 / 19||

`list --deleted` took 0.3 s for 500 of 5,000 paths, and a dry run 1.2 s for 5,000.

The worst gap was the rollback itself: 89 s for 5,000 paths whose puts took 13 s. The job's throttle took the queueing that the job caused for client load, and fell to its floor. Without yielding, and with 256 paths in progress instead of 512, it took 10.3 s against 6.2 and 7.8 s for the puts. The machine was less busy then, so compare the ratios: 6.6, and 1.3 to 1.7. Yielding is now off for this command, since clients read wrong values until it ends. Its effect on the read p99 was not measured.

## Runs of the independent test

On 50 local processes with the default of 3 versions, under 5,799 random changes and reads of versions: a rack and a site were replaced, the writer key was rotated, and another site was down. A rollback that was killed twice then restored all 500 secrets. A chain of 9 backups restored all 580 paths with their numbers and settings into a new cluster, also after a kill of the import. No destroyed version was read. A gateway that was cut off during a change of `max_versions` evicted nothing.

The rule for destroyed secrets is broad: after 1,068 destroyed versions on 80 paths, `--as-of` omitted all 66 secrets of an earlier backup, named each, and exited with 0.
