# The cut-over kept a value that Vault had purged

**Found by** a model tester of the rewritten import, in 5 of 261 random histories on Vault 2.0.1. Without `--keep-versions`, the gateway served as version 1 a value that Vault had purged, or had deleted and then evicted, between the two passes.

**Cause.** The mirror deleted earlier versions only if Vault listed a removed version, or fewer than the cluster. After a purge and two puts, or an eviction, it lists neither.

**Fix.** Without `--keep-versions`, `--mirror-deletions` soft-deletes every earlier version. Their numbers are not Vault's, so no client of Vault can ask for one correctly. Comparing creation times would keep more, but rests on two clocks. Comparing values needs the right `history` and a read of every version.

**Cost.** One deletion and one line of output for each secret that has changed between the passes. `undelete` reverses it for 7 days.

**Test.** `migrate.TestCutOverWithoutNumbersDeletesTheCopyOfARemovedVersion`.
