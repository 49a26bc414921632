# The fate of the testers' leads

Model testers of 9494dd22 listed these leads, and had no time for them. A model matched them with the bug files and the later code; duplicates share a row. "Fixed" rests on the linked file and its test. The testers' scripts were not run again, nor the experiments that they listed as not run.

|Area|Lead|Fate|
|-|-|-|
|Versions|A slow site of a failover pair starts a retention early|Fixed: [slow-site-clock-erases-versions-in-failover](bugs/slow-site-clock-erases-versions-in-failover.md)|
||`refresh` skips a version behind an unchosen destroy|Fixed: [refresh-skips-version-behind-unchosen-destroy](bugs/refresh-skips-version-behind-unchosen-destroy.md)|
||An origin covers only the latest value, so a restricted client is blocked without a worker|Not examined; availability only|
||`rollback` omits failed paths, and leaves its source undeleted|Fixed: [rollback-omits-unavailable-paths](bugs/rollback-omits-unavailable-paths.md)|
||`rollback` fails for a later path that has lost version 1|Fixed: [rollback-misses-backdated-put](bugs/rollback-misses-backdated-put.md)|
||`rollback` trusts a slow writer's clock|Fixed: [rollback-misses-backdated-put](bugs/rollback-misses-backdated-put.md)|
||A destroy and a put in one commit defer the erasure|Fixed: [destroy-leaves-evicted-bytes](bugs/destroy-leaves-evicted-bytes.md)|
||A stalled put applies an old policy|Fixed: [stalled-put-applies-old-version-limit](bugs/stalled-put-applies-old-version-limit.md)|
||An abandoned change of the mount overrides a later one|Fixed: [abandoned-mount-change-overrides-later-one](bugs/abandoned-mount-change-overrides-later-one.md)|
||Concurrent changes of several fields of the mount|Fixed: [concurrent-mount-changes-are-mixed](bugs/concurrent-mount-changes-are-mixed.md)|
||Over 2,048 decisions in 3 s evict results|Fixed: [hot-path-forgets-results-early](bugs/hot-path-forgets-results-early.md)|
|Regions|Stripes await each other after `--lost-site`|Fixed: [lost-region-rebalance-fails-after-failover](bugs/lost-region-rebalance-fails-after-failover.md)|
||Removed groups in 3 sites block each term|Fixed: [lost-groups-keep-sites-suspended](bugs/lost-groups-keep-sites-suspended.md)|
||`node replace` misses a suspension|Fixed: [node-replace-misses-unknown-suspension](bugs/node-replace-misses-unknown-suspension.md)|
||`node drain` ignores a suspension|Fixed: [drain-ignores-failover-and-import-ignores-proxy](bugs/drain-ignores-failover-and-import-ignores-proxy.md)|
||Each `rebalance` after a removal first needs a rebuild|Still so in `moveRanges`; whether it can block a growth was not examined|
||A majority region counts as tolerable|Not examined; availability only|
||One failed survey suspends sites|Refuted by reading: `downSince` is the start of the first failed survey|
||The argument for generations assumes 3 donor groups|Refuted by reading: `canReplaceSupporters` covers 2|
||`status` misstates reads during and after a failed `--lost-site`|Both sightings not examined; see [a related fix](bugs/status-overstates-read-tolerance-in-suspension.md)|
|Storage|Short epochs starve retained versions; surveys are charged late|Fixed: [frequent-epochs-stop-repair](bugs/frequent-epochs-stop-repair.md)|
||Handoff sites that miss a destroy keep 8 shares|Fixed: [cut-off-handoff-region-keeps-destroyed-secrets](bugs/cut-off-handoff-region-keeps-destroyed-secrets.md), [restarted-handoff-region-keeps-destroyed-secrets](bugs/restarted-handoff-region-keeps-destroyed-secrets.md)|
||A restart leaks bindings|Fixed: [restart-leaks-bindings](bugs/restart-leaks-bindings.md)|
||A segment with a bad sector is not erased for an hour|Outside the promise: the [bounds of erasure](../docs/reference/threat-model.md#erasure) need a disk that works|
||`recover` skips disks at the descriptor limit|Fixed: [recover-skips-disks-at-descriptor-limit](bugs/recover-skips-disks-at-descriptor-limit.md)|
||`status` counts retained versions as secrets|Fixed: [status-miscounts](bugs/status-miscounts.md)|
|Audit|An epoch precedes its durable records; a paused holder's receipts ship late; failed refreshes stay in the state|Not examined; none can give a false proof, by the leads' own accounts|
||A killed gateway's second batch continues a dropped write|Fixed: [late-client-tail-continues-dropped-write](bugs/late-client-tail-continues-dropped-write.md)|
||A future creation time hides deaths; imports precede exposed writes|Fixed: [refresh-skips-future-dated-import](bugs/refresh-skips-future-dated-import.md), [keep-versions-import-reports-eight-retired-holders](bugs/keep-versions-import-reports-eight-retired-holders.md)|
||`audit declare --stopped` is not shipped|Still so; a missing statement can only leave a gap|
||`access query` misses a run after a cold snapshot|Fixed: [access-query-misses-run-after-cold-snapshot](bugs/access-query-misses-run-after-cold-snapshot.md)|
||It ignores groups that its map lacks|Fixed: [access-query-forgets-gap-of-removed-sites](bugs/access-query-forgets-gap-of-removed-sites.md)|
||`status` suggests `audit` without its flags|Fixed: [status-suggests-audit-without-flags](bugs/status-suggests-audit-without-flags.md)|
|Clients|Revoking a node's key reports success|Fixed: [node-key-revocation-reports-success](bugs/node-key-revocation-reports-success.md)|
||A login ignores name constraints|Fixed: [certificate-login-ignores-name-constraints](bugs/certificate-login-ignores-name-constraints.md)|
||`renew-self` does not extend within a minute of the maximum|Not examined; the answer is truthful|
||A JWT under a new key gets 403|Fixed: [empty-key-set-keeps-withdrawn-key](bugs/empty-key-set-keeps-withdrawn-key.md)|
||A put reveals custom metadata|Fixed: [put-reveals-custom-metadata](bugs/put-reveals-custom-metadata.md)|
||Canceled requests count as failures|Fixed: [canceled-requests-make-status-fail](bugs/canceled-requests-make-status-fail.md)|
||A suspension is "Degraded", not "At risk"|Not examined|
||A revoked client exits with 4, not 6|Fixed: [revoked-client-is-told-unavailable](bugs/revoked-client-is-told-unavailable.md)|
|Imports|`import --overwrite` over a lost put ends with 5|Fixed: [import-over-lost-put-stays-indeterminate](bugs/import-over-lost-put-stays-indeterminate.md)|
||A cut-over keeps versions that Vault has removed|Fixed: [cut-over-keeps-versions-destroyed-in-vault](bugs/cut-over-keeps-versions-destroyed-in-vault.md)|
||A mistyped `--select` with `--shard` succeeds|Fixed: [sharded-restore-ignores-unmatched-select](bugs/sharded-restore-ignores-unmatched-select.md). Open: [unchecked-backup-arguments](bugs/unchecked-backup-arguments.md)|
||An `unreadable` record above a deleted one, with `--mirror-deletions`|Fixed: [mirror-deletions-deletes-skipped-secret](bugs/mirror-deletions-deletes-skipped-secret.md)|
||A path's `max_versions` evicts what Vault retains|Fixed: [vault-import-evicts-versions-by-path-limit](bugs/vault-import-evicts-versions-by-path-limit.md)|
|Size and load|16 slow readers block listings|Refuted by reading: a response releases its work slot before it is written|
||Many revoked keys saturate the cluster|In part: [many-revocations-fail-revoke](bugs/many-revocations-fail-revoke.md). The size of a pull was not examined|
||A backlog does not raise the refresh rate|Fixed: [backlog-does-not-raise-refresh-rate](bugs/backlog-does-not-raise-refresh-rate.md)|
||A rebuild order overflows at 600 nodes|Fixed: [automatic-rebuild-order-exceeds-client-limit](bugs/automatic-rebuild-order-exceeds-client-limit.md)|
||`handed_off_stripes` overcounts; the cost and size limit of an exchange of the signed set; the collector's disk and lists of suspects; the verifications of a rebuild; the minute of the prune|Not examined; speed or size only|
|Deployment|The upgrade leaves replaced keys valid|Fixed: [upgrade-leaves-replaced-keys-valid](bugs/upgrade-leaves-replaced-keys-valid.md)|
||An expired bundle discards a renewal|Fixed: [expired-bundle-discards-renewal](bugs/expired-bundle-discards-renewal.md)|
||A rotation of the authority misses `cluster/client.pem`|The step that creates the file now says so|
||`go build` gives no static binary|The guide is corrected|
||A host that misses the upgrade's stop looks unreachable|Not examined; availability only|
||A removed `repair_delay` stays on the nodes|Still so: `init` cannot tell it from an operator's edit, which it keeps|

## Leads of the last testers

None was examined further.

|Area|Lead|
|-|-|
|Failover|By reading, a rolling restart of a target that has inherited only in part may lose its votes, although `node drain` approves each step|
||After a rollback in a failover, `status` called 88% of the keys readable while all 200 probed ones were|
||A drain left 3 sites outside a region under the goal `region`, without a consent flag|
|Membership|By reading, a liar that permits brief epochs may avoid its turn as suspect|
|Status|For about 25 s after a fault, the state is still "Reads failing", and the advice blames the gateways' load. Some counts read "1 stripes"|
|Revocation|Under a revoked certificate, `export --skip-unreadable` exited with 4 after 82 s, and `import` and `rollback` also keep retrying|
|Logins|A certificate in DER or UTF-16 inside a PEM file is ignored|
|Backups|By reading, the key backup omits the `cluster/client.pem` that an upgrade creates|
