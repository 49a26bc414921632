# Design journal

One file for each key decision: the problem, every option with its numbers, and what failed. A file describes the commit at which it was written, and [the manual](../docs/README.md) describes the present.

|Directory|Content|
|-|-|
|[`bugs/`](bugs)|The cause and the fix of each bug. [The known issues](../docs/known-issues.md) name the open ones|
|[`not-shipped/`](not-shipped)|The decisions of 66d0846, which is in the history but was reverted|
|[`_scripts/`](_scripts/README.md)|Testers' harnesses, and the scripts of open bugs|

## Reads and writes

- [The register](register.md)
- [Unfinished writes that lose their items](lost-writes.md)
- [Committed writes that lose their items](lost-commits.md)
- [Which groups hold a write](holders-of-a-write.md)
- [One revision for each path, and the times of a put](revision.md)
- [Shamir shares against encrypt-then-disperse](dispersal.md)
- [Compact items](compact-items.md)
- [A write quorum of 8 members](write-quorum.md)
- [Abstention in a catch-up](abstention.md)
- [A write is acknowledged after its commit](commit-before-acknowledgement.md)
- [Reads that overlap a write](contended-reads.md)
- [Reads that ignore a slow or dead node](degraded-reads.md)
- [Late homes under general load](late-homes.md)
- [Slow members](slow-members.md)
- [A slow member costs no redundancy](slow-member-redundancy.md)
- [Reads beside starved members and hosts](reserve-shares.md)
- [A put asks only the nearest write quorum](write-messages.md)
- [Delegates take turns by ticket](hot-paths.md)
- [Soft delete, and requests that are only partly understood](soft-delete.md)
- [Retained versions in the register](retained-versions.md)
- [Versions for users: settings, the HTTP API and rollback](rollback.md)
- [The library's public surface](library-surface.md)
- [Listing paths that are stored by hash](listing.md)
- [Key scans at 400 million secrets](key-scan.md)

## Repair, rebuild and refresh

- [Repair](repair.md)
- [One reconciliation loop for repair](repair-loop.md)
- [The repair code](repair-code.md)
- [Three helpers to the target, or a chain](repair-chain.md)
- [On-demand repair](repair-on-demand.md)
- [The default pace of repair](repair-pace.md)
- [Repair and catch-up at full size](repair-speed.md)
- [A rack's repair in 30 seconds](repair-30-seconds.md)
- [Repair on cold disks and shared processors](repair-cold-disk.md)
- [What status reports about repair](repair-status.md)
- [Spares that last](spares.md)
- [Repair beside slow members](repair-beside-slow-members.md)
- [One slot for each spare, against a liar and against rollbacks](one-slot.md)
- [The witnesses of a lease](lease-quorum.md)
- [Epoch agreement and failure detection](epochs.md)
- [Slow disks and liars that stall a round](stalled-rounds.md)
- [Rebuild across sites](rebuild.md)
- [Rebuild without an operator](automatic-rebuild.md)
- [Repair of retained versions](repair-of-retained-versions.md)
- [The pace of returning handoffs](handoff-returns.md)
- [Share refresh](refresh.md)
- [A refresh into any layout](refresh-relocation.md)
- [One driver for bulk jobs](bulk-jobs.md)
- [The most exposed writes get the full rate](most-exposed-writes.md)
- [Retired holders](retired-holders.md)

## Placement and maps

- [Placement by distance](placement.md)
- [Names of regions, sites and racks](failure-domain-names.md)
- [Map changes](map-changes.md)
- [Generations of the map](map-generations.md)
- [Consent to a rollback](rollback-consent.md)
- [Telling a restored disk from a power loss](rollback-counters.md)
- [Region failover](region-failover.md)
- [A region lost for good](region-loss.md)

## Security and the audit

- [One lying node in each group](lying-nodes.md)
- [Rights, renewal and revocation of certificates](certificates.md)
- [Gateway tokens, access log and erasure](tokens.md)
- [Tokens and the writer key without a key range](signed-set.md)
- [Logins, limits and the access query](logins.md)
- [What a gateway decides by](token-decisions.md)
- [A revoked map file, and an ended declaration of the writer key](revoked-map-and-ended-declaration.md)
- [Joins and self-renewal](joins.md)
- [Renewal of HTTPS certificates](https-renewal.md)
- [Authenticating the writer of a value](writer-keys.md)
- [Revoking certificates and rotating keys](key-rotation.md)
- [Message log: durability at the price of one sync](message-log.md)
- [Log shipping](log-shipping.md)
- [A collector that frees its own disk](collector-disk.md)
- [Auditing the message logs](audit.md)
- [A continuous audit that survives dead nodes](continuous-audit.md)
- [The audit proves only time that evidence covers](audit-positive-coverage.md)
- [An audit state without mask records, and collectors that share the writes](audit-state-and-partitions.md)

## Storage, network and speed

- [Storage engine](storage.md)
- [The cost of a commit](fsync.md)
- [Syncs by deadline](sync-deadlines.md)
- [Writes wait while reads queue](saturated-writes.md)
- [CPU time of a node's reads and writes](node-cpu.md)
- [The start and memory of a large node](node-start.md)
- [Erasing items in place](erasure-in-place.md)
- [Erasure without a commit notice](missed-commits.md)
- [A full node on one vCPU](full-node.md)
- [Transport: CPU per message](transport.md)
- [Congestion control](congestion-control.md)
- [Batching messages, and backing up a missing share](batching.md)
- [CPU per operation](cpu-per-operation.md)
- [The cost of each message](message-cost.md)
- [Huge pages](huge-pages.md)
- [What is between the floor and the read p99](read-tail.md)
- [Overload that sustains itself](overload.md)
- [Shedding load before callers time out](load-shedding.md)
- [The cost of a refusal, and the queues before the limiter](cost-of-refusals.md)
- [Refusals below admitted work, and a fair mix](refusal-priority.md)
- [A window for reads, and one for writes](admission-windows.md)
- [Connection storms](connection-storms.md)
- [Speed at the limits](speed-at-the-limits.md)
- [The gateway's own cost](gateway-cost.md)
- [Baseline](baseline.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [What the correctness fixes cost together](cost-of-fixes.md)
- [The first two full-size runs](scale.md)
- [Where the time goes at full size](where-the-time-goes.md)

## Interfaces and operation

- [The first operation of a client](interfaces.md)
- [Mapping KV objects to bytes, and the status of an indeterminate write](kv-mapping.md)
- [Import and export](import-export.md)
- [Incremental backups](incremental-backup.md)
- [Which backup a restore takes](restore-order.md)
- [What an imported record does to a path](restore-decision.md)
- [Deployment, replacement and upgrades](deployment.md)
- [Upgrades from the released commits, and a fresh clone](upgrade-check.md)
- [Safe defaults of import, bench and recover](safe-defaults.md)
- [Monitoring](monitoring.md)
- [The first line of `status` and of the page](service-summary.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Model checking the register and restart protocols](model-checking.md)
- [Checking campaign histories](history-checking.md)
- [Fault tests on whole clusters](fault-tests.md)
- [Faults of the process and its host](process-faults.md)
- [Emulating slow machines](slow-faults.md)
- [The ageing run](ageing.md)
- [Long verification runs](verification-runs.md)
- [Independent check of the promises](promise-check.md)
- [The fate of the testers' leads](leads.md)
- [The 103 bug scripts on the release candidate](bug-script-runs.md)
- [Making CI independent of the machine's load](test-isolation.md)
- [Site emulation](site-emulation.md)
- [Scheduling a local cluster](local-scheduling.md)
- [Load generation and audit on many machines](scale-tools.md)
- [Directories that name the parts of the system](source-layout.md)
