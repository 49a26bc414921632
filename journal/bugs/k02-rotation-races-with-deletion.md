# A rotation of the writer key raced with undelete and destroy

**Found by** a model's reading of the code. An undelete behind the scan let `remove` drop a needed key. `rewrite` raised the version, so a concurrent destroy of version N changed nothing, answered 204, and left the bytes readable as N+1.

The cause, fix and cost are those of [the unreadable soft-deleted secrets](writer-key-removal-breaks-undelete.md). The scan now finds a path in either state, because a node adds its new index entry before it removes the old one, and a rewrite keeps the version.

**Tests.** `integration.TestRotationKeepsDeletedSecretsAndVersions`, `replica.TestIndexHasAWrittenPathAtEveryMoment`.
