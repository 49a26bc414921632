# A lost refresh blocks a readable secret

**Fixed. Found by** a model tester who examined [f7c88b0](put-without-items-replaces-acknowledged-version.md). Two sites accept a refresh, and its dealer dies. The other two sites, and the 4 share homes in one of the first, return from earlier snapshots. `get` succeeds, but `status`, `rebuild`, `refresh` and `delete` fail, and a drain stalls. `import --overwrite` reports the secret as unchanged. `status` names no path.

**Cause.** The refresh may have been chosen, so no ballot omits it. It has fewer than 8 shares, so none commits it. `proposeState` treats it like a put, although the value is the same. Before f7c88b0 it committed, which lost the secret.

**Designs.**

|Option|Assessment|
|-|-|
|Omit the refresh, or propose its state with the previous write ID|No read becomes stale, but it can lose the secret. If the refresh was chosen, a commit notice may have arrived somewhere or may still arrive. `ClassifyItem` then calls the previous items obsolete, on the premise that no later state names them|
|Refresh the committed write again, and name the lost refresh as `PreviousWriteID`|The state only advances, to durable items. But that field is the register's only check of the items' source: a node that named an abandoned put as committed would destroy the secret|
|Let a refresh apply if its source is `OriginalWriteID`|It covers only the first refresh of a version. Also, `keys writer rewrite` is a refresh to the register, so a concurrent dealer could undo an acknowledged rewrite, and the removal of the old key would lose the secret|
|Let a refresh apply if witnesses report its source as committed, and the adopted refresh of the same payload is unrecoverable|The most promising. It needs the committed value in `LocateReply`, a second survey in the dealer, a rule in the proposer, and an argument for rewrites and moves|

All were assessed by reading, and none was built.

**Remedy.** A check-and-set of the value that `get` returns. In two runs on a cluster, `status`, `rebuild`, `refresh` and `delete` succeeded after `put --cas 1`. `refresh --max-age 0` named the path; `rebuild` and a plain `refresh` did not. With retained versions that put [lost the replaced version](lost-refresh-replaces-retained-version.md), so it is now refused unless `max_versions` is 1, and a destroy of the version must precede it.

**Test.** `register.TestLostRefreshBlocksBallotsOfAReadableSecret` is expected to fail, and also checks the remedy. The script is `_scripts/finds/lost-refresh-blocks-readable-secret`.

**Final fix.** [A ballot commits the write, and keeps its predecessor](../lost-writes.md). That replaces the rules and remedies above. The tests are `register.TestLostRefreshChangesNothingForClients` and `integration.TestLostRefreshesChangeNothingForClients`.
