# One revision for each path, and the times of a put

Model testers showed six tools that read a path, decided, and wrote under a condition that covered less than the read. Deletes, destroys, purges and settings all keep the version number. Two more finds came from `CreatedAt`, which an import supplies, and which also ordered puts and dated the split.

## The condition

|Option|Why not|
|-|-|
|A further `RequiredState` for each find|The fourth such patch. It cannot express "the source version is not destroyed" together with the settings|
|The ballot of the read|Each refresh, move, fence and conflict changes it, so maintenance would fail writes|
|A hash of the logical state|A plain read does not carry the history, and a delete followed by an undelete hashes alike|
|A counter that only effective changes advance|It needs a comparison of the whole state in each ballot, for the sole gain that a no-op fails no write|
|**A counter of applied commands, with the ID of the last**|Chosen|

The first design had no change ID. But a read can name an unfinished put that has lost its items, so that `import --overwrite` can replace it. If a ballot then omits that put, a purge takes the same number, and the import would revive the path. `model/revision.pml` shows this with `COMPARE_NUMBER`. After a put the ID costs no byte, because the write ID implies it.

An expiry keeps the revision. Otherwise the expiry of an unrelated version would fail a rollback. A rollback can thus copy a version that expires between its read and its put.

`keys writer rewrite` does not require the revision. It is a refresh, which already requires the write ID that it has read, and keeps the version's deletion. A revision would only add conflicts, and would not replace that condition, since refreshes keep it.

## The format

Signatures cover the encoding, so a record of formats 1 to 8 must decode and encode to the same bytes. Nothing is filled in at load: such a path has revision 0 on every replica, and incarnation 0 for good. That equals the absent field of an old backup. Giving it an incarnation at its next change would make one history look like two.

|Bytes of a signed proposal|Format 8|Format 9|
|-|-|-|
|Latest value, which each read reply carries|50|70|
|One put, limit 3|172|181|
|Four puts, limit 3|363|407|
|Four puts, limit 1|220|257|

Three places compared whole values, and were easy to miss. Nodes let a client with only `delete` propose a readable version that they already hold, and one with only `write` a deletion that they hold. An origin vouches for a value. All three now ignore the revision, or such clients would need a worker for each change of an old version. A fourth was missed at first: a delegate defers check-and-sets for a superseded put, and recognized them by their version condition alone.

## Which time a rollback uses

|Option|Result|
|-|-|
|Fail whenever the two clocks disagree about the target time|Safe, but each put in flight at that time fails: about 80 paths at 4,000 puts a second and 20 ms|
|The writer's time while the clocks are within 2 s|A slow writer still passes as `unchanged`|
|Only the voters' time|An operator who copies the creation time of the good version gets the one before it, since the voters' time is a few ms later|
|Make `CreatedAt` the voters' time|The reply of a retried put cannot know it|
|**The voters' time, with two exceptions**|Chosen. The exact creation time selects its version. A writer whose clock was after the target, while the nodes' were before it, fails the path, because the operator probably took the time from that clock|

[The earlier entry](rollback.md) rejected the voters' time because it would restore the oldest version of an imported history. The path now keeps the interval in which it was absent, so such a path counts as created later.

## A paused put and the policy

|Option|Why not|
|-|-|
|Check the policy again after the stores|Done too, but a pause can follow any check|
|Let the command expire by the voters' time|An accept can be delayed after its promises, and `SettleWrite` must finish old commands|
|Fence a put whose policy is older than the path's|A path would refuse all puts if the signed set ever lost its entries|
|**The register applies the newest policy that a put of the path has carried**|Chosen. It needs no clock and no retry|

The policy's version is the highest of its fields' versions. Their sum would also order concurrent changes, but after the loss of one field no new change would exceed it. What remains is a put that pauses after its last check, on a path without another put: it evicts what it would have evicted without the pause.

## Checks

`history.CheckPathHistory` models all versions, purges, settings, both patches, and the steps of rollback and restore. Its workload runs 4 clients on each of 120 paths. Before the gateway required the revision, it found the patch that outlives a purge with 3 of 3 seeds. The older model prunes by version and cannot express these operations, so it remains for long histories.
