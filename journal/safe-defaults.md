# Safe defaults of import, bench and recover

Each of these commands could change or lose data and exit with 0. A warning fixes nothing for a script, so each now stops, and a flag names the loss that the operator accepts.

## Restore

`--prefix` selected on export and prepended on import, so `import backup.age --prefix a` copied every secret under the rights of `a/`. Removing the flag would break CSV imports, where it is unambiguous. It is refused only for a backup and for a source with a path below it; `--select` and `--into` have one meaning each. A Vault source is searched for such a path before the first write; a pipe can only stop at it.

`--overwrite` does not imply `--restore-deleted`: a leaked and deleted secret must not return with a routine restore. The overwrite also had a race, because a delete keeps the version and the check-and-set then succeeded. It now uses `Replace`. A dry run is the same code with the write replaced, so it cannot drift from the import.

## OpenBao listings

`filterListResponse` runs after the limit, and a page with no key left answers 404.

|End of a directory|Fault|
|-|-|
|A short page (before)|Skips the rest after one hidden key|
|An empty page|Skips the rest after 10,000 hidden keys, with no key to continue from|
|Never send a limit|A gateway refuses above 100,000 keys|
|An empty response to `limit=0`, asked after the first short page (chosen)|One more request per directory, except on Vault, whose warning shows that it ignores the limit|

A policy's `pagination_limit` refuses a larger limit with 403 and caps `limit=0`. Together with a filter, a wholly hidden page is indistinguishable from the end, so that case only warns. This was tested against a mock written from OpenBao's source, not against OpenBao. Wrong guess: that a 200 without `keys` is malformed. Vault 2.0.1 answers so for an empty directory when it has a warning.

## Rate limits

Vault blocks a client for `block_interval` at the first excess request, and by default sends no `Retry-After`. With 128 workers, each block ended in a burst that caused the next. A longer timeout alone yields one second's quota per block. The throttle probes during a block, resumes at 3/4 of the accepted rate, and grows by 25% per ten block lengths. For 1,000 secrets (2,000 requests) against a mock with a virtual clock:

|Quota per second|Block|Duration|Blocks|
|-|-|-|-|
|200|30 s|45 s|1|
|10|30 s|5.0 min|1|
|10|5 min|9.5 min|1|
|1|30 s|48 min|5|

Vault 2.0.1 with 50 requests a second and 30 s imported 401 secrets in 54 s, with one block. The first version checked the timeout after each worker's own probe, and overshot it by 2 s per worker.

## bench

A confirmation flag for deployed clusters would be typed by habit and protect nothing. The preload now creates paths by check-and-set. The timed writes stay unconditional, because a read or a condition before each would change the workload; up to 2,000 secrets are verified first instead.

## recover

Exit code 0 for a quorum of disks was considered. An old copy of all disks, the usual input after a disaster, would pass it, so freshness is never claimed.

## Access log

A `stat` before each record detects deletion, renaming and truncation. It raises `BenchmarkAppend` from 4.6-5.1 to 9.3-12.2 µs on a busy shared machine. A periodic check would be cheaper, but lose the records of its period.
