# A lost refresh blocks a readable secret

**Open. Found by** a model tester who examined [f7c88b0](bug-put-without-items-replaces-acknowledged-version.md). Two sites accept a refresh, and its dealer dies. The other two sites, and the 4 share homes in one of the first, return from earlier snapshots. `get` succeeds, but `status`, `rebuild`, `refresh` and `delete` fail, and a drain stalls. `import --overwrite` reports the secret as unchanged. `status` names no path.

**Cause.** The refresh may have been chosen, so no ballot omits it. It has fewer than 8 shares, so none commits it. `proposeState` treats it like a put, although the value is the same. Before f7c88b0 it committed, which lost the secret.

**Designs.**

|Option|Assessment|
|-|-|
|Omit the refresh, or propose its state with the previous write ID|No read becomes stale, but it can lose the secret. If the refresh was chosen, a commit notice may have arrived somewhere or may still arrive. `ClassifyItem` then calls the previous items obsolete, on the premise that no later state names them|
|Refresh the committed write again, and let that replace the lost refresh|The state only advances, to a write with durable items of the same payload. Not built: the dealer would have to name one write to the holders and another in its command|

**Remedy.** A check-and-set of the value that `get` returns.

**Test.** `register.TestLostRefreshBlocksBallotsOfAReadableSecret` is expected to fail, and also checks the remedy. The script is `_scripts/finds/lost-refresh-blocks-readable-secret`.
